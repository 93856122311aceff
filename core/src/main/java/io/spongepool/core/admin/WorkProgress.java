package io.spongepool.core.admin;

/** Follows one member's count of chunks to verify or stripes to repair. A count that only oscillates makes no progress. */
final class WorkProgress {
    private long minCount;
    private long maxCount;

    /** Returns whether {@code count} is the lowest since the highest one. */
    boolean recordCount(long count) {
        boolean advanced = count < minCount;
        if (advanced || count > maxCount) {
            minCount = count;
        }
        maxCount = Math.max(maxCount, count);
        return advanced;
    }
}
