package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The script's own PID namespace has its own /proc. Without CAP_SYS_PTRACE, root sees only root's processes there. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void treatsHiddenProcessAsAlive(int hidepid, @TempDir Path directory) throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "Mounting /proc requires root");
        String script = """
                set -e
                setpriv --reuid=61000 sleep 300 &
                until grep -qx sleep /proc/$!/comm; do sleep 0.1; done
                mount -o remount,hidepid=$1,gid=61000 /proc
                shift
                setpriv --bounding-set=-sys_ptrace "$@" $!
                """;
        Process process = new ProcessBuilder(
                        "unshare",
                        "--pid",
                        "--fork",
                        "--mount-proc",
                        "bash",
                        "-c",
                        script,
                        "bash",
                        Integer.toString(hidepid),
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        StatePrinter.class.getName())
                .redirectErrorStream(true)
                .start();
        assertThat(process.inputReader(StandardCharsets.UTF_8).lines())
                .endsWith("alive: true; hidden: true", "alive: false; hidden: false");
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

    /** Prints the state of the process whose id is the argument, and that of an unused id. */
    static final class StatePrinter {
        private StatePrinter() {}

        public static void main(String[] arguments) {
            ProcfsProcessMonitor monitor = new ProcfsProcessMonitor();
            for (long processId : new long[] {Long.parseLong(arguments[0]), Integer.MAX_VALUE}) {
                System.out.println(
                        "alive: " + monitor.isAlive(processId, 1) + "; hidden: " + monitor.isHidden(processId));
            }
        }
    }
}
