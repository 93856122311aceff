package io.spongepool.node.os;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** Finds out cheaply which of many sampled pages the kernel has evicted, if that is few of them. */
public final class ResidencySampler {
    /** Ascending samples within this length share one system call. */
    private static final int MAX_GROUP_BYTES = 2 << 20;

    /** A longer gap is likely to have a freed slot, whose missing pages would fail the whole group. */
    private static final int MAX_GAP_BYTES = 64 << 10;

    private ResidencySampler() {}

    /** Like {@link NativeFile#findCachedPages}, but a page that is being read may count as cached. */
    public static boolean[] findResidentPages(NativeFile file, int[] offsets, long fileLength) throws IOException {
        BitSet unknownIndexes = new BitSet();
        for (int start = 0; start < offsets.length; ) {
            int end = findGroupEnd(offsets, start);
            if (!CachedPageReader.isRangeCached(file, offsets[start], offsets[end - 1] - offsets[start] + 1)) {
                unknownIndexes.set(start, end);
            }
            start = end;
        }
        boolean[] resident = new boolean[offsets.length];
        Arrays.fill(resident, true);
        if (!unknownIndexes.isEmpty()) {
            int[] indexes = unknownIndexes.stream().toArray();
            boolean[] cached = file.findCachedPages(
                    Arrays.stream(indexes).map(index -> offsets[index]).toArray(), fileLength);
            for (int index = 0; index < indexes.length; index++) {
                resident[indexes[index]] = cached[index];
            }
        }
        return resident;
    }

    private static int findGroupEnd(int[] offsets, int start) {
        int end = start + 1;
        while (end < offsets.length
                && offsets[end] > offsets[end - 1]
                && offsets[end] - offsets[end - 1] <= MAX_GAP_BYTES
                && offsets[end] - offsets[start] < MAX_GROUP_BYTES) {
            end++;
        }
        return end;
    }
}
