package io.spongepool.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.TestJdks;
import io.spongepool.protocol.PipeLayout;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a task with only the client's own classes on each supported Java version. */
class JavaVersionTest extends SharedClusterTest {
    private String classPath;

    @BeforeAll
    void compileTask(@TempDir Path directory) throws Exception {
        classPath =
                String.join(":", directory.toString(), locateClass(SpillSession.class), locateClass(PipeLayout.class));
        String source = Path.of(
                        getClass().getResource("/client/PortableTask.java").toURI())
                .toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "--release", "8", "-cp", classPath, "-d", directory.toString(), source))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 11, 17, 21, 25})
    void spillsAcrossNodeRestart(int version) throws IOException {
        Process task = startPortableTask(version);
        try {
            owner.restart();
            assertThat(TaskProcess.finishTask(task)).endsWith("verified; shared memory: false");
        } finally {
            task.destroyForcibly();
        }
    }

    @Test
    void freesFilesOfKilledTaskOnJava8() throws IOException {
        Process task = startPortableTask(8);
        try {
            assertThat(owner.getMetric("SESSIONS")).isEqualTo(2);
        } finally {
            task.destroyForcibly();
        }
        // A node that could not see the process would wait for session.detached-timeout, which is 20 s.
        await().atMost(Duration.ofSeconds(15)).until(() -> owner.getMetric("SESSIONS") == 1);
    }

    @Test
    void reportsDeadNodeOnJava8() throws IOException {
        ProcessBuilder command = createCommand(8);
        owner.kill();
        try {
            assertThat(TaskProcess.finishTask(command.start())).contains("NodeUnavailableException", "Broken pipe");
        } finally {
            owner.start();
        }
    }

    @Test
    void listensAgainAfterRemovalOfSocketAndPipes() throws Exception {
        Path pipes = PipeLayout.getDirectory(owner.getSocket());
        Files.delete(pipes.resolve(PipeLayout.LISTEN_PIPE));
        Files.delete(owner.getSocket());
        await().atMost(Duration.ofSeconds(30))
                .ignoreExceptions()
                .untilAsserted(() -> new RawConnection(owner.getSocket()).close());
        await().atMost(Duration.ofSeconds(30)).until(() -> Files.exists(pipes.resolve(PipeLayout.LISTEN_PIPE)));
        assertThat(TaskProcess.finishTask(startPortableTask(8))).endsWith("verified; shared memory: false");
    }

    /** Returns the task once it has written its file. */
    private Process startPortableTask(int version) throws IOException {
        Process task = createCommand(version).start();
        BufferedReader output = task.inputReader(StandardCharsets.UTF_8);
        // Java 24 and later warn of the call that frees a mapping.
        assertThat(output.lines().filter(line -> !line.startsWith("WARNING")).findFirst())
                .contains("written; shared memory: true");
        return task;
    }

    private ProcessBuilder createCommand(int version) {
        return new ProcessBuilder(
                        TestJdks.getJavaCommand(version),
                        "-Xmx64m",
                        "-Djava.io.tmpdir=/nonexistent",
                        "-cp",
                        classPath,
                        "PortableTask",
                        owner.getSocket().toString())
                .redirectErrorStream(true);
    }

    private static String locateClass(Class<?> type) throws Exception {
        return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI())
                .toString();
    }
}
