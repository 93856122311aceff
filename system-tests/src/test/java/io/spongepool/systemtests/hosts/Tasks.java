package io.spongepool.systemtests.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;

/** The task side of the tests in this package. */
final class Tasks {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private Tasks() {}

    static SpillSession openSession(LocalNode node) throws IOException {
        return SpillSession.open(node.getSocket(), "task");
    }

    static void waitForStatus(LocalNode node, String text, boolean present) {
        await().atMost(TIMEOUT).untilAsserted(() -> {
            String status = node.getStatusJson();
            assertThat(status.contains(text)).as("'%s' in %s", text, status).isEqualTo(present);
        });
    }
}
