package io.spongepool.node.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Another node uses one of this node's directories. */
public final class DirectoryInUseException extends IOException {
    private static final long serialVersionUID = 1;

    DirectoryInUseException(Path directory, String processId) {
        super("Directory " + directory + " is in use by another Spongepool node (pid " + processId
                + "). Stop that node, or give each node its own directories");
    }
}
