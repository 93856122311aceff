package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.admin.ClusterAdministration;
import io.spongepool.core.membership.ClusterView;
import io.spongepool.core.message.SilentMember;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    private final StatusFixture cluster = new StatusFixture(1, 5);
    private final SimulatedNode tracker = cluster.nodes.get(0);
    private final SimulatedNode holder = cluster.nodes.get(1);

    @Test
    void downMemberOutlivesTrackerRestartUntilItReturns() {
        cluster.killNode(holder);
        cluster.queue.runFor(600 * SECOND);
        cluster.rebootNode(tracker);
        cluster.queue.runFor(2 * SECOND);
        assertThat(listDownMembers()).containsExactly("n1");
        assertThat(tracker.getStatus().get(Metric.DOWN_MEMBERS)).isOne();
        cluster.startNode(holder);
        cluster.queue.runFor(SECOND);
        assertThat(listDownMembers()).isEmpty();
    }

    @Test
    void dismissalOutlivesTrackerRestart() {
        assertThat(dismissMember("n1")).asString().contains("still reports");
        assertThat(dismissMember("n9")).asString().contains("No tracker knows a node 'n9'");
        cluster.killNode(holder);
        cluster.queue.runFor(10 * SECOND);
        assertThat(dismissMember("n1")).isEqualTo("Dismissed n1");
        cluster.queue.runFor(2 * SECOND);
        cluster.rebootNode(tracker);
        cluster.queue.runFor(10 * SECOND);
        assertThat(listDownMembers()).isEmpty();
    }

    @Test
    void drainedNodeRetiresWithoutDismissal() {
        holder.execute(core -> core.getAdminService().drain());
        cluster.queue.runFor(2 * SECOND);
        cluster.killNode(holder);
        cluster.queue.runFor(10 * SECOND);
        assertThat(fetchView().members()).hasSize(4);
        assertThat(listDownMembers()).isEmpty();
    }

    @Test
    void nodeStoppedAsSoonAsStatusSaysDrainedIsNotDown() {
        holder.execute(core -> core.getAdminService().drain());
        cluster.queue.runFor(SECOND / 100);
        assertThat(holder.getStatus().summary().state()).isEqualTo(HolderState.DRAINED);
        cluster.queue.runFor(SECOND / 100);
        cluster.killNode(holder);
        cluster.queue.runFor(10 * SECOND);

        assertThat(listDownMembers()).isEmpty();
    }

    @Test
    void resumedTrackerDoesNotReviveDownMember() {
        StatusFixture twoTrackers = new StatusFixture(1, 5, List.of("n0", "n1"), 0);
        twoTrackers.nodes.get(1).process.setPaused(true);
        twoTrackers.queue.runFor(2 * SECOND);
        twoTrackers.killNode(twoTrackers.nodes.get(2));
        twoTrackers.queue.runFor(15 * SECOND);
        twoTrackers.nodes.get(1).process.setPaused(false);

        for (int step = 0; step < 50; step++) {
            ClusterView view =
                    (ClusterView) twoTrackers.callCluster(twoTrackers.owner, ClusterAdministration::fetchView);
            assertThat(view.members())
                    .extracting(member -> member.node().address())
                    .contains("n0", "n3", "n4")
                    .doesNotContain("n2");
            twoTrackers.queue.runFor(SECOND / 5);
        }
    }

    @Test
    void unreadableDataIsNamedAndRememberedAfterItsTaskEnds() {
        cluster.writeFile();
        cluster.nodes.subList(1, 3).forEach(cluster::killNode);
        cluster.readFile();
        cluster.queue.runFor(10 * SECOND);
        assertThat(listProblems())
                .extracting(Problem::title)
                .containsExactly("Data unreadable", "Degraded stripes", "Read failed");
        long unreadableBytes = cluster.owner.getStatus().get(Metric.UNREADABLE_BYTES);
        assertThat(unreadableBytes).isEqualTo((long) cluster.failures.size() * StatusFixture.CHUNK_BYTES);
        assertThat(listProblems().get(0).message()).startsWith(unreadableBytes + " bytes of task task-1");
        assertThat(listProblems().get(1).message()).endsWith("unreachable holders: n1, n2");

        cluster.client.exit(true);
        cluster.queue.runFor(60 * SECOND);
        assertThat(listProblems()).extracting(Problem::title).containsExactly("Data lost", "Read failed");
        assertThat(listProblems().get(0).message()).startsWith(unreadableBytes + " bytes of task task-1");
        cluster.queue.runFor(3600 * SECOND);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void repairLeavesNoProblem() {
        cluster.writeFile();
        cluster.killNode(holder);
        cluster.queue.runFor(8 * SECOND);
        assertThat(listProblems()).extracting(Problem::title).containsExactly("Degraded stripes");
        cluster.queue.runFor(30 * SECOND);
        assertThat(listProblems()).isEmpty();
    }

    private Object dismissMember(String name) {
        return cluster.<String>callCluster(cluster.owner, (admin, callback) -> admin.dismissMember(name, callback));
    }

    private ClusterView fetchView() {
        return (ClusterView) cluster.callCluster(cluster.nodes.get(3), ClusterAdministration::fetchView);
    }

    private List<String> listDownMembers() {
        return fetchView().listSilentMembers().stream()
                .filter(SilentMember::isDown)
                .map(member -> member.node().address())
                .toList();
    }

    private List<Problem> listProblems() {
        return fetchView().members().stream()
                .flatMap(member -> member.inferDetails().problems().stream())
                .toList();
    }
}
