package io.spongepool.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.ChunkStore;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.runtime.CoreExecutor;
import io.spongepool.node.storage.payload.PayloadWorkers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Calls stores on a real core executor, and checks on close that every buffer was released. */
public final class StoreDriver implements AutoCloseable {
    public static final int KIB = 1 << 10;
    public static final int MIB = 1 << 20;
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** A chunk whose bytes derive from {@code seed}. */
    public record Chunk(long address, int length, int capacity, long seed) {}

    public final NodeAllocator allocator = new NodeAllocator();
    public final PayloadWorkers workers = new PayloadWorkers();
    private final List<Throwable> coreErrors = new CopyOnWriteArrayList<>();
    public final CoreExecutor core = new CoreExecutor(coreErrors::add);
    private long nextSeed;

    /** The capacity of the slot of a memory store for each length. */
    public IntUnaryOperator memorySlotSize = MemoryStore::getSlotBytes;

    public static byte[] createBytes(int length, long seed) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    public static byte[] consumePayload(Payload payload) {
        byte[] bytes = ByteBufUtil.getBytes(BufferPayload.unwrap(payload));
        payload.release();
        return bytes;
    }

    public Payload createPayload(byte[] bytes) {
        return new BufferPayload(allocator.directBuffer(bytes.length).writeBytes(bytes));
    }

    /** A failure completes the result with an exception whose message is the {@link Failure}. */
    public <T> CompletableFuture<T> startCall(Consumer<Callback<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        core.execute(() -> operation.accept(Callback.of(
                result::complete, failure -> result.completeExceptionally(new IOException(failure.toString())))));
        return result.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    public CompletableFuture<Chunk> startWrite(ChunkStore store, int length, long streamId) {
        long seed = nextSeed++;
        Payload data = createPayload(createBytes(length, seed));
        int capacity = store instanceof DiskStore ? DiskStore.getSlotBytes(length) : memorySlotSize.applyAsInt(length);
        return this.<Long>startCall(callback -> {
                    if (store instanceof MemoryStore memory) {
                        memory.write(data, capacity, callback);
                    } else {
                        writePayload(store, data, streamId, callback);
                    }
                })
                .thenApply(address -> new Chunk(address, length, capacity, seed));
    }

    static void writePayload(ChunkStore store, Payload data, long streamId, Callback<Long> callback) {
        if (store instanceof DiskStore disk) {
            disk.write(data, streamId, callback);
        } else {
            ((MemoryStore) store).write(data, MemoryStore.getSlotBytes(data.length()), callback);
        }
    }

    public Chunk writeChunk(ChunkStore store, int length) {
        return startWrite(store, length, 0).join();
    }

    /** Writes {@code count} chunks concurrently. */
    public List<Chunk> writeChunks(ChunkStore store, int count, int length) {
        List<CompletableFuture<Chunk>> writes =
                Stream.generate(() -> startWrite(store, length, 0)).limit(count).toList();
        return writes.stream().map(CompletableFuture::join).toList();
    }

    /** Writes chunks until the store answers NO_SPACE. */
    public List<Chunk> fillStore(ChunkStore store, int length) {
        List<Chunk> chunks = new ArrayList<>();
        assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(index -> chunks.add(writeChunk(store, length))))
                .hasMessageContaining("NO_SPACE");
        return chunks;
    }

    public Payload readRange(ChunkStore store, Chunk chunk, int offset, int length) {
        return this.<Payload>startCall(callback -> store.read(chunk.address(), offset, length, callback))
                .join();
    }

    void verifyRange(ChunkStore store, Chunk chunk, int offset, int length) {
        byte[] actual = consumePayload(readRange(store, chunk, offset, length));
        byte[] expected = createBytes(chunk.length(), chunk.seed());
        assertThat(Arrays.mismatch(actual, 0, actual.length, expected, offset, offset + length))
                .as("first mismatch in %s from offset %d", chunk, offset)
                .isEqualTo(-1);
    }

    public void verifyChunks(ChunkStore store, List<Chunk> chunks) {
        chunks.forEach(chunk -> verifyRange(store, chunk, 0, chunk.length()));
    }

    public static void freeChunks(ChunkStore store, List<Chunk> chunks) {
        chunks.forEach(chunk -> store.free(chunk.address(), chunk.capacity()));
    }

    /** Writes, reads and frees chunks of every size class at random, and returns those that remain. */
    public List<Chunk> runRandomWorkload(ChunkStore store, int roundCount) {
        Random random = new Random(7);
        List<Chunk> chunks = new ArrayList<>();
        for (int round = 0; round < roundCount; round++) {
            List<CompletableFuture<Chunk>> writes = Stream.generate(() ->
                            startWrite(store, 1 + random.nextInt(1 << random.nextInt(8, 23)), random.nextInt(2)))
                    .limit(8)
                    .toList();
            while (chunks.size() > 64) {
                Chunk chunk = chunks.remove(random.nextInt(chunks.size()));
                int offset = random.nextInt(chunk.length());
                verifyRange(store, chunk, offset, random.nextInt(chunk.length() - offset + 1));
                verifyChunks(store, List.of(chunk));
                freeChunks(store, List.of(chunk));
            }
            writes.forEach(write -> chunks.add(write.join()));
        }
        chunks.add(writeChunk(store, CoreSettings.MAX_CHUNK_BYTES));
        chunks.add(writeChunk(store, 1));
        verifyChunks(store, chunks);
        return chunks;
    }

    @Override
    public void close() {
        workers.close();
        core.close();
        allocator.close();
        assertThat(coreErrors).isEmpty();
        assertThat(allocator.hasLiveBuffers()).isFalse();
    }
}
