package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spongepool.client.SpillSession;
import io.spongepool.node.admin.StatusReport;
import io.spongepool.node.admin.TenantRow;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.node.cluster.os.MemoryCgroup;
import io.spongepool.protocol.TierBytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the tasks of two Unix users, which only root can arrange. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TenantTest {
    private static final int FIRST_USER_ID = 61_001;
    private static final int SECOND_USER_ID = 61_002;
    private static final String FIRST_TENANT = "user:" + FIRST_USER_ID;
    private static final String SECOND_TENANT = "user:" + SECOND_USER_ID;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** Other users may be unable to read the checkout, so the classes are copied. */
    private static final String PREPARE_SCRIPT = """
            cd "$0" && cp -r "$1"/{protocol,client}/target/classes . && cp -r "$1"/system-tests/target/test-classes/io classes &&
            chmod 755 . node-* && chmod -R a+rX classes
            """;

    private final List<Process> processes = new ArrayList<>();
    private @TempDir Path directory;
    private LocalCluster cluster;

    @BeforeEach
    void assumeRoot() throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "Changing the user requires root");
    }

    @AfterEach
    void stopProcesses() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void givesSecondUserItsWeightedShareOfFullPool() throws IOException {
        long poolBytes = 4 * 64L * MIB;
        startCluster(configureCluster().setting("tenants.weights", SECOND_TENANT + "=3"));
        Process first = startTask(FIRST_USER_ID, 0, "400");
        assertThat(readLine(first)).isEqualTo("400");
        await().atMost(TIMEOUT).until(() -> fetchTenant(FIRST_TENANT).memoryBytes() > poolBytes * 3 / 4);

        for (int count = 0; count < 2; count++) {
            assertThat(readLine(startTask(SECOND_USER_ID, 1, "200"))).isEqualTo("200");
        }

        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(fetchTenant(FIRST_TENANT).memoryBytes()).isBetween(poolBytes / 8, poolBytes * 3 / 8);
            assertThat(fetchTenant(SECOND_TENANT).memoryBytes()).isGreaterThan(poolBytes / 2);
        });
        assertThat(runCli("status")).containsPattern(SECOND_TENANT + " +2 +3 .* none +400(\\.\\d)? MiB +none");
        processes.forEach(TenantTest::finishTask);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsLimitsOnAllNodesTogether(boolean shortCircuit) throws IOException {
        startCluster(configureCluster()
                .enableShortCircuit(index -> shortCircuit)
                .setting("tenants.memory-limits", FIRST_TENANT + "=96m")
                .setting("tenants.total-limits", FIRST_TENANT + "=400m"));
        List<Process> tasks = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            tasks.add(startTask(FIRST_USER_ID, index, "448"));
        }
        for (Process task : tasks) {
            assertThat(readLine(task)).contains("Tenant " + FIRST_TENANT + " would exceed its limit of 400 MiB");
        }

        await().atMost(TIMEOUT).untilAsserted(() -> {
            TenantRow tenant = fetchTenant(FIRST_TENANT);
            assertThat(tenant.sessionCount()).isEqualTo(4);
            assertThat(tenant.storedBytes().getTotal()).isCloseTo(400L * MIB, withinPercentage(10));
            assertThat(tenant.memoryBytes()).isBetween(48L * MIB, 96L * MIB * 11 / 10);
        });
        assertThat(readLine(startTask(SECOND_USER_ID, 0, "32"))).isEqualTo("32");
        processes.forEach(TenantTest::finishTask);
    }

    @Test
    void acceptsOnlyAllowedClaimsAndKeepsThemThroughRestart() throws IOException {
        String tenant = "team:a \"b\"\u001b";
        startCluster(configureCluster().nodeCount(1).setting("tenants.claims", "team:*=" + FIRST_USER_ID));
        assertThat(TaskProcess.finishTask(startTask(SECOND_USER_ID, 0, "8", tenant)))
                .contains("AccessDeniedException", "tenants.claims does not give it tenant");
        assertThat(TaskProcess.finishTask(startTask(FIRST_USER_ID, 0, "8", "queue:root.etl")))
                .contains("AccessDeniedException");
        Process other = startTask(SECOND_USER_ID, 0, "8");
        assertThat(readLine(other)).isEqualTo("8");
        assertThat(TaskProcess.finishTask(startTask(FIRST_USER_ID, 0, "8", tenant, Long.toString(other.pid()))))
                .contains("process " + other.pid() + " is not its own");
        Process claimant = startTask(FIRST_USER_ID, 0, "8", tenant);
        assertThat(readLine(claimant)).isEqualTo("8");
        waitForSessionTenants(tenant, SECOND_TENANT);
        assertThat(runCli("sessions")).contains("team:a \"b\"\\u001b", SECOND_TENANT);
        try (InputStream metrics =
                cluster.getNode(0).getHttpUri().resolve("/metrics").toURL().openStream()) {
            assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
                    .contains("spongepool_tenant_stored_bytes{tenant=\"team:a \\\"b\\\"\u001b\"} 8");
        }

        // An administrator moves a running session, and assigns a shell whose child starts after the restart.
        runCli("assign-tenant", "team:moved", Long.toString(other.pid()));
        Process shell = startTask(List.of("sh", "-c", "read -r line; \"$@\"; exit", "sh"), SECOND_USER_ID, 0, "8");
        runCli("assign-tenant", "team:shell", Long.toString(shell.pid()));
        cluster.getNode(0).kill();
        cluster.getNode(0).start();
        shell.getOutputStream().write('\n');
        shell.getOutputStream().flush();
        assertThat(readLine(shell)).isEqualTo("8");
        waitForSessionTenants(tenant, "team:moved", "team:shell");
        List.of(other, claimant, shell).forEach(TenantTest::finishTask);
    }

    @Test
    void appliesNoLimitOfUserToFirstBytesOfAssignedProcess() throws IOException {
        startCluster(configureCluster().nodeCount(1).enableShortCircuit().setting("tenants.total-limits", "user:*=0"));
        assertThat(readLine(startTask(FIRST_USER_ID, 0, "8"))).startsWith("0 ").contains("would exceed its limit");
        runCli(
                "assign-tenant",
                "team:test",
                Long.toString(ProcessHandle.current().pid()));

        for (int seed = 0; seed < 200; seed++) {
            try (SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "short")) {
                TestFiles.verifyFile(TestFiles.writeFile(session, seed, 100), seed, 100);
            }
        }
    }

    /** The node's cgroup namespace makes the test's cgroup the root, below which the test acts as the kubelet. */
    @Test
    void assignsPodToItsNamespace() throws IOException {
        String podId = "0b6e7c1a-52c4-4f0e-9d3b-7a1c2e9f4d58";
        Optional<MemoryCgroup> created = MemoryCgroup.tryCreate();
        assumeTrue(created.isPresent(), "The test requires a version 1 memory controller");
        try (MemoryCgroup root = created.orElseThrow()) {
            Path podCgroup = Files.createDirectories(root.getDirectory().resolve("kubepods/pod" + podId));
            try {
                Path logDirectory = Files.createDirectories(directory.resolve("pods/analytics_executor-1_" + podId))
                        .getParent();
                startCluster(configureCluster()
                        .nodeCount(1)
                        .setting("tenants.pod-log-directory", logDirectory.toString())
                        .commandPrefix(
                                0,
                                Stream.concat(root.getCommandPrefix().stream(), Stream.of("unshare", "--cgroup"))
                                        .toList()));
                assertThat(readLine(startTask(MemoryCgroup.createCommandPrefix(podCgroup), FIRST_USER_ID, 0, "8")))
                        .isEqualTo("8");
                assertThat(readLine(startTask(FIRST_USER_ID, 0, "8"))).isEqualTo("8");
                waitForSessionTenants("namespace:analytics", FIRST_TENANT);
            } finally {
                stopProcesses();
                Files.delete(podCgroup);
                Files.delete(podCgroup.getParent());
            }
        }
    }

    private ClusterBuilder configureCluster() {
        return LocalCluster.builder(directory.resolve("pool"))
                .nodeCount(4)
                .memoryBytes(64L * MIB)
                .diskBytes(512L * MIB)
                .setting("staging.size", "8m");
    }

    private void startCluster(ClusterBuilder builder) throws IOException {
        cluster = builder.start();
        Commands.runCommand("chmod", "755", directory);
        Commands.runCommand(
                "bash", "-c", PREPARE_SCRIPT, cluster.getDirectory(), System.getProperty("spongepool.home"));
    }

    private Process startTask(int userId, int nodeIndex, String... arguments) throws IOException {
        return startTask(List.of(), userId, nodeIndex, arguments);
    }

    private Process startTask(List<String> prefix, int userId, int nodeIndex, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(prefix);
        command.addAll(List.of("setpriv", "--reuid=" + userId, "--regid=" + userId, "--clear-groups"));
        command.addAll(List.of(Commands.getJdkTool("java"), "-Xmx128m", "-XX:-UsePerfData"));
        command.addAll(List.of("-cp", cluster.getDirectory() + "/classes", TenantTask.class.getName()));
        command.add(cluster.getNode(nodeIndex).getSocket().toString());
        command.addAll(List.of(arguments));
        Process task = new ProcessBuilder(command).redirectErrorStream(true).start();
        processes.add(task);
        return task;
    }

    private static String readLine(Process task) throws IOException {
        return task.inputReader(StandardCharsets.UTF_8).readLine();
    }

    private static void finishTask(Process task) {
        try {
            assertThat(TaskProcess.finishTask(task)).isEqualTo("succeeded");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String runCli(String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(Launcher.getScript().toString());
        builder.command().addAll(List.of(arguments));
        builder.command()
                .addAll(List.of("--socket", cluster.getNode(0).getSocket().toString()));
        return Commands.runProcess(Launcher.configureEnvironment(builder));
    }

    private StatusReport fetchStatus() throws IOException {
        return StatusReport.fromJson(cluster.getNode(0).getStatusJson());
    }

    private TenantRow fetchTenant(String name) throws IOException {
        return fetchStatus().cluster().tenants().stream()
                .filter(tenant -> tenant.name().equals(name))
                .findAny()
                .orElse(new TenantRow(name, 0, 0, TierBytes.ZERO, 1, null, null));
    }

    private void waitForSessionTenants(String... expectedTenants) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(fetchStatus().sessions())
                        .extracting(StatusReport.SessionRow::tenant)
                        .containsExactlyInAnyOrder(expectedTenants));
    }
}
