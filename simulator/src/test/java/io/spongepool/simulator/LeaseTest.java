package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lease's duration, renewals and inventories. */
class LeaseTest {
    private final StatusFixture cluster = new StatusFixture(1, 6);
    private final SimulatedNode holder = cluster.nodes.get(1);
    private final List<PeerMessage.Evict> reminders = new ArrayList<>();
    private final List<PeerMessage.Inventory> inventories = new ArrayList<>();
    private long ownerId;

    @BeforeEach
    void writeFile() {
        cluster.network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.Put put) {
                ownerId = put.ownerId();
            } else if (message instanceof PeerMessage.Evict evict) {
                reminders.add(evict);
            } else if (message instanceof PeerMessage.Inventory inventory) {
                inventories.add(inventory);
            }
            delivery.run();
        };
        cluster.writeFile();
    }

    /** The second restart reads the duration from a snapshot. */
    @ParameterizedTest
    @CsvSource({"180,1", "180,2", "20,2"})
    void restartedHolderKeepsDurationOfOwner(int leaseSeconds, int restartCount) {
        cluster.killNode(cluster.owner);
        cluster.queue.runFor(SECOND);
        cluster.network.send(
                cluster.nodes.get(2),
                holder.info.address(),
                new PeerMessage.Renew(1, ownerId, leaseSeconds * 1000, 1, 0, 0));
        cluster.queue.runFor(SECOND);
        for (int count = 0; count < restartCount; count++) {
            cluster.killNode(holder);
            cluster.startNode(holder);
        }

        cluster.queue.runFor((leaseSeconds - 1) * SECOND);
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isPositive();
        cluster.queue.runFor(2 * SECOND);
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isZero();
    }

    /** Only the first list of an inventory is cut at the protocol's limit. */
    @Test
    void listsNoUnreliableCopyAsInMemory() {
        assertThat(holder.getStatus().get(Metric.LENT_BYTES)).isPositive();
        holder.faultyUntilNanos = Long.MAX_VALUE;
        holder.disk.failing = true;
        cluster.queue.runFor(120 * SECOND);

        assertThat(inventories)
                .isNotEmpty()
                .allMatch(inventory -> inventory.sequences().containsAll(inventory.memorySequences()));
    }

    @Test
    void freesUnreliableCopiesAfterLostDelete() {
        List<PeerMessage> lostDeletes = new ArrayList<>();
        cluster.network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.Delete) {
                lostDeletes.add(message);
            } else {
                delivery.run();
            }
        };
        holder.faultyUntilNanos = Long.MAX_VALUE;
        holder.disk.failing = true;
        for (int second = 0; second < 120 && lostDeletes.isEmpty(); second++) {
            cluster.queue.runFor(SECOND);
        }
        cluster.queue.runFor(10 * SECOND);
        assertThat(lostDeletes).isNotEmpty();
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isPositive();

        cluster.network.interceptor = (receiver, message, delivery) -> delivery.run();
        cluster.queue.runFor(10 * SECOND);
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isZero();
    }

    @Test
    void survivesOutageOf40SecondsAtAnyPhaseOfRenewals() {
        long heldCount = holder.getStatus().get(Metric.HELD_CHUNKS);
        for (int phase = 0; phase < 25; phase++) {
            cluster.killNode(cluster.owner);
            // The last second stands for the new connection.
            cluster.queue.runFor(41 * SECOND);
            cluster.startNode(cluster.owner);
            cluster.queue.runFor(15 * SECOND + phase * SECOND / 5);
        }
        assertThat(holder.getStatus().get(Metric.EXPIRED_LEASES_TOTAL)).isZero();
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isPositive().isEqualTo(heldCount);
    }

    @Test
    void renewsLeasesWithin400MillisBetweenPartitionsAtAnyPhase() {
        long heldCount = holder.getStatus().get(Metric.HELD_CHUNKS);
        for (int phase = 0; phase < 25; phase++) {
            cluster.owner.sendingBlocked = true;
            cluster.queue.runFor(35 * SECOND + phase * SECOND / 5);
            cluster.owner.sendingBlocked = false;
            cluster.queue.runFor(2 * SECOND / 5);
        }
        assertThat(holder.getStatus().get(Metric.EXPIRED_LEASES_TOTAL)).isZero();
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isPositive().isEqualTo(heldCount);
    }

    @Test
    void remindsOverdueOwnerWithoutExtendingLease() {
        cluster.queue.runFor(60 * SECOND);
        assertThat(reminders).isEmpty();

        cluster.killNode(cluster.owner);
        cluster.queue.runFor(10 * SECOND);
        assertThat(reminders).isNotEmpty().containsOnly(new PeerMessage.Evict(ownerId, List.of()));

        cluster.queue.runFor(36 * SECOND);
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isZero();
        reminders.clear();
        cluster.queue.runFor(10 * SECOND);
        assertThat(reminders).isEmpty();
    }
}
