package io.spongepool.systemtests.hosts;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.spongepool.client.SpillSession;
import io.spongepool.client.testing.TestJdks;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.systemtests.history.Prerequisites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes on other JDKs and on hardened hosts. */
@Execution(ExecutionMode.CONCURRENT)
class StartupEnvironmentTest {
    private static final int NODE_COUNT = 3;
    private static final int FILE_BYTES = 100 * MIB;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {17, 21, 25})
    void runsWithoutWarningsOnJdk(int version) throws Exception {
        List<String> prefix = List.of("env", "JAVA_HOME=" + TestJdks.getHome(version));
        try (LocalCluster cluster = createBuilder(prefix).start()) {
            verifySpill(cluster);
            assertThat(Files.readString(cluster.getNode(0).getLogFile())).doesNotContain("WARNING");
            assertThat(runStatus(prefix, cluster.getNode(0))).doesNotContain("WARNING");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS", "SPONGEPOOL_JAVA_OPTS"})
    void startsWithAnotherCollectorIn(String variable) throws Exception {
        List<String> prefix = List.of("env", variable + "=-XX:+UseParallelGC");
        try (LocalCluster cluster = createBuilder(prefix).nodeCount(1).start()) {
            assertThat(runStatus(prefix, cluster.getNode(0)))
                    .contains(cluster.getNode(0).getHost());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 11})
    void namesTheRequiredJavaVersion(int version) {
        String variable = "JAVA_HOME=" + TestJdks.getHome(version);
        assertThatIOException()
                .isThrownBy(() -> Commands.runCommand("env", variable, Launcher.getScript(), "--help"))
                .withMessageContainingAll("is Java " + version + ";", "JDK 17");
    }

    @Test
    void namesTheCauseIfInstallationPathHasColon() throws IOException {
        Path script = Files.createDirectories(directory.resolve("a:b/bin")).resolve("spongepool");
        Files.copy(Launcher.getScript(), script);
        assertThatIOException()
                .isThrownBy(() -> Commands.runCommand("bash", script, "--help"))
                .withMessageContaining("contains ':'");
    }

    @Test
    void stopsWithoutErrorOnSigtermDuringStart() throws Exception {
        try (LocalCluster cluster = createBuilder(List.of()).nodeCount(1).start()) {
            LocalNode node = cluster.getNode(0);
            node.stop();
            // The node runs this script during its start.
            Path script = Files.writeString(directory.resolve("rack"), "#!/bin/sh\nkill $PPID\nsleep 2\necho /rack\n");
            assertThat(script.toFile().setExecutable(true)).isTrue();
            String config = Files.readString(node.getConfigFile()).replaceFirst("(?m)^rack.id=.*", "");
            Files.writeString(node.getConfigFile(), config + "rack.script=" + script);
            assertThatIOException()
                    .isThrownBy(node::start)
                    .withMessageContainingAll("code 0", "Stopped during the start");
        }
    }

    @Test
    void loadsNativeLibrariesDespiteNoexecTemporaryDirectory() throws Exception {
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        try (LocalCluster cluster = createBuilder(createNoexecPrefix(temporaryDirectory))
                .javaOptions("-Djava.io.tmpdir=" + temporaryDirectory + " -Duser.home=/nonexistent")
                .start()) {
            verifySpill(cluster);
        }
    }

    @Test
    void namesTheCauseIfAllDirectoriesAreNoexec() {
        ClusterBuilder builder = createBuilder(createNoexecPrefix(directory, Path.of("/var/tmp"), Path.of("/dev/shm")))
                .nodeCount(1)
                .javaOptions("-Djava.io.tmpdir=" + directory);
        assertThatIOException().isThrownBy(builder::start).withMessageContainingAll("code 1", "noexec", "tmpdir");
    }

    private ClusterBuilder createBuilder(List<String> commandPrefix) {
        ClusterBuilder builder =
                LocalCluster.builder(directory).nodeCount(NODE_COUNT).memoryBytes(16 * MIB);
        for (int index = 0; index < NODE_COUNT; index++) {
            builder.commandPrefix(index, commandPrefix);
        }
        return builder;
    }

    private static List<String> createNoexecPrefix(Path... directories) {
        Prerequisites.assumeScriptSucceeds("unshare --mount mount --bind /mnt /mnt");
        StringBuilder script = new StringBuilder();
        for (Path path : directories) {
            script.append("mount --bind '%s' '%1$s'; mount -o remount,bind,noexec '%1$s'; ".formatted(path));
        }
        return List.of("unshare", "--mount", "sh", "-ec", script + "exec \"$@\"", "sh");
    }

    private static void verifySpill(LocalCluster cluster) throws IOException {
        try (SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            verifyFile(writeFile(session, 1, FILE_BYTES), 1, FILE_BYTES);
        }
    }

    private static String runStatus(List<String> commandPrefix, LocalNode node) throws IOException {
        List<Object> command = new ArrayList<>(commandPrefix);
        command.addAll(List.of(Launcher.getScript(), "status", "--socket", node.getSocket()));
        return Commands.runCommand(command.toArray());
    }
}
