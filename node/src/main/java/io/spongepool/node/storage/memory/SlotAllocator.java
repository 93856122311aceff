package io.spongepool.node.storage.memory;

import static java.util.Objects.requireNonNull;

import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/**
 * Allocates the slots of a memory store and decides which free memory is resident. Thread-safe; no system call runs
 * under its lock.
 *
 * <p>A block is vacant (no pages), spare (resident and free), allocated, or in transit between vacant and resident.
 * First touch is far slower than reuse, so freed slots stay spare and a growing store prefaults more. See
 * journal/design/lent-memory.md.
 */
final class SlotAllocator {
    private static final int POPULATE_BYTES = MemoryMapping.HUGE_PAGE_BYTES;
    private static final long MAX_PREFAULT_BYTES = 32 << 20;
    private static final int PREFAULT_THREAD_COUNT =
            Math.min(4, (Runtime.getRuntime().availableProcessors() + 1) / 2);

    private final StagingFileTable stagingFiles;
    private final Set<Long> restoredStagingFileIndexes;
    private final Duration idleInterval;
    private final ExecutorService background = ThreadPools.createPool("memory", PREFAULT_THREAD_COUNT + 1);
    private final BlockSet vacant;
    private final BlockSet spare;

    /** The addresses of the largest blocks that are never released, and their free parts, which are not spare. */
    private final Set<Long> reservedAddresses = new HashSet<>();

    private final BlockSet reserved;
    private long nextStagingFileIndex;
    private long residentLimitBytes = Long.MAX_VALUE;
    private long allocatedBytes;
    private long populatingBytes;
    private long releasingBytes;

    /** The minimums since the idle interval began. */
    private long minAllocatedBytes;

    private long minSpareBytes;

    /** Spare bytes that are to be released whatever the resident limit. */
    private long expiredBytes;

    private int prefaultTaskCount;
    private boolean prefaultSuspended;
    private boolean releaseRunning;
    private boolean idleCheckScheduled;
    private boolean stopped;

    /** Memory that stays spare for a whole {@code idleInterval} is released. */
    SlotAllocator(StagingFileTable stagingFiles, Duration idleInterval, Supplier<BlockSet> setFactory) {
        vacant = setFactory.get();
        spare = setFactory.get();
        reserved = setFactory.get();
        this.stagingFiles = stagingFiles;
        this.idleInterval = idleInterval;
        this.restoredStagingFileIndexes = stagingFiles.getStagingFileIndexes();
        restoredStagingFileIndexes.forEach(index -> addStagingFile(spare, index));
    }

    boolean isValidCapacity(int capacity) {
        return spare.isValidBlock(0, capacity);
    }

    synchronized boolean restoreSlot(long address, int capacity) {
        boolean restored = spare.isValidBlock(address, capacity) && spare.removeBlock(address, capacity);
        if (restored) {
            allocatedBytes += capacity;
        }
        return restored;
    }

    /** Releases what was not restored. No allocation may get that before, because it can have holes. */
    void finishRestore(boolean inBackground) {
        List<BlockSet.Block> blocks = new ArrayList<>();
        synchronized (this) {
            minAllocatedBytes = allocatedBytes;
            releasingBytes += spare.getTotalBytes();
            while (spare.getTotalBytes() > 0) {
                blocks.add(requireNonNull(spare.takeReleasableBlock(Long.MAX_VALUE)));
            }
        }
        if (inBackground && !blocks.isEmpty()) {
            background.execute(() -> blocks.forEach(this::releaseBlock));
        } else {
            blocks.forEach(this::releaseBlock);
        }
    }

    /** Keeps {@code bytes} resident from now on, rounded up to whole blocks. Blocks; call it on one thread at a time. */
    void reserveMemory(long bytes) throws IOException {
        while (true) {
            BlockSet.Block block;
            synchronized (this) {
                if ((long) reservedAddresses.size() * BlockSet.MAX_BLOCK_BYTES >= bytes) {
                    return;
                }
                block = takeVacantBlock(BlockSet.MAX_BLOCK_BYTES);
            }
            populateBlock(block, 0, true);
        }
    }

