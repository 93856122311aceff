package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.port.Network.DialFailure;
import io.spongepool.core.status.Problem;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The health check must not pass on a node that knows only a part of its cluster. */
class UnknownMemberTest {
    private static final List<String> SEEDS = List.of("n0", "n1", "n2");

    @ParameterizedTest
    @EnumSource(DialFailure.class)
    void isolatedSeedPassesOnlyIfNoNodeRunsOnOtherSeeds(DialFailure failure) {
        StatusFixture cluster = new StatusFixture(1, 6, SEEDS, 0);
        SimulatedNode seed = cluster.nodes.get(0);
        seed.blockedPeers = cluster.nodes.subList(1, 6);
        seed.dialFailure = failure;
        cluster.queue.runFor(SECOND);
        cluster.eraseRoster();
        cluster.rebootNode(seed);
        assertThat(cluster.waitUntilHealthy(seed, 60))
                .hasSize(failure == DialFailure.REFUSED ? 0 : 2)
                .allMatch(obstacle -> obstacle.startsWith("Seed n"));
        assertThat(seed.getStatus().summary().inferDetails().problems())
                .extracting(Problem::title)
                .filteredOn("Seed handshake failed"::equals)
                .hasSize(failure == DialFailure.REJECTED ? 2 : 0);
        seed.blockedPeers = List.of();
        assertThat(cluster.waitUntilHealthy(seed, 20)).isEmpty();
    }

    @Test
    void onlySeedDoesNotPassAloneWhileItRejectsHandshakes() {
        StatusFixture cluster = new StatusFixture(1, 6);
        SimulatedNode seed = cluster.nodes.get(0);
        seed.blockedPeers = cluster.nodes.subList(1, 6);
        seed.rejectsHandshakes = true;
        cluster.queue.runFor(SECOND);
        cluster.eraseRoster();
        cluster.rebootNode(seed);
        assertThat(cluster.waitUntilHealthy(seed, 60))
                .singleElement()
                .asString()
                .contains("is alone");
        seed.blockedPeers = List.of();
        assertThat(cluster.waitUntilHealthy(seed, 20)).isEmpty();
    }

    @Test
    void dismissedSeedsDoNotBlockClusterThatHasOtherMembers() {
        StatusFixture cluster = new StatusFixture(1, 6, SEEDS, 0);
        SimulatedNode seed = cluster.nodes.get(0);
        cluster.nodes.subList(1, 3).forEach(cluster::killNode);
        cluster.queue.runFor(10 * SECOND);
        cluster.<String>callCluster(seed, (admin, callback) -> admin.dismissMember("n1", callback));
        assertThat(cluster.waitUntilHealthy(seed, 20)).isEmpty();
    }

    @Test
    void dismissalSurvivesImmediateRestartOfSeed() {
        StatusFixture cluster = new StatusFixture(1, 6);
        SimulatedNode seed = cluster.nodes.get(0);
        cluster.nodes.subList(1, 3).forEach(cluster::killNode);
        cluster.queue.runFor(10 * SECOND);
        assertThat(cluster.<String>callCluster(seed, (admin, callback) -> admin.dismissMember("n1", callback)))
                .isEqualTo("Dismissed n1");
        cluster.killNode(seed);
        cluster.startNode(seed);
        assertThat(cluster.waitUntilHealthy(seed, 20)).isEmpty();
    }

    /** The seed is upgraded from release 0.1.0, and so has no roster, while an owner cannot reach it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForOwnerThatOnlyHoldersOfProtocolOneKnow(boolean withOtherOwner) {
        StatusFixture cluster = new StatusFixture(1, 6);
        SimulatedNode seed = cluster.nodes.get(0);
        cluster.writeFile();
        if (withOtherOwner) {
            SimulatedClient client = new SimulatedClient(cluster.nodes.get(1), 2, cluster.failures::add);
            for (long index = 0; index < 260; index++) {
                int length = StatusFixture.CHUNK_BYTES;
                client.append(0, index * length, length, false, Callback.of(unused -> {}, cluster.failures::add));
            }
            cluster.queue.runFor(10 * SECOND);
        }
        cluster.network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.Report report) {
                NodeSummary summary = removeDetails(report.summary());
                receiver.execute(
                        core -> core.getPeerListener().onMessage(summary.node(), new PeerMessage.Report(summary)));
            } else if (receiver == seed || !(message instanceof PeerMessage.HealthRequest)) {
                delivery.run();
            }
        };
        seed.blockedPeers = List.of(cluster.owner);
        cluster.eraseRoster();
        cluster.killNode(seed);
        cluster.startNode(seed);
        cluster.queue.runFor(60 * SECOND);
        assertThat(cluster.waitUntilHealthy(seed, 100))
                .isNotEmpty()
                .allMatch(obstacle -> obstacle.contains(withOtherOwner ? "lease has expired" : "no tracker lists"));
        seed.blockedPeers = List.of();
        assertThat(cluster.waitUntilHealthy(seed, 60)).isEmpty();
    }

    private static NodeSummary removeDetails(NodeSummary summary) {
        return new NodeSummary(
                summary.node(),
                summary.load(),
                summary.state(),
                summary.lentBytes(),
                summary.heldDiskBytes(),
                summary.storedBytes(),
                summary.writeRates(),
                summary.sessionCount(),
                summary.degradedStripeCount(),
                summary.largestTaskName(),
                summary.largestSessionBytes(),
                null);
    }
}
