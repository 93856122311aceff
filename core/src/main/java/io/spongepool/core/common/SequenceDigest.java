package io.spongepool.core.common;

import java.util.function.Predicate;

/** An order-independent hash of sequence numbers and tiers, by which an owner and a holder compare their copies. */
public final class SequenceDigest {
    private SequenceDigest() {}

    public static <T> long compute(CompactSortedMap<T> copies, long start, long end, Predicate<T> isInMemory) {
        long digest = 0;
        for (T copy : copies.getValuesFrom(start)) {
            long sequence = copies.getKey(copy);
            if (sequence >= end) {
                break;
            }
            digest += hashCopy(sequence, isInMemory.test(copy));
        }
        return digest;
    }

    /** Returns what one copy adds to a digest. */
    public static long hashCopy(long sequence, boolean inMemory) {
        // The SplitMix64 finalizer: sums of unmixed consecutive numbers would collide.
        long hash = (inMemory ? ~sequence : sequence) + 0x9e3779b97f4a7c15L;
        hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
        hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
        return hash ^ (hash >>> 31);
    }
}
