package io.spongepool.systemtests.history;

import static io.spongepool.client.testing.SeededFile.MIB;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillSession;
import io.spongepool.client.SpillStatistics;
import io.spongepool.client.testing.SeededFile;
import io.spongepool.node.admin.ActivityRow;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.protocol.WaitCause;
import io.spongepool.protocol.WaitTimes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.ThrowingSupplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Injects causes of waits into real nodes. The simulator's test of this name also has the turn at a peak. */
@Timeout(180)
@Isolated("Other clusters would starve the healthy nodes, and so add a second cause to the injected one")
class WaitAttributionTest {
    private static final Duration STALL_TIME = Duration.ofSeconds(4);

    @TempDir
    Path directory;

    @Test
    void chargesLocalLinkAndExportsItWithoutTaskLabel() throws Throwable {
        ClusterBuilder builder = configureDisklessOwner(4)
                .setting(0, "network.send-rate", "16 MiB/s")
                .setting(0, "network.receive-rate", "12 MiB/s");
        try (LocalCluster cluster = builder.start();
                SpillSession session = openSession(cluster)) {
            LocalNode owner = cluster.getNode(0);
            SeededFile file = expectCause(session, WaitCause.LOCAL_LINK, () -> SeededFile.writeFile(session, 80));
            waitForPlacement(owner);
            expectCause(session, WaitCause.LOCAL_LINK, () -> readFile(file));

            SpillStatistics statistics = session.getStatistics();
            assertThat(statistics.readBytesByTier().getTotal()).isEqualTo(80L * MIB);
            assertThat(statistics.readBytesByTier().remoteMemory()).isPositive();
            long linkMillis = waitForReport(owner, session).getBlockedMillis(WaitCause.LOCAL_LINK);
            assertThat(owner.getMetric("BLOCKED_LOCAL_LINK_MILLIS_TOTAL")).isBetween(linkMillis - 7, linkMillis + 7);
            try (InputStream input =
                    owner.getHttpUri().resolve("/metrics").toURL().openStream()) {
                assertThat(new String(input.readAllBytes(), StandardCharsets.UTF_8))
                        .containsPattern("spongepool_blocked_seconds_total\\{cause=\"local_link\"} [1-9]")
                        .containsPattern("spongepool_latency_seconds_bucket\\{operation=\"get\",le=\"\\+Inf\"} [1-9]")
                        .doesNotContain("waiting-task");
            }
        }
    }

    /** With more holders, the owner would avoid the slow one. */
    @Test
    void chargesAndNamesSlowHolder() throws Throwable {
        try (LocalCluster cluster = configureDisklessOwner(2)
                        .setting(2, "network.receive-rate", "3 MiB/s")
                        .start();
                SpillSession session = openSession(cluster)) {
            LocalNode owner = cluster.getNode(0);
            String address = getAddress(cluster.getNode(2));
            expectCause(session, WaitCause.HOLDER_LINK, () -> SeededFile.writeFile(session, 64));

            assertThat(waitForReport(owner, session).slowestHolders().get(0).address())
                    .isEqualTo(address);
            waitForPlacement(owner);
            assertThat(StatusReport.fromJson(owner.getStatusJson()).warnings())
                    .anyMatch(warning -> warning.startsWith("Transfers to holder " + address + " take "));
            assertThat(owner.getLogFile()).content().contains("Transfers to holder " + address + " take ");
        }
    }

