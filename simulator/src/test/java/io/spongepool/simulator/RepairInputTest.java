package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a repair's reads of the other members do to their holders. */
class RepairInputTest extends MergeTestBase {
    private static final int HOLDER_COUNT = 12;
    private static final long POOL_BYTES = 64L * MIB;

    /** A writer keeps the nearly full memory scarce, so the holders evict what a task has read. */
    @Test
    void keepsUnreadChunksInScarceMemory() {
        startCluster(POOL_BYTES);
        Merge merge = createMerge(4, 560 * MIB);
        killHolder();

        writeSlowly(merge, 0, 100);

        assertThat(getMetric(Metric.REPAIRED_CHUNKS_TOTAL)).isGreaterThan(100);
        assertThat(getMetric(Metric.EVICTED_BYTES_TOTAL)).isZero();

        merge.start(CHUNK_BYTES, 5 * MILLISECOND);
        writeSlowly(merge, 100, 150);
        merge.awaitEnd();
        assertThat(getMetric(Metric.EVICTED_BYTES_TOTAL)).isGreaterThan(50L * MIB);
    }

    @Test
    void announcesInputsBeforeFetchingThem() {
        startCluster(0);
        createMerge(4, 400 * MIB);
        Set<Long> announcedSequences = new HashSet<>();
        List<Boolean> announcedGets = new ArrayList<>();
        network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.AnnounceReads announcement) {
                announcedSequences.addAll(announcement.sequences());
            } else if (message instanceof PeerMessage.Get get && get.length() >= CHUNK_BYTES) {
                announcedGets.add(announcedSequences.contains(get.sequence()));
            }
            delivery.run();
        };

        killHolder();
        queue.runFor(30 * SECOND);

        assertThat(getMetric(Metric.DEGRADED_STRIPES)).isZero();
        assertThat(announcedGets).hasSizeGreaterThan(800);
        // The simulated network lets the first gets overtake their announcement.
        assertThat(Collections.frequency(announcedGets, false)).isLessThan(announcedGets.size() / 20);
    }

    private void startCluster(long holderPoolBytes) {
        List<Hardware> hardware = new ArrayList<>(List.of(new Hardware(0, 0, DISK_RATE)));
        hardware.addAll(Collections.nCopies(HOLDER_COUNT, new Hardware(holderPoolBytes, 1L << 36, DISK_RATE)));
        startCluster(hardware);
    }

    private void killHolder() {
        SimulatedNode holder = nodes.remove(HOLDER_COUNT);
        holder.faultyUntilNanos = Long.MAX_VALUE;
        holder.kill();
    }

    /** Writes one short file every 200 ms. */
    private void writeSlowly(Merge merge, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            merge.client.append(100 + index, 0, 16 * BLOCK_BYTES, true, Callback.of(end -> {}, failures::add));
            queue.runFor(200 * MILLISECOND);
        }
    }
}
