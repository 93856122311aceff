package io.spongepool.systemtests.hosts;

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
}
