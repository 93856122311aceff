package io.spongepool.node.storage.memory;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.buffer.CopyablePayload;
import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.storage.PinTable;
import io.spongepool.node.storage.payload.PayloadWorkers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Slots in mapped memory. A read is a view that pins its slot, and may be released on any thread. */
public final class MappedMemoryStore implements MemoryStore, AutoCloseable {
    /** Unused memory is released after one to two intervals. With a lease of 45 s, cleanup then takes under 60 s. */
    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(4);

    /** An idle node keeps its reserved memory, so that is within the 8 MiB of tmpfs that P5 allows. */
    private static final long MAX_RESERVED_BYTES = 4 << 20;

    private static final String RESERVED_FILE_PREFIX = "reserved-";

    private final StagingFileTable stagingFiles;
    private final SlotAllocator allocator;
    private final PinTable pins;
    private final Executor workers;
    private final Executor core;
    /** Whether this is reserved memory, which can be so large that the release of stale pages would delay a restart. */
    private final boolean large;

    private final AtomicInteger pendingWriteCount = new AtomicInteger();

    public MappedMemoryStore(StagingFileSource source, Duration idleInterval, Executor workers, Executor core)
            throws IOException {
        this(source, idleInterval, false, workers, core);
    }

    private MappedMemoryStore(
            StagingFileSource source, Duration idleInterval, boolean large, Executor workers, Executor core)
            throws IOException {
        this.large = large;
        this.stagingFiles = new StagingFileTable(source);
        this.allocator = new SlotAllocator(stagingFiles, idleInterval, large ? ExtentSet::new : BuddySet::new);
        this.pins = new PinTable(allocator::freeSlot);
        this.workers = workers;
        this.core = core;
    }

    /** Opens the store in {@code memoryDirectory}, whose contents outlive the process. */
    public static MappedMemoryStore openLocal(MemoryDirectory memoryDirectory, Executor workers, Executor core)
            throws IOException {
        return new MappedMemoryStore(new TmpfsStagingFileSource(memoryDirectory), IDLE_INTERVAL, workers, core);
    }

    /** Opens the reserved memory. {@code memoryDirectory} should have neither a mirror nor disks to overflow to. */
    public static MappedMemoryStore openReserved(MemoryDirectory memoryDirectory, Executor workers, Executor core)
            throws IOException {
        return new MappedMemoryStore(
                new TmpfsStagingFileSource(memoryDirectory, RESERVED_FILE_PREFIX), IDLE_INTERVAL, true, workers, core);
    }

    @Override
    public void write(Payload data, int capacity, Callback<Long> callback) {
        if (!allocator.isValidCapacity(capacity) || data.length() > capacity) {
            throw new IllegalArgumentException("Invalid capacity " + capacity + " for " + data.length() + " bytes");
        }
        pendingWriteCount.incrementAndGet();
        long spareAddress = allocator.allocateSpareSlot(capacity);
        if (spareAddress != BlockSet.NONE) {
            PayloadWorkers.runTask(workers, data.length(), () -> completeWrite(data, spareAddress, callback));
            return;
        }
        workers.execute(() -> {
            try {
                completeWrite(data, allocator.allocateSlot(capacity), callback);
            } catch (IOException e) {
                data.release();
                pendingWriteCount.decrementAndGet();
                Failure.Kind kind = e instanceof DiskReserveException || ErrnoException.isTransient(e)
                        ? Failure.Kind.TRANSIENT
                        : Failure.Kind.NO_SPACE;
                core.execute(() -> callback.onFailure(
                        new Failure(kind, "Cannot allocate " + capacity + " bytes of memory: " + e.getMessage())));
            }
        });
    }

    private void completeWrite(Payload data, long address, Callback<Long> callback) {
        copyAndRelease(data, address);
        pendingWriteCount.decrementAndGet();
        core.execute(() -> callback.onSuccess(address));
    }

    @Override
    public void append(long address, int offset, Payload data, Runnable onComplete) {
        pins.pinSlot(address);
        PayloadWorkers.runTask(workers, data.length(), () -> {
            copyAndRelease(data, address + offset);
            pins.unpinSlot(address);
            core.execute(onComplete);
        });
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        Payload view = new BufferPayload(new SlotView(
                address, stagingFiles.slice(address, offset + length).position(offset)));
        pins.pinSlot(address);
        core.execute(() -> callback.onSuccess(view));
    }

    /** Returns a view of the first {@code length} bytes of a slot, which is valid until the slot is freed. */
    public ByteBuffer slice(long address, int length) {
        return stagingFiles.slice(address, length);
    }

    @Override
    public void free(long address, int capacity) {
        pins.freeSlot(address, capacity);
    }

    @Override
    public boolean isInUse(long address) {
        return pins.isPinned(address);
    }

    @Override
    public void splitSlot(long address, int capacity, int pieceBytes, int length) {
        // The allocator records only free blocks.
        for (int offset = (length + pieceBytes - 1) & -pieceBytes; offset < capacity; offset += offset & -offset) {
            allocator.freeSlot(address + offset, offset & -offset);
        }
    }

    @Override
    public boolean restore(long address, int capacity) {
        return allocator.restoreSlot(address, capacity);
    }

    @Override
    public void finishRestore() {
        allocator.finishRestore(large);
    }

    @Override
    public void setResidentLimit(long bytes) {
        allocator.setResidentLimit(bytes);
    }

    /** Keeps up to {@code bytes} resident, if the file system has room now. Call it after the restore. Idempotent; blocks. */
    public void tryReserveMemory(long bytes) {
        try {
            allocator.reserveMemory(Math.min(bytes, MAX_RESERVED_BYTES));
        } catch (IOException ignored) {
            // A later call may find room, and a write that needs the memory reports the failure.
        }
    }

    /** Thread-safe. */
    @Override
    public long getResidentBytes() {
        return allocator.getResidentBytes();
    }

    /** Keeps the files. Memory that a payload or a worker still uses stays mapped until the process ends. */
    @Override
    public void close() {
        if (allocator.stopBackgroundTasks() && pendingWriteCount.get() == 0 && pins.isEmpty()) {
            stagingFiles.unmapStagingFiles();
        }
    }

    private void copyAndRelease(Payload data, long address) {
        stagingFiles.writeRange(address, data.length(), ((CopyablePayload) data)::copyTo);
        data.release();
    }

    private final class SlotView extends UnpooledDirectByteBuf {
        private final long address;

        SlotView(long address, ByteBuffer range) {
            super(UnpooledByteBufAllocator.DEFAULT, range, range.remaining());
            this.address = address;
        }

        @Override
        protected void deallocate() {
            super.deallocate();
            pins.unpinSlot(address);
        }
    }
}
