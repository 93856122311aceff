package io.spongepool.mount.store;

import io.spongepool.mount.fuse.Errno;
import io.spongepool.mount.fuse.FuseException;
import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.os.NativeFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A sparse file with a slot for each segment that the pool has not taken. It is unlinked, so a crash leaves nothing
 * behind, and any number of segments needs one descriptor. Thread-safe.
 */
public final class LocalDisk implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalDisk.class);
    private static final long MAX_RESERVE_BYTES = 1L << 30;

    private final Path directory;
    private final FileStore fileStore;
    private final NativeFile file;
    private final long reserveBytes;
    private final BitSet usedSlots = new BitSet();

    public LocalDisk(Path directory) throws IOException {
        this.directory = directory;
        fileStore = Files.getFileStore(directory);
        reserveBytes = Math.min(MAX_RESERVE_BYTES, fileStore.getTotalSpace() / 20);
        Path path = Files.createTempFile(directory, "spongepool-mount-", "");
        try {
            file = NativeFile.open(path);
        } finally {
            Files.delete(path);
        }
    }

    /** Returns the bytes that may still be written, or 0 if the disk does not tell. */
    public long getAvailableBytes() {
        try {
            return Math.max(0, fileStore.getUsableSpace() - reserveBytes);
        } catch (IOException e) {
            return 0;
        }
    }

    @Override
    public void close() {
        file.close();
    }

    synchronized int allocateSlot() {
        int slot = usedSlots.nextClearBit(0);
        usedSlots.set(slot);
        return slot;
    }

    /** {@code source} must be direct. */
    void writeBytes(int slot, int offset, ByteBuffer source) throws IOException {
        if (fileStore.getUsableSpace() - source.remaining() < reserveBytes) {
            throw createNoSpaceException();
        }
        try {
            file.writeFully(List.of(source), getStartOffset(slot) + offset);
        } catch (IOException e) {
            throw ErrnoException.isOutOfSpace(e) ? createNoSpaceException() : e;
        }
    }

    /** {@code target} must be direct. */
    void readBytes(int slot, int offset, ByteBuffer target) throws IOException {
        file.readFully(target, getStartOffset(slot) + offset);
    }

    void freeSlot(int slot) {
        try {
            file.punchHole(getStartOffset(slot), LogSegment.MAX_BYTES);
        } catch (IOException e) {
            LOGGER.warn("Cannot free the space of a deleted segment in {}: {}", directory, e.toString());
        }
        synchronized (this) {
            usedSlots.clear(slot);
        }
    }

    private static long getStartOffset(int slot) {
        return (long) slot * LogSegment.MAX_BYTES;
    }

    private FuseException createNoSpaceException() {
        return new FuseException(Errno.ENOSPC, "neither the pool nor " + directory + " has space");
    }
}
