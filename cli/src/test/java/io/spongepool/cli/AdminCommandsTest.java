package io.spongepool.cli;

import static io.spongepool.cli.CommandResult.readOutput;
import static io.spongepool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.CapacityExceededException;
import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.SeededFile;
import io.spongepool.node.admin.Json;
import io.spongepool.node.admin.SessionsReport;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against one cluster of real processes, in which a task keeps a file on other nodes. */
@Timeout(300)
final class AdminCommandsTest {
    private static final String TASK_NAME = "attempt <b>\"1\"</b>\033[2J";
    private static final int FILE_MEBIBYTES = 96;

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private SpillSession session;
    private SeededFile file;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.builder(directory)
                .nodeCount(5)
                .memoryBytes(128L << 20)
                .setting(0, "memory.size", "0")
                .setting("placement.strict-tier-order", "true")
                .setting(3, "quota.session-total", "8m")
                .setting(3, "quota.user-total", "12 MiB")
                .start();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void writeFile() throws IOException {
        session = SpillSession.open(cluster.getNode(0).getSocket(), TASK_NAME);
        file = SeededFile.writeFile(session, FILE_MEBIBYTES, 1);
    }

    @AfterEach
    void verifyFile() throws IOException {
        try {
            file.verifyContents();
        } finally {
            session.close();
        }
    }

