package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Upgrades a loaded cluster node by node from the built checkout in the property {@code previous.home}. The tasks keep
 * that checkout's client. It runs only if that property is set. Each owner also has paused tasks, whose unsealed files keep bytes in staging.
 */
class UpgradeCheck extends FaultTestBase {
    private final Path previousHome = Path.of(System.getProperty("previous.home"));

    private final List<LoadProcess> pausedLoads = new ArrayList<>();

    @Test
    void upgradesLendersFirst() throws Exception {
        startPreviousRelease("1g");
        upgradeNodes(0, 1, 2, 3, 4, OTHER_OWNER);
        upgradeOwnerAfterKill();
        finishUpgrade();
        killSecondMachineAfterRepair();
    }

    /** The owner's disk is small, so its new chunks go to holders of the previous release. */
    @Test
    void upgradesOwnersFirst() throws Exception {
        startPreviousRelease("16m");
        upgradeOwnerAfterKill();
        upgradeNodes(OTHER_OWNER, 4, 3, 2, 1, 0);
        finishUpgrade();
        killSecondMachineAfterRepair();
    }

    private void startPreviousRelease(String ownerDiskSize) throws Exception {
        ClusterBuilder builder = createBuilder()
                .enableShortCircuit()
                .separateFileSystems()
                .setting(OWNER, "memory.size", "160m")
                .setting(OWNER, "disk.size", ownerDiskSize)
                .setting("placement.strict-tier-order", "true");
        for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
            Path file = selectScript(nodeIndex, previousHome.resolve("bin/spongepool"));
            builder.commandPrefix(
                    nodeIndex, List.of("sh", "-c", "shift; exec \"$(cat \"$0\")\" \"$@\"", file.toString()));
        }
        startCluster(builder);
        List<String> javaOptions = List.of("-Xbootclasspath/a:" + previousHome.resolve("client/target/classes") + ":"
                + previousHome.resolve("protocol/target/classes"));
        cluster.startLoad(javaOptions, OWNER, "--data=320m", "--defer-reads").waitUntilReady();
        cluster.startLoad(javaOptions, OTHER_OWNER, "--data=256m", "--defer-reads")
                .waitUntilReady();
        for (int owner : List.of(OWNER, OTHER_OWNER)) {
            LoadProcess load = cluster.startLoad(javaOptions, owner, "--tasks=8", "--data=4m");
            load.waitUntilReady();
            load.pauseProcess();
            pausedLoads.add(load);
        }
        waitForMetric(LENDER, "LENT_BYTES", 4 * MIB);
        waitForMetric(LENDER, "HELD_DISK_BYTES", 4 * MIB);
        startReads();
    }

    private void upgradeNodes(int... nodeIndexes) throws Exception {
        for (int nodeIndex : nodeIndexes) {
            selectScript(nodeIndex, Launcher.getScript());
            cluster.restartGracefully(nodeIndex);
            waitForProgress();
            if (nodeIndex == LENDER) {
                waitUntilHealthy(nodeIndex);
            }
        }
    }

    private void upgradeOwnerAfterKill() throws Exception {
        assertThat(cluster.getNode(OWNER).getMetric("STORED_LOCAL_MEMORY_BYTES"))
                .isPositive();
        assertThat(cluster.getNode(OWNER).getMetric("STAGING_BYTES")).isPositive();
        selectScript(OWNER, Launcher.getScript());
        cluster.killNode(OWNER);
        cluster.startNode(OWNER);
        waitForProgress();
        cluster.startLoad(OWNER).waitUntilReady();
        waitUntilHealthy(OWNER);
    }

    /** Runs the documented check between two restarts, which involves nodes of both releases. */
    private void waitUntilHealthy(int nodeIndex) throws IOException {
        Commands.runCommand(
                Launcher.getScript(),
                "status",
                "--wait-healthy",
                "--timeout",
                "120s",
                "--socket",
                cluster.getNode(nodeIndex).getSocket());
    }

    private void finishUpgrade() throws Exception {
        for (LoadProcess load : pausedLoads) {
            load.resumeProcess();
        }
        waitForProgress(OTHER_OWNER);
    }

    /** Selects the script with which a node starts from now on, and returns the file that names it. */
    private Path selectScript(int nodeIndex, Path script) throws IOException {
        return Files.writeString(directory.resolve("script-" + nodeIndex), script.toString());
    }
}
