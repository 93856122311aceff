package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.PeerMessage.PutResult;
import io.spongepool.core.message.PeerMessage.PutTarget;
import io.spongepool.core.message.Priority;
import io.spongepool.core.status.Metric;
import io.spongepool.simulator.model.Content;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedCodec;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends puts to one holder, whose disk writes 4 chunks a second and may have 16 unwritten. Sizes are in chunks. */
class AdmissionTest {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long PRIORITY = 7;
    private static final NodeParameters SETTINGS = new NodeParameters(
            List.of(), CHUNK_BYTES, 8, 64, 48, false, Duration.ofSeconds(1), Long.MAX_VALUE, 1L << 30);

    private final EventQueue queue = new EventQueue(1);
    private final SimulatedNetwork network = new SimulatedNetwork(queue);
    private final SimulatedNode owner =
            new SimulatedNode(queue, network, new NodeInfo("owner", "m0", "r0"), SETTINGS, new Hardware(0, 0, 1));
    private final Map<Long, PeerMessage.PutReply> replies = new HashMap<>();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        free memory                       | 99 | 99 | -        | 0  | MEMORY     | STORED_IN_MEMORY | false
        a put to disk takes no memory     | 99 | 99 | -        | 0  | DISK       | STORED_ON_DISK   | false
        full memory                       | 2  | 99 | -        | 2  | MEMORY     | FULL             | false
        full memory leaves the disk       | 2  | 99 | -        | 2  | DISK       | STORED_ON_DISK   | false
        memory needs disk space           | 99 | 2  | -        | 2  | MEMORY     | FULL             | false
        a clean copy needs none           | 99 | 2  | -        | 2  | CLEAN_COPY | STORED_IN_MEMORY | false
        but it needs memory               | 2  | 99 | -        | 2  | CLEAN_COPY | FULL             | false
        a reclaim closes the memory       | 99 | 99 | reclaim  | 0  | MEMORY     | FULL             | false
        and not the disk                  | 99 | 99 | reclaim  | 0  | DISK       | STORED_ON_DISK   | false
        a drain closes both               | 99 | 99 | drain    | 0  | DISK       | FULL             | false
        so does a full log                | 99 | 99 | full-log | 0  | DISK       | FULL             | false
        congestion ranks the owners       | 99 | 99 | -        | 14 | MEMORY     | STORED_IN_MEMORY | true
        a short backlog delays the answer | 99 | 99 | -        | 18 | MEMORY     | STORED_IN_MEMORY | true
        a backlog over a second is busy   | 99 | 99 | -        | 30 | MEMORY     | BUSY             | true
        """)
    void answersPut(
            String name,
            int poolSize,
            int diskSize,
            String condition,
            int earlierPutCount,
            PutTarget target,
            PutResult expectedResult,
            boolean expectsRanking) {
        SimulatedNode holder = startHolder(poolSize, diskSize);
        holder.log.full = condition.equals("full-log");
        holder.execute(core -> {
            if (condition.equals("reclaim")) {
                core.getAdminService().setLendLimit(0);
            } else if (condition.equals("drain")) {
                core.getAdminService().drain();
            }
        });
        for (int index = 0; index < earlierPutCount; index++) {
            sendPut(index, PutTarget.MEMORY, false);
        }
        queue.runFor(150 * MILLISECOND);

        sendPut(earlierPutCount, target, false);
        queue.runFor(5 * SECOND);

        PeerMessage.PutReply reply = requireNonNull(replies.get((long) earlierPutCount));
        assertThat(reply.result()).isEqualTo(expectedResult);
        assertThat(reply.load().minPriority()).isEqualTo(expectsRanking ? PRIORITY : Priority.LOWEST);
    }

    @ParameterizedTest
    @CsvSource({"MEMORY, 1", "MEMORY_UNTIL_WRITTEN, 0"})
    void evictsRarelyReadCopyAfterBackingTime(PutTarget target, long expectedLentCount) {
        SimulatedNode holder = startHolder(99, 99);
        sendPut(0, target, false);
        queue.runFor(SECOND);
        assertThat(holder.getStatus().get(Metric.LENT_BYTES)).isEqualTo(CHUNK_BYTES);

        for (int second = 0; second < SETTINGS.getBackingTime().toSeconds(); second++) {
            // The duplicate renews the lease.
            sendPut(0, target, false);
            queue.runFor(SECOND);
        }

        assertThat(holder.getStatus().get(Metric.LENT_BYTES)).isEqualTo(expectedLentCount * CHUNK_BYTES);
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isOne();
    }

    /** 13 of 16 unwritten chunks are congestion, but below the level for the end of a peak. */
    @ParameterizedTest
    @CsvSource({"0, true", "10, false", "1000, true"})
    void ranksOwnersLaterOnceAnnouncedWritesFitInMemory(long announcedSeconds, boolean expectsRanking) {
        startHolder(99, 99);
        network.send(owner, "holder", new PeerMessage.AnnounceWrites(1, announcedSeconds * SECOND, PRIORITY));
        for (int index = 0; index < 12; index++) {
            sendPut(index, PutTarget.MEMORY, false);
        }
        queue.runFor(150 * MILLISECOND);

        sendPut(12, PutTarget.MEMORY, false);
        queue.runFor(SECOND);

        assertThat(requireNonNull(replies.get(12L)).load().minPriority())
                .isEqualTo(expectsRanking ? PRIORITY : Priority.LOWEST);
    }

    /** A put's result, even BUSY, would tell the owner that the path works. */
    @Test
    void answersCorruptPutWithoutResultAndStoresNothing() {
        SimulatedNode holder = startHolder(99, 99);
        List<PeerMessage.Reply> received = new ArrayList<>();
        network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.Reply reply && reply.requestId() == 7) {
                received.add(reply);
            } else {
                delivery.run();
            }
        };

        sendPut(7, PutTarget.MEMORY, true);
        queue.runFor(5 * SECOND);

        assertThat(received).singleElement().isInstanceOf(PeerMessage.LoadReply.class);
        assertThat(holder.getStatus().get(Metric.HELD_CHUNKS)).isZero();
    }

    @ParameterizedTest
    @CsvSource({Priority.REPAIR + ", STORED_ON_DISK", Priority.URGENT + ", BUSY", PRIORITY + ", BUSY"})
    void admitsOnlyRepairsToReservedSpace(long priority, PutResult expectedResult) {
        startHolder(0, 8);
        network.send(owner, "holder", PeerMessage.Renew.createReserveRequest(1, 1, 45_000, 8L * CHUNK_BYTES));
        queue.runFor(200 * MILLISECOND);

        network.send(owner, "holder", createPut(owner, 2, PutTarget.DISK, false, priority));
        queue.runFor(2 * SECOND);

        assertThat(requireNonNull(replies.get(2L)).result()).isEqualTo(expectedResult);
    }

    private SimulatedNode startHolder(long poolSize, long diskSize) {
        SimulatedNode holder = new SimulatedNode(
                queue,
                network,
                new NodeInfo("holder", "m1", "r0"),
                SETTINGS,
                new Hardware(poolSize * CHUNK_BYTES, 16L * CHUNK_BYTES, diskSize * CHUNK_BYTES, 4L * CHUNK_BYTES));
        network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.PutReply reply) {
                replies.put(reply.requestId(), reply);
            } else {
                delivery.run();
            }
        };
        owner.start();
        holder.start();
        queue.runFor(SECOND);
        return holder;
    }

    private void sendPut(long sequence, PutTarget target, boolean corrupt) {
        network.send(owner, "holder", createPut(owner, sequence, target, corrupt));
    }

    static PeerMessage.Put createPut(SimulatedNode owner, long sequence, PutTarget target, boolean corrupt) {
        return createPut(owner, sequence, target, corrupt, PRIORITY);
    }

    private static PeerMessage.Put createPut(
            SimulatedNode owner, long sequence, PutTarget target, boolean corrupt, long priority) {
        Content content = Content.ofSource(SimulatedCodec.KEYSTREAM_FLAG + sequence, 0, CHUNK_BYTES);
        return new PeerMessage.Put(
                sequence,
                1,
                sequence,
                target,
                45_000,
                content.computeChecksum() + (corrupt ? 1 : 0),
                0,
                priority,
                owner.process.createPayload(content),
                true);
    }
}
