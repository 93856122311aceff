package io.spongepool.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.scenario.Scenario;
import io.spongepool.bench.scenario.ScenarioProperties;
import io.spongepool.bench.scenario.Store;
import io.spongepool.bench.testbed.Cleanup;
import io.spongepool.bench.testbed.HostShare;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.protocol.InitialGrant;
import io.spongepool.protocol.PipeLayout;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpongepoolDeploymentTest {
    private static final int SPILLED_BYTES = 64 << 10;

    @Test
    void passesWarmUpThroughNodeDespiteInitialGrant(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("scenario.properties"), """
                nodes.owners.memory = 256 MiB
                nodes.headroom = 256 MiB
                nodes.disk-size = 2 GiB
                tasks.reducer.size = 1 MiB
                """);
        Scenario scenario = Scenario.parse("default", ScenarioProperties.load(file.toString(), Map.of()));
        HostShare share = new HostShare(List.of(), 0, 0, directory, Instant.EPOCH, Duration.ZERO);
        try (Cleanup cleanup = Cleanup.createRoot()) {
            SpongepoolDeployment deployment =
                    new SpongepoolDeployment(new Testbed(scenario, Store.SPONGEPOOL, share, directory, cleanup));
            NodeSpec owner = scenario.nodes().get(0);
            LocalNode node = deployment.getNode(owner);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> InitialGrant.readFile(node.getSocket()).bytes() > SPILLED_BYTES);

            Path alias = Path.of(deployment.createWarmUpAddresses(owner).get(0));
            try (SpillSession session = SpillSession.open(alias, "warm-up")) {
                try (OutputStream output = session.createFile().openOutputStream()) {
                    output.write(new byte[SPILLED_BYTES]);
                }
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> node.getMetric("APPENDED_BYTES_TOTAL") >= SPILLED_BYTES);
            }

            assertThat(node.getMetric("SHORT_CIRCUIT_BYTES_TOTAL")).isZero();
            assertThat(PipeLayout.getDirectory(alias).toRealPath())
                    .isEqualTo(PipeLayout.getDirectory(node.getSocket()).toRealPath());
        }
    }
}
