package io.spongepool.systemtests.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortChangeTest {
    private static final int NODE_COUNT = 5;

    @TempDir
    Path directory;

    /** The check ignores one silent address, so two nodes change. */
    @Test
    void becomesHealthyAfterPortsChange() throws IOException {
        try (LocalCluster cluster =
                LocalCluster.builder(directory).nodeCount(NODE_COUNT).start()) {
            Path socket = cluster.getNode(0).getSocket();
            for (LocalNode node : cluster.getNodes().subList(NODE_COUNT - 2, NODE_COUNT)) {
                int port = node.getPort();
                assertThat(node.getSetting("cluster.seeds")).doesNotContain(node.getHost() + ":" + port);
                node.stop();
                Files.writeString(
                        node.getConfigFile(),
                        Files.readString(node.getConfigFile())
                                .replace("node.port=" + port, "node.port=" + (port + NODE_COUNT)));
                node.start();
                assertThat(node.getPort()).isNotEqualTo(port);
            }
            Commands.runCommand(
                    Launcher.getScript(), "status", "--wait-healthy", "--timeout", "60s", "--socket", socket);
        }
    }
}