    @Test
    void statusShowsTheClusterAndTheSession() throws Exception {
        Path socket = cluster.getNode(0).getSocket();
        // The trackers may still list the sessions of the previous test.
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(readOutput("status", "--socket", socket))
                        .contains("5 nodes on 5 machines, 1 session", "remote memory", "</b>\\u001b[2J")
                        .doesNotContain("\033"));
        StatusReport report = StatusReport.fromJson(readOutput("status", "--json", "--socket", socket));
        // Stored bytes include the block checksums.
        assertThat(report.cluster().storedBytes().getTotal() >> 20).isEqualTo(FILE_MEBIBYTES);
        assertThat(report.sessions())
                .extracting(StatusReport.SessionRow::taskName)
                .containsExactly(TASK_NAME);
    }

    @Test
    void httpServerShowsTheSession() throws IOException {
        try (InputStream metrics = cluster.getNode(0)
                .getHttpUri()
                .resolve("metrics")
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            assertThat(metrics)
                    .asString(StandardCharsets.UTF_8)
                    .contains("\nspongepool_sessions 1.0\n", "\nspongepool_build_info{commit=\"");
        }
    }

    @Test
    void statusAndMetricsShowTheBuild() throws Exception {
        String build = readOutput("--version").strip().replace("spongepool ", "");
        assertThat(build).matches("\\d+\\.\\d+\\S* \\(([0-9a-f]{7,}|unknown)\\)");
        assertThat(readOutput(
                                "status",
                                "--wait-healthy",
                                "--socket",
                                cluster.getNode(4).getSocket())
                        .lines())
                .filteredOn(line -> line.endsWith(build))
                .hasSize(5);
    }

    @Test
    void sessionIsListedAndEndedFromAnotherNode() throws Exception {
        Path socket = cluster.getNode(4).getSocket();
        SpillSession runaway = SpillSession.open(cluster.getNode(2).getSocket(), "runaway-" + "x".repeat(500));
        SeededFile runawayFile = SeededFile.writeFile(runaway, 4, 2);
        List<String> allLines =
                readOutput("sessions", "--socket", socket).lines().toList();
        assertThat(allLines).endsWith("2 sessions").allMatch(line -> line.length() < 200);
        assertThat(allLines)
                .filteredOn(line -> line.matches(" {4}Open for .*; writes .*/s, reads .*/s"))
                .hasSize(2);
        List<String> lines =
                allLines.stream().filter(line -> !line.startsWith(" ")).toList();
        assertThat(lines.get(2))
                .contains("runaway-", "4 MiB", cluster.getNode(2).getHost());

        runCommand("end-session", "12", "--socket", socket).assertFailure("fewer than 8 characters");
        runCommand("end-session", "0123456789ab", "--socket", socket).assertFailure("0 sessions");
        assertThat(readOutput("end-session", lines.get(2).split(" ", 2)[0], "--socket", socket))
                .startsWith("Ended session");
        assertThatThrownBy(runawayFile::verifyContents).hasMessageContaining("has ended");
        assertThat(Json.parseJson(readOutput("sessions", "--json", "--socket", socket), SessionsReport.class)
                        .sessions())
                .extracting(StatusReport.SessionRow::taskName)
                .containsExactly(TASK_NAME);
        var unused = catchException(runaway::close);
    }

    @Test
    void totalQuotasRefuseWritesUntilSpaceIsFreed() throws Exception {
        LocalNode node = cluster.getNode(3);
        try (SpillSession second = SpillSession.open(node.getSocket(), "second")) {
            try (SpillSession first = SpillSession.open(node.getSocket(), "first")) {
                SeededFile withinQuota = SeededFile.writeFile(first, 6, 3);
                assertThatThrownBy(() -> SeededFile.writeFile(first, 6, 4))
                        .isInstanceOf(CapacityExceededException.class)
                        .hasMessageContaining("quota.session-total of 8 MiB");
                assertThat(node.getMetric("STORED_LOCAL_MEMORY_BYTES")).isBetween(7L << 20, 8L << 20);
                try (SpillSession third = SpillSession.open(node.getSocket(), "third")) {
                    assertThatThrownBy(() -> SeededFile.writeFile(third, 7, 5))
                            .isInstanceOf(CapacityExceededException.class)
                            .hasMessageContaining("quota.user-total of 12 MiB");
                }
                withinQuota.verifyContents();
            }
            SeededFile.writeFile(second, 7, 6).verifyContents();
        }
    }

    @Test
    void reclaimReturnsMemoryAndLendOffersItAgain() throws Exception {
        LocalNode lender = findLender();
        assertThat(readOutput("reclaim", "--wait", "--socket", lender.getSocket()))
                .contains("0 B is lent now");
        assertThat(lender.getMetrics()).containsEntry("LENT_RESIDENT_BYTES", 0L).containsEntry("LEND_LIMIT_BYTES", 0L);
        assertThat(readOutput("lend", "16", "MiB", "--socket", lender.getSocket()))
                .contains("16 MiB");
        assertThat(readOutput("lend", "auto", "--socket", lender.getSocket())).contains("128 MiB");
    }

    @Test
    void drainMovesEveryChunkAndOutlastsAReclaim() throws Exception {
        LocalNode lender = findLender();
        assertThat(readOutput("drain", "--socket", lender.getSocket())).startsWith("Drained");
        assertThat(lender.getMetric("HELD_CHUNKS")).isZero();
        readOutput("reclaim", "--wait", "--socket", lender.getSocket());
        assertThat(lender.getState()).isEqualTo("DRAINED");
        lender.lend(Long.MAX_VALUE);
    }

    @Test
    void reclaimDoesNotWaitForTheEndOfADrain(@TempDir Path clusterDirectory) throws Exception {
        try (LocalCluster fullCluster = LocalCluster.builder(clusterDirectory)
                        .nodeCount(3)
                        .memoryBytes(32L << 20)
                        .setting(2, "disk.directories", "")
                        .start();
                SpillSession ownerSession =
                        SpillSession.open(fullCluster.getNode(2).getSocket(), "owner")) {
            LocalNode lender = fullCluster.getNode(1);
            SeededFile.writeFile(ownerSession, 8, 2);
            // A drain before the first stripe is committed would have nothing to wait for.
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> lender.getMetric("LENT_BYTES") > 0
                            && fullCluster.getNode(2).getMetric("HOLDERS") == 2);
            // No machine is left to take the lender's chunks.
            lender.drain();
            assertThat(readOutput("reclaim", "--wait", "--socket", lender.getSocket()))
                    .contains("0 B is lent now");
            assertThat(lender.getState()).isEqualTo("DRAINING");
        }
    }

    @Test
    void reclaimOfReservedMemoryWithoutDestinationFails(@TempDir Path clusterDirectory) throws Exception {
        try (LocalCluster diskless = LocalCluster.builder(clusterDirectory)
                        .nodeCount(3)
                        .memoryBytes(32L << 20)
                        .setting("disk.directories", "")
                        .setting("memory.reserved", "32m")
                        .start();
                SpillSession ownerSession =
                        SpillSession.open(diskless.getNode(2).getSocket(), "owner")) {
            LocalNode lender = diskless.getNode(1);
            SeededFile.writeFile(ownerSession, 8, 2);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> diskless.getNode(2).getMetric("STAGING_BYTES") == 0);
            assertThat(readOutput("status", "--socket", lender.getSocket()))
                    .containsPattern("reserved memory: .*; limit: 96 MiB");

            runCommand("reclaim", "--wait", "--socket", lender.getSocket())
                    .assertFailure("The reclaim is blocked", "lend auto");

            assertThat(lender.getMetric("RESERVED_MEMORY_BYTES")).isGreaterThanOrEqualTo(8 << 20);
        }
    }

    @Test
    void secondNodeOnTheSameDirectoriesIsRefused() throws Exception {
        LocalNode owner = cluster.getNode(0);
        long processId = owner.getProcessId();
        runCommand("node", "--config", owner.getConfigFile())
                .assertFailure(owner.getMemoryDirectory().toString(), String.valueOf(processId));
        assertThat(owner.getProcessId()).isEqualTo(processId);
        assertThat(owner.getMetric("SESSIONS")).isOne();
    }

    @Test
    void secondClusterInTheSameDirectoryIsRefused() throws Exception {
        runCommand("cluster", "start", "--dir", directory).assertFailure("already running");
    }

    private static LocalNode findLender() throws IOException {
        for (LocalNode node : cluster.getNodes()) {
            if (node.getMetric("LENT_BYTES") > 0) {
                return node;
            }
        }
        throw new AssertionError("No node lends memory");
    }
}
