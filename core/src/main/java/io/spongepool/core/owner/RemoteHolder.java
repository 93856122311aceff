package io.spongepool.core.owner;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.ByteSemaphore;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** What an owner knows about one holder. */
final class RemoteHolder {
    private static final int GET_WINDOW_CHUNKS = 8;
    private static final long MIN_GET_WINDOW_BYTES = 4 << 20;
    private static final double FILL_RATIO_TOLERANCE = 0.02;

    final NodeInfo node;

    /** The committed copies, by sequence number. */
    final NavigableMap<Long, Chunk> copies = new TreeMap<>();

    /** The sequence numbers of puts that may still be committed. Reconciliation stays below the first. */
    final NavigableSet<Long> unresolvedSequences = new TreeSet<>();

    final List<Long> pendingDeletes = new ArrayList<>();
    final ByteSemaphore getWindow;
    final ByteCounter memoryPutBytes = new ByteCounter("memory puts");
    final ByteCounter diskPutBytes = new ByteCounter("disk puts");
    Load load = Load.NONE;
    boolean inWorkingSet;

    /** The holder may have a copy that {@link #copies} lacks. */
    boolean unreconciled;

    boolean renewing;

    /** A probe is overdue, and nothing has arrived since. */
    boolean silent;

    // On the clock that excludes this process's pauses.
    long lastReplyRunningNanos = Durations.NEVER;
    long failureRunningNanos = Durations.NEVER;

    long probeStartNanos = Durations.NEVER;
    long lastProbeNanos = Durations.NEVER;
    long lastRenewalNanos = Durations.NEVER;
    long slowUntilNanos = Durations.NEVER;
    long busyUntilNanos = Durations.NEVER;

    RemoteHolder(NodeInfo node, int chunkBytes) {
        this.node = node;
        this.getWindow =
                new ByteSemaphore("get window", Math.max(MIN_GET_WINDOW_BYTES, (long) GET_WINDOW_CHUNKS * chunkBytes));
    }

    boolean isUnreachable() {
        return failureRunningNanos != Durations.NEVER;
    }

    boolean isUnreachableFor(long nanos, NodeContext context) {
        return isUnreachable() && context.getRunningNanos() - failureRunningNanos >= nanos;
    }

    /** Returns whether puts and reads should avoid this holder. */
    boolean isSuspect(long nowNanos) {
        return silent || isUnreachable() || nowNanos < slowUntilNanos;
    }

    long getPutBytes() {
        return memoryPutBytes.get() + diskPutBytes.get();
    }

    boolean isWindowOpen(int bytes, long nowNanos) {
        return nowNanos >= busyUntilNanos && (getPutBytes() == 0 || getPutBytes() + bytes <= load.windowBytes());
    }

    long getReportedMemoryBytes(boolean ownerCanBack) {
        return Math.max(load.lenderBackedFreeBytes(), ownerCanBack ? load.ownerBackedFreeBytes() : 0);
    }

    long getFreeMemoryBytes(boolean ownerCanBack) {
        return getReportedMemoryBytes(ownerCanBack) - memoryPutBytes.get();
    }

    /** Returns whether this holder has both more memory in use than {@code other} and a clearly larger part of it. */
    boolean isFullerThan(RemoteHolder other) {
        return getUsedMemoryBytes() > other.getUsedMemoryBytes()
                && getFillRatio() > other.getFillRatio() + FILL_RATIO_TOLERANCE;
    }

    private long getUsedMemoryBytes() {
        return load.lendLimitBytes() - getFreeMemoryBytes(true);
    }

    private double getFillRatio() {
        return (double) getUsedMemoryBytes() / Math.max(1, load.lendLimitBytes());
    }

    long getFreeDiskBytes() {
        return load.diskFreeBytes() - diskPutBytes.get();
    }

    boolean isDiskBusy() {
        return load.diskQueueMillis() == Load.DISK_BUSY;
    }

    boolean isUnused() {
        return !inWorkingSet
                && !unreconciled
                && !renewing
                && copies.isEmpty()
                && unresolvedSequences.isEmpty()
                && pendingDeletes.isEmpty();
    }
}
