package io.spongepool.systemtests.storage;

import java.nio.ByteBuffer;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Touches {@code arguments[0]} MiB at {@code arguments[1]} MiB/s, and prints how far it fell behind at most. */
final class GrowingProcess {
    /** One thread touches only about 200 MiB/s of new memory in some virtual machines. */
    private static final int THREAD_COUNT = 8;

    private GrowingProcess() {}

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        long intervalNanos = TimeUnit.SECONDS.toNanos(1) / Long.parseLong(arguments[1]);
        ByteBuffer[] buffers = new ByteBuffer[Integer.parseInt(arguments[0])];
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(THREAD_COUNT);
        long startNanos = System.nanoTime();
        var allocations = IntStream.range(0, buffers.length)
                .mapToObj(index -> {
                    long dueNanos = startNanos + index * intervalNanos;
                    return executor.schedule(
                            () -> {
                                buffers[index] = ByteBuffer.allocateDirect(1 << 20);
                                return System.nanoTime() - dueNanos;
                            },
                            dueNanos - System.nanoTime(),
                            TimeUnit.NANOSECONDS);
                })
                .toList();
        executor.shutdown();
        long maxLagNanos = 0;
        for (var allocation : allocations) {
            maxLagNanos = Math.max(maxLagNanos, allocation.get());
        }
        System.out.println("maximum lag " + TimeUnit.NANOSECONDS.toMillis(maxLagNanos) + " ms");
    }
}
