package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcfsProcessMonitorTest {
    private final ProcfsProcessMonitor monitor = new ProcfsProcessMonitor();

    @Test
    void identifiesProcessByIdAndStartTime(@TempDir Path directory) throws IOException, InterruptedException {
        Path program = Files.createSymbolicLink(directory.resolve("a) Z 1 (b"), Path.of("/bin/bash"));
        Process process = new ProcessBuilder(program.toString()).start();
        long startTime = ProcfsProcessMonitor.readStartTime(process.pid());
        try {
            assertThat(startTime)
                    .isGreaterThanOrEqualTo(ProcfsProcessMonitor.readStartTime(
                            ProcessHandle.current().pid()));
            assertThat(monitor.isAlive(process.pid(), startTime)).isTrue();
            assertThat(monitor.isAlive(process.pid(), startTime + 1)).isFalse();
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(monitor.isAlive(process.pid(), startTime)).isFalse();
    }

    @Test
    void treatsZombieAsEnded() throws IOException {
        Process parent = new ProcessBuilder(
                        "bash", "-c", "(until grep -qx cat /proc/$$/comm; do sleep 0.1; done) & echo $!; exec cat")
                .start();
        try {
            long childId =
                    Long.parseLong(parent.inputReader(StandardCharsets.UTF_8).readLine());
            await().atMost(Duration.ofSeconds(60)).until(() -> ProcfsProcessMonitor.readStartTime(childId) == -1);
            assertThat(Path.of("/proc/" + childId)).exists();
        } finally {
            parent.destroyForcibly();
        }
    }
}
