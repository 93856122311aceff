package io.spongepool.core.holder;

import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.DiskStore;

/** One copy of another node's chunk. */
final class HeldCopy {
    enum State {
        WRITING,
        STORED,
        /** Stored since before a restart. The disk may have been replaced, so the checksum decides. */
        UNVERIFIED,
        FREED
    }

    final Lease lease;
    final long sequence;
    final int length;
    final int checksum;
    State state = State.WRITING;
    /** A disk address, or the bitwise complement of an address in reserved memory. */
    long address;
    /** The copy is in reserved memory, and on no disk. */
    boolean reserved;
    /** The copy counts as lent memory. */
    boolean inMemory;

    /** The bytes that gets have read in the current pass. */
    int servedBytes;
    /** The copy leaves its slot together with the rest of its unwritten tail. */
    boolean evacuating;

    /** The copy existed when a pass of {@link Scrubber} started. */
    boolean seenByScrubber;
    /** The last read failed or timed out, or the directory has failed. */
    boolean unreadable;
    /** The disk has refused the copy, which exists only until the kernel drops its pages. */
    boolean writeBackFailed;
    /** At the last verification, the page cache had the intact bytes and the device did not return them. */
    boolean deviceCopyFaulty;

    HeldCopy(Lease lease, long sequence, int length, int checksum) {
        this.lease = lease;
        this.sequence = sequence;
        this.length = length;
        this.checksum = checksum;
    }

    int getSlotBytes() {
        return DiskStore.getSlotBytes(length);
    }

    boolean isStored() {
        return state == State.STORED || state == State.UNVERIFIED;
    }

    boolean isInDiskStore() {
        return isStored() && !reserved;
    }

    boolean isInMemory() {
        return inMemory;
    }

    boolean isOnlyOnDisk() {
        return isStored() && !inMemory;
    }

    /** Inventories list such a copy separately, so that its owner repairs it, but reads are still tried. */
    boolean isUnreliable() {
        return unreadable || writeBackFailed || deviceCopyFaulty;
    }

    LogRecord toRecord() {
        return new LogRecord.CopyStored(lease.ownerId, sequence, length, checksum, address);
    }
}
