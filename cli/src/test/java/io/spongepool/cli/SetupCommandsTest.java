package io.spongepool.cli;

import static io.spongepool.cli.CommandResult.readOutput;
import static io.spongepool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.config.NodeConfig;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
final class SetupCommandsTest {
    @TempDir
    Path directory;

    @Test
    void helpPrintsShellVariableOfProcessId() throws Exception {
        assertThat(readOutput("assign-tenant", "--help")).contains("such as $$.");
    }

    @Test
    void initKeepsExistingFiles() throws Exception {
        readOutput(
                "init",
                "--dir",
                directory,
                "--set",
                "cluster.seeds=127.0.0.2,127.0.0.3",
                "--set",
                "node.host=127.0.0.1");
        String credentials = Files.readString(directory.resolve("tls/node.pem"));
        assertThat(readOutput("init", "--dir", directory)).doesNotContain("Wrote");
        NodeConfig config = NodeConfig.load(directory.resolve("node.properties"));
        assertThat(config.getSeeds()).containsExactly("127.0.0.2:7420", "127.0.0.3:7420");
        assertThat(config.getTlsDirectory().resolve("node.pem")).hasContent(credentials);
    }

    @ParameterizedTest
    @CsvSource({
        "cluster.seed=a,did you mean cluster.seeds?",
        "chunk.size=48k,not a power of two",
        "staging.size=1m,staging.size: must be at least",
        "http.port=7420,must differ from node.port"
    })
    void initWritesNothingAfterAnInvalidSetting(String setting, String expectedMessage) throws Exception {
        runCommand("init", "--dir", directory, "--set", setting).assertFailure(expectedMessage);
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({
        "memory.directory,/dev/null/memory",
        "disk.directories,/dev/null/disk",
        "node.socket,/dev/null/node.sock",
        "tls.directory,/dev/null/tls",
        "staging.size,1m"
    })
    void startUpErrorNamesTheSetting(String key, String value) throws Exception {
        runCommand("cluster", "start", "--dir", directory, "--nodes", 1, "--set", key + "=" + value)
                .assertFailure(key + ": ");
    }

    @ParameterizedTest
    @CsvSource({"node.host,node.port", "http.bind,http.port"})
    void occupiedPortNamesTheSetting(String hostKey, String portKey) throws Exception {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            runCommand(
                            "cluster",
                            "start",
                            "--dir",
                            directory,
                            "--nodes",
                            1,
                            "--set",
                            hostKey + "=127.0.0.1",
                            "--set",
                            portKey + "=" + socket.getLocalPort())
                    .assertFailure(portKey, "in use");
        }
    }

    @Test
    void invalidArgumentsGetSpecificErrors() throws Exception {
        Path missingFile = directory.resolve("missing");
        runCommand("node", "--config", missingFile).assertFailure(missingFile + " does not exist");
        runCommand("status", "--socket", missingFile).assertFailure(missingFile.toString());
        runCommand("reclaim", "--keep", "half", "--socket", missingFile).assertFailure("'half' is not a size");
        runCommand("statsu").assertFailure("spongepool status");
    }
}
