package io.spongepool.core.owner.peer;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.Priority;

/** What an owner knows about one holder: its last reported load, its health, the copies on it and the open requests. */
public final class RemoteHolder {
    private static final double FILL_RATIO_TOLERANCE = 0.02;

    private final NodeInfo node;
    private final HolderHealth health = new HolderHealth();
    private final HolderLease lease = new HolderLease();
    private final PutWindow putWindow = new PutWindow();
    private final PutFailureHistory putFailures = new PutFailureHistory();
    private final PathIntegrity pathIntegrity = new PathIntegrity();
    private final EvictionEstimate evictions = new EvictionEstimate();
    private Load load = Load.NONE;
    private boolean reclaimed;
    private boolean inWorkingSet;
    private long lastOverloadRunningNanos = Durations.NEVER;

    RemoteHolder(NodeInfo node) {
        this.node = node;
    }

    public NodeInfo getNode() {
        return node;
    }

    HolderHealth getHealth() {
        return health;
    }

    public HolderLease getLease() {
        return lease;
    }

    public PutWindow getPutWindow() {
        return putWindow;
    }

    public PutFailureHistory getPutFailures() {
        return putFailures;
    }

    public PathIntegrity getPathIntegrity() {
        return pathIntegrity;
    }

    /** Returns whether {@link PathIntegrity} needs a read that can succeed. A probe, which is shorter, goes first. */
    public boolean isPathReadDue() {
        return pathIntegrity.isReadDue()
                && !health.getPayloadHealth().isProbePending()
                && !lease.getCopies().isEmpty();
    }

    public void requestPayloadProbe() {
        health.getPayloadHealth().requestProbe();
    }

    public Load getLoad() {
        return load;
    }

    void setLoad(Load load) {
        evictions.recordLoad(this.load, load);
        this.load = load;
    }

    EvictionEstimate getEvictions() {
        return evictions;
    }

    /** Returns whether this is one of a few holders whose disks alone must serve what they had lent. */
    public boolean isReclaimed() {
        return reclaimed;
    }

    void setReclaimed(boolean reclaimed) {
        this.reclaimed = reclaimed;
    }

    boolean isInWorkingSet() {
        return inWorkingSet;
    }

    void setInWorkingSet(boolean inWorkingSet) {
        this.inWorkingSet = inWorkingSet;
    }

    public boolean isUnreachable() {
        return health.isUnreachable();
    }

    public boolean isUnreachableFor(long nanos, NodeContext context) {
        return health.isUnreachableFor(nanos, context.getRunningNanos());
    }

    /** Records that the holder has refused a get because its queues are full. */
    public void recordOverload(long runningNanos) {
        lastOverloadRunningNanos = runningNanos;
    }

    public boolean wasOverloadedSince(long runningNanos) {
        return lastOverloadRunningNanos >= runningNanos;
    }

    /** Returns whether the holder answers, even if slowly. */
    public boolean isAnswering() {
        return !health.isUnreachable() && !health.isSilent();
    }

    /** Returns whether a rebuild or the owner's disk is expected to deliver a chunk sooner than this holder. */
    public boolean isSlowToRead(long nowNanos) {
        return health.isSlowToRead(nowNanos) || pathIntegrity.isSuspect(nowNanos);
    }

    /** Returns whether puts should avoid this holder. Another holder costs them nothing, so a short pause suffices. */
    public boolean isSuspect(long nowNanos) {
        return reclaimed || health.isSuspect(nowNanos) || pathIntegrity.isSuspect(nowNanos);
    }

    public long getPutBytes() {
        return putWindow.getTotalBytes();
    }

    /** A holder that would wait for its disks gets one put at a time. */
    public boolean isWindowOpen(int bytes, long nowNanos) {
        return putWindow.isOpen(bytes, Math.min(load.windowBytes(), load.burstBytes()), nowNanos);
    }

    /** Returns the bytes that the holder can store without waiting for its disks, after the open puts. */
    public long getBurstBytes() {
        return load.burstBytes() - putWindow.getTotalBytes();
    }

    public long getFreeMemoryBytes() {
        return load.memoryFreeBytes() - putWindow.getMemoryBytes();
    }

    /** Returns whether this holder has both more memory in use than {@code other} and a clearly larger part of it. */
    public boolean isFullerThan(RemoteHolder other) {
        return getUsedMemoryBytes() > other.getUsedMemoryBytes()
                && getFillRatio() > other.getFillRatio() + FILL_RATIO_TOLERANCE;
    }

    private long getUsedMemoryBytes() {
        return load.lendLimitBytes() - getFreeMemoryBytes();
    }

    private double getFillRatio() {
        return (double) getUsedMemoryBytes() / Math.max(1, load.lendLimitBytes());
    }

    public long getFreeDiskBytes() {
        return load.diskFreeBytes() - putWindow.getTotalBytes();
    }

    /** Returns whether the holder's own tasks or a reclaim need its disks. */
    public boolean isDiskBusy() {
        return load.minPriority() == Priority.HOLDER;
    }

    public boolean isCongested() {
        return load.congestionPercent() > 0;
    }

    boolean isUnused() {
        return !inWorkingSet && lease.isUnused();
    }
}
