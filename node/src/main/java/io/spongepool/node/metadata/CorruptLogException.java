package io.spongepool.node.metadata;

import java.io.IOException;
import java.nio.file.Path;

/** A file of the metadata log is damaged. */
public final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptLogException(Path file, String reason) {
        super("Cannot read the metadata log " + file + ": " + reason);
    }
}
