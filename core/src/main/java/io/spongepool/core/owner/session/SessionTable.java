package io.spongepool.core.owner.session;

import io.spongepool.core.api.Failure;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.api.SpillService;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.CompactSortedMap;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.ProcessMonitor;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.SessionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens sessions and ends them: on request, when their process is gone, or when their container stops. */
public final class SessionTable {
    public static final Failure LOG_FULL = new Failure(
            Failure.Kind.NO_SPACE, "The tmpfs of the node's memory directory has no room for the metadata log");

    private static final long DETACHED_CHECK_INTERVAL_NANOS = 200 * Durations.MILLISECOND;

    /** A child process that inherited the socket keeps a dead task's session attached. */
    private static final long ATTACHED_CHECK_INTERVAL_NANOS = 3 * Durations.SECOND;

    /** After a restart, a detached session is no sign of a dead task, which may be paused. */
    private static final long REATTACHMENT_NANOS = 20 * Durations.SECOND;

    /** A client gives up its node after 60 s. */
    private static final long RECONNECTION_NANOS = 60 * Durations.SECOND;

    /** Bounds the time for which the end of a session occupies the core executor. */
    private static final int MAX_RELEASED_CHUNKS_PER_STEP = 16_384;

    private final NodeContext context;
    private final Consumer<OwnedFile> fileReleaser;
    private final Map<SessionId, Session> sessions = new LinkedHashMap<>();
    private final Map<Integer, ByteCounter> memoryByUser = new HashMap<>();
    private final TenantTable tenants;
    private final List<Consumer<Session>> endListeners = new ArrayList<>();

    /** The sessions that have ended since a start with an empty log, while earlier clients may return. Otherwise null. */
    private @Nullable Set<SessionId> endedIds = new HashSet<>();

    private long nextNumber;
    private long lastDetachedCheckNanos;
    private long lastAttachedCheckNanos;

    public SessionTable(NodeContext context, Consumer<OwnedFile> fileReleaser) {
        this.context = context;
        this.fileReleaser = fileReleaser;
        tenants = new TenantTable(context.settings);
    }

    public TenantTable getTenants() {
        return tenants;
    }

    /** Does nothing if the session has ended. */
    public void assignTenant(SessionId id, String tenant) {
        Session session = sessions.get(id);
        if (session != null && !session.getTenant().getName().equals(tenant)) {
            moveSession(session, tenant);
            // A snapshot has the tenant too, and a full log must keep its room for releases.
            if (context.environment.metadataLog().canGrow()) {
                context.appendRecord(session.toTenantRecord());
            }
        }
    }

    /** Changes the tenant of a session without logging it. */
    public void moveSession(Session session, String tenant) {
        leaveTenant(session);
        session.setTenant(tenants.getOrCreate(tenant));
        session.getTenant().sessions.add(session);
    }

    private void leaveTenant(Session session) {
        session.getTenant().sessions.remove(session);
        tenants.removeIfUnused(session.getTenant());
    }

    public @Nullable Session find(SessionId id) {
        return sessions.get(id);
    }

    public void markLogRestored() {
        endedIds = null;
    }

    /** Returns whether a session that is not in the table belongs to a log that this process has not found. */
    public boolean wasLostWithLog(SessionId id) {
        return endedIds != null && !endedIds.contains(id);
    }

    public Collection<Session> getSessions() {
        return sessions.values();
    }

    /** Returns why another session of the user and process in {@code descriptor} is refused, or null. */
    public @Nullable Failure checkLimits(SessionDescriptor descriptor) {
        int userCount = 0;
        int processCount = 0;
        for (Session session : sessions.values()) {
            userCount += session.getDescriptor().userId() == descriptor.userId() ? 1 : 0;
            processCount += session.getDescriptor().processId() == descriptor.processId() ? 1 : 0;
        }
        if (descriptor.processId() != 0 && processCount >= SpillService.MAX_SESSIONS_PER_PROCESS) {
            return createLimitFailure("Process " + descriptor.processId(), processCount);
        }
        if (userCount >= SpillService.MAX_SESSIONS_PER_USER) {
            return createLimitFailure("User " + Integer.toUnsignedString(descriptor.userId()), userCount);
        }
        return sessions.size() >= SpillService.MAX_SESSION_COUNT
                ? createLimitFailure("The node", sessions.size())
                : null;
    }

