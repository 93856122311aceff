package io.spongepool.node.local;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.FileModes;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/** Creates all connections' shared memory in the node's tmpfs, within one budget. Thread-safe. */
final class SegmentDirectory {
    /** The socket and the pipes can replace shared memory, and nothing can replace staging or the metadata log. */
    private static final int MAX_FILE_SYSTEM_SHARE_DIVISOR = 4;

    private static final long LOG_RESERVE_BYTES = 64 << 20;

    private final Path directory;
    private final FileStore fileStore;
    private final MemoryBudget budget;
    private final long minFreeBytes;

    /** Removes the files that an earlier process has left. */
    SegmentDirectory(Path memoryDirectory, long limitBytes, long stagingBytes) throws IOException {
        directory = memoryDirectory.toRealPath().resolve("transfer");
        createDirectory();
        try (DirectoryStream<Path> staleFiles = Files.newDirectoryStream(directory)) {
            for (Path file : staleFiles) {
                Files.delete(file);
            }
        }
        fileStore = Files.getFileStore(directory);
        // A tmpfs without a size limit reports 0 total bytes.
        long totalBytes = fileStore.getTotalSpace();
        budget = new MemoryBudget(
                totalBytes == 0 ? limitBytes : Math.min(limitBytes, totalBytes / MAX_FILE_SYSTEM_SHARE_DIVISOR));
        minFreeBytes = Math.min(totalBytes / 2, stagingBytes + LOG_RESERVE_BYTES);
    }

    Path getPath() {
        return directory;
    }

    MemoryBudget.Account openAccount() {
        return budget.openAccount();
    }

    SharedSegment createSegment(MemoryBudget.Account account, SharedSegment.Kind kind) throws IOException {
        if (!account.acquireBytes(ProtocolLimits.SEGMENT_BYTES, null)) {
            throw new IOException("the connection has its share of client-buffer.size");
        }
        Runnable release = () -> account.releaseBytes(ProtocolLimits.SEGMENT_BYTES);
        try {
            if (!Files.isDirectory(directory)) {
                createDirectory();
            }
            if (fileStore.getUsableSpace() < minFreeBytes) {
                throw new IOException("the file system of " + directory + " is nearly full");
            }
            return new SharedSegment(directory.resolve(UUID.randomUUID().toString()), kind, release);
        } catch (IOException e) {
            release.run();
            throw e;
        }
    }

    /** Other users can traverse the directory but not list it. The memory directory is its owner's to create again. */
    private synchronized void createDirectory() throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectory(directory);
        }
        restoreModes();
    }

    void restoreModes() throws IOException {
        for (Path path : List.of(directory, requireNonNull(directory.getParent()))) {
            FileModes.setMode(path, FileModes.TRAVERSABLE_DIRECTORY);
        }
    }
}
