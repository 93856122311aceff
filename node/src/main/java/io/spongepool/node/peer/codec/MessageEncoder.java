package io.spongepool.node.peer.codec;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.message.DiskService;
import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Reconciliation;
import io.spongepool.core.message.Roster;
import io.spongepool.core.message.TenantUsage;
import io.spongepool.core.status.SessionActivity;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitCause;
import io.spongepool.protocol.WaitTimes;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends frame bodies to a borrowed buffer. {@link MessageDecoder} is the inverse. */
final class MessageEncoder {
    private static final String ELLIPSIS = "...";

    private final ByteBuf output;

    private final int version;

    /** Omits the fields that protocol {@code version} lacks. */
    MessageEncoder(ByteBuf output, int version) {
        this.output = output;
        this.version = version;
    }

    /** Writes all fields of {@code message} but its payload, and returns its type. */
    FrameType writeMessage(PeerMessage message) {
        if (message instanceof PeerMessage.Reply reply) {
            output.writeLong(reply.requestId());
            writeLoad(reply.load());
            return writeReply(reply);
        } else if (message instanceof PeerMessage.Put put) {
            output.writeLong(put.requestId()).writeLong(put.ownerId()).writeLong(put.sequence());
            writeEnum(put.target());
            output.writeInt(put.leaseMillis()).writeInt(put.checksum());
            output.writeLong(put.streamId()).writeLong(put.priority());
            return FrameType.PUT;
        } else if (message instanceof PeerMessage.Get get) {
            output.writeLong(get.requestId()).writeLong(get.ownerId()).writeLong(get.sequence());
            output.writeInt(get.offset()).writeInt(get.length()).writeBoolean(get.encrypted());
            if (version >= 4) {
                output.writeBoolean(get.scrambled()).writeBoolean(get.retained());
            }
            return FrameType.GET;
        } else if (message instanceof PeerMessage.Delete delete) {
            output.writeLong(delete.requestId()).writeLong(delete.ownerId());
            writeList(delete.sequences(), output::writeLong);
            return FrameType.DELETE;
        } else if (message instanceof PeerMessage.Probe probe) {
            output.writeLong(probe.requestId());
            return FrameType.PROBE;
        } else if (message instanceof PeerMessage.Renew renew) {
            output.writeLong(renew.requestId()).writeLong(renew.ownerId()).writeInt(renew.leaseMillis());
            output.writeLong(renew.start()).writeLong(renew.horizon()).writeLong(renew.digest());
            return FrameType.RENEW;
        } else if (message instanceof PeerMessage.RetainCleanCopies retain) {
            output.writeLong(retain.ownerId()).writeInt(retain.leaseMillis());
            // The holder frees the clean copies of omitted groups, which are on their owner's disk.
            writeList(truncateList(retain.groupIds(), PeerMessage.MAX_SEQUENCE_COUNT), output::writeLong);
            return FrameType.RETAIN_CLEAN_COPIES;
        } else if (message instanceof PeerMessage.AnnounceReads announcement) {
            output.writeLong(announcement.ownerId())
                    .writeLong(announcement.sessionNumber())
                    .writeLong(announcement.remainingBytes());
            writeList(announcement.sequences(), output::writeLong);
            return FrameType.ANNOUNCE_READS;
        } else if (message instanceof PeerMessage.AnnounceWrites announcement) {
            output.writeLong(announcement.ownerId())
                    .writeLong(announcement.writeNanos())
                    .writeLong(announcement.priority());
            return FrameType.ANNOUNCE_WRITES;
        } else if (message instanceof PeerMessage.CleanCopiesLost report) {
            output.writeLong(report.ownerId());
            writeList(report.groupIds(), output::writeLong);
            writeList(report.sequences(), output::writeLong);
            return FrameType.CLEAN_COPIES_LOST;
        } else if (message instanceof PeerMessage.TenantReport report) {
            writeList(report.usages(), this::writeTenantUsage);
            return FrameType.TENANT_REPORT;
        } else if (message instanceof PeerMessage.TenantStates states) {
            output.writeInt(states.memberCount()).writeInt(states.ownerCount());
            writeList(states.states(), state -> {
                writeString(state.name());
                output.writeLong(state.otherMemoryBytes())
                        .writeLong(state.otherTotalBytes())
                        .writeLong(state.shareBytes());
            });
            return FrameType.TENANT_STATES;
        } else if (message instanceof PeerMessage.ReleaseCopies release) {
            output.writeLong(release.ownerId());
            writeList(release.sequences(), output::writeLong);
            return FrameType.RELEASE_COPIES;
        } else if (message instanceof PeerMessage.Evict evict) {
            output.writeLong(evict.ownerId());
            writeList(evict.sequences(), output::writeLong);
            return FrameType.EVICT;
        } else if (message instanceof PeerMessage.Report report) {
            writeSummary(report.summary());
            return FrameType.REPORT;
        } else if (message instanceof PeerMessage.SampleRequest request) {
            output.writeLong(request.requestId()).writeInt(request.count());
            return FrameType.SAMPLE_REQUEST;
        } else if (message instanceof PeerMessage.HealthRequest request) {
            output.writeLong(request.requestId()).writeLong(request.sequenceMark());
            return FrameType.HEALTH_REQUEST;
        } else if (message instanceof PeerMessage.SessionsRequest request) {
            output.writeLong(request.requestId());
            return FrameType.SESSIONS_REQUEST;
        } else if (message instanceof PeerMessage.EndSession request) {
            output.writeLong(request.requestId());
            writeSessionId(request.sessionId());
            return FrameType.END_SESSION;
        } else if (message instanceof PeerMessage.Dismiss request) {
            output.writeLong(request.requestId());
            writeString(request.address());
            return FrameType.DISMISS;
        }
        output.writeLong(((PeerMessage.SummaryRequest) message).requestId());
        return FrameType.SUMMARY_REQUEST;
    }

