package io.spongepool.node.storage.memory;

import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Path;

/** Gives the last free space of a tmpfs to the metadata log, and the space before that to staging files. Thread-safe. */
public final class TmpfsReserve {
    private static final long MAX_RESERVE_BYTES = 64 << 20;

    private final Path directory;
    private final FileStore fileStore;
    private final long reserveBytes;

    public TmpfsReserve(Path directory) throws IOException {
        this.directory = directory;
        this.fileStore = Directories.findLastingFileStore(directory);
        this.reserveBytes = Math.min(MAX_RESERVE_BYTES, fileStore.getTotalSpace() / 16);
    }

    /** Throws unless clients' shared memory, which the socket can replace, may grow by {@code requestedBytes}. */
    public void checkSharedMemorySpace(long requestedBytes) throws IOException {
        checkStagingFileSpace(requestedBytes + reserveBytes);
    }

    /** Throws unless the staging files may grow by {@code requestedBytes}. */
    void checkStagingFileSpace(long requestedBytes) throws IOException {
        if (!hasStagingFileSpace(requestedBytes)) {
            throw new IOException("the file system of " + directory + " is full");
        }
    }

    boolean hasStagingFileSpace(long requestedBytes) throws IOException {
        // A tmpfs without a size limit reports 0 total bytes.
        return reserveBytes == 0 || fileStore.getUsableSpace() - requestedBytes >= reserveBytes;
    }
}
