package io.spongepool.systemtests.client;

import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a session on its class's cluster. Most bytes leave node 0, whose pool is small. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class SharedClusterTest {
    LocalNode owner;
    SpillSession session;
    private LocalCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.builder(directory)
                .enableShortCircuit(index -> usesShortCircuit())
                .nodeCount(4)
                .memoryBytes(512L << 20)
                .diskBytes(2L << 30)
                .setting(0, "memory.size", "32m")
                .setting("staging.size", "32m")
                .setting("session.detached-timeout", "20s")
                .start();
        owner = cluster.getNode(0);
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void openSession() throws IOException {
        session = SpillSession.open(owner.getSocket(), getClass().getSimpleName());
    }

    @AfterEach
    void closeSession() throws IOException {
        session.close();
        await().atMost(Duration.ofSeconds(60)).until(() -> owner.getMetric("SESSIONS") == 0);
    }

    boolean usesShortCircuit() {
        return false;
    }

    Process startTask(List<String> prefix, String taskName) throws IOException {
        return TaskProcess.startTask(prefix, System.getProperty("java.class.path"), owner.getSocket(), taskName);
    }
}
