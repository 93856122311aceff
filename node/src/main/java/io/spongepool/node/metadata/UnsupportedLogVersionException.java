package io.spongepool.node.metadata;

import java.io.IOException;
import java.nio.file.Path;

/** A newer release wrote the metadata log, and can still recover its sessions. */
final class UnsupportedLogVersionException extends IOException {
    private static final long serialVersionUID = 1;

    UnsupportedLogVersionException(Path file, int version, int supportedVersion) {
        super("The metadata log " + file + " has format version " + version + ", and this node reads up to version "
                + supportedVersion + ". Run the release that wrote it, or delete the files in " + file.getParent()
                + ", which fails the tasks that have spill files on this node");
    }
}
