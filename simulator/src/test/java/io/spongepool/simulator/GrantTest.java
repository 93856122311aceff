package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests grants from one node with a pool of 64 MiB and a disk of 4 GiB that writes 16 MiB/s. */
class GrantTest {
    private static final int MEBIBYTE = 1 << 20;
    private static final long POOL_BYTES = 64 * MEBIBYTE;
    private static final long DISK_BYTES = 4096L * MEBIBYTE;

    private final EventQueue queue = new EventQueue(1);

    @Test
    void stopsEnlargingGrantOfSessionWithChunksOnLocalDisk() {
        SimulatedNode node = startNode(128, false);
        SimulatedClient spillingClient = new SimulatedClient(node, 1, GrantTest::rejectFailure);
        SimulatedClient otherClient = new SimulatedClient(node, 2, GrantTest::rejectFailure);
        // The second file overflows to the disk, and the deletion of the first then frees the pool.
        writeFile(spillingClient, 0, POOL_BYTES);
        writeFile(spillingClient, 1, 8 * MEBIBYTE);
        spillingClient.delete(0);
        queue.runFor(10 * SECOND);
        assertThat(node.getStatus().get(Metric.LOCAL_MEMORY_BYTES)).isLessThan(POOL_BYTES / 4);
        long initialBytes = requestInitialGrant(node);
        long requestedBytes = initialBytes + 8 * MEBIBYTE;

        assertThat(requestGrant(spillingClient, requestedBytes, 0)).isEqualTo(initialBytes);
        assertThat(requestGrant(otherClient, requestedBytes, 0)).isEqualTo(requestedBytes);

        otherClient.exit(true);
        spillingClient.delete(1);
        assertThat(requestGrant(spillingClient, requestedBytes, 0)).isEqualTo(requestedBytes);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        the link is faster than the disk           | 32 | 0    | false | false
        the disk is faster than the link           | 12 | 0    | false | true
        the same with a short announced spill      | 12 | 256  | false | true
        a long spill gains from that link          | 12 | 1024 | false | false
        but not from one below half the disk rate  | 4  | 1024 | false | true
        the strict order puts remote memory first  | 4  | 0    | true  | false
        """)
    void grantsBeyondPoolOnlyIfOwnFilesAreFastest(
            String name, int linkMebibytesPerSecond, long expectedMebibytes, boolean strict, boolean expectsDiskSpace) {
        SimulatedClient client =
                new SimulatedClient(startNode(linkMebibytesPerSecond, strict), 1, GrantTest::rejectFailure);

        long grantedBytes = requestGrant(client, DISK_BYTES, expectedMebibytes * MEBIBYTE);

        if (expectsDiskSpace) {
            assertThat(grantedBytes).isBetween(DISK_BYTES / 3, DISK_BYTES / 2);
        } else {
            assertThat(grantedBytes).isBetween(POOL_BYTES / 2, POOL_BYTES);
        }
    }

    @Test
    void keepsInitialGrantWhileOwnFilesExceedPool() {
        SimulatedNode node = startNode(4, false);
        long initialBytes = requestInitialGrant(node);

        requestGrant(new SimulatedClient(node, 1, GrantTest::rejectFailure), 8 * POOL_BYTES, 0);

        assertThat(requestInitialGrant(node)).isEqualTo(initialBytes);
    }

    private SimulatedNode startNode(long linkMebibytesPerSecond, boolean strict) {
        NodeParameters settings = new NodeParameters(
                List.of("owner"),
                MEBIBYTE,
                8,
                16,
                48,
                strict,
                Duration.ofSeconds(1),
                Long.MAX_VALUE,
                linkMebibytesPerSecond * MEBIBYTE);
        SimulatedNode node = new SimulatedNode(
                queue,
                new SimulatedNetwork(queue),
                new NodeInfo("owner", "m0", "r0"),
                settings,
                new Hardware(POOL_BYTES, DISK_BYTES, 16 * MEBIBYTE));
        node.start();
        queue.runFor(5 * SECOND);
        return node;
    }

    private void writeFile(SimulatedClient client, long fileId, long length) {
        for (long offset = 0; offset < length; offset += MEBIBYTE) {
            client.append(
                    fileId,
                    offset,
                    MEBIBYTE,
                    offset + MEBIBYTE == length,
                    Callback.of(unused -> {}, GrantTest::rejectFailure));
            assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 10 * SECOND))
                    .isTrue();
        }
        queue.runFor(10 * SECOND);
    }

    private long requestGrant(SimulatedClient client, long requestedBytes, long expectedBytes) {
        List<Long> replies = new ArrayList<>();
        client.updateGrant(
                new GrantRequest(0, 0, 0, 0, requestedBytes, expectedBytes),
                Callback.of(replies::add, GrantTest::rejectFailure));
        queue.runFor(SECOND);
        return replies.get(0);
    }

    private long requestInitialGrant(SimulatedNode node) {
        List<Long> replies = new ArrayList<>();
        node.execute(core -> replies.add(core.getGrantService().getInitialGrantBytes()));
        queue.runFor(SECOND);
        return replies.get(0);
    }

    private static void rejectFailure(Failure failure) {
        throw new AssertionError(failure.toString());
    }
}