    private FrameType writeReply(PeerMessage.Reply message) {
        if (message instanceof PeerMessage.PutReply reply) {
            writeEnum(reply.result());
            writeDiskService(reply.service());
            return FrameType.PUT_REPLY;
        } else if (message instanceof PeerMessage.GetReply reply) {
            writeDiskService(reply.service());
            if (version >= 4) {
                output.writeBoolean(reply.scrambled());
            }
            return FrameType.GET_REPLY;
        } else if (message instanceof PeerMessage.GetFailure failure) {
            writeEnum(failure.error());
            return FrameType.GET_FAILURE;
        } else if (message instanceof PeerMessage.LoadReply) {
            return FrameType.LOAD_REPLY;
        } else if (message instanceof PeerMessage.Inventory inventory) {
            output.writeLong(inventory.end());
            writeList(inventory.sequences(), output::writeLong);
            writeList(inventory.memorySequences(), output::writeLong);
            if (!inventory.unreliableSequences().isEmpty()) {
                writeList(inventory.unreliableSequences(), output::writeLong);
            }
            return FrameType.INVENTORY;
        } else if (message instanceof PeerMessage.SampleReply reply) {
            output.writeInt(reply.memberCount());
            writeList(reply.members(), member -> {
                writeNode(member.node());
                writeLoad(member.load());
            });
            if (version >= 4) {
                writeList(reply.tenants(), this::writeString);
            }
            return FrameType.SAMPLE_REPLY;
        } else if (message instanceof PeerMessage.HealthReply reply) {
            writeHealth(reply);
            return FrameType.HEALTH_REPLY;
        } else if (message instanceof PeerMessage.SessionsReply reply) {
            writeList(truncateList(reply.sessions(), PeerMessage.MAX_SEQUENCE_COUNT), this::writeSession);
            return FrameType.SESSIONS_REPLY;
        }
        PeerMessage.SummaryReply reply = (PeerMessage.SummaryReply) message;
        writeList(reply.summaries(), this::writeSummary);
        writeRoster(requireNonNull(reply.roster()));
        return FrameType.SUMMARY_REPLY;
    }

    private void writeRoster(Roster roster) {
        output.writeLong(roster.historyMillis());
        writeList(roster.members(), member -> {
            writeNode(member.node());
            output.writeLong(member.silenceMillis()).writeBoolean(member.idle());
            writeList(member.largestSessions(), this::writeSession);
        });
    }

    private void writeHealth(PeerMessage.HealthReply reply) {
        Reconciliation reconciliation = reply.reconciliation();

        output.writeLong(reconciliation.ownerId()).writeLong(reconciliation.sequenceMark());
        output.writeInt(reconciliation.pendingHolderCount()).writeInt(reconciliation.degradedStripeCount());
        writeList(reply.held().owners(), owner -> {
            output.writeLong(owner.ownerId());
            writeString(owner.address());
        });
        output.writeInt(reply.held().unverifiedCount());
    }

    void writeNode(NodeInfo node) {
        writeString(node.address());
        writeString(node.machineId());
        writeString(node.rack());
    }

    private void writeLoad(Load load) {
        output.writeLong(load.incarnation()).writeLong(load.lendLimitBytes());
        output.writeLong(load.memoryFreeBytes()).writeLong(load.burstBytes()).writeLong(load.diskFreeBytes());
        output.writeInt(load.congestionPercent()).writeInt(load.windowBytes());
        output.writeLong(load.diskBytesPerSecond()).writeLong(load.cleanCopyFreeBytes());
        output.writeLong(load.minPriority());
        if (version >= 4) {
            output.writeLong(load.forecastNanos());
            output.writeLong(load.ids().nodeId()).writeLong(load.ids().kernelId());
        }
    }

