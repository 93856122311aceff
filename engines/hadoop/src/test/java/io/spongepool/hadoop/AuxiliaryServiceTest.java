package io.spongepool.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.yarn.api.records.ContainerId;
import org.apache.hadoop.yarn.api.records.Resource;
import org.apache.hadoop.yarn.server.api.AuxiliaryService;
import org.apache.hadoop.yarn.server.api.ContainerInitializationContext;
import org.apache.hadoop.yarn.server.api.ContainerTerminationContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The service in a NodeManager process, which offers far more memory than the machine has. */
class AuxiliaryServiceTest {
    private static final ContainerId CONTAINER = ContainerId.fromString("container_e07_1700000000000_0001_01_000002");
    private static final Resource SMALL = Resource.newInstance(1, 1);
    private static final Resource LARGER_THAN_MACHINE = Resource.newInstance(64 << 20, 1);

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static YarnCluster yarn;

    /** The node on the NodeManager's machine. */
    private static LocalNode worker;

    private static String[] daemonOptions;
    private static Path markerDirectory;

    @TempDir
    Path directory;

    @BeforeAll
    static void startClusters(@TempDir Path sharedDirectory) throws Exception {
        Fixtures.assumeUserNamespaces();
        cluster = Fixtures.configureCluster(sharedDirectory).start();
        worker = cluster.getNode(1);
        yarn = new YarnCluster(sharedDirectory.resolve("yarn"));
        daemonOptions = new String[] {
            "-Dyarn.nodemanager.resource.memory-mb=" + 4 * LARGER_THAN_MACHINE.getMemorySize(),
            "-Dyarn.nodemanager.pmem-check-enabled=false",
            "-Dyarn.scheduler.capacity.root.queues=default,etl",
            "-Dyarn.scheduler.capacity.root.default.capacity=99",
            "-Dyarn.scheduler.capacity.root.etl.capacity=1",
            "-Dyarn.nodemanager.recovery.enabled=true",
            "-Dyarn.nodemanager.recovery.dir=" + sharedDirectory.resolve("recovery")
        };
        markerDirectory = sharedDirectory.resolve("recovery/nm-aux-services/spongepool");
        yarn.startDaemons(List.of(worker.getSocket()), daemonOptions);
    }

    @Test
    void reservesNoMemoryForRecoveredContainer() throws Exception {
        Path largeContainerMarker = startContainer(LARGER_THAN_MACHINE, "true");
        await().atMost(Duration.ofSeconds(30)).until(() -> worker.getMetric("POOL_LIMIT_BYTES") == 0);
        // The node forgets the reservation, as it does after 30 seconds.
        worker.restart();
        yarn.restartNodeManager(worker.getSocket(), daemonOptions);
        // The service handles this container after the recovered one.
        Path smallContainerMarker = startContainer(SMALL, "true");
        await().during(Duration.ofSeconds(2))
                .atMost(Duration.ofSeconds(10))
                .until(() -> worker.getMetric("POOL_LIMIT_BYTES") > 0);

        List<File> applicationDirectories = List.of(markerDirectory.toFile().listFiles());
        Files.delete(largeContainerMarker);
        Files.delete(smallContainerMarker);
        await().atMost(HadoopProcess.TIMEOUT)
                .until(() -> applicationDirectories.stream()
                                .filter(file -> !file.exists())
                                .count()
                        >= 2);
    }

