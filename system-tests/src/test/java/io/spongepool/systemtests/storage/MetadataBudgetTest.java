package io.spongepool.systemtests.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.client.CapacityExceededException;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task fills a small heap with the metadata of tiny files. */
class MetadataBudgetTest {
    private static final int FILES_PER_SYNC = 100;

    @ParameterizedTest(name = "{0} nodes")
    @ValueSource(ints = {1, 4})
    void refusesOnlySessionThatFillsHeap(int nodeCount, @TempDir Path directory) throws IOException {
        ClusterBuilder builder =
                LocalCluster.builder(directory).nodeCount(nodeCount).javaOptions("-Xmx64m");
        if (nodeCount > 1) {
            builder.setting(0, "disk.size", "0");
        }
        try (LocalCluster cluster = builder.start();
                SpillSession large = openSession(cluster, "large");
                SpillSession small = openSession(cluster, "small")) {
            long processId = cluster.getNode(0).getProcessId();
            SpillFile first = writeFile(large, true);

            assertThatThrownBy(() -> {
                        for (int index = 0; index < 200_000; index++) {
                            writeFile(large, index % FILES_PER_SYNC == 0);
                        }
                    })
                    .isInstanceOf(CapacityExceededException.class)
                    .hasMessageContaining("metadata has reached its limit");

            verifyFile(first);
            verifyFile(writeFile(small, true));
            assertThat(cluster.getNode(0).getMetric("FILES")).isGreaterThan(20_000);
            assertThat(cluster.getNode(0).getProcessId()).isEqualTo(processId);
            assertThat(cluster.getNodes()).allMatch(LocalNode::isRunning);
        }
    }

    private static SpillSession openSession(LocalCluster cluster, String taskName) throws IOException {
        return SpillSession.open(cluster.getNode(0).getSocket(), taskName);
    }

    private static SpillFile writeFile(SpillSession session, boolean sync) throws IOException {
        SpillFile file = session.createFile();
        try (SpillOutputStream output = file.openOutputStream()) {
            output.write(7);
            if (sync) {
                output.sync();
            }
        }
        return file;
    }

    private static void verifyFile(SpillFile file) throws IOException {
        try (SpillInputStream input = file.openInputStream()) {
            assertThat(input.readAllBytes()).containsExactly(7);
        }
    }
}
