package io.spongepool.node.peer.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import io.spongepool.core.api.CoreSettings;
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
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitTimes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the body of a borrowed frame. Malformed input throws {@link CorruptedFrameException}. */
final class MessageDecoder {
    static final int MAX_STRING_BYTES = 4096;
    static final int MAX_PROBLEM_COUNT = 1024;

    private final Frame frame;
    private final int version;

    /** Substitutes defaults for the fields that protocol {@code version} lacks. */
    MessageDecoder(Frame frame, int version) {
        this.frame = frame;
        this.version = version;
    }

    NodeInfo decodeHello() {
        return requireEnd(readNode());
    }

    /** Returns a message that owns a new reference to the frame's payload. */
    PeerMessage decodeMessage() {
        if (frame.type().getMinVersion() > version) {
            throw new CorruptedFrameException("Protocol version " + version + " has no " + frame.type() + " frame");
        }
        PeerMessage message = requireEnd(readMessage(new BufferPayload(frame.payload(), frame.payloadChecksum())));
        if (message instanceof PeerMessage.GetReply reply && reply.scrambled()) {
            Scrambler.applyMask(frame.payload(), reply.requestId());
        }
        if (frame.type().hasPayload()) {
            frame.payload().retain();
        }
        return message;
    }

    static int checkRange(String field, int value, int max) {
        if (value < 0 || value > max) {
            throw new CorruptedFrameException(field + " " + value + " is outside the range 0 to " + max);
        }
        return value;
    }

    private PeerMessage readMessage(Payload payload) {
        return switch (frame.type()) {
            case HELLO, GOODBYE, ROUTING -> throw new CorruptedFrameException("Unexpected " + frame.type() + " frame");
            case PUT ->
                new PeerMessage.Put(
                        readLong(),
                        readLong(),
                        readLong(),
                        readEnum(PeerMessage.PutTarget.values()),
                        readLeaseMillis(),
                        readInt(),
                        readLong(),
                        readLong(),
                        payload);
            case PUT_REPLY ->
                new PeerMessage.PutReply(
                        readLong(), readLoad(), readEnum(PeerMessage.PutResult.values()), readDiskService());
            case GET ->
                new PeerMessage.Get(
                        readLong(),
                        readLong(),
                        readLong(),
                        checkRange("Get offset", readInt(), CoreSettings.MAX_CHUNK_BYTES),
                        checkRange("Get length", readInt(), CoreSettings.MAX_CHUNK_BYTES),
                        readBoolean(),
                        version >= 4 && readBoolean(),
                        version >= 4 && readBoolean());
            case GET_REPLY ->
                new PeerMessage.GetReply(
                        readLong(), readLoad(), payload, false, readDiskService(), version >= 4 && readBoolean());
            case GET_FAILURE ->
                new PeerMessage.GetFailure(readLong(), readLoad(), readEnum(PeerMessage.GetError.values()));
            case DELETE -> new PeerMessage.Delete(readLong(), readLong(), readSequences());
            case PROBE -> new PeerMessage.Probe(readLong());
            case LOAD_REPLY -> new PeerMessage.LoadReply(readLong(), readLoad());
            case RENEW ->
                new PeerMessage.Renew(readLong(), readLong(), readLeaseMillis(), readLong(), readLong(), readLong());
            case INVENTORY ->
                new PeerMessage.Inventory(
                        readLong(),
                        readLoad(),
                        readLong(),
                        readSequences(),
                        readSequences(),
                        frame.body().isReadable() ? readSequences() : List.of());
            case RETAIN_CLEAN_COPIES ->
                new PeerMessage.RetainCleanCopies(readLong(), readLeaseMillis(), readSequences());
            case ANNOUNCE_WRITES -> new PeerMessage.AnnounceWrites(readLong(), readLong(), readLong());
            case ANNOUNCE_READS -> new PeerMessage.AnnounceReads(readLong(), readLong(), readLong(), readSequences());
            case CLEAN_COPIES_LOST -> new PeerMessage.CleanCopiesLost(readLong(), readSequences(), readSequences());
            case TENANT_REPORT -> new PeerMessage.TenantReport(readTenantUsages());
            case TENANT_STATES ->
                new PeerMessage.TenantStates(
                        readInt(),
                        readInt(),
                        readList(
                                TenantUsage.MAX_COUNT,
                                () -> new TenantState(readString(), readLong(), readLong(), readLong())));
            case RELEASE_COPIES -> new PeerMessage.ReleaseCopies(readLong(), readSequences());
            case EVICT -> new PeerMessage.Evict(readLong(), readSequences());
            case REPORT -> new PeerMessage.Report(readSummary());
            case SAMPLE_REQUEST ->
                new PeerMessage.SampleRequest(readLong(), checkRange("Sample count", readInt(), Integer.MAX_VALUE));
            case SAMPLE_REPLY ->
                new PeerMessage.SampleReply(
                        readLong(),
                        readLoad(),
                        readInt(),
                        readList(PeerMessage.MAX_MEMBER_COUNT, () -> new Member(readNode(), readLoad())),
                        version >= 4 ? readList(TenantUsage.MAX_COUNT, this::readString) : List.of());
            case SUMMARY_REQUEST -> new PeerMessage.SummaryRequest(readLong());
            case SUMMARY_REPLY ->
                new PeerMessage.SummaryReply(
                        readLong(),
                        readLoad(),
                        readList(PeerMessage.MAX_MEMBER_COUNT, this::readSummary),
                        readRoster());
            case HEALTH_REQUEST -> new PeerMessage.HealthRequest(readLong(), readLong());
            case HEALTH_REPLY ->
                new PeerMessage.HealthReply(
                        readLong(),
                        readLoad(),
                        new Reconciliation(readLong(), readLong(), readInt(), readInt()),
                        new HeldChunks(
                                readList(
                                        PeerMessage.MAX_SEQUENCE_COUNT,
                                        () -> new HeldChunks.LeaseOwner(readLong(), readString())),
                                readInt()));
            case SESSIONS_REQUEST -> new PeerMessage.SessionsRequest(readLong());
            case SESSIONS_REPLY -> new PeerMessage.SessionsReply(readLong(), readLoad(), readSessions());
            case END_SESSION -> new PeerMessage.EndSession(readLong(), new SessionId(readLong(), readLong()));
            case DISMISS -> new PeerMessage.Dismiss(readLong(), readString());
        };
    }