    @Test
    void reclaimsLentMemoryOnlyForContainerThatNeedsIt() throws Exception {
        byte[] data = new byte[48 << 20];
        new SplittableRandom(1).nextBytes(data);
        try (SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "borrower")) {
            SpillFile file = session.createFile();
            try (OutputStream output = file.openOutputStream()) {
                output.write(data);
            }
            Path smallContainerMarker = startContainer(SMALL, "true");
            assertThat(worker.getMetric("LENT_BYTES")).isPositive();
            Files.delete(smallContainerMarker);

            Path largeContainerMarker = startContainer(LARGER_THAN_MACHINE, "true");
            await().atMost(Duration.ofSeconds(30)).until(() -> worker.getMetric("LENT_RESIDENT_BYTES") == 0);
            assertThat(Arrays.mismatch(file.openInputStream().readAllBytes(), data))
                    .isEqualTo(-1);

            // The timeout is shorter than the 30 seconds after which a reservation expires.
            Files.delete(largeContainerMarker);
            await().atMost(Duration.ofSeconds(20)).until(() -> worker.getMetric("POOL_LIMIT_BYTES") > 0);
        }
    }

    @Test
    void endsSessionOfProcessThatOutlivesItsContainer() throws Exception {
        Path stoppedPidFile = directory.resolve("stopped.pid");
        Path stoppedContainerMarker = startIdleTask(stoppedPidFile);
        startIdleTask(directory.resolve("running.pid"));
        assertThat(worker.getMetric("SESSIONS")).isEqualTo(2);

        Files.delete(stoppedContainerMarker);

        await().atMost(HadoopProcess.TIMEOUT).until(() -> worker.getMetric("SESSIONS") < 2);
        assertThat(worker.getStatusJson()).contains("running.pid").doesNotContain("stopped.pid");
        assertThat(ProcessHandle.of(Long.parseLong(Files.readString(stoppedPidFile)))
                        .flatMap(process -> process.info().command()))
                .as("executable of the stopped container's process, which a zombie lacks")
                .isPresent();
    }

    @Test
    void assignsSessionsToQueuesOfTheirContainers() throws Exception {
        Path firstPidFile = directory.resolve("first.pid");
        Path secondPidFile = directory.resolve("second.pid");
        Path firstMarker = startContainer(SMALL, formatIdleTask(firstPidFile), "etl");
        // This job claims to be in the first one's container.
        await().atMost(HadoopProcess.TIMEOUT).until(() -> firstPidFile.toFile().length() > 0);
        String firstEnvironment = Files.readString(Path.of("/proc", Files.readString(firstPidFile), "environ"));
        Matcher containerId = Pattern.compile("CONTAINER_ID=\\w+").matcher(firstEnvironment);
        assertThat(containerId.find()).isTrue();
        Path secondMarker = startContainer(SMALL, containerId.group() + " " + formatIdleTask(secondPidFile), "default");
        Callable<Boolean> hasBothQueues = () -> {
            String status = worker.getStatusJson().replaceAll("\\s", "");
            return status.contains("\"first.pid\",\"tenant\":\"queue:root.etl\"")
                    && status.contains("\"second.pid\",\"tenant\":\"queue:root.default\"");
        };
        await().atMost(HadoopProcess.TIMEOUT).until(hasBothQueues);

        worker.restart();
        assertThat(hasBothQueues.call()).isTrue();
        for (Path file : List.of(firstPidFile, secondPidFile, firstMarker, secondMarker)) {
            Files.delete(file);
        }
        await().atMost(HadoopProcess.TIMEOUT)
                .until(() -> !worker.getStatusJson().matches("(?s).*(first|second)\\.pid.*"));
    }

    @Test
    void neverBlocksOnPausedNode() throws IOException {
        LocalNode node = cluster.getNode(0);
        node.pause();
        try (AuxiliaryService service = startService(node)) {
            assertTimeoutPreemptively(Duration.ofSeconds(20), () -> {
                for (int index = 0; index < 5000; index++) {
                    service.initializeContainer(new ContainerInitializationContext("user", CONTAINER, SMALL));
                    service.stopContainer(new ContainerTerminationContext("user", CONTAINER, SMALL));
                }
            });
        } finally {
            node.resume();
        }
    }

    private static AuxiliaryService startService(LocalNode node) {
        Configuration configuration = new Configuration(false);
        configuration.set(SpongepoolProperties.SOCKET, node.getSocket().toString());
        AuxiliaryService service = new SpongepoolAuxiliaryService();
        service.init(configuration);
        service.start();
        return service;
    }

    /** Runs {@code command} in a new container, which exits when the returned file is deleted. */
    private Path startContainer(Resource resource, String command) throws Exception {
        return startContainer(resource, command, "default");
    }

    private Path startContainer(Resource resource, String command, String queue) throws Exception {
        Path marker = Files.createTempDirectory(directory, "container").resolve("running");
        Path script = Files.writeString(
                marker.resolveSibling("container.sh"),
                "%s & touch '%s'; while [ -e '%s' ]; do sleep 0.1; done".formatted(command, marker, marker));
        yarn.runTool(ContainerSubmitter.class, Long.toString(resource.getMemorySize()), "sh '" + script + "'", queue);
        await().atMost(HadoopProcess.TIMEOUT).until(() -> Files.exists(marker));
        return marker;
    }

    /** The task leaves the container's process group, so the NodeManager does not kill it. */
    private Path startIdleTask(Path pidFile) throws Exception {
        Path marker = startContainer(SMALL, "setsid " + formatIdleTask(pidFile));
        await().atMost(HadoopProcess.TIMEOUT).until(() -> pidFile.toFile().length() > 0);
        return marker;
    }

    private static String formatIdleTask(Path pidFile) {
        return "\"$JAVA_HOME/bin/java\" %s '%s' '%s' '%s' >/dev/null 2>&1"
                .formatted(HadoopProcess.JVM_OPTIONS, IdleTask.class.getName(), worker.getSocket(), pidFile);
    }

    /** Holds a session until its pid file is deleted. Arguments: {@code SOCKET PID_FILE}. */
    static final class IdleTask {
        public static void main(String[] arguments) throws IOException, InterruptedException {
            Path pidFile = Path.of(arguments[1]);
            try (SpillSession unused = SpillSession.open(
                    Path.of(arguments[0]), pidFile.getFileName().toString())) {
                Files.writeString(pidFile, Long.toString(ProcessHandle.current().pid()));
                while (Files.exists(pidFile)) {
                    Thread.sleep(100);
                }
            }
        }
    }
}
