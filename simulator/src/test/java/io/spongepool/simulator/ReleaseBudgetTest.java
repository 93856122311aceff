package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.TierBytes;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fills the pool with as many unwritten bytes as the disks can back, which the random seeds' small pools never do. */
class ReleaseBudgetTest {
    private static final int CHUNK_BYTES = 4096;
    private static final int LENDER_COUNT = 4;
    private static final long DISK_RATE = 10L * CHUNK_BYTES;
    private static final long LARGE_BYTES = 100_000L * CHUNK_BYTES;
    private static final NodeParameters SETTINGS = new NodeParameters(
            List.of("n0"), CHUNK_BYTES, 8, 32, 48, false, Duration.ofSeconds(1), Long.MAX_VALUE, 8 * DISK_RATE);

    private final EventQueue queue = new EventQueue(1);
    private final SimulatedNetwork network = new SimulatedNetwork(queue);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Failure> failures = new ArrayList<>();

    @ParameterizedTest(name = "{0} of node {1}")
    @CsvSource({
        "CONTENDED_DISK, 1",
        "MEMORY_PRESSURE, 1",
        "PARTITION, 1",
        "FULL_DISK, 1",
        "REBOOT, 1",
        "PARTITION, 4",
        "CRASH, 4",
        "REBOOT, 4"
    })
    void allLendersReclaimAtOnceUnderLoad(FaultInjector.Fault fault, int nodeIndex) {
        List<SimulatedNode> lenders = addNodes(LENDER_COUNT, LARGE_BYTES, LARGE_BYTES);
        List<SimulatedNode> owners = addNodes(8, 0, LARGE_BYTES);
        startNodes();
        owners.forEach(owner -> appendChunks(createClient(owner), 0, 0, Long.MAX_VALUE));
        queue.runFor(60 * SECOND);
        assertThat(sumResidentBytes(lenders)).isGreaterThan(90 * DISK_RATE * LENDER_COUNT);
        assertThat(failures).isEmpty();

        reclaimMemory(lenders);
        queue.runFor(SECOND);
        FaultInjector injector = new FaultInjector(queue, nodes, new PromiseChecker(nodes));
        SimulatedNode faultyNode = nodes.get(nodeIndex);
        faultyNode.faultyUntilNanos = Long.MAX_VALUE;
        faultyNode.dataLossAllowedUntilNanos = fault.destroysLocalData() ? Long.MAX_VALUE : Durations.NEVER;
        injector.setFault(fault, faultyNode, true);
        queue.runFor(30 * SECOND);
        injector.setFault(fault, faultyNode, false);
        // A reboot forgets the operator's command, and the lender would admit new chunks.
        reclaimMemory(lenders);
        queue.runFor(89 * SECOND);
        assertThat(sumResidentBytes(lenders)).isZero();
    }

    @Test
    void tasksProceedWhileSlowedDisksWriteTheExcess() {
        List<SimulatedNode> lenders = addNodes(LENDER_COUNT, LARGE_BYTES, LARGE_BYTES);
        SimulatedNode owner = addNodes(1, LARGE_BYTES, LARGE_BYTES).get(0);
        startNodes();
        appendChunks(createClient(owner), 0, 0, Long.MAX_VALUE);
        queue.runFor(120 * SECOND);

        nodes.forEach(node -> node.disk.device.slowdownFactor = 5);
        for (int interval = 0; interval < 10; interval++) {
            long appendedBytes = owner.getStatus().get(Metric.APPENDED_BYTES_TOTAL);
            queue.runFor(10 * SECOND);
            assertThat(owner.getStatus().get(Metric.APPENDED_BYTES_TOTAL)).isGreaterThan(appendedBytes);
        }
        queue.runFor(400 * SECOND);

        assertThat(failures).isEmpty();
        assertThat(lenders).allMatch(node -> node.disk.pageCache.getDirtyBytes() <= 50 * DISK_RATE / 5 + CHUNK_BYTES);
    }

