package io.spongepool.node.storage;

import io.spongepool.node.os.FileModes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** Writes the node's small text files. */
public final class TextFiles {
    private TextFiles() {}

    /** Creates the file and its directory. The file is replaced atomically, so that a reader never finds it empty. */
    public static void writeIfDifferent(Path file, String text, int mode) throws IOException {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (Files.exists(file) && Arrays.equals(Files.readAllBytes(file), bytes) && FileModes.getMode(file) == mode) {
            return;
        }
        FileModes.createPublicDirectories(file.resolveSibling(""));
        Path temporaryFile = Path.of(file + ".tmp");
        // The directory may be writable for others, so a link at this name must not be followed.
        Files.deleteIfExists(temporaryFile);
        Files.write(temporaryFile, bytes, StandardOpenOption.CREATE_NEW);
        FileModes.setMode(temporaryFile, mode);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