    /** Allocates a slot from resident memory, without blocking. Returns {@link BlockSet#NONE} if there is none. */
    synchronized long allocateSpareSlot(int capacity) {
        long address = reserved.takeBlock(capacity);
        if (address == BlockSet.NONE) {
            address = spare.takeBlock(capacity);
        }
        if (address != BlockSet.NONE) {
            recordAllocation(capacity);
        }
        return address;
    }

    /** Allocates a slot, blocking to take memory from the operating system if necessary. */
    long allocateSlot(int capacity) throws IOException {
        try {
            return allocateSlot(capacity, Math.max(capacity, POPULATE_BYTES));
        } catch (IOException e) {
            // The last free pages may be in transit, or in spare blocks that are too small.
            long address = allocateOrReleaseSpare(capacity);
            return address != BlockSet.NONE ? address : allocateSlot(capacity, capacity);
        }
    }

    private long allocateSlot(int capacity, int preferredLength) throws IOException {
        BlockSet.Block block;
        synchronized (this) {
            long address = allocateSpareSlot(capacity);
            if (address != BlockSet.NONE) {
                return address;
            }
            block = takeVacantBlock(fitsResidentLimit(preferredLength) ? preferredLength : capacity);
        }
        populateBlock(block, capacity, false);
        return block.address();
    }

    synchronized void freeSlot(long address, int capacity) {
        getFreeBlocks(address).addBlock(address, capacity);
        allocatedBytes -= capacity;
        minAllocatedBytes = Math.min(minAllocatedBytes, allocatedBytes);
        scheduleRelease();
    }

    synchronized void setResidentLimit(long bytes) {
        residentLimitBytes = bytes;
        scheduleRelease();
    }

    synchronized long getResidentBytes() {
        return allocatedBytes + reserved.getTotalBytes() + spare.getTotalBytes() + populatingBytes + releasingBytes;
    }

    /** Ends prefaulting and releasing, and returns whether they ended before the timeout. */
    boolean stopBackgroundTasks() {
        synchronized (this) {
            stopped = true;
            notifyAll();
        }
        return ThreadPools.stopPool(background);
    }

    private synchronized long allocateOrReleaseSpare(int capacity) throws IOException {
        try {
            while (populatingBytes > 0 && !stopped) {
                wait();
            }
            long address = allocateSpareSlot(capacity);
            if (address == BlockSet.NONE) {
                expiredBytes = spare.getTotalBytes();
                scheduleRelease();
                while (releaseRunning && !stopped) {
                    wait();
                }
            }
            return address;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for memory", e);
        }
    }

    private BlockSet.Block takeVacantBlock(int length) {
        long address = vacant.takeBlock(length);
        if (address == BlockSet.NONE) {
            while (restoredStagingFileIndexes.contains(nextStagingFileIndex)) {
                nextStagingFileIndex++;
            }
            addStagingFile(vacant, nextStagingFileIndex++);
            address = vacant.takeBlock(length);
        }
        populatingBytes += length;
        return new BlockSet.Block(address, length);
    }

    /** Populates {@code block}. Its first {@code capacity} bytes become allocated, and the rest reserved or spare. */
    private void populateBlock(BlockSet.Block block, int capacity, boolean reserve) throws IOException {
        boolean populated = false;
        try {
            stagingFiles.populateBlock(block.address(), block.length());
            populated = true;
        } finally {
            synchronized (this) {
                populatingBytes -= block.length();
                prefaultSuspended = !populated || block.length() < POPULATE_BYTES;
                if (populated && reserve) {
                    reservedAddresses.add(block.address());
                }
                (populated ? getFreeBlocks(block.address()) : vacant).addBlock(block.address(), block.length());
                if (populated && capacity > 0) {
                    spare.removeBlock(block.address(), capacity);
                    recordAllocation(capacity);
                }
                scheduleRelease();
                notifyAll();
            }
        }
    }

