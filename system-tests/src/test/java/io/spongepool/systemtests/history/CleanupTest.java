package io.spongepool.systemtests.history;

import io.spongepool.node.cluster.os.Commands;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class CleanupTest extends FaultTestBase {
    @Test
    void freesChunksOfKilledTasks() throws Exception {
        startLoadedCluster(createBuilder());
        waitForProgress();
        ownerLoad.killProcess();
        cluster.killNode(OTHER_OWNER);
        otherOwnerLoad.killProcess();
        cluster.startNode(OTHER_OWNER);
    }

    @Tag("long")
    @Test
    void freesChunksOfDeadOwnerMachine() throws Exception {
        killOwnerMachine();
    }

    @Tag("long")
    @Test
    void freesChunksOfDeadOwnerMachineAfterHolderRestart() throws Exception {
        killOwnerMachine();
        cluster.killNode(LENDER);
        cluster.startNode(LENDER);
    }

    @Tag("long")
    @Test
    void freesChunksOfRebootedOwnerMachine() throws Exception {
        killOwnerMachine();
        cluster.getNode(OWNER).deleteMirrors();
        Commands.runCommand("rm", "-r", cluster.getNode(OWNER).getMemoryDirectory());
        cluster.startNode(OWNER);
    }

    @Tag("long")
    @Test
    void freesChunksWhoseDeletesWereLost() throws Exception {
        startLoadedCluster(createBuilder());
        cluster.killNode(LENDER);
        cluster.finishLoads();
        cluster.startNode(LENDER);
    }

    @Tag("long")
    @Test
    void keepsFilesOfTaskStoppedFor90Seconds() throws Exception {
        startLoadedCluster(createBuilder());
        ownerLoad.pauseProcess();
        otherOwnerLoad.pauseProcess();
        LoadProcess speculativeAttempt = cluster.startLoad(OWNER);
        speculativeAttempt.waitUntilReady();
        speculativeAttempt.killProcess();
        cluster.startLoad(OWNER);
        // The stopped tasks of this node also lose their connections.
        cluster.killNode(OTHER_OWNER);
        cluster.startNode(OTHER_OWNER);
        TimeUnit.SECONDS.sleep(90);
        ownerLoad.resumeProcess();
        otherOwnerLoad.resumeProcess();
    }

    private void killOwnerMachine() throws Exception {
        startLoadedCluster(createBuilder());
        waitForProgress();
        cluster.killNode(OWNER);
        ownerLoad.killProcess();
        otherOwnerLoad.killProcess();
    }
}
