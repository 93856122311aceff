package io.spongepool.core.owner.read;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.ByteSemaphore;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.session.OwnedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetched and prefetched ranges of files, within one budget for the node. The ranges of a file do not overlap. */
public final class ReadCache {
    static final long IDLE_NANOS = 10 * Durations.SECOND;

    /** A range that is being fetched, or is ready. */
    static final class Extent {
        private final ChunkRange range;
        private final List<Callback<Payload>> waiters = new ArrayList<>(1);
        private @Nullable Payload data;
        private long lastUseNanos;
        private boolean removed;

        private Extent(ChunkRange range) {
            this.range = range;
        }

        ChunkRange getRange() {
            return range;
        }
    }

    private final NodeContext context;
    private final Map<OwnedFile, NavigableMap<Long, Extent>> extentsByFile = new HashMap<>();

    /** Least recently used first. */
    private final Set<Extent> readyExtents = new LinkedHashSet<>();

    private final ByteSemaphore buffers;

    /** Includes the extents that wait for {@link #buffers}. */
    private final ByteCounter requestedBytes = new ByteCounter("read cache");

    public ReadCache(NodeContext context) {
        this.context = context;
        this.buffers = new ByteSemaphore("read buffers", context.settings.getReadBufferBytes());
    }

    public long getUsedBytes() {
        return Math.min(requestedBytes.get(), context.settings.getReadBufferBytes());
    }

    /** Returns whether a prefetch fits. The last part of the budget is left to reads that a task waits for. */
    boolean canPrefetch(long bytes) {
        return requestedBytes.get() + bytes <= context.settings.getReadBufferBytes() / 16 * 15;
    }

    /** Returns the extent that contains {@code offset}. */
    @Nullable
    Extent findExtent(OwnedFile file, long offset) {
        NavigableMap<Long, Extent> extents = extentsByFile.get(file);
        Map.Entry<Long, Extent> entry = extents == null ? null : extents.floorEntry(offset);
        return entry != null && entry.getValue().range.getFileEnd() > offset ? entry.getValue() : null;
    }

    /** Returns the start of the first extent after {@code offset}. */
    long findNextStart(OwnedFile file, long offset) {
        NavigableMap<Long, Extent> extents = extentsByFile.get(file);
        Long start = extents == null ? null : extents.higherKey(offset);
        return start == null ? Long.MAX_VALUE : start;
    }

    /** Adds an extent, and calls {@code loader} once the budget has room for it. */
    Extent loadExtent(ChunkRange range, Consumer<Callback<Payload>> loader) {
        Extent extent = new Extent(range);
        extentsByFile
                .computeIfAbsent(range.chunk().getFile(), unused -> new TreeMap<>())
                .put(range.getFileStart(), extent);
        requestedBytes.add(range.length());
        evictOverBudget();
        buffers.acquire(
                range.length(),
                () -> loader.accept(Callback.of(data -> onLoaded(extent, data), failure -> {
                    removeExtent(extent);
                    releaseBuffer(extent);
                    extent.waiters.forEach(waiter -> waiter.onFailure(failure));
                })));
        return extent;
    }

    /** Delivers {@code range}, a part of {@code extent}. An extent that has been read to its end is dropped. */
    void consumeRange(Extent extent, ChunkRange range, Callback<Payload> callback) {
        int offset = range.offset() - extent.range.offset();
        Payload slice = extent.data == null ? null : extent.data.slice(offset, range.length());
        if (slice == null) {
            extent.waiters.add(
                    Callback.of(data -> callback.onSuccess(data.slice(offset, range.length())), callback::onFailure));
        } else {
            markUsed(extent);
        }
        if (range.getFileEnd() == extent.range.getFileEnd()) {
            removeExtent(extent);
        }
        if (slice != null) {
            callback.onSuccess(slice);
        }
    }

    /** Returns a new reference to {@code range} if it is ready. */
    @Nullable
    Payload peekRange(ChunkRange range) {
        Extent extent =
                range.chunk().isParity() ? null : findExtent(range.chunk().getFile(), range.getFileStart());
        if (extent == null || extent.data == null || extent.range.getFileEnd() < range.getFileEnd()) {
            return null;
        }
        return extent.data.slice(range.offset() - extent.range.offset(), range.length());
    }

    /** Keeps the borrowed {@code data}, which a rebuild has fetched, if it fits and overlaps no extent. */
    void offerRange(ChunkRange range, Payload data) {
        OwnedFile file = range.chunk().getFile();
        if (!file.isDeleted()
                && canPrefetch(range.length())
                && findExtent(file, range.getFileStart()) == null
                && findNextStart(file, range.getFileStart()) >= range.getFileEnd()) {
            loadExtent(range, callback -> callback.onSuccess(data.share()));
        }
    }

    void removeFile(OwnedFile file) {
        NavigableMap<Long, Extent> extents = extentsByFile.get(file);
        if (extents != null) {
            List.copyOf(extents.values()).forEach(this::removeExtent);
        }
    }

    void onTick() {
        while (!readyExtents.isEmpty()
                && context.getRunningNanos() - readyExtents.iterator().next().lastUseNanos > IDLE_NANOS) {
            removeExtent(readyExtents.iterator().next());
        }
    }

    private void onLoaded(Extent extent, Payload data) {
        boolean retained = !extent.removed;
        if (retained) {
            extent.data = data.share();
            markUsed(extent);
        }
        extent.waiters.forEach(waiter -> waiter.onSuccess(data));
        extent.waiters.clear();
        data.release();
        if (!retained) {
            releaseBuffer(extent);
        }
        evictOverBudget();
    }

    private void markUsed(Extent extent) {
        extent.lastUseNanos = context.getRunningNanos();
        readyExtents.remove(extent);
        readyExtents.add(extent);
    }

    private void evictOverBudget() {
        while (requestedBytes.get() > context.settings.getReadBufferBytes() && !readyExtents.isEmpty()) {
            removeExtent(readyExtents.iterator().next());
        }
    }

    /** Makes an extent unavailable to new reads. One that is loading keeps its buffer until it has been delivered. */
    private void removeExtent(Extent extent) {
        if (extent.removed) {
            return;
        }
        extent.removed = true;
        OwnedFile file = extent.range.chunk().getFile();
        NavigableMap<Long, Extent> extents = requireNonNull(extentsByFile.get(file));
        extents.remove(extent.range.getFileStart());
        if (extents.isEmpty()) {
            extentsByFile.remove(file);
        }
        if (extent.data != null) {
            extent.data.release();
            extent.data = null;
            readyExtents.remove(extent);
            releaseBuffer(extent);
        }
    }

    private void releaseBuffer(Extent extent) {
        requestedBytes.subtract(extent.range.length());
        buffers.release(extent.range.length());
    }
}
