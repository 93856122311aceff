package io.spongepool.protocol;

import java.util.function.ToLongFunction;

/** A byte count, or a rate in bytes per second, for each tier. */
public record TierBytes(long localMemory, long remoteMemory, long localDisk, long remoteDisk) {
    public static final TierBytes ZERO = new TierBytes(0, 0, 0, 0);

    public static TierBytes from(ToLongFunction<Tier> bytes) {
        return new TierBytes(
                bytes.applyAsLong(Tier.LOCAL_MEMORY),
                bytes.applyAsLong(Tier.REMOTE_MEMORY),
                bytes.applyAsLong(Tier.LOCAL_DISK),
                bytes.applyAsLong(Tier.REMOTE_DISK));
    }

    public long get(Tier tier) {
        return switch (tier) {
            case LOCAL_MEMORY -> localMemory;
            case REMOTE_MEMORY -> remoteMemory;
            case LOCAL_DISK -> localDisk;
            case REMOTE_DISK -> remoteDisk;
        };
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
}
