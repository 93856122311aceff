package io.spongepool.systemtests.history;

import io.spongepool.client.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A client process whose tasks each record a history file. */
@Command(
        name = "LoadGenerator",
        showDefaultValues = true,
        description =
                "Runs recorded tasks. After --duration or SIGTERM they read all their files and close their sessions.")
public final class LoadGenerator implements Callable<Integer> {
    /** Printed once all tasks have written their retained files. */
    static final String READY_LINE = "ready";

    @Option(names = "--socket", required = true, description = "The node's socket.")
    Path socket = Path.of("");

    @Option(names = "--node", required = true, description = "The node's index in the history.")
    int nodeIndex;

    @Option(names = "--history", required = true, description = "The output directory.")
    Path historyDirectory = Path.of("");

    @Option(
            names = "--name",
            required = true,
            description = "Unique among all load processes. It also seeds the calls.")
    String processName = "";

    @Option(names = "--tasks", description = "The number of concurrent sessions.")
    int taskCount = 2;

    @Option(
            names = "--data",
            converter = ToolRunner.SizeConverter.class,
            description = "The sealed bytes that each task keeps.")
    long dataBytes = 128L << 20;

    @Option(
            names = "--rate",
            converter = ToolRunner.SizeConverter.class,
            description = "Each task's bytes per second, written and read.")
    long bytesPerSecond = 4L << 20;

    @Option(names = "--write-percent", description = "The share of calls that write.")
    int writePercent = 40;

    @Option(names = "--defer-reads", description = "All calls write until standard input has a byte or ends.")
    volatile boolean readsDeferred;

    @Option(names = "--duration", description = "The run time, such as 90s.")
    Duration duration = Duration.ofMinutes(15);

    @Option(names = "--seed", description = "Varies the calls of a --name.")
    long seed;

    @Option(names = "--merge", description = "Runs merges that discard their inputs, instead of random calls.")
    boolean merging;

    @Option(
            names = "--mount",
            description = "Uses files in this mount, instead of sessions. Start the process with setsid.")
    @Nullable
    Path mountDirectory;

    @Option(names = "--tenant", description = "Assigns the process to this tenant.")
    @Nullable
    String tenant;

    @Option(
            names = "--total-limit",
            converter = ToolRunner.SizeConverter.class,
            description = "Records the entry of --tenant in tenants.total-limits, or 0 for none.")
    long totalLimitBytes;

    public static void main(String[] arguments) {
        ToolRunner.runTool(new LoadGenerator(), arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (taskCount < 1 || dataBytes < 1024 || bytesPerSecond < 1) {
            throw new IllegalArgumentException("--tasks=%d and --rate=%d must be positive, and --data=%d at least 1024"
                    .formatted(taskCount, bytesPerSecond, dataBytes));
        }
        if (tenant != null) {
            assignTenant(tenant);
        }
        CountDownLatch stopSignal = new CountDownLatch(1);
        CountDownLatch readyTasks = new CountDownLatch(taskCount);
        SplittableRandom random = new SplittableRandom(processName.hashCode() + (seed << Integer.SIZE));
        CompletableFuture<?>[] tasks = new CompletableFuture<?>[taskCount];
        for (int index = 0; index < taskCount; index++) {
            String taskName = processName + "." + index;
            SplittableRandom taskRandom = random.split();
            tasks[index] = CompletableFuture.runAsync(
                    () -> runTask(taskName, taskRandom, readyTasks, stopSignal),
                    runnable -> new Thread(runnable, taskName).start());
        }
        Runnable finishTasks = () -> {
            stopSignal.countDown();
            CompletableFuture.allOf(tasks).join();
        };
        Runtime.getRuntime().addShutdownHook(new Thread(finishTasks));
        long endNanos = System.nanoTime() + duration.toNanos();
        if (readyTasks.await(duration.toNanos(), TimeUnit.NANOSECONDS)) {
            System.out.println(READY_LINE);
        }
        if (readsDeferred) {
            var unused = System.in.read();
            readsDeferred = false;
        }
        TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
        finishTasks.run();
        return 0;
    }

    private void assignTenant(String tenantName) throws IOException {
        try (AdminClient admin = AdminClient.open(socket)) {
            admin.assignTenant(tenantName, (int) ProcessHandle.current().pid());
        }
        if (totalLimitBytes > 0) {
            try (HistoryWriter writer = new HistoryWriter(historyDirectory, processName)) {
                writer.recordEvent(
                        Event.Phase.BEGIN,
                        Operation.TOTAL_LIMIT,
                        nodeIndex,
                        processName,
                        new Event.Extent(0, 0, totalLimitBytes, 0),
                        tenantName);
            }
        }
    }

    private void runTask(
            String taskName, SplittableRandom random, CountDownLatch readyTasks, CountDownLatch stopSignal) {
        try (HistoryWriter writer = new HistoryWriter(historyDirectory, taskName)) {
            CallRecorder recorder = new CallRecorder(writer, nodeIndex, taskName);
            RecordingSession session = new RecordingSession(recorder);
            Workload workload;
            if (mountDirectory != null) {
                workload = new MountWorkload(recorder, mountDirectory, random, dataBytes);
            } else if (!session.openSession(socket)) {
                readyTasks.countDown();
                return;
            } else {
                workload = merging
                        ? new MergeWorkload(session, random, dataBytes)
                        : new TaskWorkload(session, random, dataBytes);
            }
            workload.writeRetainedFiles(stopSignal);
            readyTasks.countDown();
            workload.runMixedCalls(bytesPerSecond, () -> readsDeferred ? 100 : writePercent, stopSignal);
            workload.readAllFiles();
            session.closeSession();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("Task " + taskName + " cannot record its history", e);
        }
    }
}