    private Roster readRoster() {
        return new Roster(
                readLong(),
                readList(
                        PeerMessage.MAX_MEMBER_COUNT,
                        () -> new SilentMember(readNode(), readLong(), readBoolean(), readSessions())));
    }

    private NodeInfo readNode() {
        return new NodeInfo(readString(), readString(), readString());
    }

    private Load readLoad() {
        return new Load(
                readLong(),
                readLong(),
                readLong(),
                readLong(),
                readLong(),
                readInt(),
                readInt(),
                readLong(),
                readLong(),
                readLong(),
                version >= 4 ? readLong() : 0,
                version >= 4 ? new StableIds(readLong(), readLong()) : StableIds.UNKNOWN);
    }

    private NodeSummary readSummary() {
        return new NodeSummary(
                readNode(),
                readLoad(),
                readEnum(HolderState.values()),
                readLong(),
                readLong(),
                readTierBytes(),
                readTierBytes(),
                readInt(),
                readInt(),
                readString(),
                readLong(),
                readBoolean() ? readDetails() : null);
    }

    private NodeSummary.Details readDetails() {
        return new NodeSummary.Details(
                new Build(readString(), readString()),
                readLong(),
                readList(MAX_PROBLEM_COUNT, () -> new Problem(readBoolean(), readString(), readString())),
                readSessions(),
                version >= 4 ? new NodeSummary.ReservedUsage(readLong(), readLong()) : NodeSummary.ReservedUsage.NONE,
                version >= 4 ? readTenantUsages() : List.of());
    }

    private List<TenantUsage> readTenantUsages() {
        return readList(
                TenantUsage.MAX_COUNT,
                () -> new TenantUsage(
                        readString(),
                        new TenantPolicy(Math.max(1, readInt()), readLong(), readLong()),
                        readInt(),
                        readTierBytes(),
                        readLong(),
                        readLong(),
                        readLong()));
    }

    private List<SessionStatus> readSessions() {
        return readList(
                PeerMessage.MAX_SEQUENCE_COUNT,
                () -> new SessionStatus(
                        new SessionId(readLong(), readLong()),
                        readString(),
                        readInt(),
                        readLong(),
                        readInt(),
                        readTierBytes(),
                        readTierBytes(),
                        version >= 4 && readBoolean() ? readActivity() : null,
                        version >= 4 ? readString() : ""));
    }

    private SessionActivity readActivity() {
        return new SessionActivity(
                readLong(),
                WaitTimes.from(cause -> readWaitNanos()),
                readTierBytes(),
                readLong(),
                readLong(),
                readList(
                        SessionActivity.MAX_HOLDER_COUNT,
                        () -> new SessionActivity.HolderWait(readString(), readLong())));
    }

    private long readWaitNanos() {
        long nanos = readLong();
        if (nanos < 0 || nanos > WaitTimes.MAX_NANOS) {
            throw new CorruptedFrameException(
                    "Wait time " + nanos + " is outside the range 0 to " + WaitTimes.MAX_NANOS);
        }
        return nanos;
    }

    private @Nullable DiskService readDiskService() {
        return version >= 4
                ? new DiskService(checkRange("Disk delay", readInt(), Integer.MAX_VALUE), readBoolean())
                : null;
    }

    private TierBytes readTierBytes() {
        return new TierBytes(readLong(), readLong(), readLong(), readLong());
    }

    private int readLeaseMillis() {
        return checkRange("Lease duration", readInt(), Integer.MAX_VALUE);
    }

    private List<Long> readSequences() {
        return readList(PeerMessage.MAX_SEQUENCE_COUNT, this::readLong);
    }

    <T> List<T> readList(int maxCount, Supplier<T> elementReader) {
        int count = checkRange("List length", readInt(), maxCount);
        List<T> elements = new ArrayList<>();
        while (elements.size() < count) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    <T> T readEnum(T[] constants) {
        return constants[checkRange("Enum code", requireBytes(1).readUnsignedByte(), constants.length - 1)];
    }

    String readString() {
        int length = checkRange("String length", requireBytes(Short.BYTES).readUnsignedShort(), MAX_STRING_BYTES);
        return requireBytes(length).readCharSequence(length, UTF_8).toString();
    }

    private boolean readBoolean() {
        return requireBytes(1).readBoolean();
    }

    ByteBuffer readRemainingBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(frame.body().readableBytes());
        frame.body().readBytes(bytes);
        return bytes.flip();
    }

    long readLong() {
        return requireBytes(Long.BYTES).readLong();
    }

    private int readInt() {
        return requireBytes(Integer.BYTES).readInt();
    }

    private ByteBuf requireBytes(int length) {
        if (frame.body().readableBytes() < length) {
            throw new CorruptedFrameException("The body of a " + frame.type() + " frame is truncated");
        }
        return frame.body();
    }

    <T> T requireEnd(T value) {
        if (frame.body().isReadable()) {
            throw new CorruptedFrameException("The body of a " + frame.type() + " frame has "
                    + frame.body().readableBytes() + " trailing bytes");
        }
        return value;
    }
}
