package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Unaligned reads of many files overflow the read cache, so that one part of a read evicts the extent of the next. */
class OverlappingReadTest {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int FILE_COUNT = 24;
    private static final long RATE = 1L << 30;

    @Test
    void everyReadReturnsItsBytes() {
        EventQueue queue = new EventQueue(1);
        SimulatedNode node = new SimulatedNode(
                queue,
                new SimulatedNetwork(queue),
                new NodeInfo("n0", "m0", "r0"),
                new NodeParameters(
                        List.of(), CHUNK_BYTES, 8, 6, 48, false, Duration.ofSeconds(1), Long.MAX_VALUE, RATE),
                new SimulatedNode.Hardware(0, (long) FILE_COUNT * CHUNK_BYTES, RATE));
        node.start();
        List<Failure> failures = new ArrayList<>();
        SimulatedClient client = new SimulatedClient(node, 1, failures::add);
        for (int fileId = 0; fileId < FILE_COUNT; fileId++) {
            client.append(fileId, 0, CHUNK_BYTES, true, Callback.of(length -> {}, failures::add));
        }
        queue.runFor(SECOND);
        List<Boolean> results = new ArrayList<>();
        int readCount = 50_000;
        for (int index = 0; index < readCount; index++) {
            int length = (int) queue.drawLogUniform(100, CHUNK_BYTES);
            ReadMode mode = queue.drawElement(List.of(ReadMode.SEQUENTIAL, ReadMode.RANDOM));
            client.read(
                    queue.random.nextInt(FILE_COUNT),
                    queue.random.nextInt(CHUNK_BYTES - length),
                    length,
                    mode,
                    Callback.of(results::add, failures::add));
            queue.runFor(queue.drawLogUniform(10_000, MILLISECOND));
        }
        queue.runFor(SECOND);
        assertThat(failures).isEmpty();
        assertThat(results).hasSize(readCount).containsOnly(true);
    }
}
