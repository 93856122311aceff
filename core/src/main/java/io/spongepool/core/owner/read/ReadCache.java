package io.spongepool.core.owner.read;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.session.OwnedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prefetched ranges of files, within one budget for the node. The ranges of a file do not overlap. A range stays until
 * it has been read to its end or is removed: a merge reads its files in turn, so LRU would evict the next one needed.
 * A read that misses is fetched into the rest of the budget, at least an eighth, and is not kept.
 */
public final class ReadCache {
    /** A range that is being fetched, or is ready. */
    static final class Extent {
        final ChunkRange range;
        private final List<Callback<Payload>> waiters = new ArrayList<>(1);
        private @Nullable Payload data;
        private boolean removed;

        private Extent(ChunkRange range) {
            this.range = range;
        }

        boolean isReady() {
            return data != null;
        }
    }

    private final long budgetBytes;
    private final Map<OwnedFile, NavigableMap<Long, Extent>> extentsByFile = new HashMap<>();
    private final ByteCounter extentBytes = new ByteCounter("read cache");
    private final FairQueue uncachedReads;

    public ReadCache(long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.uncachedReads = new FairQueue("uncached reads", () -> budgetBytes - extentBytes.get());
    }

    public long getUsedBytes() {
        return extentBytes.get() + uncachedReads.getAcquiredBytes();
    }

    /** Returns the limit of all extents together. */
    long getCapacityBytes() {
        return budgetBytes / 8 * 7;
    }

    /** Returns the length of the longest extent that may be added. */
    long getFreeBytes() {
        return Math.min(getCapacityBytes() - extentBytes.get(), budgetBytes - getUsedBytes());
    }

    /** Returns the extent that contains {@code offset}. */
    @Nullable
    Extent findExtent(OwnedFile file, long offset) {
        NavigableMap<Long, Extent> extents = extentsByFile.get(file);
        Map.Entry<Long, Extent> entry = extents == null ? null : extents.floorEntry(offset);
        return entry != null && entry.getValue().range.getFileEnd() > offset ? entry.getValue() : null;
    }

    /** Returns the range from {@code start} to {@code end}, the chunk's end or the next extent, whichever is first. */
    ChunkRange clipRange(OwnedFile file, long start, long end) {
        NavigableMap<Long, Extent> extents = extentsByFile.get(file);
        Long nextStart = extents == null ? null : extents.higherKey(start);
        Chunk chunk = file.findChunk(start);
        return ChunkRange.ofFileRange(
                chunk, start, Math.min(Math.min(end, chunk.getEndOffset()), nextStart == null ? end : nextStart));
    }

    /** Adds an extent that {@code loader} fills. {@code range} must fit {@link #getFreeBytes} and overlap none. */
    Extent loadExtent(ChunkRange range, Consumer<Callback<Payload>> loader) {
        Extent extent = new Extent(range);
        extentsByFile
                .computeIfAbsent(range.chunk().getFile(), unused -> new TreeMap<>())
                .put(range.getFileStart(), extent);
        extentBytes.add(range.length());
        loader.accept(Callback.of(data -> onLoaded(extent, data), failure -> {
            removeExtent(extent);
            extentBytes.subtract(range.length());
            extent.waiters.forEach(waiter -> waiter.onFailure(failure));
        }));
        return extent;
    }

    /** Calls {@code loader} once the budget has room for {@code range}, and passes its result to {@code callback}. */
    void loadUncached(ChunkRange range, Consumer<Callback<Payload>> loader, Callback<Payload> callback) {
        uncachedReads.acquireBytes(
                range.chunk().getFile().getSession(),
                range.length(),
                () -> loader.accept(Callback.of(
                        data -> {
                            uncachedReads.releaseBytes(range.length());
                            callback.onSuccess(data);
                        },
                        failure -> {
                            uncachedReads.releaseBytes(range.length());
                            callback.onFailure(failure);
                        })));
    }

    /** Delivers {@code range}, a part of {@code extent}. An extent that has been read to its end is dropped. */
    void consumeRange(Extent extent, ChunkRange range, Callback<Payload> callback) {
        int offset = range.offset() - extent.range.offset();
        Payload slice = extent.data == null ? null : extent.data.slice(offset, range.length());
        if (slice == null) {
            extent.waiters.add(
                    Callback.of(data -> callback.onSuccess(data.slice(offset, range.length())), callback::onFailure));
        }
        if (range.getFileEnd() == extent.range.getFileEnd()) {
            removeExtent(extent);
        }
        if (slice != null) {
            callback.onSuccess(slice);
        }
    }

    void removeFile(OwnedFile file) {
        trimFile(file, 0, 0);
    }

    /** Removes the extents of {@code file} that end at or before {@code start}, or after {@code end}. */
    void trimFile(OwnedFile file, long start, long end) {
        NavigableMap<Long, Extent> extents = extentsByFile.get(file);
        if (extents != null) {
            for (Extent extent : List.copyOf(extents.values())) {
                if (extent.range.getFileEnd() <= start || extent.range.getFileEnd() > end) {
                    removeExtent(extent);
                }
            }
        }
    }

    private void onLoaded(Extent extent, Payload data) {
        if (extent.removed) {
            extentBytes.subtract(extent.range.length());
        } else {
            extent.data = data.share();
        }
        extent.waiters.forEach(waiter -> waiter.onSuccess(data));
        extent.waiters.clear();
        data.release();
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
            extentBytes.subtract(extent.range.length());
        }
    }
}
