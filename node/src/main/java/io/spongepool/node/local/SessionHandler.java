package io.spongepool.node.local;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.GrantService;
import io.spongepool.core.api.Payload;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.api.SpillService;
import io.spongepool.core.api.WaitListener;
import io.spongepool.core.status.SessionActivity;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.SessionReply;
import io.spongepool.protocol.SessionRequest;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitReport;
import io.spongepool.protocol.WaitTimes;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies one connection's requests to the session that it has authenticated. Use it only on the core executor. */
final class SessionHandler {
    private final ClientIdentity client;
    private final TenantService.Requester requester;
    private final TenantService tenants;
    private final SpillService service;
    private final GrantService grants;
    private final Executor core;
    private final Map<SessionId, SessionHandler> attachments;
    private final ReplyWriter replies;
    private final ClientConnection connection;
    private @Nullable SessionId sessionId;
    private boolean closing;
    private boolean reportsWaits;

    SessionHandler(ClientIdentity client, ServerContext server, ClientConnection connection) {
        this.client = client;
        this.requester = server.describeRequester(client);
        this.tenants = server.tenantService();
        this.service = server.spillService();
        this.grants = server.grantService();
        this.core = server.core();
        this.attachments = server.attachments();
        this.replies = connection.getReplies();
        this.connection = connection;
    }

    /** Serves OPEN_SESSION and ATTACH_SESSION. The service applies both at once, before a pipelined request arrives. */
    void attachSession(FrameHeader request, SessionRequest identity, int version) {
        if (sessionId != null) {
            replies.sendError(request, ErrorCode.INVALID_REQUEST, "The connection already has session " + sessionId);
            return;
        }
        int userId = identity.userId() == SessionRequest.OWN_USER ? client.userId() : identity.userId();
        if (userId != client.userId() && !requester.administrator()) {
            replies.sendError(
                    request,
                    ErrorCode.ACCESS_DENIED,
                    "User id " + Integer.toUnsignedString(client.userId())
                            + " is no administrator, so it cannot use a session of user id "
                            + Integer.toUnsignedString(userId));
            return;
        }
        Callback<SessionStatus> callback = createCallback(request, status -> {
            sessionId = identity.id();
            CompletableFuture<?> tenantKnown = tenants.trackSession(sessionId, requester, identity.processId());
            reportsWaits = version >= ProtocolVersion.WAITS_VERSION;
            if (reportsWaits && request.type() == MessageType.OPEN_SESSION) {
                // The node's own estimate would count until the client's first report.
                service.reportWaits(sessionId, WaitReport.EMPTY);
            }
            SessionHandler previous = attachments.put(sessionId, this);
            if (previous != null) {
                // Its late requests must not be applied after those of this connection.
                previous.sessionId = null;
                previous.connection.closeLater(null);
            }
            if (tenantKnown.isDone() || request.type() == MessageType.ATTACH_SESSION) {
                sendStatus(request, status);
            } else {
                var unused = tenantKnown.whenCompleteAsync((result, error) -> sendStatus(request, status), core);
            }
        });
        SessionDescriptor.Token token = new SessionDescriptor.Token(identity.tokenHigh(), identity.tokenLow());
        if (request.type() == MessageType.ATTACH_SESSION) {
            service.attachSession(identity.id(), token, userId, callback);
        } else {
            service.openSession(
                    new SessionDescriptor(
                            identity.id(),
                            token,
                            identity.taskName(),
                            identity.containerId(),
                            userId,
                            client.processId(),
                            client.processStartTime()),
                    callback);
        }
    }

    void detachSession() {
        if (sessionId != null) {
            attachments.remove(sessionId);
            service.detachSession(sessionId);
            sessionId = null;
        }
    }

    /** Frees the connection's shared memory. The client's exit would not, if a child process has its descriptors. */
    void onSessionEnd() {
        if (!closing) {
            connection.closeLater("Session " + sessionId + " has ended");
        }
    }

    void updateGrant(FrameHeader request, GrantRequest usage) {
        SessionId id = findSession(request);
        if (id != null) {
            grants.updateGrant(
                    id,
                    usage,
                    request.hasFlag(FrameHeader.EXPIRING),
                    createCallback(
                            request,
                            bytes -> replies.sendSuccess(
                                    request, ByteBuffer.allocate(Long.BYTES).putLong(0, bytes))));
        }
    }