    private static Failure createLimitFailure(String subject, int limit) {
        return new Failure(Failure.Kind.NO_SPACE, subject + " has reached its limit of " + limit + " sessions");
    }

    public void open(SessionDescriptor descriptor) {
        context.appendRecord(add(nextNumber, descriptor).toRecord());
    }

    /** Adds a session without logging it. */
    public Session add(long number, SessionDescriptor descriptor) {
        nextNumber = Math.max(nextNumber, number + 1);
        Session session = new Session(
                number,
                descriptor,
                memoryByUser.computeIfAbsent(descriptor.userId(), unused -> new ByteCounter("user memory")),
                tenants.getOrCreate(Tenant.formatUserTenant(descriptor.userId())),
                context.metadata);
        session.getTenant().sessions.add(session);
        sessions.put(descriptor.id(), session);
        return session;
    }

    /** Removes a session without logging it or freeing its files. */
    public void remove(Session session) {
        sessions.remove(session.getDescriptor().id());
        session.markClosed();
        leaveTenant(session);
    }

    public void close(Session session) {
        remove(session);
        if (endedIds != null) {
            endedIds.add(session.getDescriptor().id());
        }
        context.appendRecord(new LogRecord.SessionClosed(session.getNumber()));
        context.logWriter.setSessionIgnored(session.getNumber(), true);
        releaseFiles(session);
    }

    /** Until its step, a file of the closed {@code session} stays as it is, but its changes are not logged. */
    private void releaseFiles(Session session) {
        CompactSortedMap<OwnedFile> files = session.getFiles();
        for (int chunkCount = 0; !files.isEmpty(); ) {
            if (chunkCount >= MAX_RELEASED_CHUNKS_PER_STEP) {
                context.schedule(Durations.MILLISECOND, () -> releaseFiles(session));
                return;
            }
            OwnedFile file = files.getFirstValue();
            files.remove(file.getId());
            chunkCount += 1 + file.getChunks().size();
            fileReleaser.accept(file);
        }
        context.logWriter.setSessionIgnored(session.getNumber(), false);
        endListeners.forEach(listener -> listener.accept(session));
    }

    public void addEndListener(Consumer<Session> listener) {
        endListeners.add(listener);
    }

    public int reapSessions(Predicate<Session> predicate, String reason) {
        List<Session> matches = sessions.values().stream().filter(predicate).toList();
        for (Session session : matches) {
            context.metrics.increment(Metric.REAPED_SESSIONS_TOTAL);
            context.environment
                    .eventLog()
                    .info("Freeing " + session.getStatus().storedBytes().getTotal() + " bytes of task "
                            + session.getDescriptor().taskName() + ": " + reason);
            close(session);
        }
        return matches.size();
    }

    public void reapDeadSessions(boolean includeAttached) {
        reapSessions(
                session -> (includeAttached || !session.isAttached()) && isDead(session),
                "its process or connection is gone");
    }

    public void onTick() {
        long now = context.getRunningNanos();
        if (now > RECONNECTION_NANOS) {
            endedIds = null;
        }
        if (sessions.isEmpty() || now - lastDetachedCheckNanos < DETACHED_CHECK_INTERVAL_NANOS) {
            return;
        }
        lastDetachedCheckNanos = now;
        boolean includeAttached = now - lastAttachedCheckNanos >= ATTACHED_CHECK_INTERVAL_NANOS;
        if (includeAttached) {
            lastAttachedCheckNanos = now;
        }
        reapDeadSessions(includeAttached);
    }

    private boolean isDead(Session session) {
        SessionDescriptor descriptor = session.getDescriptor();
        ProcessMonitor monitor = context.environment.processMonitor();
        long processId = descriptor.processId();
        if (processId != 0 && !monitor.isAlive(processId, descriptor.processStartTime())) {
            return true;
        }
        return !session.isAttached()
                && context.getRunningNanos() > REATTACHMENT_NANOS
                && context.getRunningNanos() - session.getDetachNanos()
                        > context.settings.getDetachedSessionTimeout().toNanos()
                && (processId == 0 || monitor.isHidden(processId));
    }
}
