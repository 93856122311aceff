package io.spongepool.core.owner.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.TestFiles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadCacheTest {
    private static final int CHUNK_BYTES = 100;
    private static final Failure FAILURE = new Failure(Failure.Kind.UNAVAILABLE, "injected");

    private record Fetch(ChunkRange range, Callback<Payload> callback) {}

    private final ReadCache cache = new ReadCache(8 * CHUNK_BYTES);
    private final OwnedFile file = TestFiles.createFile(TestFiles.createSession(1), 20, CHUNK_BYTES);
    private final Queue<Fetch> fetches = new ArrayDeque<>();
    private final List<String> results = new ArrayList<>();
    private int referenceCount;

    /** Stands for the bytes of the file from {@code start}. */
    private final class RangePayload implements Payload {
        private final long start;
        private final int length;

        RangePayload(long start, int length) {
            this.start = start;
            this.length = length;
            referenceCount++;
        }

        @Override
        public int length() {
            return length;
        }

        @Override
        public Payload slice(int offset, int sliceLength) {
            assertThat(offset).isBetween(0, length - sliceLength);
            return new RangePayload(start + offset, sliceLength);
        }

        @Override
        public void release() {
            referenceCount--;
        }
    }

    @AfterEach
    void checkForLeaks() {
        cache.removeFile(file);
        completeFetches();
        assertThat(cache.getUsedBytes()).isZero();
        assertThat(referenceCount).isZero();
    }

    @Test
    void keepsAnExtentUntilItsLastByteIsRead() {
        ReadCache.Extent extent = loadExtent(110, 200);
        cache.consumeRange(extent, createRange(110, 130), createCallback());
        completeFetches();
        cache.consumeRange(extent, createRange(150, 160), createCallback());
        assertThat(cache.getUsedBytes()).isEqualTo(90);
        cache.consumeRange(extent, createRange(160, 200), createCallback());
        assertThat(results).containsExactly("110-130", "150-160", "160-200");
        assertThat(cache.findExtent(file, 150)).isNull();
        assertThat(cache.getUsedBytes()).isZero();
    }

    @Test
    void chargesARemovedExtentUntilItsFetchEnds() {
        cache.consumeRange(loadExtent(0, 100), createRange(0, 10), createCallback());
        cache.removeFile(file);
        assertThat(cache.getUsedBytes()).isEqualTo(100);
        completeFetches();
        assertThat(results).containsExactly("0-10");
        assertThat(cache.getUsedBytes()).isZero();
    }

    @Test
    void failsAllWaitersAndForgetsAFailedExtent() {
        ReadCache.Extent extent = loadExtent(0, 100);
        cache.consumeRange(extent, createRange(0, 10), createCallback());
        cache.consumeRange(extent, createRange(10, 20), createCallback());
        fetches.remove().callback().onFailure(FAILURE);
        assertThat(results).containsExactly("injected", "injected");
        assertThat(cache.findExtent(file, 0)).isNull();
    }

    @Test
    void servesMissesFromTheReserveWithoutEviction() {
        for (int start = 0; cache.getFreeBytes() > 0; start += CHUNK_BYTES) {
            loadExtent(start, start + CHUNK_BYTES);
        }
        completeFetches();
        for (int start = 1000; start < 1300; start += CHUNK_BYTES) {
            ChunkRange range = createRange(start, start + CHUNK_BYTES);
            cache.loadUncached(range, callback -> fetches.add(new Fetch(range, callback)), createCallback());
        }
        assertThat(fetches).hasSize(1);
        assertThat(cache.getUsedBytes()).isEqualTo(8 * CHUNK_BYTES);
        fetches.remove().callback().onFailure(FAILURE);
        completeFetches();
        assertThat(results).containsExactly("injected", "1100-1200", "1200-1300");
        assertThat(cache.getUsedBytes()).isEqualTo(7 * CHUNK_BYTES);
        assertThat(cache.findExtent(file, 0)).isNotNull();
    }

    @Test
    void clipsRangesAtChunksAndExtents() {
        loadExtent(40, 60);
        assertThat(cache.clipRange(file, 10, 500)).isEqualTo(createRange(10, 40));
        assertThat(cache.clipRange(file, 60, 500)).isEqualTo(createRange(60, 100));
        assertThat(cache.clipRange(file, 60, 70)).isEqualTo(createRange(60, 70));
    }

    @Test
    void trimsExtentsBehindAndFarAheadOfAReader() {
        for (int start = 0; start < 400; start += CHUNK_BYTES) {
            loadExtent(start, start + CHUNK_BYTES);
        }
        completeFetches();
        cache.trimFile(file, 150, 350);
        assertThat(List.of(0L, 100L, 200L, 300L))
                .filteredOn(offset -> cache.findExtent(file, offset) != null)
                .containsExactly(100L, 200L);
    }

    private ReadCache.Extent loadExtent(long start, long end) {
        ChunkRange range = createRange(start, end);
        return cache.loadExtent(range, callback -> fetches.add(new Fetch(range, callback)));
    }

    private void completeFetches() {
        for (Fetch fetch = fetches.poll(); fetch != null; fetch = fetches.poll()) {
            fetch.callback()
                    .onSuccess(new RangePayload(
                            fetch.range().getFileStart(), fetch.range().length()));
        }
    }

    private ChunkRange createRange(long start, long end) {
        return ChunkRange.ofFileRange(file.findChunk(start), start, end);
    }

    private Callback<Payload> createCallback() {
        return Callback.of(
                data -> {
                    long start = ((RangePayload) data).start;
                    results.add(start + "-" + (start + data.length()));
                    data.release();
                },
                failure -> results.add(failure.message()));
    }
}
