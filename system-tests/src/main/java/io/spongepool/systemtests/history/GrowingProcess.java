package io.spongepool.systemtests.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Another job that needs a machine's memory. If the kernel kills it, its GROWTH interval has no result. */
@Command(
        name = "GrowingProcess",
        showDefaultValues = true,
        description = "Touches memory and records its longest delay. Run it with -XX:MaxDirectMemorySize above --size.")
public final class GrowingProcess implements Callable<Integer> {
    /** One thread touches only about 200 MiB/s of new memory in some virtual machines. */
    private static final int THREAD_COUNT = 8;

    private static final int BUFFER_BYTES = 1 << 20;

    @Option(names = "--node", required = true, description = "The index of the machine's node in the history.")
    int nodeIndex;

    @Option(names = "--history", required = true, description = "The output directory.")
    Path historyDirectory = Path.of("");

    @Option(names = "--size", required = true, converter = ToolRunner.SizeConverter.class, description = "In bytes.")
    long sizeBytes;

    @Option(names = "--rate", converter = ToolRunner.SizeConverter.class, description = "In bytes per second.")
    long bytesPerSecond = Long.MAX_VALUE;

    @Option(names = "--hold", description = "The time for which it keeps all of the memory.")
    Duration holdTime = Duration.ofSeconds(5);

    private ByteBuffer[] buffers = new ByteBuffer[0];

    public static void main(String[] arguments) {
        ToolRunner.runTool(new GrowingProcess(), arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (bytesPerSecond < 1) {
            throw new IllegalArgumentException("--rate=" + bytesPerSecond + " must be positive");
        }
        String name = "growth-" + nodeIndex + "-" + ProcessHandle.current().pid();
        Event.Extent extent = new Event.Extent(0, 0, sizeBytes, 0);
        try (HistoryWriter writer = new HistoryWriter(historyDirectory, name)) {
            writer.recordEvent(Event.Phase.BEGIN, Operation.GROWTH, nodeIndex, name, extent, "");
            long delayMillis = TimeUnit.NANOSECONDS.toMillis(touchMemory());
            Thread.sleep(holdTime.toMillis());
            writer.recordEvent(Event.Phase.OK, Operation.GROWTH, nodeIndex, name, extent, String.valueOf(delayMillis));
        }
        return 0;
    }

    /** Returns the longest time, in nanoseconds, by which a buffer was later than {@code --rate} specifies. */
    private long touchMemory() throws InterruptedException, ExecutionException {
        long intervalNanos = TimeUnit.SECONDS.toNanos(BUFFER_BYTES) / bytesPerSecond;
        buffers = new ByteBuffer[(int) (sizeBytes / BUFFER_BYTES)];
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(THREAD_COUNT);
        List<Future<Long>> delays = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (int index = 0; index < buffers.length; index++) {
            int bufferIndex = index;
            long dueNanos = startNanos + index * intervalNanos;
            Callable<Long> allocation = () -> {
                buffers[bufferIndex] = ByteBuffer.allocateDirect(BUFFER_BYTES);
                return System.nanoTime() - dueNanos;
            };
            delays.add(executor.schedule(allocation, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
        }
        executor.shutdown();
        long maxDelayNanos = 0;
        for (Future<Long> delay : delays) {
            maxDelayNanos = Math.max(maxDelayNanos, delay.get());
        }
        return maxDelayNanos;
    }
}
