package io.spongepool.demo;

import io.spongepool.adapter.SpillCounter;
import io.spongepool.demo.retail.JobResult;
import io.spongepool.demo.retail.RetailJob;
import io.spongepool.hadoop.SpongepoolProperties;
import io.spongepool.hadoop.SpongepoolShuffle;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.mapreduce.MRConfig;
import org.apache.hadoop.mapreduce.TaskCounter;

/** Runs a skewed Hadoop join on a local cluster, kills a lender during the job, and verifies the output. */
public final class DemoMain {
    private static final long MIB = 1L << 20;
    private static final int NODE_COUNT = 6;
    private static final long OWNER_MEMORY_BYTES = 64 * MIB;
    private static final long LENDER_MEMORY_BYTES = 256 * MIB;
    private static final long DISK_BYTES = 2048 * MIB;
    private static final int MAP_COUNT = 48;
    private static final long MAP_BYTES = 20 * MIB;
    private static final long HEAP_BYTES = 96 * MIB;

    /** About half of the hot reducer's input: it has written to every lender, and has read nothing back yet. */
    private static final long KILL_THRESHOLD_BYTES = 320 * MIB;

    private static final String USAGE = """
            Usage: spongepool demo
            Runs a skewed Hadoop join on a temporary local cluster, kills a lender and verifies the output.
            Needs 3 GiB of memory and 3 GiB in the temporary directory.

            Usage: spongepool demo job [-Dproperty=value]... OUTPUT_DIRECTORY RESULT_FILE
            Runs only the Hadoop job, as the benchmarks do.""";

    private final Workspace workspace;
    private final long seed = ThreadLocalRandom.current().nextLong();

