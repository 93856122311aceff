package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Priority;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 is the tracker and the owner, in rack A. It has no disk space, so every chunk is in a stripe. */
class RackTest {
    private static final int CHUNK_BYTES = 4096;
    private static final int CHUNK_COUNT = 96;
    private static final long RATE = 1000L * CHUNK_BYTES;

    private final EventQueue queue = new EventQueue(1);
    private final SimulatedNetwork network = new SimulatedNetwork(queue);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Failure> failures = new ArrayList<>();
    private int workingSetSize = 48;
    private String rackWithoutMemory = "";
    private SimulatedNode owner;
    private SimulatedClient client;

    @ParameterizedTest
    @ValueSource(strings = {"BBBCCCDDDEEE", "ABBBBBBBB", "AABBBBCCCC", "BBBBBC"})
    void survivesLossOfAnotherRack(String racks) {
        writeFile(racks);
        assertThat(listProblemTitles()).isEmpty();

        destroyRack("B");

        assertFileIsReadable();
    }

    @Test
    void restoresRedundancyWithin30SecondsOfRackLoss() {
        writeFile("BBBCCCDDDEEE");

        destroyRack("B");
        queue.runFor(30 * SECOND);

        assertThat(owner.getStatus().get(Metric.REPAIRED_CHUNKS_TOTAL)).isPositive();
        assertThat(listProblemTitles()).isEmpty();
        destroyRack("C");
        assertFileIsReadable();
    }

    @Test
    void findsSecondRackOutsideWorkingSet() {
        workingSetSize = 4;
        writeFile("B".repeat(60) + "C");

        assertThat(owner.log.countRackSharingStripes()).isZero();
    }

    @Test
    void keepsOnlyMemberOfSecondRackWhenOthersOfferMemory() {
        workingSetSize = 4;
        rackWithoutMemory = "C";
        writeFile("B".repeat(30) + "C" + "B".repeat(30));

        assertThat(owner.log.countRackSharingStripes()).isZero();
    }

    @Test
    void reportsStripesInOnlyRackWithRoomAndSeparatesThemOnceAnotherHasRoom() {
        writeFile("BBBBBBBBBB");
        assertThat(listProblemTitles()).containsExactly(Problem.RACK_LOSS_NOT_COVERED);
        assertFileIsReadable();

        addNodes("C");
        queue.runFor(30 * SECOND);

        assertThat(listProblemTitles()).isEmpty();
        destroyRack("B");
        assertFileIsReadable();
    }

    @Test
    void separatesMembersAfterRackChange() {
        writeFile("AAAAAAAAAA");

        for (SimulatedNode node : nodes.subList(1, 8)) {
            restartNode(node, "B");
        }
        queue.runFor(30 * SECOND);

        assertThat(listProblemTitles()).isEmpty();
        destroyRack("B");
        assertFileIsReadable();
    }

    @Test
    void drainSplitsStripesInsteadOfSharingRack() {
        writeFile("AAAAAAAAAABBBBBCCCCC");
        List<SimulatedNode> drainedNodes = nodes.subList(1, 11);

        drainedNodes.forEach(node -> node.execute(core -> core.getAdminService().drain()));

        assertThat(queue.runUntil(
                        () -> drainedNodes.stream()
                                .allMatch(node -> node.getStatus().summary().state() == HolderState.DRAINED),
                        60 * SECOND))
                .isTrue();
        assertThat(owner.log.countRackSharingStripes()).isZero();
        restartNode(owner, "A");
        destroyRack("B");
        assertFileIsReadable();
    }

