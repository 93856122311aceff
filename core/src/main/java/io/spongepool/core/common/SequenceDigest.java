package io.spongepool.core.common;

import java.util.NavigableMap;

/** An order-independent hash of sequence numbers, by which an owner and a holder compare their copies. */
public final class SequenceDigest {
    private SequenceDigest() {}

    public static long compute(NavigableMap<Long, ?> copies, long start, long end) {
        long digest = 0;
        for (long sequence : copies.subMap(start, end).keySet()) {
            // The SplitMix64 finalizer: sums of unmixed consecutive numbers would collide.
            long hash = sequence + 0x9e3779b97f4a7c15L;
            hash = (hash ^ (hash >>> 30)) * 0xbf58476d1ce4e5b9L;
            hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
            digest += hash ^ (hash >>> 31);
        }
        return digest;
    }
}
