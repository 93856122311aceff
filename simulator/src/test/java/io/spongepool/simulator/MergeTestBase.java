package io.spongepool.simulator;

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
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;

/** A small cluster in virtual time, whose tasks write runs and read them back. */
abstract class MergeTestBase {
    static final int CHUNK_BYTES = 256 << 10;
    static final int BUFFER_CHUNKS = 64;
    static final int BLOCK_BYTES = 4096;
    static final int MIB = 1 << 20;
    static final long LINK_RATE = 1_000_000_000;
    static final long DISK_RATE = 50 * MIB;

    final EventQueue queue = new EventQueue(1);
    final SimulatedNetwork network = new SimulatedNetwork(queue);
    final List<SimulatedNode> nodes = new ArrayList<>();
    final List<Failure> failures = new ArrayList<>();
    private int taskCount;

    private record Request(int fileId, int offset, boolean awaited) {}

    /** A task that has written runs and reads them one request at a time. */
    final class Merge {
        final SimulatedClient client;
        private final int runCount;
        private final int runBytes;
        private int requestBytes;
        long pauseNanos;

        /** Whether each run is read to its end before the next one. */
        boolean sequential;

        /** The number of following runs whose first request a sequential reader sends early. */
        int maxHeadCount;

        private final Queue<Request> requests = new ArrayDeque<>();
        private long startNanos;
        private long elapsedNanos = -1;

        Merge(int nodeIndex, int runCount, int runBytes) {
            this.client = new SimulatedClient(nodes.get(nodeIndex), ++taskCount, failures::add);
            this.runCount = runCount;
            this.runBytes = runBytes;
            for (int fileId = 0; fileId < runCount; fileId++) {
                for (int offset = 0; offset < runBytes; offset += CHUNK_BYTES) {
                    int length = Math.min(CHUNK_BYTES, runBytes - offset);
                    client.append(
                            fileId, offset, length, offset + length == runBytes, Callback.of(end -> {}, failures::add));
                    assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 60 * SECOND))
                            .isTrue();
                }
            }
            queue.runFor(2 * SECOND);
        }

        Merge start(int requestBytes, long pauseNanos) {
            this.requestBytes = requestBytes;
            this.pauseNanos = pauseNanos;
            requests.clear();
            if (sequential) {
                queueSequentialRequests();
            } else {
                queueInterleavedRequests();
            }
            elapsedNanos = -1;
            startNanos = queue.getNanos();
            readNextRange();
            return this;
        }

        private void queueInterleavedRequests() {
            for (int offset = 0; offset < runBytes; offset += requestBytes) {
                for (int fileId = 0; fileId < runCount; fileId++) {
                    requests.add(new Request(fileId, offset, true));
                }
            }
        }

        /** As in the client, the window of heads grows by one file for each four files that were read. */
        private void queueSequentialRequests() {
            int nextHeadId = 0;
            for (int fileId = 0; fileId < runCount; fileId++) {
                if (nextHeadId == fileId) {
                    requests.add(new Request(nextHeadId++, 0, true));
                }
                for (int offset = requestBytes; offset < runBytes; offset += requestBytes) {
                    requests.add(new Request(fileId, offset, true));
                    while (nextHeadId <= Math.min(runCount - 1, fileId + Math.min(maxHeadCount, fileId / 4))) {
                        requests.add(new Request(nextHeadId++, 0, false));
                    }
                }
            }
        }

        private void readNextRange() {
            Request request = requests.poll();
            if (request == null) {
                elapsedNanos = queue.getNanos() - startNanos;
                return;
            }
            client.read(
                    request.fileId(),
                    request.offset(),
                    Math.min(requestBytes, runBytes - request.offset()),
                    ReadMode.SEQUENTIAL,
                    Callback.of(
                            correct -> {
                                assertThat(correct).isTrue();
                                if (request.awaited()) {
                                    queue.schedule(pauseNanos, this::readNextRange);
                                }
                            },
                            failures::add));
            if (!request.awaited()) {
                readNextRange();
            }
        }

        /** Returns the duration of the merge in nanoseconds. */
        long awaitEnd() {
            assertThat(queue.runUntil(() -> elapsedNanos >= 0, 3600 * SECOND)).isTrue();
            return elapsedNanos;
        }
    }

    @AfterEach
    void checkFailures() {
        assertThat(failures).isEmpty();
    }

    void startCluster(List<Hardware> hardware) {
        startCluster(hardware, true);
    }

    void startCluster(List<Hardware> hardware, boolean tierOrderStrict) {
        var settings = new NodeParameters(
                List.of("n1"),
                CHUNK_BYTES,
                8,
                BUFFER_CHUNKS,
                48,
                tierOrderStrict,
                Duration.ofSeconds(1),
                Long.MAX_VALUE,
                LINK_RATE);
        for (int index = 0; index < hardware.size(); index++) {
            nodes.add(new SimulatedNode(
                    queue, network, new NodeInfo("n" + index, "m" + index, "r0"), settings, hardware.get(index)));
        }
        nodes.forEach(SimulatedNode::start);
        queue.runFor(5 * SECOND);
    }

    Merge createMerge(int runCount, int totalBytes) {
        return new Merge(0, runCount, totalBytes / runCount / BLOCK_BYTES * BLOCK_BYTES);
    }

    double getAmplification() {
        return (double) getMetric(Metric.FETCHED_BYTES_TOTAL) / getMetric(Metric.READ_BYTES_TOTAL);
    }

    long getMetric(Metric metric) {
        return nodes.stream().mapToLong(node -> node.getStatus().get(metric)).sum();
    }
}
