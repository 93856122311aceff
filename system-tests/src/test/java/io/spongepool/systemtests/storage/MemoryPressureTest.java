package io.spongepool.systemtests.storage;

import static io.spongepool.client.testing.SeededFile.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import io.spongepool.client.AdminClient;
import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.SeededFile;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.node.cluster.os.MemoryCgroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A process grows in the memory cgroup of a lender with the default headroom, until it has taken all that was lent.
 * The properties {@code cgroup.mib}, {@code growth.mib-per-second} and {@code memory.headroom} repeat the
 * measurements of docs/memory.md.
 */
@Timeout(300)
class MemoryPressureTest {
    private static final long CGROUP_BYTES = Long.getLong("cgroup.mib", 1024) * MIB;
    private static final int LENDER_INDEX = 1;

    @TempDir
    Path directory;

    private MemoryCgroup cgroup;
    private LocalCluster cluster;
    private LocalNode lender;
    private SpillSession session;
    private SeededFile file;

    @BeforeEach
    void fillLender() throws IOException {
        cgroup = MemoryCgroup.tryCreate().orElseGet(() -> abort("Needs root and cgroup v1"));
        cgroup.limitGrowth(CGROUP_BYTES);
        cluster = LocalCluster.builder(directory)
                .nodeCount(3)
                .memoryBytes(2 * CGROUP_BYTES)
                .diskBytes(2 * CGROUP_BYTES)
                .setting("disk.write-rate", "150 MiB/s")
                .setting("placement.strict-tier-order", "true")
                .setting(0, "memory.size", "0")
                .setting(LENDER_INDEX, "memory.headroom", System.getProperty("memory.headroom", "auto"))
                .commandPrefix(LENDER_INDEX, cgroup.getCommandPrefix())
                .start();
        lender = cluster.getNode(LENDER_INDEX);
        session = SpillSession.open(cluster.getNode(0).getSocket(), "memory-pressure");
        assertThat(lender.getMetric("POOL_LIMIT_BYTES")).isBetween(CGROUP_BYTES / 2, CGROUP_BYTES);
        file = SeededFile.writeFile(session, lender.getMetric("POOL_LIMIT_BYTES") / MIB);
        await().atMost(Duration.ofMinutes(1)).until(() -> cluster.getNode(0).getMetric("STAGING_BYTES") == 0);
        assertThat(lender.getMetric("LENT_BYTES")).isGreaterThan(CGROUP_BYTES / 3);
    }

    @AfterEach
    void stopCluster() throws Exception {
        for (AutoCloseable resource : Arrays.asList(session, cluster, cgroup)) {
            if (resource != null) {
                resource.close();
            }
        }
    }

    @Test
    void lenderReturnsMemoryAheadOfGrowingProcess() throws Exception {
        runGrowingProcess(file.lengthMib(), Long.getLong("growth.mib-per-second", 40));

        assertThat(cgroup.hasOomKill()).isFalse();
        assertThat(lender.getMetric("POOL_LIMIT_BYTES")).isLessThan(CGROUP_BYTES / 4);
        file.verifyContents();
        await().atMost(Duration.ofMinutes(1)).until(() -> lender.getMetric("POOL_LIMIT_BYTES") > CGROUP_BYTES / 2);
    }

    @Test
    void kernelKillsNodeAndNotTaskWhenEvictionIsTooSlow() throws Exception {
        // The task becomes the larger process, so only oom_score_adj makes the kernel choose the node.
        lender.reclaim(CGROUP_BYTES / 4);
        await().atMost(Duration.ofMinutes(2)).until(() -> lender.getMetric("LENT_RESIDENT_BYTES") <= CGROUP_BYTES / 4);
        // A paused node evicts nothing, so every growth rate exceeds what the headroom covers.
        lender.pause();

        runGrowingProcess(CGROUP_BYTES / MIB * 7 / 8, 1000);

        assertThat(cgroup.hasOomKill()).isTrue();
        await().atMost(Duration.ofMinutes(1)).until(() -> !lender.isRunning());
        file.verifyContents();
    }

    @Test
    void lenderReturnsMemoryForStartingContainer() throws IOException {
        long expectedLimitBytes = file.lengthMib() * MIB - CGROUP_BYTES * 3 / 8;
        try (AdminClient admin = AdminClient.open(lender.getSocket())) {
            admin.reserveMemory("container_1", CGROUP_BYTES / 2);
        }

        await().atMost(Duration.ofMinutes(1))
                .until(() -> lender.getMetric("LENT_RESIDENT_BYTES") <= expectedLimitBytes);
        file.verifyContents();
    }

    private void runGrowingProcess(long totalMib, long mibPerSecond) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(cgroup.getCommandPrefix());
        command.addAll(Commands.createJavaCommand(
                GrowingProcess.class, "-XX:+UseSerialGC", "-XX:MaxDirectMemorySize=" + CGROUP_BYTES));
        command.addAll(List.of(Long.toString(totalMib), Long.toString(mibPerSecond)));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        System.out.printf(
                "Grew by %d MiB at %d MiB/s: %s, OOM kill: %b%n", totalMib, mibPerSecond, output, cgroup.hasOomKill());
        assertThat(process.waitFor()).as("exit status of the growing process").isZero();
    }
}
