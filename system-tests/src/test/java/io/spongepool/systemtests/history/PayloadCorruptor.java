package io.spongepool.systemtests.history;

import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Flips bits in the tasks' bytes in a paused node's files or memory. It finds them by content, not by format. */
final class PayloadCorruptor {
    private static final int FILE_COUNT = 64;
    private static final long FILE_BYTES = 32 << 20;
    private static final int MARKER_INTERVAL_BYTES = 512 << 10;
    private static final int FILTER_MASK = (1 << 22) - 1;
    private static final Pattern ANONYMOUS_MAPPING =
            Pattern.compile("(?m)^(\\w+)-(\\w+) rw-p \\w+ 00:00 0 *\\n(?:.*\\n){3}Rss: +[1-9]");

    /** The 8-byte values at regular offsets of the tasks' first files. */
    private final Set<Long> markers = new HashSet<>();

    private final BitSet markerFilter = new BitSet();
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 20);

    PayloadCorruptor(String... taskNames) {
        for (String taskName : taskNames) {
            for (int fileIndex = 1; fileIndex <= FILE_COUNT; fileIndex++) {
                FileContent content = new FileContent(taskName, fileIndex);
                for (long offset = 1000; offset < FILE_BYTES; offset += MARKER_INTERVAL_BYTES) {
                    content.fillBuffer(buffer.array(), offset, Long.BYTES);
                    markers.add(buffer.getLong(0));
                    markerFilter.set((int) buffer.getLong(0) & FILTER_MASK);
                }
            }
        }
    }

    /** Returns the number of flipped bits. */
    int corruptFiles(Path directory) throws IOException {
        int flipCount = 0;
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                flipCount += corruptRange(path, 0, Files.size(path));
            }
        }
        return flipCount;
    }

    /** Returns the number of flipped bits. */
    int corruptAnonymousMemory(LocalNode node) throws IOException {
        Path process = Path.of("/proc", String.valueOf(node.getProcessId()));
        int flipCount = 0;
        Matcher mapping = ANONYMOUS_MAPPING.matcher(Files.readString(process.resolve("smaps")));
        while (mapping.find()) {
            flipCount += corruptRange(
                    process.resolve("mem"), Long.parseLong(mapping.group(1), 16), Long.parseLong(mapping.group(2), 16));
        }
        return flipCount;
    }

    private int corruptRange(Path path, long startOffset, long endOffset) throws IOException {
        int flipCount = 0;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            for (long offset = startOffset; offset < endOffset; offset += buffer.capacity()) {
                int length = (int) Math.min(buffer.capacity(), endOffset - offset);
                file.seek(offset);
                file.readFully(buffer.array(), 0, length);
                for (int index = 0; index + Long.BYTES <= length; index++) {
                    long value = buffer.getLong(index);
                    if (markerFilter.get((int) value & FILTER_MASK) && markers.contains(value)) {
                        file.seek(offset + index);
                        file.write(buffer.get(index) ^ 1);
                        flipCount++;
                    }
                }
            }
        }
        return flipCount;
    }
}
