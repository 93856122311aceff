package io.spongepool.systemtests.history;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A call or fault from its BEGIN event to its result, which is null if none was recorded. */
record Interval(Event begin, @Nullable Event result) {
    Operation getOperation() {
        return begin.operation();
    }

    int getNodeIndex() {
        return begin.nodeIndex();
    }

    long getStartMillis() {
        return begin.timeMillis();
    }

    long getEndMillis() {
        return result == null ? Long.MAX_VALUE : result.timeMillis();
    }

    boolean isSuccessful() {
        return result != null && result.phase() == Event.Phase.OK;
    }

    long getOverlapMillis(long fromMillis, long toMillis) {
        return Math.max(0, Math.min(toMillis, getEndMillis()) - Math.max(fromMillis, getStartMillis()));
    }

    boolean hasOverlap(long fromMillis, long toMillis) {
        return getStartMillis() <= toMillis && fromMillis < getEndMillis();
    }

    @Override
    public String toString() {
        Event.Extent extent = begin.extent();
        return "%s by %s on node %d at %s (file=%d offset=%d length=%d)"
                .formatted(
                        getOperation(),
                        begin.actor(),
                        getNodeIndex(),
                        Instant.ofEpochMilli(getStartMillis()),
                        extent.fileIndex(),
                        extent.offset(),
                        extent.length());
    }
}
