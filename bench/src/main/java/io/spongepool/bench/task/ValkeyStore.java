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
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import redis.clients.jedis.Jedis;

/** Spill files as values in Valkey shards, which are written and prefetched in parallel. */
final class ValkeyStore implements SpillStore {
    /** With its header, a value fills one of the allocator's size classes. */
    private static final int VALUE_BYTES = (1 << 20) - 64;

    /** As many bytes as a Spongepool node stages. */
    private static final int MAX_PENDING_WRITES = 128;

    private static final int PREFETCH_COUNT = 2;
    private static final int TIMEOUT_MILLIS = 60_000;

    private record Shard(Jedis connection, ExecutorService executor) {
        /** Commands run in order, so a read follows the write of its value. */
        <T> CompletableFuture<T> sendCommand(Function<Jedis, T> command) {
            return CompletableFuture.supplyAsync(() -> command.apply(connection), executor);
        }
    }

    private final List<Shard> shards;
    private final String taskName;
    private final Map<Integer, Integer> valueCounts = new ConcurrentHashMap<>();

    /** The writes in flight, of all files. Each completes with its array, which is then reused. */
    private final Queue<CompletableFuture<byte[]>> pendingWrites = new ConcurrentLinkedQueue<>();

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
                .boxed()
                .collect(Collectors.groupingBy(index -> getShard(fileId, index)))
                .entrySet()
                .stream()
                .map(entry -> entry.getKey()
                        .sendCommand(connection -> connection.unlink(entry.getValue().stream()
                                .map(index -> getKey(fileId, index))
                                .toArray(byte[][]::new))))
                .toList()
                .forEach(CompletableFuture::join);
    }

    @Override
    public void waitForRedundancy() {
        pendingWrites.forEach(CompletableFuture::join);
        List<CompletableFuture<Long>> replicaCounts = shards.stream()
                .map(shard -> shard.sendCommand(connection -> connection.waitReplicas(1, TIMEOUT_MILLIS / 2)))
                .toList();
        if (replicaCounts.stream().anyMatch(replicaCount -> replicaCount.join() < 1)) {
            throw new IllegalStateException("WAIT timed out for task " + taskName);
        }
    }

    @Override
    public void close() {
        for (Shard shard : shards) {
            shard.executor().execute(shard.connection()::close);
            shard.executor().shutdown();
        }
    }

    private <T> CompletableFuture<T> sendCommand(int fileId, int valueIndex, BiFunction<Jedis, byte[], T> command) {
        return getShard(fileId, valueIndex)
                .sendCommand(connection -> command.apply(connection, getKey(fileId, valueIndex)));
    }

    private Shard getShard(int fileId, int valueIndex) {
        return shards.get(Math.floorMod((long) taskName.hashCode() + fileId + valueIndex, shards.size()));
    }

    private byte[] getKey(int fileId, int valueIndex) {
        return (taskName + "/" + fileId + "/" + valueIndex).getBytes(StandardCharsets.UTF_8);
    }

    private synchronized byte[] acquireArray() {
        while (!pendingWrites.isEmpty()
                && (pendingWrites.element().isDone() || pendingWrites.size() >= MAX_PENDING_WRITES)) {
            byte[] array = pendingWrites.remove().join();
            if (array.length == VALUE_BYTES) {
                return array;
            }
        }
        return new byte[VALUE_BYTES];
    }

    private final class ValueWriter extends OutputStream {
        private final int fileId;
        private ByteBuffer buffer = ByteBuffer.wrap(acquireArray());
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
                    buffer = ByteBuffer.wrap(acquireArray());
                }
                int count = Math.min(buffer.remaining(), offset + length - position);
                buffer.put(source, position, count);
                position += count;
            }
        }

        @Override
        public void close() {
            storeValue(Arrays.copyOf(buffer.array(), buffer.position()));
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
