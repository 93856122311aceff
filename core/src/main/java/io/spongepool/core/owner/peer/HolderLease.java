package io.spongepool.core.owner.peer;

import io.spongepool.core.common.CompactSortedMap;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.SequenceDigest;
import io.spongepool.core.owner.session.Chunk;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The copies that an owner has on one holder, and the state of their reconciliation. */
public final class HolderLease {
    private static final long FIRST_REPEAT_DELAY_NANOS = Durations.SECOND;
    private static final long REPEAT_INTERVAL_NANOS = 200 * Durations.MILLISECOND;

    private final CompactSortedMap<Chunk> copies = new CompactSortedMap<>(Chunk::getSequence);
    /** The digest of all {@link #copies}. */
    private long totalDigest;

    /** The sequence numbers of puts that may still be committed. Reconciliation stays below the first. */
    private final NavigableSet<Long> unresolvedSequences = new TreeSet<>();
    /** The holder may have a copy that {@link #copies} lacks. */
    private boolean unreconciled;

    /** The resolved sequence limit at the start of the current renewal, and of the last one that was answered. */
    private long renewingSequenceLimit;

    private long reconciledSequenceLimit;
    /** The deletes without an answer: all, those before the current renewal, and those before the last answered one. */
    private long missedDeleteCount;

    private long renewingDeleteCount;
    private long reconciledDeleteCount;

    private boolean renewing;
    private boolean renewalStarted;
    private long lastRenewalNanos = Durations.NEVER;

    /** When to repeat the renewal, unless one has been answered by then. */
    private long repeatNanos = Long.MAX_VALUE;

    /** Returns the committed copies, by sequence number. The caller must not change them. */
    public CompactSortedMap<Chunk> getCopies() {
        return copies;
    }

    public void startPut(long sequence) {
        unresolvedSequences.add(sequence);
        unreconciled = true;
    }

    public boolean isUnresolved(long sequence) {
        return unresolvedSequences.contains(sequence);
    }

    /** Resolves a put that the holder has rejected. */
    public void rejectPut(long sequence) {
        unresolvedSequences.remove(sequence);
    }

    /** Resolves a put, or gives up a copy, that the holder has or may yet store. */
    void abandonCopy(long sequence) {
        unresolvedSequences.remove(sequence);
        unreconciled = true;
    }

    void recordMissedDelete() {
        missedDeleteCount++;
        unreconciled = true;
    }

    /** Returns whether a delete has had no answer, and no renewal has made up for it. */
    boolean hasMissedDeletes() {
        return reconciledDeleteCount < missedDeleteCount;
    }

    /** The tier of {@code chunk} must not change until {@link #removeCopy}. */
    public void addCopy(long sequence, Chunk chunk) {
        if (copies.put(sequence, chunk) == null) {
            totalDigest += SequenceDigest.hashCopy(sequence, chunk.isInRemoteMemory());
        }
        unresolvedSequences.remove(sequence);
    }

    public void removeCopy(long sequence) {
        Chunk chunk = copies.remove(sequence);
        if (chunk != null) {
            totalDigest -= SequenceDigest.hashCopy(sequence, chunk.isInRemoteMemory());
        }
    }

    /** Returns the digest of the copies from {@code start} to below {@code end}. From 0, it visits only those beyond {@code end}. */
    public long computeDigest(long start, long end) {
        return start == 0
                ? totalDigest - SequenceDigest.compute(copies, end, Long.MAX_VALUE, Chunk::isInRemoteMemory)
                : SequenceDigest.compute(copies, start, end, Chunk::isInRemoteMemory);
    }

    /** Returns the sequence number below which every put is resolved. */
    public long getResolvedSequenceLimit(long nextSequence) {
        return unresolvedSequences.isEmpty() ? nextSequence : unresolvedSequences.first();
    }

    public boolean isRenewalDue(long nowNanos, long intervalNanos) {
        return !renewing && (unreconciled || !copies.isEmpty()) && nowNanos - lastRenewalNanos >= intervalNanos;
    }

    /** Returns whether the holder has confirmed the copies below {@code sequenceMark} since that was allocated. */
    public boolean isReconciledAfter(long sequenceMark) {
        return reconciledSequenceLimit > sequenceMark
                || (!copies.hasKeyBelow(sequenceMark) && unresolvedSequences.lower(sequenceMark) == null);
    }

    public void requestRenewal() {
        lastRenewalNanos = Durations.NEVER;
    }

    /** Keeps the periodic renewals going for a copy that may yet be committed. */
    public void markUnreconciled() {
        unreconciled = true;
    }

    /** Requests a renewal even if no copy is known, because the holder may have some under another identity. */
    public void requestReconciliation() {
        unreconciled = true;
        requestRenewal();
    }

    /** Like {@link #requestReconciliation}, unless a renewal has ever started. */
    public void requestFirstReconciliation() {
        unreconciled |= !renewalStarted;
    }

    public void startRenewal(long nowNanos, long nextSequence) {
        renewingSequenceLimit = getResolvedSequenceLimit(nextSequence);
        renewingDeleteCount = missedDeleteCount;
        lastRenewalNanos = nowNanos;
        repeatNanos = Math.min(repeatNanos, nowNanos + FIRST_REPEAT_DELAY_NANOS);
        unreconciled = !unresolvedSequences.isEmpty();
        renewing = true;
        renewalStarted = true;
    }

    /** Returns whether the renewals have had no answer for so long that another is due. If so, it counts as sent. */
    public boolean tryStartRepeat(long nowNanos) {
        if (nowNanos < repeatNanos || copies.isEmpty()) {
            return false;
        }
        repeatNanos = nowNanos + REPEAT_INTERVAL_NANOS;
        return true;
    }

    public void finishRenewal() {
        repeatNanos = Long.MAX_VALUE;
        reconciledSequenceLimit = renewingSequenceLimit;
        reconciledDeleteCount = renewingDeleteCount;
        renewing = false;
    }

    /** Ends a renewal that had no answer. Unless {@code expired}, the holder may still have unknown copies. */
    public void failRenewal(boolean expired) {
        renewing = false;
        unreconciled = !expired;
        if (expired) {
            reconciledDeleteCount = missedDeleteCount;
        }
    }

    boolean isUnused() {
        return !unreconciled && !renewing && copies.isEmpty() && unresolvedSequences.isEmpty();
    }
}
