package io.spongepool.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    @TempDir
    Path temporaryDirectory;

    private final List<Path> memoryDirectories = new ArrayList<>();
    private final List<ProcessHandle> processes = new ArrayList<>();
    private Path logFile;
    private Process demo;

    @BeforeEach
    void startDemo(@TempDir Path logDirectory) throws IOException {
        logFile = logDirectory.resolve("demo.log");
        ProcessBuilder builder = new ProcessBuilder(Launcher.getScript().toString(), "demo")
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().put("SPONGEPOOL_JAVA_OPTS", "-Djava.io.tmpdir=" + temporaryDirectory);
        demo = builder.start();
        await().atMost(TIMEOUT)
                .until(() -> !demo.isAlive() || Files.readString(logFile).contains("mapped"));
        assertThat(logFile).content().contains("mapped");

        Path workspace = temporaryDirectory.toFile().listFiles()[0].toPath();
        for (LocalNode node : LocalCluster.open(workspace.resolve("cluster")).getNodes()) {
            memoryDirectories.add(node.getMemoryDirectory());
        }
        processes.addAll(demo.descendants().toList());
    }

    @AfterEach
    void stopDemo() throws InterruptedException {
        demo.destroy();
        demo.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    @Test
    void verifiesOutputAfterKillingLender() throws InterruptedException {
        waitForCleanExit();

        assertThat(logFile)
                .content()
                .containsPattern("killed node-[1-5]")
                .containsPattern("remote memory +[1-9]")
                .contains("identical to stock Hadoop's");
        assertThat(demo.exitValue()).isZero();
    }

    @Test
    void cleansUpWhenSignalledDuringTheJob() throws InterruptedException {
        demo.destroy();

        waitForCleanExit();
        assertThat(logFile).content().doesNotContain("Exception", "Verified");
    }

    private void waitForCleanExit() throws InterruptedException {
        assertThat(demo.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
        assertThat(temporaryDirectory).isEmptyDirectory();
        assertThat(memoryDirectories).noneMatch(Files::exists);
        // A zombie has no command.
        assertThat(processes)
                .hasSizeGreaterThan(6)
                .noneMatch(process -> process.info().command().isPresent());
    }
}
