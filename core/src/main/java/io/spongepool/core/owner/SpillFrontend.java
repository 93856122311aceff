package io.spongepool.core.owner;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.api.SpillService;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.owner.read.FileReader;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import io.spongepool.core.owner.staging.Append;
import io.spongepool.core.owner.staging.AppendQueue;
import io.spongepool.core.owner.wait.WaitTracker;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.core.status.Text;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.WaitReport;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks the requests of local clients and passes them to the owner's state machines. */
final class SpillFrontend implements SpillService {
    private final NodeContext context;
    private final SessionTable sessions;
    private final AppendQueue appends;
    private final FileReader reader;
    private final Discarder discarder;
    private final WaitTracker waits;
    private final Consumer<OwnedFile> fileReleaser;

    SpillFrontend(
            NodeContext context,
            SessionTable sessions,
            AppendQueue appends,
            FileReader reader,
            Discarder discarder,
            WaitTracker waits,
            Consumer<OwnedFile> fileReleaser) {
        this.context = context;
        this.sessions = sessions;
        this.appends = appends;
        this.reader = reader;
        this.discarder = discarder;
        this.waits = waits;
        this.fileReleaser = fileReleaser;
    }

    @Override
    public void openSession(SessionDescriptor descriptor, Callback<SessionStatus> callback) {
        if (sessions.find(descriptor.id()) == null) {
            Failure limitFailure = sessions.checkLimits(descriptor);
            if (limitFailure != null) {
                callback.onFailure(limitFailure);
                return;
            }
            if (!context.environment.metadataLog().canGrow()) {
                callback.onFailure(SessionTable.LOG_FULL);
                return;
            }
            sessions.open(descriptor);
        }
        attachSession(descriptor.id(), descriptor.token(), descriptor.userId(), callback);
    }

    @Override
    public void attachSession(
            SessionId id, SessionDescriptor.Token token, int userId, Callback<SessionStatus> callback) {
        Session session = findSession(id, callback);
        if (session == null) {
            if (sessions.wasLostWithLog(id)) {
                // One event for all such requests, which any user can send.
                context.problems.recordEvent(
                        "metadata log",
                        Problem.createWarning(
                                Problem.READ_FAILED,
                                "A running task has lost its data, because this node has started without its metadata log"));
            }
            return;
        }
        if (session.getDescriptor().token().matches(token)
                && session.getDescriptor().userId() == userId) {
            session.attach();
            callback.onSuccess(session.getNodeStatus());
        } else {
            callback.onFailure(new Failure(
                    Failure.Kind.ACCESS_DENIED, "The token or user " + userId + " does not match session " + id));
        }
    }

    @Override
    public void detachSession(SessionId id) {
        Session session = sessions.find(id);
        if (session != null && session.isAttached()) {
            session.detach(context.getRunningNanos());
        }
    }

    @Override
    public void closeSession(SessionId id) {
        Session session = sessions.find(id);
        if (session != null) {
            sessions.close(session);
        }
    }

    @Override
    public void getSessionStatus(SessionId id, Callback<SessionStatus> callback) {
        Session session = findSession(id, callback);
        if (session != null) {
            callback.onSuccess(waits.addActivity(session, session.getNodeStatus()));
        }
    }

    @Override
    public void setExpectedBytes(SessionId id, long bytes) {
        Session session = sessions.find(id);
        if (session != null) {
            session.setExpectedBytes(bytes);
        }
    }

    @Override
    public void reportWaits(SessionId id, WaitReport report) {
        Session session = sessions.find(id);
        if (session != null) {
            waits.onReport(session, report);
        }
    }

    @Override
    public void append(SessionId id, long fileId, long offset, Payload data, boolean seal, Callback<Long> callback) {
        Session session = sessions.find(id);
        Failure failure =
                session == null ? createUnknownSessionFailure(id) : checkAppend(session, fileId, offset, data.length());
        if (session == null || failure != null) {
            data.release();
            callback.onFailure(requireNonNull(failure));
            return;
        }
        appends.enqueueAppend(new Append(
                session.getFiles().computeIfAbsent(fileId, unused -> new OwnedFile(session, fileId)),
                offset,
                data,
                seal,
                waits.trackAppend(session, callback)));
    }