    @Test
    void chargesNodeCpuAndThenFaultsOfOwnNode() throws Throwable {
        try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start();
                SpillSession session = openSession(cluster)) {
            LocalNode owner = cluster.getNode(0);
            // It fits in staging, so no disk can delay it.
            SeededFile file = expectCause(session, WaitCause.NODE_CPU, () -> SeededFile.writeFile(session, 8));

            expectCause(
                    session, WaitCause.FAULT, () -> runDuringStall(owner::pause, () -> readFile(file), owner::resume));
            expectCause(
                    session, WaitCause.FAULT, () -> runDuringStall(owner::kill, () -> readFile(file), owner::start));
            waitForReport(owner, session);
        }
    }

    /** The transfers to all holders are then slow alike, as behind a slow link. */
    @Test
    void chargesNodeCpuWhenOtherProcessesTakeItsCore() throws Throwable {
        String cpu = Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
        List<Process> competitors = new ArrayList<>();
        try (LocalCluster cluster = configureDisklessOwner(3).start();
                SpillSession session = openSession(cluster)) {
            LocalNode owner = cluster.getNode(0);
            SeededFile.writeFile(session, 32).verifyContents();
            Commands.runCommand("taskset", "--all-tasks", "--cpu-list", "--pid", cpu, owner.getProcessId());
            try {
                for (int index = 0; index < 16; index++) {
                    competitors.add(new ProcessBuilder(
                                    "taskset", "--cpu-list", cpu, "timeout", "120", "sh", "-c", "while :; do :; done")
                            .start());
                }
                SeededFile file = expectCause(session, WaitCause.NODE_CPU, () -> SeededFile.writeFile(session, 192));
                expectCause(session, WaitCause.NODE_CPU, () -> readFile(file));
            } finally {
                competitors.forEach(Process::destroy);
            }
        }
    }

    @Test
    void chargesLocalDiskOfNode() throws Throwable {
        chargeFrozenDisk(LocalCluster.builder(directory.resolve("cluster")).nodeCount(1), WaitCause.LOCAL_DISK, 0);
    }

    @Test
    void chargesLocalDiskOfOwnFiles() throws Throwable {
        chargeFrozenDisk(
                LocalCluster.builder(directory.resolve("cluster")).nodeCount(1).enableShortCircuit(),
                WaitCause.LOCAL_DISK,
                0);
    }

    @Test
    void chargesHoldersDisks() throws Throwable {
        chargeFrozenDisk(configureDisklessOwner(2), WaitCause.HOLDER_DISK, 1, 2);
    }

    /** The read starts before the holders' periodic check has noticed most of the eviction. */
    @Test
    void countsChunksThatKernelHasEvictedAsReadFromDisk() throws IOException {
        try (TestDisk disk = new TestDisk(directory.resolve("disk"));
                LocalCluster cluster =
                        useDisk(configureDisklessOwner(2), disk, 1, 2).start();
                SpillSession session = openSession(cluster)) {
            SeededFile file = SeededFile.writeFile(session, 16);
            waitForPlacement(cluster.getNode(0));
            disk.dropCachedPages();
            file.verifyContents();

            SpillStatistics statistics = session.getStatistics();
            assertThat(statistics.writtenBytes().remoteMemory()).isPositive();
            assertThat(statistics.readBytesByTier().remoteDisk()).isGreaterThan(8L * MIB);
        }
    }

    private static ClusterBuilder useDisk(ClusterBuilder builder, TestDisk disk, int... nodeIndexes) {
        for (int index : nodeIndexes) {
            builder.setting(index, "disk.directories", disk.getDirectory() + "-" + index);
        }
        return builder.setting("disk.reserve", "0").setting("staging.size", "32 MiB");
    }

    private void chargeFrozenDisk(ClusterBuilder builder, WaitCause cause, int... nodeIndexes) throws Throwable {
        try (TestDisk disk = new TestDisk(directory.resolve("disk"));
                LocalCluster cluster = useDisk(builder, disk, nodeIndexes).start();
                SpillSession session = openSession(cluster)) {
            SeededFile.writeFile(session, 4);

            expectCause(
                    session,
                    cause,
                    () -> runDuringStall(
                            disk::blockWrites, () -> SeededFile.writeFile(session, 64), disk::resumeWrites));
            waitForReport(cluster.getNode(0), session);
        }
    }

    private ClusterBuilder configureDisklessOwner(int holderCount) {
        return LocalCluster.builder(directory.resolve("cluster"))
                .nodeCount(1 + holderCount)
                .setting(0, "disk.directories", "")
                .setting(0, "staging.size", "32 MiB");
    }

    private static SpillSession openSession(LocalCluster cluster) throws IOException {
        return SpillSession.open(cluster.getNode(0).getSocket(), "waiting-task");
    }

    private static String getAddress(LocalNode node) throws IOException {
        return StatusReport.fromJson(node.getStatusJson()).node().address();
    }

    private static SeededFile readFile(SeededFile file) throws IOException {
        file.verifyContents();
        return file;
    }

    private static void waitForPlacement(LocalNode owner) {
        await().atMost(Duration.ofSeconds(60)).until(() -> owner.getMetric("STAGING_BYTES") == 0);
    }

    /** Returns the node's view of {@code session} once it equals the client's. */
    private static ActivityRow waitForReport(LocalNode owner, SpillSession session) throws IOException {
        WaitTimes waits = session.getStatistics().waits();
        Callable<ActivityRow> query = () -> requireNonNull(
                StatusReport.fromJson(owner.getStatusJson()).sessions().get(0).activity());
        ActivityRow row = await().atMost(Duration.ofSeconds(30))
                .until(query, activity -> activity.blockedMillis() == waits.getTotal() / 1_000_000);
        assertThat(row.blockedMillisByCause().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isEqualTo(row.blockedMillis());
        assertThat(row.getBlockedMillis(waits.getMainCause())).isGreaterThan(row.blockedMillis() / 3);
        return row;
    }

    /** Runs {@code calls} on another thread, and ends the injected stall after {@link #STALL_TIME}. */
    private static SeededFile runDuringStall(
            ThrowingCallable startStall, Callable<SeededFile> calls, ThrowingCallable endStall) throws Throwable {
        FutureTask<SeededFile> task = new FutureTask<>(calls);
        startStall.call();
        try {
            new Thread(task).start();
            Thread.sleep(STALL_TIME.toMillis());
        } finally {
            endStall.call();
        }
        return task.get();
    }

    private static SeededFile expectCause(SpillSession session, WaitCause cause, ThrowingSupplier<SeededFile> calls)
            throws Throwable {
        long startNanos = System.nanoTime();
        WaitTimes before = session.getStatistics().waits();
        SeededFile file = calls.get();
        WaitTimes added = session.getStatistics().waits().minus(before);
        assertThat(added.getMainCause()).as("The main cause of %s", added).isEqualTo(cause);
        assertThat(added.getTotal()).isBetween(1L, System.nanoTime() - startNanos);
        return file;
    }
}
