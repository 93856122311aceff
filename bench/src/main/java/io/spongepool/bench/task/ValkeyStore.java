package io.spongepool.bench.task;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;

/** Spill files as values in Valkey shards, which are written and prefetched in parallel. */
final class ValkeyStore implements SpillStore {
    /** With its header, a value fills one of the allocator's size classes. */
    private static final int VALUE_BYTES = (1 << 20) - 64;

    private static final int MAX_PENDING_WRITES = 32;
    private static final int PREFETCH_COUNT = 2;
    private static final int TIMEOUT_MILLIS = 60_000;

    private record Shard(Jedis connection, ExecutorService executor) {}

    private final List<Shard> shards;
    private final String taskName;
    private final Map<Integer, Integer> valueCounts = new HashMap<>();

    /** Connects to the primaries that listen on the loopback {@code ports}. */
    ValkeyStore(List<String> ports, String taskName) {
        this.taskName = taskName;
        this.shards = ports.stream()
                .map(port -> new Shard(
                        new Jedis("127.0.0.1", Integer.parseInt(port), TIMEOUT_MILLIS),
                        Executors.newSingleThreadExecutor()))
                .toList();
    }

    @Override
    public OutputStream create(int fileId) {
        return new ValueWriter(fileId);
    }

    @Override
    public InputStream open(int fileId) {
        return new SequenceInputStream(new ValueReader(fileId));
    }

    @Override
    public void delete(int fileId) {
        IntStream.range(0, requireNonNull(valueCounts.remove(fileId)))
                .mapToObj(index -> sendCommand(fileId, index, (connection, key) -> connection.unlink(key)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Override
    public void close() {
        for (Shard shard : shards) {
            shard.executor().execute(shard.connection()::close);
            shard.executor().shutdown();
        }
    }

    private <T> CompletableFuture<T> sendCommand(int fileId, int valueIndex, BiFunction<Jedis, byte[], T> command) {
        Shard shard = shards.get(Math.floorMod((long) taskName.hashCode() + fileId + valueIndex, shards.size()));
        byte[] key = (taskName + "/" + fileId + "/" + valueIndex).getBytes(StandardCharsets.UTF_8);
        return CompletableFuture.supplyAsync(() -> command.apply(shard.connection(), key), shard.executor());
    }

    private static CompletableFuture<Long> waitForReplica(Shard shard) {
        return CompletableFuture.supplyAsync(
                () -> shard.connection().waitReplicas(1, TIMEOUT_MILLIS / 2), shard.executor());
    }

    private final class ValueWriter extends OutputStream {
        private final int fileId;
        /** Each write completes with its array, which is then reused. */
        private final Queue<CompletableFuture<byte[]>> pendingWrites = new ArrayDeque<>();

        private ByteBuffer buffer = ByteBuffer.allocate(VALUE_BYTES);
        private int valueCount;

        ValueWriter(int fileId) {
            this.fileId = fileId;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) {
            for (int position = offset; position < offset + length; ) {
                if (!buffer.hasRemaining()) {
                    storeValue(buffer.array());
                    buffer = ByteBuffer.wrap(
                            pendingWrites.size() < MAX_PENDING_WRITES
                                    ? new byte[VALUE_BYTES]
                                    : pendingWrites.remove().join());
                }
                int count = Math.min(buffer.remaining(), offset + length - position);
                buffer.put(source, position, count);
                position += count;
            }
        }

        @Override
        public void close() {
            storeValue(Arrays.copyOf(buffer.array(), buffer.position()));
            pendingWrites.forEach(CompletableFuture::join);
            if (shards.stream().map(ValkeyStore::waitForReplica).toList().stream()
                    .anyMatch(replicaCount -> replicaCount.join() < 1)) {
                throw new IllegalStateException("WAIT timed out for file " + fileId);
            }
            valueCounts.put(fileId, valueCount);
        }

        private void storeValue(byte[] value) {
            pendingWrites.add(sendCommand(fileId, valueCount++, (connection, key) -> {
                connection.set(key, value);
                return value;
            }));
        }
    }

    @SuppressWarnings("JdkObsolete") // SequenceInputStream takes an Enumeration.
    private final class ValueReader implements Enumeration<InputStream> {
        private final int fileId;
        private final int valueCount;
        private final Queue<CompletableFuture<byte[]>> pendingReads = new ArrayDeque<>();
        private int requestedCount;

        ValueReader(int fileId) {
            this.fileId = fileId;
            this.valueCount = requireNonNull(valueCounts.get(fileId));
        }

        @Override
        public boolean hasMoreElements() {
            return requestedCount < valueCount || !pendingReads.isEmpty();
        }

        @Override
        public InputStream nextElement() {
            while (requestedCount < valueCount && pendingReads.size() <= PREFETCH_COUNT) {
                pendingReads.add(sendCommand(fileId, requestedCount++, (connection, key) -> connection.get(key)));
            }
            return new ByteArrayInputStream(pendingReads.remove().join());
        }
    }
}