    /** Takes ownership of {@code data}. */
    void appendBytes(FrameHeader request, Payload data) {
        SessionId id = findSession(request);
        if (id == null) {
            data.release();
        } else {
            service.append(
                    id,
                    request.fileId(),
                    request.offset(),
                    data,
                    request.hasFlag(FrameHeader.SEAL),
                    new TransferCallback<>(request, (length, waits) -> replies.sendAcknowledgment(request, waits)));
        }
    }

    void readBytes(FrameHeader request, @Nullable TransferSegment target) {
        ReadMode mode = request.hasFlag(FrameHeader.VERIFY)
                ? ReadMode.VERIFY
                : request.hasFlag(FrameHeader.RANDOM) ? ReadMode.RANDOM : ReadMode.SEQUENTIAL;
        readBytes(request, target, mode);
    }

    private void readBytes(FrameHeader request, @Nullable TransferSegment target, ReadMode mode) {
        SessionId id = findSession(request);
        if (id != null) {
            Runnable repeat = () -> core.execute(() -> readBytes(request, target, ReadMode.REPEAT));
            service.read(
                    id,
                    request.fileId(),
                    request.offset(),
                    request.length(),
                    mode,
                    new TransferCallback<>(
                            request, (parts, waits) -> replies.sendFileBytes(request, parts, target, waits, repeat)));
        }
    }

    void reportWaits(FrameHeader request, WaitReport report) {
        SessionId id = findSession(request);
        if (id != null) {
            service.reportWaits(id, report);
            replies.sendSuccess(request);
        }
    }

    void deleteFile(FrameHeader request) {
        SessionId id = findSession(request);
        if (id != null) {
            service.deleteFile(id, request.fileId());
            replies.sendSuccess(request);
        }
    }

    void discardPrefix(FrameHeader request) {
        SessionId id = findSession(request);
        if (id != null) {
            Failure refusal = service.discardPrefix(id, request.fileId(), request.offset());
            if (refusal == null) {
                replies.sendSuccess(request);
            } else {
                replies.sendFailure(request, refusal);
            }
        }
    }

    /** Serves GET_STATISTICS, and CLOSE_SESSION, which then ends the session. */
    void reportStatistics(FrameHeader request) {
        SessionId id = findSession(request);
        if (id != null) {
            service.getSessionStatus(id, createCallback(request, status -> {
                if (request.type() == MessageType.CLOSE_SESSION) {
                    closeSession(request, id, status);
                } else {
                    sendStatus(request, status);
                }
            }));
        }
    }

    private void closeSession(FrameHeader request, SessionId id, SessionStatus status) {
        closing = true;
        service.closeSession(id);
        sendStatus(request, status);
        connection.closeLater(null);
    }

    /** Returns the connection's session, or refuses {@code request} and returns null. */
    private @Nullable SessionId findSession(FrameHeader request) {
        if (sessionId == null) {
            replies.sendError(request, ErrorCode.ACCESS_DENIED, request.type() + " requires an open session");
        }
        return sessionId;
    }

    private void sendStatus(FrameHeader request, SessionStatus status) {
        SessionActivity activity = status.activity();
        TierBytes readBytes = activity == null ? TierBytes.ZERO : activity.readBytes();
        replies.sendSuccess(
                request,
                new SessionReply(status.writtenBytes(), status.processId() != 0, reportsWaits ? readBytes : null)
                        .encode());
    }

    private <T> Callback<T> createCallback(FrameHeader request, Consumer<T> successHandler) {
        return Callback.of(successHandler, failure -> replies.sendFailure(request, failure));
    }

    /** Answers an append or a read with the causes of its duration. */
    private final class TransferCallback<T> implements Callback<T>, WaitListener {
        private final FrameHeader request;
        private final BiConsumer<T, WaitTimes> successHandler;
        private WaitTimes waits = WaitTimes.ZERO;

        TransferCallback(FrameHeader request, BiConsumer<T, WaitTimes> successHandler) {
            this.request = request;
            this.successHandler = successHandler;
        }

        @Override
        public void onWaitsKnown(WaitTimes knownWaits) {
            waits = knownWaits;
        }

        @Override
        public void onSuccess(T result) {
            successHandler.accept(result, waits);
        }

        @Override
        public void onFailure(Failure failure) {
            replies.sendFailure(request, failure, waits);
        }
    }
}
