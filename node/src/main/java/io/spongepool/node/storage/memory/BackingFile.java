package io.spongepool.node.storage.memory;

import io.spongepool.node.os.NativeFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** The open file behind a {@link MappedFile}, either on the tmpfs or in a disk directory. */
record BackingFile(NativeFile file, Path path, Object fileKey, boolean isOnDisk) {
    static Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    /** Returns whether {@code name} leads to this file. */
    boolean isAt(Path name) {
        try {
            return readFileKey(name).equals(fileKey);
        } catch (IOException e) {
            return false;
        }
    }
}
