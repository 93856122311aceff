package io.spongepool.node.metadata;

import io.spongepool.node.os.NativeFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The disk space that one pass of {@link StagingCopier} may assign to copies, in total and in each directory. */
final class StagingCopyBudget {
    /** The copies take at most this part of the available space, so they are deleted before a write is refused. */
    private static final int SPACE_DIVISOR = 4;

    private final ToLongFunction<Path> freeBytes;
    private final Map<Path, Long> remainingBytesByDirectory = new HashMap<>();
    private long remainingBytes;

    /** {@code availableBytes} is for all disks within disk.size, and {@code freeBytes} for one above disk.reserve. */
    StagingCopyBudget(long availableBytes, ToLongFunction<Path> freeBytes) {
        remainingBytes = availableBytes / SPACE_DIVISOR;
        this.freeBytes = freeBytes;
    }

    /** Charges the blocks of a file of {@code length} to the first of {@code directories} with room, and returns that. */
    @Nullable
    Path allocateFile(List<Path> directories, int length) {
        long bytes = (length + NativeFile.BLOCK_BYTES - 1L) / NativeFile.BLOCK_BYTES * NativeFile.BLOCK_BYTES;
        for (Path directory : bytes <= remainingBytes ? directories : List.<Path>of()) {
            long directoryBytes = remainingBytesByDirectory.computeIfAbsent(
                    directory, unused -> freeBytes.applyAsLong(directory) / SPACE_DIVISOR);
            if (bytes <= directoryBytes) {
                remainingBytesByDirectory.put(directory, directoryBytes - bytes);
                remainingBytes -= bytes;
                return directory;
            }
        }
        return null;
    }
}