    @Override
    public void read(
            SessionId id, long fileId, long offset, int length, ReadMode mode, Callback<List<Payload>> callback) {
        Session session = findSession(id, callback);
        if (session == null) {
            return;
        }
        OwnedFile file = session.getFiles().get(fileId);
        Failure rangeFailure = checkRange(offset, length);
        if (fileId == ProtocolLimits.READ_FAILURE_FILE_ID) {
            context.metrics.increment(Metric.FAILED_READS_TOTAL);
            recordReadFailure(session, "the task has found it missing or corrupt on this machine");
            callback.onSuccess(List.of());
        } else if (file == null) {
            callback.onFailure(createUnknownFileFailure(fileId));
        } else if (rangeFailure != null) {
            callback.onFailure(rangeFailure);
        } else if (!file.isSealed()) {
            callback.onFailure(createUnsealedFailure(fileId));
        } else if (length > file.getLength() - offset) {
            callback.onFailure(new Failure(
                    Failure.Kind.INVALID_REQUEST,
                    "A read of " + length + " bytes at offset " + offset + " exceeds file " + fileId + " of length "
                            + file.getLength()));
        } else if (length == 0) {
            callback.onSuccess(List.of());
        } else if (offset < file.getReadableOffset()) {
            callback.onFailure(file.createDiscardedFailure());
        } else {
            session.addRequestedReadBytes(length);
            reader.readRange(
                    file,
                    offset,
                    length,
                    mode,
                    recordReadResult(session, waits.trackRead(file, offset, length, callback)));
        }
    }

    @Override
    public @Nullable Failure discardPrefix(SessionId id, long fileId, long endOffset) {
        Session session = sessions.find(id);
        OwnedFile file = session == null ? null : session.getFiles().get(fileId);
        if (file == null) {
            return null;
        }
        if (!file.isSealed()) {
            return createUnsealedFailure(fileId);
        }
        if (endOffset < 0 || endOffset > file.getLength()) {
            return new Failure(
                    Failure.Kind.INVALID_REQUEST,
                    "A discard up to offset " + endOffset + " is outside file " + fileId + " of length "
                            + file.getLength());
        }
        discarder.discardPrefix(file, endOffset);
        return null;
    }

    @Override
    public void deleteFile(SessionId id, long fileId) {
        Session session = sessions.find(id);
        OwnedFile file = session == null ? null : session.removeFile(fileId);
        if (file != null) {
            context.appendRecord(new LogRecord.FileDeleted(file.getSession().getNumber(), fileId));
            fileReleaser.accept(file);
        }
    }

    private <T> Callback<T> recordReadResult(Session session, Callback<T> callback) {
        Consumer<T> onSuccess = result -> {
            session.markRead();
            callback.onSuccess(result);
        };
        return Callback.of(onSuccess, failure -> {
            if (failure.kind() == Failure.Kind.UNAVAILABLE) {
                recordReadFailure(session, failure.message());
            }
            callback.onFailure(failure);
        });
    }

    private void recordReadFailure(Session session, String reason) {
        SessionDescriptor descriptor = session.getDescriptor();
        context.problems.recordEvent(
                descriptor.id().toString(),
                Problem.createWarning(
                        Problem.READ_FAILED,
                        "Task " + Text.truncateTaskName(descriptor.taskName()) + " could not read its data: "
                                + reason));
    }

    private @Nullable Failure checkAppend(Session session, long fileId, long offset, int length) {
        Failure failure = checkRange(offset, length);
        if (failure != null || session.getFiles().containsKey(fileId)) {
            return failure;
        }
        if (offset != 0) {
            return createUnknownFileFailure(fileId);
        }
        if (session.getFiles().size() >= MAX_FILES_PER_SESSION) {
            return new Failure(
                    Failure.Kind.NO_SPACE, "The session has reached its limit of " + MAX_FILES_PER_SESSION + " files");
        }
        return context.environment.metadataLog().canGrow() ? session.checkMetadataBudget() : SessionTable.LOG_FULL;
    }

    private @Nullable Failure checkRange(long offset, int length) {
        int maxLength = context.settings.getMaxRequestBytes();
        if (offset >= 0 && length >= 0 && length <= maxLength && offset <= Long.MAX_VALUE - length) {
            return null;
        }
        return new Failure(
                Failure.Kind.INVALID_REQUEST,
                "Offset " + offset + " or length " + length + " is out of range; the length limit is " + maxLength);
    }

    private @Nullable Session findSession(SessionId id, Callback<?> callback) {
        Session session = sessions.find(id);
        if (session == null) {
            callback.onFailure(createUnknownSessionFailure(id));
        }
        return session;
    }

    static Failure createUnknownSessionFailure(SessionId id) {
        return new Failure(
                Failure.Kind.UNKNOWN_SESSION,
                "Session " + id + " has ended, or the node has lost its memory directory");
    }

    private static Failure createUnsealedFailure(long fileId) {
        return new Failure(Failure.Kind.INVALID_REQUEST, "File " + fileId + " is not sealed");
    }

    private static Failure createUnknownFileFailure(long fileId) {
        return new Failure(Failure.Kind.UNKNOWN_FILE, "File " + fileId + " does not exist in this session");
    }
}
