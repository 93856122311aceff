package io.spongepool.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.agent.JobBarrier;
import io.spongepool.agent.Payloads;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.pig.SkewedGroupJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/pig.md on real YARN daemons. It is in this package to use the Hadoop module's fixtures. */
@Tag("long")
class PigOnYarnTest {
    private static final int ROW_COUNT = 150_000;

    @Test
    void retriesAttemptWhoseBagIsLost(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        Fixtures.assumeUserNamespaces();
        try (LocalCluster cluster = Fixtures.configureCluster(directory)
                        .memoryBytes(256 * Fixtures.MIB)
                        .start();
                YarnCluster yarn = new YarnCluster(directory.resolve("yarn"))) {
            yarn.startDaemons(List.of(cluster.getNode(0).getSocket()));
            // Pig requires this file on its class path.
            Files.writeString(directory.resolve("yarn/core-site.xml"), "<configuration/>");
            String agent = "-javaagent:" + System.getProperty("agent.jar");
            String options = String.join(
                    " ",
                    Fixtures.REDUCE_PLUGIN,
                    Fixtures.MAP_PLUGIN,
                    "-Dmapreduce.map.java.opts=-Xmx400m -Dmapreduce.reduce.java.opts=-Xmx400m",
                    "-Dmapreduce.admin.map.child.java.opts=" + agent,
                    "-Dmapreduce.admin.reduce.child.java.opts=" + agent,
                    "-Dexectype=mapreduce -Dmapreduce.jobhistory.address=");
            HadoopProcess pig = yarn.startProcess(
                    SkewedGroupJob.class,
                    List.of(directory.toString(), Integer.toString(ROW_COUNT), "0", "100", directory.toString()),
                    "JDK_JAVA_OPTIONS=" + options);
            pig.waitUntil(() -> JobBarrier.isReached(directory));
            Fixtures.eraseLentMemory(cluster.getNodes().stream().skip(1).toList());
            JobBarrier.releaseTasks(directory);
            pig.waitForExit(0);

            assertThat(pig.readLog())
                    .contains("RESULT " + Payloads.computeDescendingDigest(ROW_COUNT) + " " + ROW_COUNT);
            try (var paths = Files.walk(directory.resolve("yarn/logs-0"))) {
                assertThat(paths.filter(path -> path.endsWith("syslog")))
                        .anySatisfy(log ->
                                assertThat(log).content().contains("Spongepool could not read spill file pigbag"));
            }
            Fixtures.waitUntilEmpty(cluster);
        }
    }
}
