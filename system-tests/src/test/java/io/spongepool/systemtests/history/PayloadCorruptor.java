package io.spongepool.systemtests.history;

import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Flips bits at regular offsets of the chunks in a paused node's files or memory, and skips free space. */
final class PayloadCorruptor {
    private static final int FIRST_OFFSET = 1000;
    private static final int INTERVAL_BYTES = 128 << 10;
    /** The arenas of clean copies are the anonymous mappings without core dumps and huge pages. */
    private static final Pattern CLEAN_COPY_MAPPING =
            Pattern.compile("(?m)^(\\w+)-(\\w+) rw-p \\w+ 00:00 0 *\\n(?:[A-Z]\\w+:.*\\n)*?VmFlags:(?=.* dd)(?=.* nh)");

    private PayloadCorruptor() {}

    /** Corrupts the chunk files or the staging segments in {@code directory}. Returns the number of flipped bits. */
    static int corruptFiles(Path directory) throws IOException {
        return corruptFiles(directory, "{chunks,segment}-*");
    }

    static int corruptFiles(Path directory, String glob) throws IOException {
        int flipCount = 0;
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, glob)) {
            for (Path path : paths) {
                flipCount += corruptRange(path, 0, Files.size(path));
            }
        }
        return flipCount;
    }

    /** Returns the number of flipped bits. */
    static int corruptCleanCopies(LocalNode node) throws IOException {
        Path process = Path.of("/proc", String.valueOf(node.getProcessId()));
        int flipCount = 0;
        Matcher mapping = CLEAN_COPY_MAPPING.matcher(Files.readString(process.resolve("smaps")));
        while (mapping.find()) {
            flipCount += corruptRange(
                    process.resolve("mem"), Long.parseLong(mapping.group(1), 16), Long.parseLong(mapping.group(2), 16));
        }
        return flipCount;
    }

    private static int corruptRange(Path path, long startOffset, long endOffset) throws IOException {
        int flipCount = 0;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            for (long offset = startOffset + FIRST_OFFSET; offset + Long.BYTES <= endOffset; offset += INTERVAL_BYTES) {
                file.seek(offset);
                long value = file.readLong();
                if (value != 0) {
                    file.seek(offset);
                    file.writeLong(value ^ 1);
                    flipCount++;
                }
            }
        }
        return flipCount;
    }
}
