package io.spongepool.node.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.spongepool.core.api.Payload;
import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.message.DiskService;
import io.spongepool.core.message.HeldChunks;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.Member;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Reconciliation;
import io.spongepool.core.message.Roster;
import io.spongepool.core.message.SilentMember;
import io.spongepool.core.message.StableIds;
import io.spongepool.core.message.TenantState;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.core.status.Build;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.SessionActivity;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.peer.codec.Frame;
import io.spongepool.node.peer.codec.Preamble;
import io.spongepool.node.peer.codec.RoutingMessage;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitTimes;
import java.util.List;
import java.util.Random;

/** Sample messages and byte streams. */
public final class TestMessages {
    static final NodeInfo NODE = new NodeInfo("mock-peer", "machine-é", "/rack-1");
    public static final Load LOAD = new Load(-1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 13, new StableIds(11, 12));
    private static final List<SessionStatus> SESSIONS = List.of(new SessionStatus(
            new SessionId(1, 2),
            "任务",
            3,
            4,
            5,
            new TierBytes(6, 7, 8, 9),
            new TierBytes(10, 11, 12, 13),
            new SessionActivity(
                    14,
                    WaitTimes.from(cause -> cause.getLabel().length()),
                    new TierBytes(15, 16, 17, 18),
                    19,
                    20,
                    List.of(new SessionActivity.HolderWait("holder", 21))),
            "queue:队列"));
    private static final List<TenantUsage> TENANTS =
            List.of(new TenantUsage("queue:队列", new TenantPolicy(1, 2, 3), 4, new TierBytes(5, 6, 7, 8), 9, 10, 11));

    private TestMessages() {}

    static List<PeerMessage> createAllTypes(ByteBufAllocator allocator) {
        NodeSummary summary = new NodeSummary(
                NODE,
                LOAD,
                HolderState.DRAINING,
                1,
                2,
                new TierBytes(3, 4, 5, 6),
                new TierBytes(7, 8, 9, 10),
                11,
                12,
                "任务",
                13,
                new NodeSummary.Details(
                        new Build("1.2", "abc"),
                        14,
                        List.of(Problem.createCritical("Title", "Message")),
                        SESSIONS,
                        new NodeSummary.ReservedUsage(15, 16),
                        TENANTS));
        return List.of(
                createPut(allocator, createRandomBytes(3000, 1)),
                new PeerMessage.PutReply(1, LOAD, PeerMessage.PutResult.BUSY, new DiskService(2, false)),
                new PeerMessage.Get(1, 2, 3, 4, 5, false, true, true),
                new PeerMessage.GetReply(
                        1, LOAD, createPayload(allocator, createRandomBytes(10, 2)), false, new DiskService(3, true)),
                new PeerMessage.GetFailure(1, LOAD, PeerMessage.GetError.RETRY),
                new PeerMessage.Delete(1, 2, List.of(3L, Long.MAX_VALUE)),
                new PeerMessage.Probe(1),
                new PeerMessage.LoadReply(1, LOAD),
                new PeerMessage.Renew(1, 2, 3, 4, 5, 6),
                new PeerMessage.Inventory(1, LOAD, 2, List.of(0L, 1L), List.of(1L), List.of()),
                new PeerMessage.Evict(1, List.of(2L)),
                new PeerMessage.Report(summary),
                new PeerMessage.SampleRequest(1, 2),
                new PeerMessage.SampleReply(1, LOAD, 2, List.of(new Member(NODE, LOAD)), List.of("user:1")),
                new PeerMessage.TenantReport(TENANTS),
                new PeerMessage.TenantStates(1, 5, List.of(new TenantState("user:1", 2, 3, 4))),
                new PeerMessage.ReleaseCopies(1, List.of(2L, 3L)),
                new PeerMessage.SummaryRequest(1),
                new PeerMessage.SummaryReply(
                        1, LOAD, List.of(summary, summary), new Roster(2, List.of(new SilentMember(NODE, 3, true)))),
                new PeerMessage.HealthRequest(1, 2),
                new PeerMessage.HealthReply(
                        1,
                        LOAD,
                        new Reconciliation(2, 3, 4, 5),
                        new HeldChunks(List.of(new HeldChunks.LeaseOwner(6, "owner")), 7)),
                new PeerMessage.RetainCleanCopies(1, 2, List.of(3L, 4L)),
                new PeerMessage.AnnounceWrites(1, 2, 3),
                new PeerMessage.AnnounceReads(1, 2, 3, List.of(4L, 5L)),
                new PeerMessage.CleanCopiesLost(1, List.of(2L), List.of(3L, 4L)),
                new PeerMessage.SessionsRequest(1),
                new PeerMessage.SessionsReply(1, LOAD, SESSIONS),
                new PeerMessage.EndSession(1, new SessionId(2, 3)),
                new PeerMessage.Dismiss(1, "worker"));
    }

    static PeerMessage createPut(ByteBufAllocator allocator, byte[] content) {
        return createPut(createPayload(allocator, content));
    }

    static PeerMessage createPut(Payload payload) {
        return new PeerMessage.Put(1, 2, 3, PeerMessage.PutTarget.DISK, 4, 5, 6, 7, payload);
    }

    static Payload createPayload(ByteBufAllocator allocator, byte[] content) {
        return new BufferPayload(allocator.directBuffer(content.length).writeBytes(content));
    }

    /** Releases {@code message} and returns its payload's bytes. */
    static byte[] consumePayload(PeerMessage message) {
        Frame frame = Frame.encodeMessage(message);
        byte[] content = ByteBufUtil.getBytes(frame.payload());
        frame.release();
        return content;
    }

    static byte[] createRandomBytes(int length, long seed) {
        byte[] content = new byte[length];
        new Random(seed).nextBytes(content);
        return content;
    }

    static byte[] createTextRows(int length) {
        Random random = new Random(length);
        StringBuilder rows = new StringBuilder();
        while (rows.length() < length) {
            rows.append("store-")
                    .append(random.nextInt(50))
                    .append(",product-")
                    .append(random.nextInt(100_000))
                    .append(",2026-11-")
                    .append(random.nextInt(30))
                    .append(",DELIVERED,")
                    .append(random.nextInt(9999))
                    .append('\n');
        }
        return rows.substring(0, length).getBytes(UTF_8);
    }

    /** Releases {@code frames} and returns their encoding after a handshake. */
    static byte[] encodeStream(Frame... frames) {
        ByteBuf output = Unpooled.buffer();
        Preamble.writeTo(output);
        Frame.encodeHello(NODE).writeHeaderAndBody(output);
        new RoutingMessage.Introduction(1, List.of()).encodeFrame().writeHeaderAndBody(output);
        for (Frame frame : frames) {
            frame.writeHeaderAndBody(output);
            output.writeBytes(frame.payload());
            frame.release();
        }
        return ByteBufUtil.getBytes(output);
    }
}