    private DemoMain(Workspace workspace) {
        this.workspace = workspace;
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length > 0 && arguments[0].equals("job")) {
            RetailJob.main(Arrays.copyOfRange(arguments, 1, arguments.length));
            return;
        }
        if (arguments.length > 0) {
            boolean isHelp = List.of("-h", "--help").contains(arguments[0]);
            (isHelp ? System.out : System.err).println(USAGE);
            System.exit(isHelp ? 0 : 2);
        }
        Workspace workspace = new Workspace();
        try {
            new DemoMain(workspace).runDemo();
        } catch (IOException e) {
            // After Ctrl-C, the failure is only the effect of the cleanup.
            if (!workspace.isClosed()) {
                System.err.println("spongepool demo: " + e.getMessage());
                System.exit(1);
            }
        }
    }

    private void runDemo() throws IOException, InterruptedException {
        System.out.printf(
                "Starting %d nodes: node-0 runs the tasks, and each other node lends %d MiB%n",
                NODE_COUNT, LENDER_MEMORY_BYTES / MIB);
        LocalCluster cluster = workspace.startCluster(builder -> builder.nodeCount(NODE_COUNT)
                .memoryBytes(LENDER_MEMORY_BYTES)
                .diskBytes(DISK_BYTES)
                .setting(0, "memory.size", Long.toString(OWNER_MEMORY_BYTES)));
        LocalNode owner = cluster.getNode(0);

        System.out.printf(
                "%nJoining sellers with %,d MiB of Zipf-skewed sales in a %d MiB heap, on Spongepool%n",
                MAP_COUNT * MAP_BYTES / MIB, HEAP_BYTES / MIB);
        Process job = startJob(
                "spongepool",
                "-D" + MRConfig.SHUFFLE_CONSUMER_PLUGIN + "=" + SpongepoolShuffle.class.getName(),
                "-D" + SpongepoolProperties.SOCKET + "=" + owner.getSocket());
        boolean killedDuringJob = killLender(cluster, job);
        JobResult actual = awaitResult("spongepool", job);
        printCounters(actual, owner);
        if (!killedDuringJob || actual.getCounter(SpillCounter.FALLBACK_TASKS) > 0) {
            throw new IOException("a task fell back to local disk, or the job ended before a lender was killed");
        }

        System.out.printf("%nRunning the same job on stock Hadoop%n");
        JobResult expected = awaitResult("stock", startJob("stock"));
        if (!actual.getOutputDigest().equals(expected.getOutputDigest())) {
            throw new IOException("verification FAILED: the outputs differ");
        }
        System.out.printf(
                "%nVerified: the output for %,d joined rows is identical to stock Hadoop's%n",
                actual.getCounter(TaskCounter.REDUCE_INPUT_RECORDS));
    }

    private Process startJob(String name, String... options) throws IOException {
        Path directory = workspace.createDirectory(name);
        List<String> command = Commands.createJavaCommand(
                RetailJob.class, "-Xmx" + HEAP_BYTES, "-XX:+UseSerialGC", "-XX:NewRatio=7", "-XX:-UsePerfData");
        command.addAll(List.of(
                "-Dhadoop.tmp.dir=" + directory,
                "-Dmapreduce.jobtracker.staging.root.dir=" + directory,
                "-Dmapreduce.task.progress-report.interval=500",
                "-Dmapreduce.job.reduces=4",
                "-Dmapreduce.task.io.sort.mb=32",
                // The job client shares this heap with the reducer.
                "-Dmapreduce.reduce.shuffle.input.buffer.percent=0.5",
                "-D" + RetailJob.MAP_COUNT + "=" + MAP_COUNT,
                "-D" + RetailJob.MAP_BYTES + "=" + MAP_BYTES,
                "-D" + RetailJob.SEED + "=" + seed));
        command.addAll(List.of(options));
        command.add(directory.resolve("output").toString());
        command.add(directory.resolve("result").toString());
        return workspace.startProcess(new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                .redirectError(directory.resolve("job.log").toFile()));
    }

    private JobResult awaitResult(String name, Process job) throws IOException, InterruptedException {
        int exitCode = job.waitFor();
        Path directory = workspace.createDirectory(name);
        if (exitCode != 0) {
            throw new IOException(
                    "the job exited with code " + exitCode + ":\n" + Files.readString(directory.resolve("job.log")));
        }
        return new JobResult(directory.resolve("result"));
    }

    /** Kills the fullest lender, and returns whether the job was still running afterwards. */
    private static boolean killLender(LocalCluster cluster, Process job) throws IOException, InterruptedException {
        while (cluster.getNode(0).getMetric("APPENDED_BYTES_TOTAL") < KILL_THRESHOLD_BYTES) {
            if (job.waitFor(50, TimeUnit.MILLISECONDS)) {
                return false;
            }
        }
        LocalNode fullest = cluster.getNode(1);
        long maxLentBytes = 0;
        for (LocalNode lender : cluster.getNodes().subList(1, NODE_COUNT)) {
            long lentBytes = lender.getMetric("LENT_BYTES");
            if (lentBytes > maxLentBytes) {
                fullest = lender;
                maxLentBytes = lentBytes;
            }
        }
        fullest.kill();
        System.out.printf(
                "  killed %s (SIGKILL), which held %d MiB of the hot reducer's spill%n", fullest, maxLentBytes / MIB);
        return job.isAlive();
    }

    private static void printCounters(JobResult result, LocalNode owner) throws IOException {
        System.out.println();
        printSize("Spilled", result.getCounter(SpillCounter.SPILLED_BYTES));
        printSize("  local memory", result.getCounter(SpillCounter.LOCAL_MEMORY_BYTES));
        printSize("  remote memory", result.getCounter(SpillCounter.REMOTE_MEMORY_BYTES));
        printSize("  local disk", result.getCounter(SpillCounter.LOCAL_DISK_BYTES));
        printSize("  remote disk", result.getCounter(SpillCounter.REMOTE_DISK_BYTES));
        printSize("Rebuilt from parity", owner.getMetric("REBUILT_BYTES_TOTAL"));
        System.out.printf(
                "%-20s %6.1f s of %.1f s%n",
                "Blocked in spill I/O",
                result.getCounter(SpillCounter.BLOCKED_MILLIS) / 1e3,
                result.getElapsedSeconds());
    }

    private static void printSize(String label, long bytes) {
        System.out.printf("%-20s %,6d MiB%n", label, bytes / MIB);
    }
}
