package io.spongepool.node.memory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's rank for the kernel's out-of-memory killer. */
public final class OomScore {
    private static final Logger LOG = LoggerFactory.getLogger(OomScore.class);

    private OomScore() {}

    /** Makes the kernel kill this process before any task: that frees all lent memory, and parity covers the loss. */
    public static void preferThisProcess() {
        try {
            Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        } catch (IOException e) {
            LOG.warn("Cannot set oom_score_adj, so the kernel may kill a task instead of this node: {}", e.toString());
        }
    }
}
