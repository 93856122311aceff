package io.spongepool.systemtests.hosts;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.systemtests.history.Prerequisites;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose system calls fail as on old kernels; see old_kernel.c. */
class OldKernelTest {
    private static final int FILE_BYTES = 100 * MIB;

    @TempDir
    Path directory;

    @Test
    void lendsRestartsAndReclaims() throws Exception {
        try (LocalCluster cluster = createBuilder("cluster", 3, compileShim("LINUX_3_10"))
                        .setting(0, "disk.size", "0")
                        .start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            LocalNode lender = cluster.getNode(1);
            assertThat(lender.getMetric("LENT_BYTES")).isPositive();

            lender.reclaim(0);

            // The kernel itself writes the pages only after 30 s.
            await().atMost(Duration.ofSeconds(25)).until(() -> lender.getMetric("LENT_RESIDENT_BYTES") == 0);
            for (LocalNode node : cluster.getNodes()) {
                node.restart();
            }
            verifyFile(file, 1, FILE_BYTES);
        }
    }

    /** Lenders without disk space can hold nothing but clean copies. */
    @ParameterizedTest
    @ValueSource(strings = {"LINUX_3_10", "RHEL_7_9"})
    void makesCleanCopiesOnlyOnNewKernel(String kernel) throws Exception {
        try (LocalCluster cluster = createBuilder("cluster", 3, compileShim(kernel))
                        .commandPrefix(2, List.of())
                        .diskBytes(0)
                        .setting("disk.write-rate", "20 MiB/s")
                        .setting(0, "memory.size", "0")
                        .setting(0, "disk.size", "1g")
                        .start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            await().atMost(Tasks.TIMEOUT).until(() -> {
                SpillFile file = writeFile(session, 1, FILE_BYTES);
                assertThat(cluster.getNode(1).getMetric("CLEAN_COPY_BYTES")).isZero();
                verifyFile(file, 1, FILE_BYTES);
                file.delete();
                return cluster.getNode(0).getMetric("CLEAN_COPY_READ_BYTES_TOTAL") >= FILE_BYTES / 2;
            });
        }
    }

    @Test
    void excludesSecondNodeFromDiskDirectory() throws Exception {
        List<String> prefix = compileShim("LINUX_3_10");
        try (LocalCluster cluster = createBuilder("first", 1, prefix).start()) {
            ClusterBuilder second = createBuilder("second", 1, prefix)
                    .setting(
                            0,
                            "disk.directories",
                            cluster.getNode(0).getDiskDirectory().toString());
            assertThatIOException().isThrownBy(() -> second.start().close()).withMessageContaining("in use by another");
        }
    }

    private ClusterBuilder createBuilder(String name, int nodeCount, List<String> commandPrefix) {
        ClusterBuilder builder = LocalCluster.builder(directory.resolve(name))
                .nodeCount(nodeCount)
                .memoryBytes(128 * MIB);
        for (int index = 0; index < nodeCount; index++) {
            builder.commandPrefix(index, commandPrefix);
        }
        return builder;
    }

    /** Returns the command prefix that loads it. */
    private List<String> compileShim(String kernel) throws Exception {
        Prerequisites.assumeScriptSucceeds("gcc -E -include linux/seccomp.h -x c /dev/null");
        Path memoryInfo = Files.writeString(
                directory.resolve("meminfo"),
                String.join("\n", Files.readAllLines(Path.of("/proc/meminfo"))).replaceAll("MemAvailable.*\n", ""));
        Path library = directory.resolve("old_kernel.so");
        Path source = Path.of(getClass().getResource("/old_kernel.c").toURI());
        Commands.runCommand(
                "gcc",
                "-shared",
                "-fPIC",
                "-D" + kernel,
                "-DMEMINFO_FILE=\"" + memoryInfo + "\"",
                "-o",
                library,
                source);
        return List.of("env", "LD_PRELOAD=" + library);
    }
}
