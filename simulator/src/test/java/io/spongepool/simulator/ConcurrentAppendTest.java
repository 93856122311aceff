package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Chooses the order in which the copies of one file's appends end, on a node whose only space is its staging area. */
class ConcurrentAppendTest {
    private static final int CHUNK_BYTES = 4096;
    private static final int STAGING_CHUNK_COUNT = 8;
    private static final long RATE = 1000L * CHUNK_BYTES;

    private final EventQueue queue = new EventQueue(1);
    private final SimulatedNode node = new SimulatedNode(
            queue,
            new SimulatedNetwork(queue),
            new NodeInfo("n0", "m0", "r0"),
            new NodeParameters(
                    List.of("n0"),
                    CHUNK_BYTES,
                    2,
                    STAGING_CHUNK_COUNT,
                    48,
                    false,
                    Duration.ofSeconds(1),
                    Long.MAX_VALUE,
                    RATE),
            new SimulatedNode.Hardware(0, 0, RATE));
    private final List<Runnable> copyCompletions = new ArrayList<>();
    private final List<String> replies = new ArrayList<>();
    private final List<Failure> unexpectedFailures = new ArrayList<>();
    private SimulatedClient client;

    static List<List<Integer>> listCompletionOrders() {
        return List.of(
                List.of(0, 1, 2),
                List.of(0, 2, 1),
                List.of(1, 0, 2),
                List.of(1, 2, 0),
                List.of(2, 0, 1),
                List.of(2, 1, 0));
    }

    @BeforeEach
    void startNode() {
        node.start();
        node.localMemory.completionScheduler = copyCompletions::add;
        client = new SimulatedClient(node, 1, unexpectedFailures::add);
    }

    @AfterEach
    void verifyCleanup() {
        assertThat(unexpectedFailures).isEmpty();
        assertThat(client.hasPendingRequests()).isFalse();
        client.exit(true);
        queue.runFor(PromiseChecker.CLEANUP_DEADLINE_NANOS);
        new PromiseChecker(List.of(node)).checkCleanup();
    }

    @ParameterizedTest
    @MethodSource("listCompletionOrders")
    void acknowledgesOnlyCopiedPrefix(List<Integer> order) {
        appendChunks(0, 3);
        List<Integer> copyingIndexes = new ArrayList<>(List.of(0, 1, 2, 3));
        for (Integer index : order) {
            completeCopy(index);
            copyingIndexes.remove(index);
            assertThat(replies).hasSize(copyingIndexes.get(0));
        }
        assertThat(replies).containsExactly("0 OK", "1 OK", "2 OK");
        sealAndVerifyFile(3);
    }

    @ParameterizedTest
    @MethodSource("listCompletionOrders")
    void repeatsFailedAllocationAndLaterAppendsInOrder(List<Integer> order) {
        appendChunksWithSecondAllocationFailing();
        stopWithholding();
        order.forEach(this::completeCopy);
        appendChunks(3, 4);
        queue.runFor(SECOND);
        assertThat(replies).containsExactly("0 OK", "1 OK", "2 OK", "3 OK");
        assertThat(node.localMemory.getUsedBytes()).isEqualTo(4L * CHUNK_BYTES);
        sealAndVerifyFile(4);
    }

    @ParameterizedTest
    @MethodSource("listCompletionOrders")
    void refusesOldestAppendWhenTmpfsStaysFull(List<Integer> order) {
        appendChunksWithSecondAllocationFailing();
        node.localMemory.full = true;
        node.faultyUntilNanos = queue.getNanos() + 19 * SECOND;
        stopWithholding();
        order.forEach(this::completeCopy);
        queue.runFor(20 * SECOND);
        assertThat(replies).containsExactly("0 OK", "1 NO_SPACE", "2 INVALID_REQUEST");
        sealAndVerifyFile(1);
    }