    private void writeSummary(NodeSummary summary) {
        writeNode(summary.node());
        writeLoad(summary.load());
        writeEnum(summary.state());
        output.writeLong(summary.lentBytes()).writeLong(summary.heldDiskBytes());
        writeTierBytes(summary.storedBytes());
        writeTierBytes(summary.writeRates());
        output.writeInt(summary.sessionCount()).writeInt(summary.degradedStripeCount());
        writeString(summary.largestTaskName());
        output.writeLong(summary.largestSessionBytes());
        NodeSummary.Details details = summary.details();
        output.writeBoolean(details != null);
        if (details != null) {
            writeDetails(details);
        }
    }

    private void writeDetails(NodeSummary.Details details) {
        writeString(details.build().version());
        writeString(details.build().commit());
        output.writeLong(details.reclaimRemainingBytes());
        writeList(truncateList(details.problems(), MessageDecoder.MAX_PROBLEM_COUNT), problem -> {
            output.writeBoolean(problem.critical());
            writeString(problem.title());
            writeString(problem.message());
        });
        writeList(details.largestSessions(), this::writeSession);
        if (version >= 4) {
            output.writeLong(details.reserved().usedBytes())
                    .writeLong(details.reserved().limitBytes());
            writeList(details.tenants(), this::writeTenantUsage);
        }
    }

    private void writeTenantUsage(TenantUsage usage) {
        TenantPolicy policy = usage.policy();
        writeString(usage.name());
        output.writeInt(policy.weight()).writeLong(policy.memoryLimitBytes()).writeLong(policy.totalLimitBytes());
        output.writeInt(usage.sessionCount());
        writeTierBytes(usage.storedBytes());
        output.writeLong(usage.memoryBytes()).writeLong(usage.totalBytes()).writeLong(usage.demandBytes());
    }

    private void writeSession(SessionStatus session) {
        writeSessionId(session.id());
        writeString(session.taskName());
        output.writeInt(session.userId()).writeLong(session.processId()).writeInt(session.fileCount());
        writeTierBytes(session.writtenBytes());
        writeTierBytes(session.storedBytes());
        if (version >= 4) {
            SessionActivity activity = session.activity();
            output.writeBoolean(activity != null);
            if (activity != null) {
                writeActivity(activity);
            }
            writeString(session.tenant());
        }
    }

    private void writeActivity(SessionActivity activity) {
        output.writeLong(activity.ageMillis());
        for (WaitCause cause : WaitCause.values()) {
            output.writeLong(Math.min(WaitTimes.MAX_NANOS, activity.waits().get(cause)));
        }
        writeTierBytes(activity.readBytes());
        output.writeLong(activity.writeBytesPerSecond()).writeLong(activity.readBytesPerSecond());
        writeList(activity.holderWaits(), wait -> {
            writeString(wait.address());
            output.writeLong(wait.nanos());
        });
    }

    private void writeDiskService(@Nullable DiskService service) {
        if (version >= 4) {
            DiskService known = Objects.requireNonNullElse(service, DiskService.NONE);
            output.writeInt(known.delayMicros()).writeBoolean(known.fromDisk());
        }
    }

    private void writeSessionId(SessionId id) {
        output.writeLong(id.high()).writeLong(id.low());
    }

    private void writeTierBytes(TierBytes bytes) {
        output.writeLong(bytes.localMemory()).writeLong(bytes.remoteMemory());
        output.writeLong(bytes.localDisk()).writeLong(bytes.remoteDisk());
    }

    @SuppressWarnings("EnumOrdinal") // FrameCodecTest pins the order of the constants.
    void writeEnum(Enum<?> value) {
        output.writeByte(value.ordinal());
    }

    /** Truncates a long message, because the receiver would close the connection. Names are far below the limit. */
    void writeString(String value) {
        String text = value;
        if (ByteBufUtil.utf8Bytes(value) > MessageDecoder.MAX_STRING_BYTES) {
            // A char takes at most 3 bytes.
            text = value.substring(0, MessageDecoder.MAX_STRING_BYTES / 3 - ELLIPSIS.length()) + ELLIPSIS;
        }
        output.writeShort(ByteBufUtil.utf8Bytes(text));
        ByteBufUtil.writeUtf8(output, text);
    }

    private static <T> List<T> truncateList(List<T> elements, int maxCount) {
        return elements.subList(0, Math.min(elements.size(), maxCount));
    }

    <T> void writeList(List<T> elements, Consumer<T> elementWriter) {
        output.writeInt(elements.size());
        elements.forEach(elementWriter);
    }
}