    private BlockSet getFreeBlocks(long address) {
        return reservedAddresses.contains(address & -BlockSet.MAX_BLOCK_BYTES) ? reserved : spare;
    }

    private void recordAllocation(int capacity) {
        allocatedBytes += capacity;
        recordSpareDecrease();
        if (prefaultTaskCount < PREFAULT_THREAD_COUNT && needsPrefault()) {
            prefaultTaskCount++;
            background.execute(this::prefaultBlocks);
        }
    }

    private void recordSpareDecrease() {
        minSpareBytes = Math.min(minSpareBytes, spare.getTotalBytes());
        expiredBytes = Math.min(expiredBytes, spare.getTotalBytes());
    }

    /** The spare target is half of the recent growth, so a store with a few small files prefaults nothing. */
    private boolean needsPrefault() {
        long targetBytes = Math.min(MAX_PREFAULT_BYTES, (allocatedBytes - minAllocatedBytes) / 2);
        return !stopped
                && !prefaultSuspended
                && spare.getTotalBytes() + populatingBytes + POPULATE_BYTES <= targetBytes
                && fitsResidentLimit(POPULATE_BYTES);
    }

    private boolean fitsResidentLimit(int length) {
        return getResidentBytes() + length <= residentLimitBytes;
    }

    private void prefaultBlocks() {
        while (true) {
            BlockSet.Block block;
            synchronized (this) {
                if (!needsPrefault()) {
                    prefaultTaskCount--;
                    return;
                }
                block = takeVacantBlock(POPULATE_BYTES);
            }
            try {
                populateBlock(block, 0, false);
            } catch (IOException ignored) {
                // Prefaulting is now suspended. The write that needs the memory reports the failure.
            }
        }
    }

    private long getExcessBytes() {
        long overLimitBytes = getResidentBytes() - releasingBytes - residentLimitBytes;
        return stopped ? 0 : Math.min(spare.getTotalBytes(), Math.max(expiredBytes, overLimitBytes));
    }

    private void scheduleRelease() {
        if (!releaseRunning && getExcessBytes() > 0) {
            releaseRunning = true;
            background.execute(this::releaseExcess);
        }
        if (!idleCheckScheduled && spare.getTotalBytes() > 0) {
            idleCheckScheduled = true;
            minSpareBytes = spare.getTotalBytes();
            ThreadPools.scheduleTask(background, idleInterval, this::expireIdleMemory);
        }
    }

    private synchronized void expireIdleMemory() {
        idleCheckScheduled = false;
        expiredBytes = minSpareBytes;
        minAllocatedBytes = allocatedBytes;
        scheduleRelease();
    }

    private void releaseExcess() {
        while (true) {
            BlockSet.Block block;
            synchronized (this) {
                if (getExcessBytes() == 0) {
                    releaseRunning = false;
                    notifyAll();
                    return;
                }
                block = requireNonNull(spare.takeReleasableBlock(getExcessBytes()));
                releasingBytes += block.length();
                expiredBytes = Math.max(0, expiredBytes - block.length());
                recordSpareDecrease();
            }
            releaseBlock(block);
        }
    }

    private void releaseBlock(BlockSet.Block block) {
        stagingFiles.releaseBlock(block.address(), block.length());
        synchronized (this) {
            releasingBytes -= block.length();
            vacant.addBlock(block.address(), block.length());
        }
    }

    private static void addStagingFile(BlockSet blocks, long index) {
        for (int offset = 0; offset < StagingFileSource.STAGING_FILE_BYTES; offset += BlockSet.MAX_BLOCK_BYTES) {
            blocks.addBlock(index * StagingFileSource.STAGING_FILE_BYTES + offset, BlockSet.MAX_BLOCK_BYTES);
        }
    }
}