    @ParameterizedTest
    @MethodSource("listCompletionOrders")
    void deleteFreesSlotsAfterTheirCopiesEnd(List<Integer> order) {
        appendChunks(0, 3);
        completeCopy(order.get(0));
        client.delete(0);
        queue.runFor(SECOND);
        assertThat(node.localMemory.getUsedBytes()).isGreaterThanOrEqualTo(2L * CHUNK_BYTES);
        order.subList(1, 3).forEach(this::completeCopy);
        assertThat(replies)
                .containsExactlyInAnyOrder(
                        order.get(0) == 0 ? "0 OK" : "0 UNKNOWN_FILE", "1 UNKNOWN_FILE", "2 UNKNOWN_FILE");
        assertThat(node.localMemory.getUsedBytes()).isZero();
        assertThat(node.getStatus().get(Metric.STAGING_BYTES)).isZero();
    }

    @ParameterizedTest
    @MethodSource("listCompletionOrders")
    void restartKeepsAcknowledgedPrefixAndAcceptsReplay(List<Integer> order) {
        appendChunks(0, 3);
        order.subList(0, 2).forEach(this::completeCopy);
        node.kill();
        stopWithholding();
        node.start();
        queue.runFor(SECOND);
        assertThat(replies).containsExactly("0 OK", "1 OK", "2 OK");
        sealAndVerifyFile(3);
    }

    @Test
    void replayDuringCopiesStoresNothingTwice() {
        appendChunks(0, 3);
        appendChunks(0, 4);
        assertThat(copyCompletions).hasSize(3);
        List.of(2, 1, 0, 3).forEach(this::completeCopy);
        assertThat(replies).containsExactly("0 OK", "1 OK", "2 OK", "0 OK", "1 OK", "2 OK", "3 OK");
        sealAndVerifyFile(4);
    }

    @Test
    void refusalOnFullClusterFollowsAcknowledgmentOfEarlierAppends() {
        appendChunks(0, STAGING_CHUNK_COUNT + 1);
        for (int index = 0; index < STAGING_CHUNK_COUNT; index++) {
            completeCopy(index);
            queue.runFor(60 * SECOND);
        }
        assertThat(replies).hasSize(STAGING_CHUNK_COUNT + 1).endsWith("7 OK", "8 NO_SPACE");
        sealAndVerifyFile(STAGING_CHUNK_COUNT);
    }

    private void appendChunksWithSecondAllocationFailing() {
        node.faultyUntilNanos = queue.getNanos();
        for (int index = 0; index < 3; index++) {
            node.localMemory.full = index == 1;
            appendChunks(index, index + 1);
        }
        assertThat(copyCompletions).hasSize(3);
    }

    private void appendChunks(long startIndex, long endIndex) {
        for (long index = startIndex; index < endIndex; index++) {
            String prefix = index + " ";
            client.append(
                    0,
                    index * CHUNK_BYTES,
                    CHUNK_BYTES,
                    false,
                    Callback.of(length -> replies.add(prefix + "OK"), failure -> replies.add(prefix + failure.kind())));
        }
        queue.runFor(MILLISECOND);
    }

    private void completeCopy(int index) {
        node.process.schedule(0, copyCompletions.get(index));
        queue.runFor(MILLISECOND);
    }

    private void stopWithholding() {
        node.localMemory.completionScheduler = completion -> node.process.schedule(0, completion);
    }

    private void sealAndVerifyFile(int chunkCount) {
        long length = (long) chunkCount * CHUNK_BYTES;
        client.append(0, length, 0, true, Callback.of(unused -> {}, unexpectedFailures::add));
        queue.runFor(SECOND);
        List<Boolean> results = new ArrayList<>();
        for (long offset = 0; offset < length; offset += CHUNK_BYTES) {
            client.read(0, offset, CHUNK_BYTES, ReadMode.RANDOM, Callback.of(results::add, unexpectedFailures::add));
        }
        queue.runFor(SECOND);
        assertThat(results).hasSize(chunkCount).containsOnly(true);
    }
}
