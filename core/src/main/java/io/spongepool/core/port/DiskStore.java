package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Slots in files on all disks of a node. The pool's memory is the page cache of these files, so the kernel can always
 * take it back: it drops pages that are on disk, and makes the process that needs memory wait for the others.
 */
public interface DiskStore extends ChunkStore {
    int BLOCK_BYTES = 4096;

    /** The rank of this node's own tasks in {@link #announceReads}. They share a disk equally, also with writes. */
    long LOCAL_READER_RANK = 0;

    /** The rank of slots that have another source. They are loaded only while no other work or job needs their disk. */
    long OPTIONAL_READER_RANK = -1;

    /** Receives the store's events on the core executor. */
    interface Listener {
        /** Reports that {@link #getUnwrittenBytes} has fallen by {@code bytes}. */
        void onWriteBack(long bytes);

        /** Reports slots whose bytes may never reach the disk. They stay readable until the kernel drops them. */
        void onWriteBackFailure(Set<Long> addresses);
    }

    /**
     * The slots of one file from its first unwritten one on, which have the addresses from {@code startAddress} to below
     * {@code endAddress}. Once all are freed, the store discards their dirty pages without writing them.
     *
     * @param contended whether other jobs use the file's disk, so that the kernel throttles its write-back
     */
    record UnwrittenTail(long startAddress, long endAddress, boolean contended) {
        public boolean containsAddress(long address) {
            return address >= startAddress && address < endAddress;
        }
    }

