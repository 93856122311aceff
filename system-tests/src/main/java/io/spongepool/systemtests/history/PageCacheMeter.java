package io.spongepool.systemtests.history;

import io.spongepool.node.os.NativeFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Estimates the page cache of files from one page in each {@link #STRIDE_BYTES}. */
final class PageCacheMeter {
    private static final int STRIDE_BYTES = 128 << 10;

    private PageCacheMeter() {}

    static long measureCachedBytes(List<Path> directories) {
        return directories.stream()
                .flatMap(directory ->
                        List.of(Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])).stream())
                .mapToLong(PageCacheMeter::measureFile)
                .sum();
    }

    private static long measureFile(File file) {
        long length = file.length();
        int[] offsets = IntStream.range(0, (int) (Math.min(Integer.MAX_VALUE, length) / STRIDE_BYTES))
                .map(index -> index * STRIDE_BYTES)
                .toArray();
        try (NativeFile opened = NativeFile.openReadOnly(file.toPath())) {
            boolean[] cached = opened.findCachedPages(offsets, length);
            return STRIDE_BYTES
                    * IntStream.range(0, cached.length)
                            .filter(index -> cached[index])
                            .count();
        } catch (IOException e) {
            // The file is empty or deleted.
            return 0;
        }
    }
}
