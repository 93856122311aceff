package io.spongepool.node;

import io.spongepool.node.os.FileModes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes the node's small text files. */
final class TextFiles {
    private TextFiles() {}

    /** Creates the file and its directory. The file is replaced atomically, so that a reader never finds it empty. */
    static void writeIfDifferent(Path file, String text, int mode) throws IOException {
        if (Files.exists(file)
                && Files.readString(file, StandardCharsets.ISO_8859_1).equals(text)) {
            return;
        }
        FileModes.createPublicDirectories(file.resolveSibling(""));
        Path temporaryFile = Path.of(file + ".tmp");
        Files.writeString(temporaryFile, text, StandardCharsets.ISO_8859_1);
        FileModes.setMode(temporaryFile, mode);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
