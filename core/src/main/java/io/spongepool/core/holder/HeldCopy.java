package io.spongepool.core.holder;

import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.ChunkStore;

/** One copy of another node's chunk. */
final class HeldCopy {
    enum State {
        WRITING,
        IN_MEMORY,
        EVICTING,
        ON_DISK,
        /** On disk since before a restart. The disk may have been replaced, so the checksum decides. */
        UNVERIFIED,
        FREED
    }

    final Lease lease;
    final long sequence;
    final int length;
    final int checksum;
    final boolean ownerBacked;
    State state = State.WRITING;
    long address;

    /** The copy existed when a pass of {@link PeriodicScrubber} started. */
    boolean seenByScrubber;

    /** The last read timed out. Inventories omit the copy, so that its owner repairs it, but reads are still tried. */
    boolean timedOut;

    HeldCopy(Lease lease, long sequence, int length, int checksum, boolean ownerBacked) {
        this.lease = lease;
        this.sequence = sequence;
        this.length = length;
        this.checksum = checksum;
        this.ownerBacked = ownerBacked;
    }

    int getSlotBytes() {
        return ChunkStore.getSlotBytes(length);
    }

    boolean isInMemory() {
        return state == State.IN_MEMORY || state == State.EVICTING;
    }

    boolean needsOwnerBacking() {
        return ownerBacked && isInMemory();
    }

    boolean isOnDisk() {
        return state == State.ON_DISK || state == State.UNVERIFIED;
    }

    LogRecord toRecord() {
        return new LogRecord.CopyStored(lease.ownerId, sequence, length, checksum, address);
    }
}
