package io.spongepool.protocol;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A byte count, or a rate in bytes per second, for each tier. */
public final class TierBytes {
    public static final TierBytes ZERO = new TierBytes(0, 0, 0, 0);

    private final long localMemory;
    private final long remoteMemory;
    private final long localDisk;
    private final long remoteDisk;

    public TierBytes(long localMemory, long remoteMemory, long localDisk, long remoteDisk) {
        this.localMemory = localMemory;
        this.remoteMemory = remoteMemory;
        this.localDisk = localDisk;
        this.remoteDisk = remoteDisk;
    }

    public static TierBytes from(ToLongFunction<Tier> bytes) {
        return new TierBytes(
                bytes.applyAsLong(Tier.LOCAL_MEMORY),
                bytes.applyAsLong(Tier.REMOTE_MEMORY),
                bytes.applyAsLong(Tier.LOCAL_DISK),
                bytes.applyAsLong(Tier.REMOTE_DISK));
    }

    public long get(Tier tier) {
        switch (tier) {
            case LOCAL_MEMORY:
                return localMemory;
            case REMOTE_MEMORY:
                return remoteMemory;
            case LOCAL_DISK:
                return localDisk;
            case REMOTE_DISK:
                return remoteDisk;
        }
        throw new AssertionError(tier);
    }

    public long getTotal() {
        return localMemory + remoteMemory + localDisk + remoteDisk;
    }

    public TierBytes plus(TierBytes other) {
        return from(tier -> get(tier) + other.get(tier));
    }

    public TierBytes plus(Tier target, long bytes) {
        return from(tier -> get(tier) + (tier == target ? bytes : 0));
    }

    public long localMemory() {
        return localMemory;
    }

    public long remoteMemory() {
        return remoteMemory;
    }

    public long localDisk() {
        return localDisk;
    }

    public long remoteDisk() {
        return remoteDisk;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        if (!(other instanceof TierBytes)) {
            return false;
        }
        TierBytes that = (TierBytes) other;
        return localMemory == that.localMemory
                && remoteMemory == that.remoteMemory
                && localDisk == that.localDisk
                && remoteDisk == that.remoteDisk;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * (31 * Long.hashCode(localMemory) + Long.hashCode(remoteMemory)) + Long.hashCode(localDisk))
                + Long.hashCode(remoteDisk);
    }

    @Override
    public String toString() {
        return "TierBytes[localMemory=" + localMemory + ", remoteMemory=" + remoteMemory + ", localDisk=" + localDisk
                + ", remoteDisk=" + remoteDisk + "]";
    }
}
