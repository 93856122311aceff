package io.spongepool.systemtests.hosts;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowStartTest {
    private static final int FILE_BYTES = 8 * MIB;
    private static final int LEASE_SECONDS = 15;

    @Test
    void keepsLeasesDuringStartThatOutlastsThem(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.builder(directory)
                        .setting("lease.duration", LEASE_SECONDS + "s")
                        .setting(0, "disk.directories", "")
                        .start();
                SpillSession session = Tasks.openSession(cluster.getNode(0))) {
            LocalNode owner = cluster.getNode(0);
            List<LocalNode> holders = cluster.getNodes().subList(1, 3);
            SpillFile file = writeFile(session, 1, FILE_BYTES);
            await().atMost(Tasks.TIMEOUT).until(() -> owner.getMetric("STAGING_BYTES") == 0);
            // A pause does not count toward a lease, so the start of the JVM may take any time.
            for (LocalNode holder : holders) {
                holder.pause();
            }
            owner.kill();
            // The node reads this file before it replays its log, and a pipe blocks that read until it is closed.
            Path pipe = owner.getMemoryDirectory().resolve("mounts");
            Commands.runCommand("mkfifo", pipe);
            FutureTask<Object> start = new FutureTask<>(() -> {
                owner.start();
                return null;
            });
            new Thread(start).start();
            try (OutputStream unused = Files.newOutputStream(pipe)) {
                Files.delete(pipe);
                for (LocalNode holder : holders) {
                    holder.resume();
                }
                TimeUnit.SECONDS.sleep(LEASE_SECONDS + 3);
            }
            start.get();
            for (LocalNode holder : holders) {
                assertThat(holder.getMetric("EXPIRED_LEASES_TOTAL")).isZero();
            }
            verifyFile(file, 1, FILE_BYTES);
        }
    }
}