    @Test
    void ownerLearnsOfChunksThatTheKernelHasDropped() {
        List<SimulatedNode> lenders = addNodes(LENDER_COUNT, LARGE_BYTES, LARGE_BYTES);
        SimulatedNode owner = addNodes(1, 20L * CHUNK_BYTES, LARGE_BYTES).get(0);
        startNodes();
        appendChunks(createClient(owner), 0, 0, 200L * CHUNK_BYTES);
        queue.runFor(60 * SECOND);
        TierBytes before = owner.getStatus().summary().storedBytes();
        assertThat(before.remoteMemory()).isPositive();

        nodes.forEach(node -> node.disk.dropCleanSlots(1));
        queue.runFor(8 * SECOND);

        TierBytes after = owner.getStatus().summary().storedBytes();
        assertThat(after.remoteMemory()).isZero();
        assertThat(after.remoteDisk()).isEqualTo(before.remoteDisk() + before.remoteMemory());
        assertThat(owner.getStatus().get(Metric.LOCAL_MEMORY_BYTES)).isZero();
        assertThat(lenders).allMatch(node -> node.getStatus().get(Metric.LENT_BYTES) == 0);
    }

    @Test
    void lostPutsDoNotCountAsOccupiedSpaceInRefusal() {
        addNodes(2, 0, CHUNK_BYTES);
        SimulatedNode owner = addNodes(1, 0, 0).get(0);
        startNodes();
        SimulatedClient client = createClient(owner);
        long lossEndNanos = queue.getNanos() + SECOND;
        network.interceptor = (receiver, message, delivery) -> {
            if (!(message instanceof PeerMessage.Put) || queue.getNanos() > lossEndNanos) {
                delivery.run();
            }
        };
        client.append(0, 0, CHUNK_BYTES, true, Callback.of(length -> {}, failures::add));
        queue.runFor(SECOND);
        client.delete(0);
        appendChunks(client, 1, 0, SETTINGS.getStagingBytes() + CHUNK_BYTES);
        queue.runFor(30 * SECOND);
        assertThat(failures).isEmpty();
        assertThat(client.hasPendingRequests()).isFalse();
    }

    @Test
    void repairGetsFreedSpaceBeforeNewWrites() {
        addNodes(6, 0, 200L * CHUNK_BYTES);
        startNodes();
        SimulatedNode owner = nodes.get(1);
        SimulatedClient neighbor = createClient(nodes.get(2));
        appendChunks(neighbor, 0, 0, 500L * CHUNK_BYTES);
        queue.runFor(60 * SECOND);
        appendChunks(createClient(owner), 0, 0, Long.MAX_VALUE);
        queue.runFor(120 * SECOND);
        assertThat(failures).extracting(Failure::kind).containsExactly(Failure.Kind.NO_SPACE);
        nodes.get(5).faultyUntilNanos = Long.MAX_VALUE;
        nodes.get(5).kill();
        queue.runFor(7 * SECOND);
        assertThat(owner.getStatus().get(Metric.DEGRADED_STRIPES)).isPositive();

        // New tasks take what the neighbor frees, long before the repair delay has passed.
        neighbor.exit(true);
        for (SimulatedNode node : nodes.subList(0, 5)) {
            appendChunks(new SimulatedClient(node, 100, failures::add), 0, 0, Long.MAX_VALUE);
        }
        queue.runFor(90 * SECOND);

        assertThat(owner.getStatus().get(Metric.DEGRADED_STRIPES)).isZero();
    }

    private List<SimulatedNode> addNodes(int count, long poolBytes, long diskBytes) {
        List<SimulatedNode> added = IntStream.range(nodes.size(), nodes.size() + count)
                .mapToObj(index -> new SimulatedNode(
                        queue,
                        network,
                        new NodeInfo("n" + index, "m" + index, "r0"),
                        SETTINGS,
                        new SimulatedNode.Hardware(poolBytes, diskBytes, DISK_RATE)))
                .toList();
        nodes.addAll(added);
        return added;
    }

    private void startNodes() {
        nodes.forEach(SimulatedNode::start);
        queue.runFor(3 * SECOND);
    }

    private SimulatedClient createClient(SimulatedNode owner) {
        return new SimulatedClient(owner, nodes.indexOf(owner), failures::add);
    }

    private void appendChunks(SimulatedClient client, long fileId, long offset, long endOffset) {
        if (offset < endOffset) {
            client.append(
                    fileId,
                    offset,
                    CHUNK_BYTES,
                    false,
                    Callback.of(length -> appendChunks(client, fileId, length, endOffset), failures::add));
        }
    }

    private static void reclaimMemory(List<SimulatedNode> lenders) {
        lenders.forEach(lender -> lender.execute(core -> core.getAdminService().setLendLimit(0)));
    }

    private static long sumResidentBytes(List<SimulatedNode> lenders) {
        return lenders.stream().mapToLong(lender -> lender.getLentBytes()).sum();
    }
}
