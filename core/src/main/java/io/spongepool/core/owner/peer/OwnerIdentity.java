package io.spongepool.core.owner.peer;

import io.spongepool.core.log.LogRecord;
import java.util.random.RandomGenerator;

/** The id under which holders know this owner, and the sequence numbers of its copies. */
public final class OwnerIdentity {
    /** Each process start takes a new range of numbers, so that no number is logged before it is used. */
    private static final int EPOCH_SHIFT = 44;

    private long ownerId;
    private int epoch;
    private long nextSequence;

    public OwnerIdentity(RandomGenerator random) {
        ownerId = random.nextLong();
    }

    public void restore(LogRecord.Started previous) {
        ownerId = previous.ownerId();
        epoch = previous.epoch() + 1;
        nextSequence = Math.multiplyExact(epoch, 1L << EPOCH_SHIFT);
    }

    public long getOwnerId() {
        return ownerId;
    }

    /** Returns the number above those of all previous processes. */
    public long getFirstSequence() {
        return (long) epoch << EPOCH_SHIFT;
    }

    public long peekSequence() {
        return nextSequence;
    }

    public long allocateSequence() {
        return nextSequence++;
    }

    public LogRecord toRecord() {
        return new LogRecord.Started(ownerId, epoch);
    }
}
