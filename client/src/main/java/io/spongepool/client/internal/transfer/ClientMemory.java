package io.spongepool.client.internal.transfer;

import io.spongepool.client.internal.jvm.DirectMemory;
import io.spongepool.client.internal.jvm.HeapSafeLock;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The buffers of all sessions of this JVM, within one limit. {@link #lock} guards this object and the state of those
 * sessions and their connections. It is not held while file bytes are copied. See journal/design/client-memory.md.
 */
public final class ClientMemory implements DirectMemory.Reclaimer {
    public static final String LIMIT_PROPERTY = "spongepool.client.memory.mib";

    private static final int DEFAULT_LIMIT_MIB = 64;
    private static final int MIN_LIMIT_MIB = 8;
    private static final int MAX_LIMIT_MIB = ProtocolLimits.MAX_SEGMENT_COUNT / 2;

    /** Enough for the next session with small files to avoid page faults. */
    private static final int MAX_SPARE_SEGMENTS = 2;

    private static final int RESERVE_BYTES_PER_SESSION = 128 << 10;
    static final long IDLE_SEGMENT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A shared segment that has been empty for less is probably between two transfers. */
    private static final long MIN_SHARED_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Nothing signals that another session has released a buffer or that another thread has left its call. */
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static @Nullable ClientMemory instance;

    public final ReentrantLock lock = new HeapSafeLock();
    public final int limitBytes;

    /** The capacity of the buffers of unanswered appends, and of all buffers of reads. */
    public int pendingAppendBytes;

    public int readBytes;

    /** The sessions that have a connection, and the sum of their {@link NodeSession#privateBytes}. */
    int sessionCount;

    int privateBytes;

    /** The segments of all {@link UnmappedSegmentPool}s, which are outside {@link #limitBytes}. */
    int unmappedSegmentCount;

    final ReloadablePages reloadablePages;

    private final TransferSegmentPool privatePool = new TransferSegmentPool(this);
    private final List<TransferSegment> segments;
    private final List<BufferHolder> holders = new ArrayList<>();
    private final Random random = new Random();
    private int reservedSegmentCount;
    private int maxPrivateSegmentCount;

    public ClientMemory(int limitMib) {
        limitBytes = limitMib << 20;
        maxPrivateSegmentCount = limitMib;
        reloadablePages = new ReloadablePages(limitBytes / 2);
        // With this capacity, addSegment does not allocate.
        segments = new ArrayList<>(limitMib);
        privatePool.segments.ensureCapacity(limitMib);
    }

    public static synchronized ClientMemory getInstance() {
        if (instance == null) {
            instance = new ClientMemory(parseLimit(
                    System.getProperty(LIMIT_PROPERTY), Runtime.getRuntime().maxMemory()));
            DirectMemory.setReclaimer(instance);
        }
        return instance;
    }

    /** The default leaves a part of {@code -XX:MaxDirectMemorySize}, which equals the heap size unless it is set. */
    public static int parseLimit(@Nullable String value, long maxHeapBytes) {
        if (value == null || value.trim().isEmpty()) {
            return (int) Math.max(MIN_LIMIT_MIB, Math.min(DEFAULT_LIMIT_MIB, (maxHeapBytes >> 20) * 2 / 3));
        }
        int limitMib = value.trim().matches("[0-9]{1,4}") ? Integer.parseInt(value.trim()) : 0;
        if (limitMib < MIN_LIMIT_MIB || limitMib > MAX_LIMIT_MIB) {
            throw new IllegalArgumentException(LIMIT_PROPERTY + " is \"" + value + "\"; expected a number from "
                    + MIN_LIMIT_MIB + " to " + MAX_LIMIT_MIB);
        }
        return limitMib;
    }

    public int getAllocatedBytes() {
        return segments.size() * ProtocolLimits.SEGMENT_BYTES;
    }

    int getHolderCount() {
        return Math.max(1, holders.size());
    }

    /** Returns each stream's part of half the limit, if {@code extraStreamCount} more were in use. */
    int getShareBytes(int extraStreamCount) {
        return limitBytes / 2 / Math.max(1, holders.size() + extraStreamCount);
    }

    /** Counts {@code holder} as a stream in use. Idempotent. */
    void addHolder(BufferHolder holder) {
        if (holder.holderIndex < 0) {
            holder.file.holders.add(holder);
            holders.add(holder);
            holder.holderIndex = holders.size() - 1;
        }
    }

    void removeHolder(BufferHolder holder) {
        if (holder.holderIndex >= 0) {
            BufferHolder last = holders.remove(holders.size() - 1);
            if (!last.equals(holder)) {
                holders.set(holder.holderIndex, last);
                last.holderIndex = holder.holderIndex;
            }
            holder.holderIndex = -1;
        }
        holder.file.holders.remove(holder);
    }

    List<BufferHolder> listHolders(NodeSession session) {
        List<BufferHolder> result = new ArrayList<>();
        for (BufferHolder holder : holders) {
            if (holder.session.equals(session)) {
                result.add(holder);
            }
        }
        return result;
    }

    /** Returns a buffer of {@code bytes}, preferably from {@code pool}, or null if that needs a wait or an eviction. */
    @Nullable
    TransferBuffer allocateBuffer(SharedSegmentPool pool, int bytes) {
        int pageCount = TransferBuffer.countPages(bytes);
        TransferBuffer buffer = pool.allocateBuffer(pool.session, pageCount);
        if (buffer != null || pool.requestSegment()) {
            return buffer;
        }
        return allocatePrivateBuffer(pool.session, pageCount);
    }

    /**
     * The buffers of unanswered requests cannot be evicted. So that sessions whose node is stalled cannot take all of the
     * memory, its last part goes only to sessions that have little of it.
     */
    @Nullable
    TransferBuffer allocatePrivateBuffer(NodeSession session, int pageCount) {
        int bytes = pageCount * TransferSegment.PAGE_BYTES;
        int guaranteedBytes = Math.max(TransferSegment.PAGE_BYTES, getReserveBytes() / 2 / Math.max(1, sessionCount));
        if (getFreePrivateBytes() - bytes < getReserveBytes() && session.privateBytes + bytes > guaranteedBytes) {
            return null;
        }
        TransferBuffer buffer = privatePool.allocateBuffer(session, pageCount);
        return buffer == null && addPrivateSegment() ? privatePool.allocateBuffer(session, pageCount) : buffer;
    }

    /** Returns a page that this process can write, for which an empty shared segment makes room, or null. */
    @Nullable
    TransferBuffer allocatePrivatePage(NodeSession session) {
        TransferBuffer page = allocatePrivateBuffer(session, 1);
        return page == null && freeEmptySegment(false, 0) ? allocatePrivateBuffer(session, 1) : page;
    }

    private int getReserveBytes() {
        return Math.min(limitBytes / 8, sessionCount * RESERVE_BYTES_PER_SESSION);
    }

    private int getFreePrivateBytes() {
        int sharedCount = segments.size() - privatePool.segments.size() + reservedSegmentCount;
        int maxCount = Math.min(maxPrivateSegmentCount, limitBytes / ProtocolLimits.SEGMENT_BYTES - sharedCount);
        return maxCount * ProtocolLimits.SEGMENT_BYTES - privateBytes;
    }

    /** Returns a buffer of at most {@code bytes}, rounded up to pages, or null if none is needed any more. May release the lock. */
    @Nullable
    TransferBuffer awaitBuffer(BufferHolder requester, SharedSegmentPool pool, int bytes) throws IOException {
        boolean waited = false;
        while (true) {
            requester.file.checkUsable();
            if (!requester.needsBuffer()) {
                return null;
            }
            TransferBuffer buffer = allocateBuffer(pool, bytes);
            if (buffer != null) {
                return buffer;
            }
            if (pool.isGrowing()) {
                requester.connection.awaitProgress();
                continue;
            }
            if (freeEmptySegment(false, MIN_SHARED_IDLE_NANOS)
                    || reloadablePages.releaseOldestPage()
                    || evictOversizedHolder()) {
                continue;
            }
            for (int pageCount = TransferBuffer.countPages(bytes) / 2; pageCount > 0; pageCount /= 2) {
                buffer = pool.allocateBuffer(pool.session, pageCount);
                buffer = buffer != null ? buffer : allocatePrivateBuffer(pool.session, pageCount);
                if (buffer != null) {
                    return buffer;
                }
            }
            // No other thread can evict a stream during its call, so streams that wait here must hold nothing.
            if (requester.getHeldBytes() > 0) {
                evictLockedHolder(requester);
                continue;
            }
            if (maxPrivateSegmentCount == 0) {
                maxPrivateSegmentCount++;
                throw new IOException("Cannot allocate 1 MiB of direct memory; raise -XX:MaxDirectMemorySize");
            }
            // While many appends are pending, their replies free buffers, and an eviction would only split a transfer.
            waited = !((waited || pendingAppendBytes < limitBytes / 16) && evictAnyHolder());
            if (waited) {
                requester.connection.awaitProgress(POLL_NANOS);
            }
        }
    }

    /** Evicts one stream, drawn at random, if it holds far more than its share. May release the lock. */
    boolean evictOversizedHolder() {
        if (holders.isEmpty()) {
            return false;
        }
        BufferHolder holder = holders.get(random.nextInt(holders.size()));
        return holder.getHeldBytes() > Math.max(256 << 10, 4 * getShareBytes(0))
                && !holder.isAwaitingTurn()
                && evictHolder(holder);
    }

    /**
     * Returns one private segment to the JVM for good, now or when its requests are complete, or returns false if at most
     * one exists. Call it without the lock.
     */
    @Override
    public boolean shrinkPrivatePool() {
        lock.lock();
        try {
            if (privatePool.segments.size() <= 1) {
                return false;
            }
            maxPrivateSegmentCount = privatePool.segments.size() - 1;
            if (!freeEmptySegment(true, 0)) {
                privatePool.segments.remove(maxPrivateSegmentCount).retired = true;
                for (BufferHolder holder : new ArrayList<>(holders)) {
                    if (holder.getHeldBytes() > 0) {
                        evictHolder(holder);
                    }
                }
            }
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** Reserves room for a shared segment. A quarter of the limit stays available to all sessions. */
    boolean reserveSharedSegment() {
        int maxCount = limitBytes / ProtocolLimits.SEGMENT_BYTES;
        while (segments.size() - privatePool.segments.size() + reservedSegmentCount >= maxCount - maxCount / 4) {
            if (!freeEmptySegment(false, MIN_SHARED_IDLE_NANOS)) {
                return false;
            }
        }
        boolean takesReserve = getFreePrivateBytes() - ProtocolLimits.SEGMENT_BYTES < getReserveBytes()
                && maxPrivateSegmentCount == maxCount
                && !freeEmptySegment(false, MIN_SHARED_IDLE_NANOS);
        if (takesReserve || !makeRoom(MIN_SHARED_IDLE_NANOS)) {
            return false;
        }
        reservedSegmentCount++;
        return true;
    }

    void cancelSharedReservation() {
        reservedSegmentCount--;
    }

    void addSegment(TransferSegment segment) {
        segments.add(segment);
        segment.pool.segments.add(segment);
    }

    void removeSegment(TransferSegment segment) {
        segments.remove(segment);
    }

    /** Returns memory that is not in use to the nodes and the operating system. */
    void freeIdleSegments() {
        while (freeEmptySegment(false, IDLE_SEGMENT_NANOS)) {
            // Each call frees one.
        }
        freeSpareSegments(IDLE_SEGMENT_NANOS);
    }

    /** Frees private segments that have been empty for {@code idleNanos}, except a few. */
    void freeSpareSegments(long idleNanos) {
        while (privatePool.segments.size() > MAX_SPARE_SEGMENTS && freeEmptySegment(true, idleNanos)) {
            // Each call frees one.
        }
    }

    private boolean addPrivateSegment() {
        if (privatePool.segments.size() >= maxPrivateSegmentCount || !makeRoom(0)) {
            return false;
        }
        try {
            addSegment(new TransferSegment(
                    privatePool, ByteBuffer.allocateDirect(ProtocolLimits.SEGMENT_BYTES), null, -1));
            return true;
        } catch (OutOfMemoryError e) {
            if (!DirectMemory.isLimitError(e)) {
                throw e;
            }
            // Each failure costs a full garbage collection, so the streams share what they have from now on.
            maxPrivateSegmentCount = privatePool.segments.size();
            return false;
        }
    }

    private boolean makeRoom(long sharedIdleNanos) {
        return (segments.size() + reservedSegmentCount) * ProtocolLimits.SEGMENT_BYTES < limitBytes
                || freeEmptySegment(true, 0)
                || freeEmptySegment(false, sharedIdleNanos);
    }

    private boolean freeEmptySegment(boolean privateMemory, long idleNanos) {
        for (int index = segments.size() - 1; index >= 0; index--) {
            TransferSegment segment = segments.get(index);
            if (segment.pool.equals(privatePool) == privateMemory && segment.isIdleFor(idleNanos)) {
                segment.pool.freeSegment(segment);
                return true;
            }
        }
        return false;
    }

    /** A merge uses its streams in turn, so the least recently used one is the worst choice. A random one is neutral. */
    private boolean evictAnyHolder() {
        int startIndex = random.nextInt(Math.max(1, holders.size()));
        for (int count = 0; count < holders.size(); count++) {
            BufferHolder holder = holders.get((startIndex + count) % holders.size());
            if (holder.getHeldBytes() > 0 && evictHolder(holder)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false if {@code holder} is in a call, and otherwise releases the lock meanwhile. */
    private boolean evictHolder(BufferHolder holder) {
        if (holder.streamLock.isHeldByCurrentThread() || !holder.streamLock.tryLock()) {
            return false;
        }
        try {
            evictLockedHolder(holder);
        } finally {
            holder.streamLock.unlock();
        }
        return true;
    }

    /** Hold the stream lock of {@code holder}. Releases the memory's lock meanwhile. */
    private void evictLockedHolder(BufferHolder holder) {
        lock.unlock();
        try {
            holder.evictBuffers();
        } finally {
            lock.lock();
        }
    }
}
