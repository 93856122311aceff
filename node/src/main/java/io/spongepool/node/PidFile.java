package io.spongepool.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/** The file that holds the node's process id. Without a path, the methods do nothing. */
record PidFile(@Nullable Path path) {
    /** Creates the file atomically, so that a reader never finds it empty. */
    void writeProcessId() throws IOException {
        if (path != null) {
            Files.createDirectories(path.getParent());
            Path temporaryFile = Path.of(path + ".tmp");
            Files.writeString(temporaryFile, ProcessHandle.current().pid() + "\n");
            Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    void deleteIfExists() throws IOException {
        if (path != null) {
            Files.deleteIfExists(path);
        }
    }
}
