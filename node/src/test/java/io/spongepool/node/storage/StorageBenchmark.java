package io.spongepool.node.storage;

import static io.spongepool.node.storage.StoreDriver.KIB;
import static io.spongepool.node.storage.StoreDriver.MIB;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.port.ChunkStore;
import io.spongepool.core.port.DiskStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times the stores through their ports, for the journal. The arguments are one of:
 *
 * <pre>
 * memory anonymous|unlinked-tmpfs TOTAL_MIB DEPTH MIB_PER_SECOND
 * disk DIRECTORY TOTAL_MIB CHUNK_KIB
 * parity
 * </pre>
 */
final class StorageBenchmark {
    private static final int UNLIMITED_RATE = Integer.MAX_VALUE;

    private interface Operation {
        void startOperation(int index, Runnable onComplete);
    }

    private final StoreDriver driver = new StoreDriver();

    public static void main(String[] arguments) throws IOException, InterruptedException {
        StorageBenchmark benchmark = new StorageBenchmark();
        int[] numbers = Stream.of(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
        switch (arguments[0]) {
            case "memory" -> benchmark.measureMemory(arguments[1], numbers[0], numbers[1], numbers[2]);
            case "disk" -> benchmark.measureDisk(Path.of(arguments[1]), numbers[0], numbers[1] * KIB);
            case "parity" -> benchmark.measureParity();
            default -> throw new IllegalArgumentException("Unknown benchmark " + arguments[0]);
        }
    }

    private void measureMemory(String kind, int count, int depth, int mibPerSecond) throws IOException {
        Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "storage-benchmark-");
        SegmentSource files = new TmpfsSegmentSource(directory);
        SegmentSource unlinkedFiles = index -> {
            SegmentSource.Segment segment = files.createSegment(index);
            files.deleteSegment(index);
            return segment;
        };
        SegmentSource source = kind.equals("anonymous") ? index -> new AnonymousSegment() : unlinkedFiles;
        try (MappedMemoryStore store =
                new MappedMemoryStore(source, Duration.ofHours(1), driver.workers, driver.workers, driver.core)) {
            store.finishRestore();
            long[] addresses = new long[count];
            for (String phase : List.of("first touch", "reuse")) {
                measurePhase(phase, count, MIB, depth, mibPerSecond, createWriter(store, MIB, addresses));
                LongStream.of(addresses).forEach(address -> store.free(address, MIB));
            }
            long startNanos = System.nanoTime();
            store.setResidentLimit(0);
            while (store.getResidentBytes() > 0) {
                LockSupport.parkNanos(100_000);
            }
            System.out.printf("release: %.0f MiB/s%n", count * 1e9 / (System.nanoTime() - startNanos));
        }
        Files.delete(directory);
    }

    private void measureDisk(Path directory, long totalMib, int length) throws IOException, InterruptedException {
        DiskSettings settings = new DiskSettings(List.of(directory), Long.MAX_VALUE, 0, 0);
        try (DirectDiskStore store = DirectDiskStore.open(settings, driver.allocator, driver.core)) {
            store.finishRestore();
            Thread.sleep(2500);
            printEstimates(store);
            int count = (int) (totalMib * MIB / length);
            int depth = 16 * MIB / length;
            long[] addresses = new long[count];
            measurePhase("write", count, length, depth, UNLIMITED_RATE, createWriter(store, length, addresses));
            printEstimates(store);
            measurePhase(
                    "read",
                    count,
                    length,
                    16,
                    UNLIMITED_RATE,
                    (index, onComplete) ->
                            store.read(addresses[index], 0, length, createCallback(Payload::release, onComplete)));
            printEstimates(store);
            LongStream.of(addresses).forEach(address -> store.free(address, length));
            Thread.sleep(2000);
        }
    }

    private void measureParity() {
        int stripeCount = 64;
        List<Payload> chunks = Stream.generate(() -> driver.createPayload(StoreDriver.createBytes(MIB, 1)))
                .limit(8L * stripeCount)
                .toList();
        ParityProcessor processor = new ParityProcessor(driver.allocator, Runnable::run, Runnable::run, driver.core);
        for (int round = 0; round < 4; round++) {
            measurePhase(
                    "checksum",
                    4096,
                    MIB,
                    1,
                    UNLIMITED_RATE,
                    (index, onComplete) -> processor.computeChecksum(
                            chunks.get(index % chunks.size()).share(), checksum -> onComplete.run()));
            measurePhase(
                    "parity",
                    512,
                    8 * MIB,
                    1,
                    UNLIMITED_RATE,
                    (index, onComplete) -> processor.computeParity(
                            chunks.stream()
                                    .skip(index % stripeCount * 8L)
                                    .limit(8)
                                    .map(Payload::share)
                                    .toList(),
                            parity -> {
                                parity.data().release();
                                onComplete.run();
                            }));
        }
    }

    private Operation createWriter(ChunkStore store, int length, long[] addresses) {
        Payload data = driver.createPayload(StoreDriver.createBytes(length, 1));
        return (index, onComplete) -> StoreDriver.writePayload(
                store, data.share(), false, createCallback(address -> addresses[index] = address, onComplete));
    }

    private void measurePhase(String name, int count, int length, int depth, int mibPerSecond, Operation operation) {
        Semaphore permits = new Semaphore(depth);
        long[] latencies = new long[count];
        double totalMib = (double) count * length / MIB;
        long startCpuNanos = getCpuNanos();
        long startNanos = System.nanoTime();
        IntStream.range(0, count).forEach(index -> {
            LockSupport.parkNanos(
                    startNanos + (long) (1e9 * totalMib / mibPerSecond * index / count) - System.nanoTime());
            permits.acquireUninterruptibly();
            long submitNanos = System.nanoTime();
            driver.core.execute(() -> operation.startOperation(index, () -> {
                latencies[index] = System.nanoTime() - submitNanos;
                permits.release();
            }));
        });
        permits.acquireUninterruptibly(depth);
        double rate = totalMib * 1e9 / (System.nanoTime() - startNanos);
        Arrays.sort(latencies);
        System.out.printf(
                "%s: %.0f MiB/s, p50 %.2f ms, p99 %.2f ms, %.2f CPU s/GiB%n",
                name,
                rate,
                latencies[count / 2] / 1e6,
                latencies[(int) (count * 0.99)] / 1e6,
                (getCpuNanos() - startCpuNanos) / 1e9 / totalMib * KIB);
    }

    private static <T> Callback<T> createCallback(Consumer<T> consumer, Runnable onComplete) {
        return Callback.of(consumer.andThen(result -> onComplete.run()), failure -> {
            System.err.println(failure);
            Runtime.getRuntime().halt(1);
        });
    }

    private static void printEstimates(DiskStore store) {
        System.out.printf(
                "estimate: %.1f MiB/s, contended: %b%n",
                (double) store.getWriteBytesPerSecond() / MIB, store.isContended());
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