    /** Returns the capacity of a slot for {@code length} bytes. */
    static int getSlotBytes(int length) {
        return (Math.max(1, length) + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    }

    void setListener(Listener listener);

    /**
     * Copies {@code data} to the page cache, in a slot of {@code getSlotBytes(data.length())}. The result is the
     * address. It fails only if no directory can store it. Slots with one {@code streamId} are adjacent on disk.
     */
    void write(Payload data, long streamId, Callback<Long> callback);

    /** Like {@link #write}, but it bypasses the page cache, and so waits for a turn of the device. */
    void writeDirectly(Payload data, long streamId, Callback<Long> callback);

    /** Like {@link #writeDirectly}, without the wait for a turn. The slots of one core task share a call. */
    void writeUrgently(Payload data, long streamId, Callback<Long> callback);

    /** Lists the unwritten tails in healthy directories, those of the newest files first. */
    List<UnwrittenTail> listUnwrittenTails();

    /**
     * Announces that the unwritten tail with {@code address} is being freed. Its file gets no more slots, and for some
     * seconds no holes, for which most file systems would write the dirty pages.
     */
    void deferHoles(long address);

    /** Returns the bytes of direct writes for two turns of each disk, or 0 while buffered writes are as fast. */
    long getDirectWindowBytes();

    /** Like {@link #read}, for a slot that is cached or read alone. It does not read ahead, or wait for other reads. */
    void readCached(long address, int offset, int length, Callback<Payload> callback);

    /**
     * Reads the first {@code length} bytes of a slot from the device, after its write-back, and caches nothing. The result
     * is empty if the device does not confirm the write. A read that hangs gives a failure of the kind {@code TIMEOUT}.
     */
    void readFromDevice(long address, int length, Callback<Optional<Payload>> callback);

    /**
     * Has the missing ones of the slots that a reader is about to read loaded, as far as they fit in {@link
     * #getPreloadLimitBytes}. Readers of a lower {@code rank} go first.
     */
    void announceReads(List<Long> addresses, long readerId, long rank);

    /** Returns whether a slot was announced, and has not been read to its end since. */
    boolean isAnnounced(long address);

    /** Returns whether a slot is announced and in the page cache. */
    boolean isPreloaded(long address);

    /** Withdraws the announcement of a slot, if it has {@link #OPTIONAL_READER_RANK}. */
    void cancelOptionalRead(long address);

    /** Runs {@code waiter} once a read of the slot would not wait for its announced load, which may be at once. */
    void waitForAnnouncedLoad(long address, Runnable waiter);

    /** Returns the memory beyond the pooled slots that the store needs, such as for announced slots. */
    long getCommittedCacheBytes();

    /** Returns the most bytes of announced slots that the store caches beyond the pool. */
    long getPreloadLimitBytes();

    /** Returns the bytes of the pooled slots that are kept in discardable memory. */
    long getDiscardableBytes();

    /** Returns whether the store keeps a slot in the page cache, so that {@link #read} does not test the device. */
    boolean isKeptInCache(long address);

    /**
     * Writes a slot to disk if necessary, and drops it from the page cache. The slot may be freed meanwhile. An {@code
     * urgent} write takes most of the disk's time from reads and other jobs.
     */
    void evict(long address, boolean urgent, Runnable onComplete);

    /** Makes an eviction that still waits for its write urgent. */
    void expediteEviction(long address);

    /** Finds those of {@code addresses} that the kernel has dropped from the page cache. */
    void findEvictedSlots(List<Long> addresses, Consumer<List<Long>> callback);

    /** Returns whether a restored slot is in the page cache. It blocks. */
    boolean isCached(long address);

    /** Returns whether a slot's directory has failed or its file is missing. Reads from the page cache may still succeed. */
    boolean isInFailedDirectory(long address);

    /**
     * Sets the unwritten bytes above which the store writes slots even to a busy disk, the page cache that it may fill
     * ahead of readers, and the unused pool memory in which it may cache evicted slots.
     */
    void setCacheLimits(long writeBackThresholdBytes, long readAheadBytes, long spareBytes);

    /** Bounds {@link #getReadAheadBytes} beyond the unused pool memory. {@code Long.MAX_VALUE} removes the bound. */
    void setReadAheadLimit(long bytes);

    /** Returns the page cache that reads of evicted slots occupy, including the loads that are still queued. */
    long getReadAheadBytes();

    /** Sets the bytes of tasks' own files in the directories, which count against the size cap. */
    void setExternalBytes(long bytes);

    /** Returns the bytes of urgently evicted slots that the kernel has not yet dropped. */
    long getUndroppedBytes();

    /** Returns {@link #getUndroppedBytes} without the pages that repeated attempts could not drop, as on a tmpfs. */
    long getDroppableBytes();

    /** Returns the pool memory that freed slots still occupy. Holes are punched in batches, once a second. */
    long getFreedPoolBytes();

    /** Returns the holes in the large pages of pooled slots, of other nodes or of this one. It is up to a second old. */
    long getPaddingBytes(boolean lent);

    /** Like {@link #free}, for a slot of another node. */
    void freeLentSlot(long address, int capacity);

    /** Returns the part of {@link #getFreedPoolBytes} that {@link #freeLentSlot} has freed. */
    long getFreedLentBytes();

    /** Returns an upper bound on the bytes that are only in memory. It reflects a write as soon as that call returns. */
    long getUnwrittenBytes();

    /** Returns the most unwritten bytes that the kernel allows on these disks, whatever memory is available. */
    long getMaxUnwrittenBytes();

    /** Returns the usable space in healthy directories. It reflects a write or a free as soon as that call returns. */
    long getAvailableBytes();

    /** Returns the usable space of the file systems to which tasks write their own files, without the size cap. */
    long getFileSystemBytes();

    /** Returns the part of {@link #getAvailableBytes} that other nodes' chunks may take. */
    long getLendableBytes();

    /** Returns what {@link #getAvailableBytes} may become without a further delete. The two converge when writes stop. */
    long getMaxAvailableBytes();

    /** Like {@link #getMaxAvailableBytes}, for {@link #getLendableBytes}. */
    long getMaxLendableBytes();

    /** Returns the positive rate that the disks which take new slots together sustain beside other jobs. */
    long getWriteBytesPerSecond();

    /** Returns the unwritten bytes that the disks write within {@code nanos}, given the room on each. */
    long getWritableBytesIn(long nanos);

    /** Returns the number of directories that are skipped after an I/O error. */
    int countFailedDirectories();

    /** Returns whether other jobs are using the disks, so that optional writes would slow them. */
    boolean isContended();

    /** Returns whether other jobs have written to the disks in the last minutes. Tasks' own files do not count. */
    boolean hasOtherWriters();
}
