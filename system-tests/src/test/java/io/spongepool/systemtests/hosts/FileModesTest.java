package io.spongepool.systemtests.hosts;

import static io.spongepool.systemtests.hosts.Tasks.waitForStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.jna.NativeLibrary;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.protocol.PipeLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks of other users depend on the modes of the node's files. */
@Execution(ExecutionMode.CONCURRENT)
class FileModesTest {
    private static final NativeLibrary LIBC = NativeLibrary.getInstance("c");
    private static final String ACL_ATTRIBUTE = "system.posix_acl_access";

    /** In the kernel's format: u::rwx, u:61501:---, g::-wx, m::-wx, o::-wx. */
    private static final byte[] DENYING_ACL = HexFormat.of()
            .parseHex("02000000" + "01000700ffffffff" + "020000003df00000" + "04000300ffffffff" + "10000300ffffffff"
                    + "20000300ffffffff");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"000", "077"})
    void setsModesWhateverTheUmaskAndRestoresThem(String umask) throws IOException {
        Path pidFile = directory.resolve("node-0/node.pid");
        try (LocalCluster cluster = LocalCluster.builder(directory)
                .nodeCount(1)
                .commandPrefix(0, List.of("sh", "-c", "umask " + umask + "; exec \"$@\"", "sh"))
                .start()) {
            LocalNode node = cluster.getNode(0);
            Path pipes = PipeLayout.getDirectory(node.getSocket());
            Map<Path, String> sharedModes = Map.of(
                    node.getSocket(),
                    "666",
                    pipes,
                    "1733",
                    pipes.resolve(PipeLayout.LISTEN_PIPE),
                    "666",
                    node.getMemoryDirectory(),
                    "711",
                    node.getMemoryDirectory().resolve("transfer"),
                    "711");
            verifyModes(sharedModes);
            verifyModes(Map.of(pidFile, "644"));

            for (Path path : sharedModes.keySet()) {
                Files.setAttribute(path, "unix:mode", 0700);
            }
            await().atMost(Tasks.TIMEOUT).untilAsserted(() -> verifyModes(sharedModes));

            assertThat(callLibc("setxattr", pipes.toString(), ACL_ATTRIBUTE, DENYING_ACL, (long) DENYING_ACL.length, 0))
                    .isZero();
            await().atMost(Tasks.TIMEOUT)
                    .until(() -> callLibc("getxattr", pipes.toString(), ACL_ATTRIBUTE, null, 0L) < 0);
            verifyModes(sharedModes);
        }
    }

    @Test
    void removesTaskDirectoryAfterShortCircuitIsTurnedOff() throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(directory)
                .nodeCount(1)
                .enableShortCircuit()
                .start()) {
            LocalNode node = cluster.getNode(0);
            Path tasks = node.getDiskDirectory().resolve("tasks");
            await().atMost(Tasks.TIMEOUT).until(() -> Files.exists(tasks));
            node.stop();
            Files.writeString(node.getConfigFile(), "short-circuit.size=0\n", StandardOpenOption.APPEND);
            node.start();
            await().atMost(Tasks.TIMEOUT).until(() -> Files.notExists(tasks));
        }
    }

    @Test
    void reportsPrivateSocketDirectory() throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start()) {
            LocalNode node = cluster.getNode(0);
            Files.setAttribute(node.getDirectory(), "unix:mode", 0750);
            waitForStatus(node, "chmod o+x " + node.getDirectory(), true);
            Files.setAttribute(node.getDirectory(), "unix:mode", 0755);
            waitForStatus(node, "chmod o+x", false);
        }
    }

    @Test
    void reportsPipesThatAcceptNoConnection() throws Exception {
        try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start()) {
            LocalNode node = cluster.getNode(0);
            Files.move(
                    Files.createFile(directory.resolve("regular-file")),
                    PipeLayout.getDirectory(node.getSocket()).resolve(PipeLayout.LISTEN_PIPE),
                    StandardCopyOption.ATOMIC_MOVE);
            await().atMost(Tasks.TIMEOUT)
                    .until(() -> Files.readString(node.getLogFile()).contains("A test spill through"));
        }
    }

    private static int callLibc(String functionName, Object... arguments) {
        return LIBC.getFunction(functionName).invokeInt(arguments);
    }

    private static void verifyModes(Map<Path, String> expectedModes) throws IOException {
        for (Map.Entry<Path, String> entry : expectedModes.entrySet()) {
            assertThat(Integer.toOctalString((Integer) Files.getAttribute(entry.getKey(), "unix:mode") & 07777))
                    .as("the mode of %s", entry.getKey())
                    .isEqualTo(entry.getValue());
        }
    }
}