    @Test
    void fetchesNothingForStripesWithTwoUnreachableMembers() {
        writeFile("AAAAAAAAA");

        // Each stripe leaves out one of the nine holders.
        nodes.subList(1, 4).forEach(this::destroyNode);
        queue.runFor(10 * SECOND);
        readChunks();
        queue.runFor(5 * SECOND);
        List<PeerMessage> replies = new ArrayList<>();
        network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.GetReply) {
                replies.add(message);
            }
            delivery.run();
        };
        queue.runFor(25 * SECOND);

        assertThat(listProblemTitles()).contains("Data unreadable");
        assertThat(replies.size()).isZero();
    }

    @Test
    void claimsRepairReserveForRepairsButNotForRackSeparation() {
        writeFile("AAAAAAAAAA");
        Set<Long> priorities = new HashSet<>();
        network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.Put put) {
                priorities.add(put.priority());
            }
            delivery.run();
        };

        nodes.subList(1, 4).forEach(node -> restartNode(node, "B"));
        queue.runFor(30 * SECOND);
        assertThat(priorities).containsExactly(Priority.URGENT);

        priorities.clear();
        destroyNode(nodes.get(5));
        queue.runFor(30 * SECOND);
        assertThat(priorities).contains(Priority.REPAIR);
    }

    /** Starts the owner, and a lender in each rack that a character of {@code racks} names. */
    private void writeFile(String racks) {
        addNodes("A" + racks);
        owner = nodes.get(0);
        client = new SimulatedClient(owner, 1, failures::add);
        queue.runFor(40 * SECOND);
        for (long index = 0; index < CHUNK_COUNT; index++) {
            client.append(
                    0,
                    index * CHUNK_BYTES,
                    CHUNK_BYTES,
                    index == CHUNK_COUNT - 1,
                    Callback.of(length -> {}, failures::add));
        }
        queue.runFor(3 * SECOND);
        assertThat(client.hasPendingRequests()).isFalse();
        assertThat(owner.getStatus().get(Metric.STAGING_BYTES)).isZero();
    }

    private void addNodes(String racks) {
        NodeParameters settings = new NodeParameters(
                List.of("n0"), CHUNK_BYTES, 8, 32, workingSetSize, false, Duration.ofSeconds(1), Long.MAX_VALUE, RATE);
        for (int index = 0; index < racks.length(); index++) {
            long bytes = nodes.isEmpty() ? 0 : 1000L * CHUNK_BYTES;
            String rack = racks.substring(index, index + 1);
            SimulatedNode node = new SimulatedNode(
                    queue,
                    network,
                    new NodeInfo("n" + nodes.size(), "m" + nodes.size(), rack),
                    settings,
                    new SimulatedNode.Hardware(rack.equals(rackWithoutMemory) ? 0 : bytes, 2 * bytes, RATE));
            nodes.add(node);
            node.start();
        }
    }

    private void restartNode(SimulatedNode node, String rack) {
        node.faultyUntilNanos = queue.getNanos() + SECOND;
        node.kill();
        node.info = new NodeInfo(node.info.address(), node.info.machineId(), rack);
        node.start();
    }

    private void destroyRack(String rack) {
        nodes.stream().filter(node -> node.info.rack().equals(rack)).forEach(this::destroyNode);
    }

    private void destroyNode(SimulatedNode node) {
        node.faultyUntilNanos = Long.MAX_VALUE;
        node.poweredOff = true;
        node.kill();
    }

    private void readChunks() {
        for (long index = 0; index < CHUNK_COUNT; index++) {
            client.read(
                    0,
                    index * CHUNK_BYTES,
                    CHUNK_BYTES,
                    ReadMode.RANDOM,
                    Callback.of(correct -> assertThat(correct).isTrue(), failures::add));
        }
    }

    private void assertFileIsReadable() {
        readChunks();
        assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 300 * SECOND))
                .isTrue();
        assertThat(failures).isEmpty();
    }

    private List<String> listProblemTitles() {
        return owner.getStatus().summary().inferDetails().problems().stream()
                .map(Problem::title)
                .filter(title -> List.of(Problem.RACK_LOSS_NOT_COVERED, "Degraded stripes", "Data unreadable")
                        .contains(title))
                .toList();
    }
}
