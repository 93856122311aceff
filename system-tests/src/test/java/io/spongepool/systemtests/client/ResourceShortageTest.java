package io.spongepool.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.protocol.PipeLayout;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session survives each shortage in the task's JVM, as a local file does. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResourceShortageTest {
    private @TempDir Path directory;
    private LocalCluster cluster;
    private Process task;
    private BufferedReader output;

    @AfterEach
    void stopProcesses() throws IOException {
        if (task != null) {
            task.destroyForcibly();
        }
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void survivesFullHeap() throws IOException {
        startTask("heap", 64, 1024, "-Xmx32m");
        assertSuccess();
    }

    @Test
    void spillsAndReconnectsAtThreadLimit() throws IOException {
        startTask("threads", 64, 1024);
        restartNode();
        assertSuccess();
    }

    @Test
    void leavesDescriptorsToTaskAndReconnectsWithoutFreeOnes() throws IOException {
        startTask("descriptors", 128, 64);
        restartNode();
        assertSuccess();
    }

    @Test
    void takesDirectMemoryForConnectionsFromBuffers() throws IOException {
        startTask("sessions", 0, 1024, "-XX:MaxDirectMemorySize=8m");
        assertSuccess();
    }

    @Test
    void reconnectsWithoutFreeDirectMemory() throws IOException {
        startTask("direct-memory", 0, 1024, "-XX:MaxDirectMemorySize=4m");
        restartNode();
        assertSuccess();
    }

    @Test
    void spillsThroughNodeWithoutFreeDescriptors() throws IOException {
        startTask("first-spill", 64, 256);
        assertSuccess();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 64})
    void releasesLocksAfterStackOverflow(int grantMib) throws IOException {
        startTask("stack", grantMib, 1024);
        assertSuccess();
    }

    /** If the heap were full at that time, their initialization would fail for the JVM's life. */
    @Test
    void reconnectsWithoutInitializingSocketClasses() throws IOException {
        Path log = directory.resolve("classes.log");
        startTask("reconnect", 0, 1024, "-Xlog:class+load:file=" + log);
        restartNode();
        assertSuccess();
        assertThat(log).content().contains("PipeHandshake").doesNotContain("SocketChannelImpl");
    }

    @Test
    @Tag("long")
    void failsOnlyCallThatHasWaitedSixtySecondsForDescriptors() throws IOException {
        startTask("timeout", 64, 1024);
        assertThat(output.lines().filter("ready"::equals).findFirst()).isPresent();
        setDescriptorLimit(3);
        cluster.getNode(0).restart();
        resumeTask();
        assertThat(output.readLine()).contains("the session is intact", "/dev/urandom");
        setDescriptorLimit(1024);
        assertSuccess();
    }

    /** Starts a node that grants up to {@code grantMib}, and a task of {@link ShortageTask}. */
    private void startTask(String name, int grantMib, int descriptorLimit, String... javaOptions) throws IOException {
        cluster = LocalCluster.builder(directory)
                .nodeCount(1)
                .enableShortCircuit(index -> grantMib > 0)
                .memoryBytes((long) Math.max(64, grantMib) << 20)
                .diskBytes(2L << 30)
                .start();
        List<String> command = new ArrayList<>(
                List.of("prlimit", "--nofile=" + descriptorLimit, Commands.getJdkTool("java"), "-Xmx64m"));
        command.addAll(List.of(javaOptions));
        String classPath = Stream.of(ShortageTask.class, SpillSession.class, PipeLayout.class)
                .map(type ->
                        type.getProtectionDomain().getCodeSource().getLocation().getPath())
                .collect(Collectors.joining(":"));
        command.addAll(List.of(
                "-cp",
                classPath,
                ShortageTask.class.getName(),
                cluster.getNode(0).getSocket().toString(),
                name));
        task = new ProcessBuilder(command).redirectErrorStream(true).start();
        output = task.inputReader(StandardCharsets.UTF_8);
    }

    private void restartNode() throws IOException {
        assertThat(output.readLine()).isEqualTo("ready");
        cluster.getNode(0).restart();
        resumeTask();
    }

    private void resumeTask() throws IOException {
        task.getOutputStream().write(0);
        task.getOutputStream().flush();
    }

    private void setDescriptorLimit(int limit) throws IOException {
        Commands.runCommand("prlimit", "--pid=" + task.pid(), "--nofile=" + limit + ":");
    }

    private void assertSuccess() throws IOException {
        task.getOutputStream().close();
        assertThat(output.lines()).containsExactly("succeeded");
    }
}
