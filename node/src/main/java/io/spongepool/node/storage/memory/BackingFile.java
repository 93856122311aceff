package io.spongepool.node.storage.memory;

import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import java.nio.file.Path;

/** The open file behind a {@link MappedFile}, either on the tmpfs or in a disk directory. */
record BackingFile(NativeFile file, Path path, Object fileKey, boolean isOnDisk) {
    /** Returns whether {@code name} leads to this file. */
    boolean isAt(Path name) {
        return Directories.hasFileKey(name, fileKey);
    }
}
