package io.spongepool.node.metadata;

import java.io.IOException;
import java.nio.file.Path;

/** The metadata log is damaged or has an unsupported version. */
public final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptLogException(Path file, String reason) {
        super("Cannot read the metadata log " + file + ": " + reason + ". To start without the stored data, delete the "
                + "files in " + file.getParent() + "; tasks that have spill files on this node will fail");
    }
}
