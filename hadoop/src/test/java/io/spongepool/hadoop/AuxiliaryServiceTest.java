package io.spongepool.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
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

/** Calls the service as a NodeManager does, with containers that a real one could not run. */
class AuxiliaryServiceTest {
    private static final ContainerId CONTAINER = ContainerId.fromString("container_e07_1700000000000_0001_01_000002");
    private static final Resource SMALL = Resource.newInstance(1, 1);
    private static final Resource LARGER_THAN_MACHINE = Resource.newInstance(64 << 20, 1);

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = Fixtures.configureCluster(directory).start();
    }

    @Test
    void reclaimsLentMemoryForNewContainer() throws IOException {
        LocalNode lender = cluster.getNode(1);
        byte[] data = new byte[48 << 20];
        new SplittableRandom(1).nextBytes(data);
        try (SpillSession session = SpillSession.open(cluster.getNode(0).getSocket(), "borrower");
                AuxiliaryService service = startService(lender)) {
            SpillFile file = session.createFile();
            try (OutputStream output = file.openOutputStream()) {
                output.write(data);
            }
            assertThat(lender.getMetric("LENT_BYTES")).isPositive();

            service.initializeContainer(new ContainerInitializationContext("user", CONTAINER, LARGER_THAN_MACHINE));
            await().atMost(Duration.ofSeconds(30)).until(() -> lender.getMetric("LENT_RESIDENT_BYTES") == 0);
            assertThat(Arrays.mismatch(file.openInputStream().readAllBytes(), data))
                    .isEqualTo(-1);

            service.stopContainer(new ContainerTerminationContext("user", CONTAINER, LARGER_THAN_MACHINE));
            await().atMost(Duration.ofSeconds(20)).until(() -> lender.getMetric("POOL_LIMIT_BYTES") > 0);
        }
    }

    @Test
    void endsSessionOfProcessThatOutlivesItsContainer(@TempDir Path directory) throws Exception {
        LocalNode owner = cluster.getNode(2);
        try (AuxiliaryService service = startService(owner);
                HadoopProcess task = new HadoopProcess(
                        List.of("env", "CONTAINER_ID=" + CONTAINER),
                        HadoopProcess.TEST_CLASS_PATH,
                        IdleTask.class.getName(),
                        List.of(owner.getSocket().toString()),
                        directory.resolve("task.log"))) {
            task.waitUntil(() -> owner.getMetric("SESSIONS") == 1);

            service.stopContainer(new ContainerTerminationContext("user", CONTAINER, SMALL));

            task.waitUntil(() -> owner.getMetric("SESSIONS") == 0);
        }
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

    /** Holds a session until its standard input ends. */
    static final class IdleTask {
        public static void main(String[] arguments) throws IOException {
            try (SpillSession unused = SpillSession.open(Path.of(arguments[0]), "idle")) {
                System.in.readAllBytes();
            }
        }
    }
}
