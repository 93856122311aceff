package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.verifyNextBytes;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static io.spongepool.systemtests.client.TestFiles.writeRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.AdminClient;
import io.spongepool.client.NodeUnavailableException;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.client.SpillStatistics;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeOutageTest extends SharedClusterTest {
    @Test
    void continuesOpenStreamsAfterRestart() throws IOException {
        SpillInputStream input = writeFile(session, 1, 80 * MIB).openInputStream();
        SpillFile file = session.createFile();
        try (SpillOutputStream output = file.openOutputStream()) {
            writeRange(output, 2, 0, 10 * MIB + 1);
            verifyNextBytes(input, 1, 10 * MIB + 1);
            owner.restart();
            verifyNextBytes(input, 1, 70 * MIB - 1);
            writeRange(output, 2, 10 * MIB + 1, 20 * MIB);
        }
        verifyFile(file, 2, 20 * MIB);
    }

    @Test
    void replaysRequestsAfterKillsUnderLoad() throws Exception {
        AtomicBoolean running = new AtomicBoolean(true);
        AtomicInteger nextSeed = new AtomicInteger();
        ExecutorService executor = Executors.newFixedThreadPool(4);
        List<Future<Object>> results = IntStream.range(0, 4)
                .mapToObj(index -> executor.submit(() -> {
                    while (running.get()) {
                        int seed = nextSeed.incrementAndGet();
                        int length = new SplittableRandom(seed).nextInt(8 * MIB);
                        SpillFile file = writeFile(session, seed, length);
                        verifyFile(file, seed, length);
                        file.delete();
                    }
                    return null;
                }))
                .toList();
        executor.shutdown();
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            int targetSeed = nextSeed.get() + 12;
            await().atMost(Duration.ofSeconds(90)).until(() -> nextSeed.get() > targetSeed || executor.isTerminated());
            owner.restart();
        }
        running.set(false);
        for (Future<Object> result : results) {
            result.get();
        }
        SpillStatistics statistics = session.getStatistics();
        assertThat(statistics.writtenBytes().getTotal()).isEqualTo(statistics.readBytes());
    }

    @Test
    void failsOpenButKeepsSessionWhileNodeIsFrozen() throws IOException {
        SpillFile file = writeFile(session, 3, MIB);
        owner.pause();
        try {
            assertThatThrownBy(() -> SpillSession.open(owner.getSocket(), "late"))
                    .isInstanceOf(NodeUnavailableException.class)
                    .hasMessageContaining("no reply for 5000 ms");
        } finally {
            owner.resume();
        }
        verifyFile(file, 3, MIB);
    }

    @Test
    void freesSessionThatWasClosedWhileNodeWasDown() throws IOException {
        writeFile(session, 4, MIB);
        owner.kill();
        try {
            assertThatThrownBy(() -> SpillSession.open(owner.getSocket(), "late"))
                    .isInstanceOf(NodeUnavailableException.class)
                    .hasMessageContaining(owner.getSocket().toString());
            session.close();
            assertThat(session.getStatistics().writtenBytes().getTotal()).isEqualTo(MIB);
        } finally {
            owner.start();
        }
        await().atMost(Duration.ofSeconds(60)).until(() -> owner.getMetric("SESSIONS") == 0);
    }

    @Test
    void freesSharedMemoryOfKilledTask() throws IOException {
        Path nodeMappings = Path.of("/proc/" + owner.getProcessId() + "/maps");
        Process task = startTask(List.of(), "hold");
        try {
            assertThat(task.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("holding shared memory");
            assertThat(Files.readString(nodeMappings)).contains("/transfer/");
        } finally {
            task.destroyForcibly();
        }
        await().atMost(Duration.ofSeconds(60))
                .until(() -> !Files.readString(nodeMappings).contains("/transfer/"));
        await().untilAsserted(() ->
                assertThat(owner.getMemoryDirectory().resolve("transfer")).isEmptyDirectory());
    }

    /** A child that native code starts inherits the pipes, so the node sees no end of the stream. */
    @Test
    void freesSharedMemoryOfKilledTaskWhoseChildHasItsDescriptors() throws IOException {
        Path nodeMappings = Path.of("/proc/" + owner.getProcessId() + "/maps");
        NativeChild.killParent(
                startTask(List.of(), "fork"),
                () -> assertThat(Files.readString(nodeMappings)).contains("/transfer/"),
                () -> assertThat(Files.readString(nodeMappings)).doesNotContain("/transfer/"));
    }

    @Test
    void endsSessionsOfStoppedContainer() throws IOException {
        SpillFile file = writeFile(session, 5, MIB);
        Process task = startTask(List.of("env", "CONTAINER_ID=container_7"), "hold");
        try (AdminClient admin = AdminClient.open(owner.getSocket())) {
            assertThat(task.inputReader(StandardCharsets.UTF_8).readLine()).startsWith("holding");
            admin.closeContainerSessions("container_7");
            assertThat(TaskProcess.finishTask(task)).contains("DataUnavailableException", "has ended");
        } finally {
            task.destroyForcibly();
        }
        verifyFile(file, 5, MIB);
    }
}
