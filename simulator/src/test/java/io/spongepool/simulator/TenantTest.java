package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spongepool.core.api.Failure;
import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.protocol.TierBytes;
import io.spongepool.simulator.TenantCluster.Writer;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantTest {
    private static final long MEBIBYTE = 1 << 20;
    private static final long NO_LIMIT = Long.MAX_VALUE;
    private static final long LENDER_BYTES = 200 * MEBIBYTE;

    /** The clusters with ten lenders have this much memory. */
    private static final long POOL_BYTES = 10 * LENDER_BYTES;

    @Test
    void givesLaterTenantMemoryThatFirstOneHolds() {
        TenantCluster cluster = new TenantCluster(2, 10, LENDER_BYTES, Map.of());
        Writer first = fillPool(cluster, "first");
        Writer second = cluster.startWriter(1, "second", 700 * MEBIBYTE);
        cluster.waitForWriters();
        cluster.queue.runFor(10 * SECOND);

        TenantCluster emptyCluster = new TenantCluster(2, 10, LENDER_BYTES, Map.of());
        Writer alone = emptyCluster.startWriter(1, "second", 700 * MEBIBYTE);
        emptyCluster.waitForWriters();
        assertThat(getMemoryPercent(cluster, second, 1))
                .isGreaterThan(getMemoryPercent(emptyCluster, alone, 1) * 4 / 5);
        assertThat(cluster.sumUsages("first", TenantUsage::memoryBytes)).isGreaterThan(POOL_BYTES * 45 / 100);
        first.verifyBytes();
        second.verifyBytes();
    }

    @Test
    void takesNoMemoryFromEarlierSessionOfSameTenant() {
        TenantCluster cluster = new TenantCluster(2, 10, LENDER_BYTES, Map.of());
        List<PeerMessage> tenantMessages = new ArrayList<>();
        cluster.network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.TenantReport
                    || message instanceof PeerMessage.TenantStates
                    || message instanceof PeerMessage.ReleaseCopies) {
                tenantMessages.add(message);
            }
            delivery.run();
        };
        fillPool(cluster, "only");
        Writer second = cluster.startWriter(1, "only", 700 * MEBIBYTE);
        cluster.waitForWriters();

        assertThat(getMemoryPercent(cluster, second, 1)).isLessThan(20);
        assertThat(tenantMessages).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,1,false", "1,3,false", "3,1,false", "1,1,true", "1,3,true"})
    void dividesMemoryByWeight(int firstWeight, int secondWeight, boolean bothWrite) {
        TenantCluster cluster = new TenantCluster(
                2,
                10,
                LENDER_BYTES,
                Map.of(
                        "first", new TenantPolicy(firstWeight, NO_LIMIT, NO_LIMIT),
                        "second", new TenantPolicy(secondWeight, NO_LIMIT, NO_LIMIT)));
        fillPool(cluster, "first");
        if (bothWrite) {
            cluster.startWriter(0, "first", POOL_BYTES);
        }
        cluster.startWriter(1, "second", 2 * POOL_BYTES);
        cluster.waitForWriters();
        cluster.queue.runFor(10 * SECOND);

        long firstShareBytes = POOL_BYTES * firstWeight / (firstWeight + secondWeight);
        assertThat(cluster.sumUsages("first", TenantUsage::memoryBytes))
                .isCloseTo(firstShareBytes, withinPercentage(10));
        assertThat(cluster.sumUsages("second", TenantUsage::memoryBytes))
                .isCloseTo(POOL_BYTES - firstShareBytes, withinPercentage(10));
    }

    @Test
    void dividesReservedMemory() {
        SimulatedNode.Hardware lender =
                new SimulatedNode.Hardware(0, LENDER_BYTES, TenantCluster.DISK_BYTES, TenantCluster.DISK_RATE);
        TenantCluster cluster = new TenantCluster(2, 10, lender.withReservedMemory(LENDER_BYTES), Map.of());
        fillPool(cluster, "first");
        cluster.startWriter(1, "second", 2 * POOL_BYTES);
        cluster.waitForWriters();
        cluster.queue.runFor(10 * SECOND);

        assertThat(cluster.sumUsages("second", TenantUsage::memoryBytes))
                .isCloseTo(POOL_BYTES / 2, withinPercentage(10));
        cluster.writers.forEach(Writer::verifyBytes);
    }

    @Test
    void leavesSpareMemoryToTenantThatNeedsIt() {
        TenantCluster cluster = new TenantCluster(2, 10, LENDER_BYTES, Map.of());
        cluster.startWriter(1, "small", 100 * MEBIBYTE);
        cluster.waitForWriters();
        long smallBytes = cluster.sumUsages("small", TenantUsage::memoryBytes);
        fillPool(cluster, "large");

        assertThat(cluster.sumUsages("small", TenantUsage::memoryBytes)).isGreaterThanOrEqualTo(smallBytes);
        assertThat(cluster.sumUsages("large", TenantUsage::memoryBytes)).isGreaterThan(POOL_BYTES * 85 / 100);
    }

    @Test
    @Tag("long")
    void givesLaterTenantMemoryOnItsOwnHoldersAmong500Nodes() {
        TenantCluster cluster = new TenantCluster(100, 400, 30 * MEBIBYTE, Map.of());
        for (int index = 1; index < 100; index++) {
            cluster.startWriter(index, "first", 140 * MEBIBYTE);
        }
        cluster.waitForWriters();
        cluster.queue.runFor(3 * SECOND);
        assertThat(cluster.getLentBytes()).isGreaterThan(400 * 24 * MEBIBYTE);
        Writer second = cluster.startWriter(0, "second", 1000 * MEBIBYTE);
        cluster.waitForWriters();

        assertThat(getMemoryPercent(cluster, second, 0)).isGreaterThan(60);
    }

    @Test
    void evictsNoTaskDuringItsTurnAtPeak() {
        ScaleScenario scenario = ScaleScenarios.create("peak-4tb", 15).withHints();
        String figure = "disk reads per spilled byte";
        double singleTenantReads = ScaleSimulation.run(scenario, 1).get(figure);
        System.setProperty(MergeTask.TENANT_COUNT_PROPERTY, "30");
        try {
            assertThat(ScaleSimulation.run(scenario, 1).get(figure)).isLessThan(singleTenantReads + 0.08);
        } finally {
            System.clearProperty(MergeTask.TENANT_COUNT_PROPERTY);
        }
    }

    /** All 300 tasks start at the same moment, so no node knows of the others. */
    @Test
    void keepsMemoryLimitOn500Nodes() {
        long limitBytes = 8000 * MEBIBYTE;
        TenantCluster cluster =
                new TenantCluster(300, 200, LENDER_BYTES, Map.of("team", new TenantPolicy(1, limitBytes, NO_LIMIT)));
        IntStream.range(0, 300).forEach(index -> cluster.startWriter(index, "team", 80 * MEBIBYTE));
        long maxLentBytes = 0;
        for (int tick = 0; tick < 60; tick++) {
            cluster.queue.runFor(SECOND / 10);
            maxLentBytes = Math.max(maxLentBytes, cluster.getLentBytes());
        }
        assertThat(cluster.writers).allMatch(writer -> writer.writtenBytes == 80 * MEBIBYTE);
        assertThat(maxLentBytes).isCloseTo(limitBytes, withinPercentage(10));
        assertThat(cluster.getLentBytes()).isCloseTo(limitBytes, withinPercentage(10));
        cluster.writers.get(0).verifyBytes();
    }

    @Test
    void keepsTotalLimitOn500Nodes() {
        long limitBytes = 16000 * MEBIBYTE;
        TenantCluster cluster =
                new TenantCluster(300, 200, LENDER_BYTES, Map.of("team", new TenantPolicy(1, NO_LIMIT, limitBytes)));
        IntStream.range(0, 300).forEach(index -> cluster.startWriter(index, "team", 200 * MEBIBYTE));
        cluster.waitForWriters();
        assertThat(cluster.writers.stream()
                        .mapToLong(writer -> writer.writtenBytes)
                        .sum())
                .isCloseTo(limitBytes, withinPercentage(10));
        assertThat(cluster.writers)
                .allSatisfy(writer -> assertThat(writer.refusal)
                        .isEqualTo(new Failure(
                                Failure.Kind.NO_SPACE,
                                "Tenant team would exceed its limit of 16000 MiB in tenants.total-limits")));
        Writer other = cluster.startWriter(0, "other", 20 * MEBIBYTE);
        cluster.waitForWriters();
        assertThat(other.refusal).isNull();
        cluster.writers.get(0).verifyBytes();
    }

    @Test
    void acceptsWritesAgainAfterTenantFreesBytesOnAnotherNode() {
        TenantCluster cluster =
                new TenantCluster(2, 10, LENDER_BYTES, Map.of("team", new TenantPolicy(1, NO_LIMIT, 200 * MEBIBYTE)));
        Writer first = cluster.startWriter(0, "team", 190 * MEBIBYTE);
        cluster.waitForWriters();
        Writer refused = cluster.startWriter(1, "team", 100 * MEBIBYTE);
        cluster.waitForWriters();
        assertThat(refused.writtenBytes).isLessThan(30 * MEBIBYTE);

        first.client.exit(true);
        cluster.queue.runFor(2 * SECOND);
        Writer accepted = cluster.startWriter(1, "team", 100 * MEBIBYTE);
        cluster.waitForWriters();
        assertThat(accepted.refusal).isNull();
    }

    @Test
    void refusesNothingWithoutTrackersAndRestoresMemoryLimitWithin10SecondsOfTheirReturn() {
        long limitBytes = 400 * MEBIBYTE;
        TenantCluster cluster =
                new TenantCluster(3, 10, LENDER_BYTES, Map.of("team", new TenantPolicy(1, limitBytes, 2 * limitBytes)));
        cluster.startWriter(0, "team", 700 * MEBIBYTE);
        cluster.waitForWriters();
        cluster.network.interceptor = (receiver, message, delivery) -> {
            if (!(message instanceof PeerMessage.TenantStates)) {
                delivery.run();
            }
        };
        cluster.queue.runFor(3 * SECOND);
        cluster.startWriter(1, "team", 600 * MEBIBYTE);
        cluster.startWriter(2, "team", 600 * MEBIBYTE);
        cluster.waitForWriters();
        assertThat(cluster.writers).allMatch(writer -> writer.refusal == null);
        assertThat(cluster.getLentBytes()).isGreaterThan(2 * limitBytes);

        cluster.network.interceptor = (receiver, message, delivery) -> delivery.run();
        cluster.queue.runFor(10 * SECOND);
        assertThat(cluster.getLentBytes()).isCloseTo(limitBytes, withinPercentage(10));
        cluster.writers.forEach(Writer::verifyBytes);
    }

    @Test
    void keepsTenantAndItsLimitThroughRestartsOfOwnerAndTracker() {
        TenantCluster cluster =
                new TenantCluster(2, 10, LENDER_BYTES, Map.of("team", new TenantPolicy(1, NO_LIMIT, 200 * MEBIBYTE)));
        cluster.startWriter(0, "team", 100 * MEBIBYTE);
        cluster.waitForWriters();
        // The second start reads the snapshot that the first one has written.
        for (int count = 0; count < 2; count++) {
            cluster.nodes.get(0).kill();
            cluster.nodes.get(0).start();
            cluster.queue.runFor(SECOND);
        }
        assertThat(cluster.sumUsages("team", TenantUsage::totalBytes)).isEqualTo(100 * MEBIBYTE);

        cluster.nodes.get(0).kill();
        cluster.queue.runFor(15 * SECOND);
        cluster.nodes.get(11).kill();
        cluster.nodes.get(11).start();
        Writer second = cluster.startWriter(1, "team", 200 * MEBIBYTE);
        cluster.waitForWriters();
        assertThat(second.writtenBytes).isCloseTo(100 * MEBIBYTE, withinPercentage(10));
    }

    @Test
    void countsNodeOnceAfterItsAddressHasChanged() {
        TenantCluster cluster =
                new TenantCluster(2, 10, LENDER_BYTES, Map.of("team", new TenantPolicy(1, NO_LIMIT, 200 * MEBIBYTE)));
        cluster.startWriter(0, "team", 100 * MEBIBYTE);
        cluster.waitForWriters();
        cluster.queue.runFor(2 * SECOND);
        SimulatedNode moved = cluster.nodes.get(0);
        moved.kill();
        cluster.network.nodes.remove("n0");
        cluster.network.formerAddresses.add("n0");
        moved.info = new NodeInfo("moved", "m0", "r0");
        cluster.network.nodes.put("moved", moved);
        moved.start();
        cluster.queue.runFor(2 * SECOND);

        Writer second = cluster.startWriter(1, "team", 200 * MEBIBYTE);
        cluster.waitForWriters();
        assertThat(second.writtenBytes).isCloseTo(100 * MEBIBYTE, withinPercentage(10));
    }

    private static Writer fillPool(TenantCluster cluster, String tenant) {
        Writer writer = cluster.startWriter(0, tenant, POOL_BYTES * 3 / 2);
        cluster.waitForWriters();
        cluster.queue.runFor(5 * SECOND);
        assertThat(cluster.getLentBytes()).isGreaterThan(POOL_BYTES * 9 / 10);
        return writer;
    }

    /** Returns the part of the bytes of the only writer on a node that it would read from memory. */
    private static long getMemoryPercent(TenantCluster cluster, Writer writer, int nodeIndex) {
        writer.verifyBytes();
        TierBytes bytes = cluster.nodes.get(nodeIndex).getStatus().activity().readBytes();
        return 100 * (bytes.localMemory() + bytes.remoteMemory()) / bytes.getTotal();
    }
}
