package io.spongepool.core.owner;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.GrantService;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import io.spongepool.core.owner.session.TotalQuota;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.TaskBytes;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.InitialGrant;
import io.spongepool.protocol.SessionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Grants the bytes that tasks write to their own files. Beyond a small initial grant, it grants what the node would keep in
 * local memory at once, or more if the node has no faster path. Nothing is logged: after a restart, the files are measured and clients report again. See
 * journal/design/short-circuit.md.
 */
final class GrantTable implements GrantService {
    private static final long MAX_INITIAL_BYTES = 64 << 20;
    /** What a task that has stopped growing requests beyond its allocated bytes. */
    private static final long MAX_SMALL_FILE_RESERVE_BYTES = MAX_INITIAL_BYTES / InitialGrant.SMALL_FILE_DIVISOR;

    private static final long MIN_STEP_BYTES = 1 << 20;

    /** An initial grant is at most these parts of the pool and of the free disk space. */
    private static final int POOL_DIVISOR = 8;

    /** It is also at most this part of what a configured cap leaves, which several new sessions may share. */
    private static final int CAP_DIVISOR = 4;

    private static final int DISK_DIVISOR = 16;

    /** A session needs no ticket without an offer, so the initial grants of all sessions are at most this part of the free disk space. */
    private static final int ALL_SESSIONS_DISK_DIVISOR = 2;

    /** The tickets on offer are at most this part of the free disk space. They are withdrawn when they exceed half of it. */
    private static final int OFFER_DIVISOR = 4;

    /** Where own files are fastest, the node would put most of their bytes on the same disk, so they get more of it. */
    private static final int FAST_DISK_DIVISOR = 2;

    /** A link with at most this part of one disk's rate adds less than the path through the node costs. */
    private static final int SLOW_LINK_DIVISOR = 3;

    /** Where all disks and the link together have this many times one disk's rate, own files gain too little. */
    private static final int MIN_FAST_PATH_RATIO = 5;

    /** With the kernel's defaults, this many dirty limits are three fifths of the page cache, which other tasks use too. */
    private static final int MAX_CACHED_DIRTY_LIMITS = 4;

    /** From this link rate on, 4.3 Gbit/s by default, the node needs several cores to fill the link and a faster disk. */
    private static final int MIN_CPU_BOUND_CHUNKS_PER_SECOND = 512;

    /** A grant that is not used yet counts toward the quotas, so it is at most this part of each. */
    private static final int QUOTA_DIVISOR = 32;

    /** A task reports every second while its usage changes. After this time, it has stopped using an expiring grant. */
    private static final long REPORT_TIMEOUT_NANOS = GrantRequest.VALIDITY_NANOS + 2 * Durations.SECOND;

    private final NodeContext context;
    private final CoreSettings settings;

    /** With the defaults, the 35 s after which the kernel has written a dirty page. */
    private final long writeBackNanos;

    private final Capacity capacity;
    private final SessionTable sessions;
    private final TotalQuota quota;
    private final Map<Session, Grant> grants = new LinkedHashMap<>();
    private TaskBytes totalBytes = TaskBytes.ZERO;
    private long offeredBytes;
    /** The initial grant at the time of the last offer. */
    private long offeredGrantBytes;

    private long claimedBytes;

    /** The sum of {@link Grant#withheldBytes}. */
    private long withheldGrantBytes;

    private Runnable offerShortageListener = () -> {};

    GrantTable(NodeContext context, Capacity capacity, SessionTable sessions, TotalQuota quota) {
        this.context = context;
        this.settings = context.settings;
        this.writeBackNanos = settings.getBackingTime().toNanos() / 10 * 7;
        this.capacity = capacity;
        this.sessions = sessions;
        this.quota = quota;
        sessions.addEndListener(this::removeGrant);
    }

    @Override
    public long getInitialGrantBytes() {
        // A limit on all sessions of a user or tenant holds only if each of them asks.
        boolean userLimited =
                Math.min(settings.getUserTotalQuotaBytes(), settings.getUserMemoryQuotaBytes()) < Long.MAX_VALUE;
        return userLimited || settings.hasTenantLimits() ? 0 : getGuaranteedBytes();
    }

    @Override
    public long getOfferableBytes() {
        return getUnpromisedDiskBytes() / OFFER_DIVISOR;
    }

    @Override
    public void setTicketBytes(long offeredBytes, long claimedBytes) {
        this.offeredBytes = offeredBytes;
        this.claimedBytes = claimedBytes;
        offeredGrantBytes = getGuaranteedBytes();
        updateWithheldBytes();
    }

    @Override
    public void setOfferShortageListener(Runnable listener) {
        offerShortageListener = listener;
    }

    @Override
    public void updateGrant(SessionId id, GrantRequest request, boolean expiring, Callback<Long> callback) {
        Session session = sessions.find(id);
        if (session == null) {
            callback.onFailure(SpillFrontend.createUnknownSessionFailure(id));
            return;
        }
        Grant grant = grants.computeIfAbsent(session, unused -> new Grant());
        grant.lastReportNanos = context.getRunningNanos();
        grant.expiring = expiring;
        long writtenBytes = request.writtenBytes() - session.getTaskUsage().writtenBytes();
        if (writtenBytes > 0) {
            context.metrics.add(Metric.SHORT_CIRCUIT_BYTES_TOTAL, writtenBytes);
            context.metrics.add(Metric.APPENDED_BYTES_TOTAL, writtenBytes);
            grant.lastWriteNanos = context.getNanos();
        }
        // The node cannot check the task's figure, so it believes no more than it has measured or could have granted.
        grant.allocatedBytes = Math.min(
                request.allocatedBytes(),
                Math.max(Math.max(grant.allocatedBytes, grant.limitBytes), getSmallSpillPoolBytes()));
        session.setTaskUsage(request);
        session.setExpectedBytes(request.expectedBytes());
        if (grant.expired) {
            grant.expired = false;
            grant.limitBytes =
                    InitialGrant.computeRemainingBytes(grant.limitBytes, grant.allocatedBytes, getGuaranteedBytes());
        }
        applyGrant(session, grant);
        boolean smallRequest = request.requestedBytes() - request.allocatedBytes() <= MAX_SMALL_FILE_RESERVE_BYTES;
        // Many idle sessions would otherwise withhold the whole disk, and leave no initial grant.
        boolean mayUseRoom = !smallRequest || withheldGrantBytes <= getUnpromisedDiskBytes() / OFFER_DIVISOR;
        grant.limitBytes = Math.min(request.requestedBytes(), computeMaxBytes(session, grant, mayUseRoom));
        grant.forSmallFiles = grant.limitBytes <= getGuaranteedBytes() || smallRequest;
        applyGrant(session, grant);
        callback.onSuccess(grant.limitBytes);
    }

    @Override
    public List<SessionId> listUnmeasuredSessionIds() {
        return sessions.getSessions().stream()
                .filter(this::needsMeasurement)
                .map(session -> session.getDescriptor().id())
                .toList();
    }

    @Override
    public void setMeasuredBytes(SessionId id, long bytes) {
        Session session = sessions.find(id);
        if (session == null || !needsMeasurement(session)) {
            return;
        }
        Grant grant = grants.computeIfAbsent(session, unused -> new Grant());
        // A paused task may have written bytes that it has not reported.
        long maxBytes = isSilent(grant)
                ? GrantRequest.MAX_VALUE
                : session.getTaskUsage().allocatedBytes();
        grant.allocatedBytes = Math.max(grant.allocatedBytes, Math.min(bytes, maxBytes));
        grant.expired |= isExpiryDue(grant);
        applyGrant(session, grant);
    }

    @Override
    public List<SessionId> listSessionIds() {
        return sessions.getSessions().stream()
                .map(session -> session.getDescriptor().id())
                .toList();
    }

    @Override
    public void addSessionEndListener(Consumer<SessionId> listener) {
        sessions.addEndListener(
                session -> listener.accept(session.getDescriptor().id()));
    }

    void onTick() {
        grants.forEach(this::applyGrant);
        boolean nearCap = capacity.getBytesBelowCap() < CAP_DIVISOR / 2 * offeredGrantBytes;
        if ((nearCap || capacity.getUnwithheldDiskBytes() < offeredBytes) && offeredBytes > 0) {
            offerShortageListener.run();
        }
    }

    /** Returns the free disk space without that of grants and claimed tickets. */
    private long getUnpromisedDiskBytes() {
        return Math.max(0, capacity.getUnwithheldDiskBytes() + offeredBytes);
    }

    private void updateWithheldBytes() {
        capacity.setWithheldBytes(offeredBytes + claimedBytes + withheldGrantBytes);
    }

    private boolean needsMeasurement(Session session) {
        Grant grant = grants.get(session);
        return grant == null
                || grant.lastReportNanos == Durations.NEVER
                || isExpiryDue(grant)
                // Any silent session may be writing under a ticket, and may be paused until the claim has expired.
                || (grant.expired && claimedBytes > 0)
                || grant.allocatedBytes < session.getTaskUsage().allocatedBytes();
    }

    private boolean isExpiryDue(Grant grant) {
        return grant.expiring && !grant.expired && isSilent(grant);
    }

    private boolean isSilent(Grant grant) {
        return context.getRunningNanos() - grant.lastReportNanos > REPORT_TIMEOUT_NANOS;
    }

    /** Returns what a session gets although large spills have filled the pool. Small spills may overfill it by a quarter, up to its cap. */
    private long getGuaranteedBytes() {
        long poolBytes = getSmallSpillPoolBytes();
        long usedBytes = areOwnFilesFastest(0) ? 0 : totalBytes.memoryBytes();
        long bytes = Math.min(
                poolBytes / POOL_DIVISOR, Math.max(MIN_STEP_BYTES, (poolBytes + poolBytes / 4 - usedBytes) / 2));
        bytes = Math.max(bytes, getCachedSpillBytes() / 2);
        int diskDivisor = Math.max(
                DISK_DIVISOR, ALL_SESSIONS_DISK_DIVISOR * sessions.getSessions().size());
        bytes = Math.min(
                bytes,
                settings.getDirectoryCount() > 0
                        ? getUnpromisedDiskBytes() / diskDivisor
                        : InitialGrant.MAX_TEMPORARY_BYTES);
        bytes = Math.min(bytes, Math.min(MAX_INITIAL_BYTES, getSmallestQuotaBytes() / QUOTA_DIVISOR));
        bytes = Math.min(bytes, capacity.getBytesBelowCap() / CAP_DIVISOR);
        // Rounded, so that the published figure seldom changes.
        return Math.min(settings.getShortCircuitBytes(), Long.highestOneBit(bytes));
    }

    /** Where memory is short, small spills use the headroom as local files would, with up to half the dirty limit each. */
    private long getSmallSpillPoolBytes() {
        return Math.max(
                capacity.getPoolLimitBytes(),
                Math.min(settings.getMaxPoolBytes(), capacity.getDirtyLimitBytes() * (POOL_DIVISOR / 2)));
    }

    private long computeMaxBytes(Session session, Grant grant, boolean mayUseRoom) {
        if (quota.isRevokingGrant(session)) {
            return grant.allocatedBytes;
        }
        long roomBytes = mayUseRoom ? getRoomBytes(session, grant) : 0;
        if (grant.allocatedBytes > capacity.getCapReserveBytes()) {
            roomBytes = Math.min(roomBytes, capacity.getBytesBelowCap() - capacity.getCapReserveBytes());
        }
        long keptBytes =
                capacity.isRevokingGrants() ? Math.min(grant.limitBytes, grant.allocatedBytes) : grant.limitBytes;
        long bytes = Math.max(keptBytes, getGuaranteedBytes());
        if (roomBytes >= MIN_STEP_BYTES) {
            bytes = Math.max(bytes, grant.charge.memoryBytes() + roomBytes);
        }
        if (settings.getDirectoryCount() > 0) {
            long unwithheldBytes = Math.max(0, capacity.getUnwithheldDiskBytes());
            bytes = Math.min(bytes, Math.max(keptBytes, grant.allocatedBytes) + unwithheldBytes);
        }
        long quotaRoomBytes = Math.min(quota.getRoomBytes(session), session.getMemoryQuotaRoomBytes(settings));
        bytes = Math.min(
                bytes,
                Math.max(
                        grant.allocatedBytes,
                        session.getGrantedBytes() + Math.min(GrantRequest.MAX_VALUE, quotaRoomBytes)));
        bytes = Math.min(
                bytes,
                grant.allocatedBytes
                        + Math.min(
                                getSmallestQuotaBytes() / QUOTA_DIVISOR,
                                sessions.getTenants().getStepBytes(session.getTenant())));
        return Math.min(bytes, settings.getShortCircuitBytes());
    }

    private long getRoomBytes(Session session, Grant grant) {
        if (areOwnFilesFastest(session.getExpectedBytes())) {
            return capacity.getGrantableDiskBytes(FAST_DISK_DIVISOR);
        }
        // Own files count as unwritten for writeBackNanos, which would shorten the extents of a spill that uses the
        // disks.
        if (session.getStoredBytes().localDisk() > 0) {
            return 0;
        }
        long cachedBytes = getCachedSpillBytes();
        long cacheRoomBytes = session.getExpectedBytes() <= cachedBytes ? cachedBytes - grant.charge.memoryBytes() : 0;
        return Math.max(
                capacity.getGrantableBytes(session.getExpectedBytes()),
                Math.min(cacheRoomBytes, capacity.getGrantableDiskBytes(Capacity.TASK_SPACE_DIVISOR)));
    }

    /**
     * Returns the size up to which a spill is faster in own files, whatever other sessions use. They are written to one disk at
     * a time and read from the page cache, so they take (size - dirtyLimit) / diskRate. The node takes 2 * size / pathRate.
     */
    private long getCachedSpillBytes() {
        if (!mayExceedPool()) {
            return 0;
        }
        double totalDiskRate = (double) context.environment.disk().getWriteBytesPerSecond();
        double pathRate = totalDiskRate + (double) settings.getLinkBytesPerSecond();
        double ratio = pathRate / (totalDiskRate / settings.getDirectoryCount());
        double factor = ratio > 2 ? Math.min(MAX_CACHED_DIRTY_LIMITS, ratio / (ratio - 2)) : MAX_CACHED_DIRTY_LIMITS;
        return ratio < MIN_FAST_PATH_RATIO ? (long) (factor * (double) capacity.getDirtyLimitBytes()) : 0;
    }

    /** The kernel caches own files without regard to a configured cap on the pool. */
    private boolean mayExceedPool() {
        return settings.getDirectoryCount() > 0
                && settings.getMaxPoolBytes() == Long.MAX_VALUE
                && !settings.isTierOrderStrict();
    }

    /**
     * The node gains by using all disks and the link at once, but its path costs CPU time. A long spill, which repays that,
     * must be announced: a merge of both kinds of files is slower than one of either kind. See journal/design/placement-model.md.
     */
    private boolean areOwnFilesFastest(long expectedBytes) {
        if (!mayExceedPool()) {
            return false;
        }
        long diskRate = context.environment.disk().getWriteBytesPerSecond() / settings.getDirectoryCount();
        long linkRate = settings.getLinkBytesPerSecond();
        boolean cpuBound = linkRate / settings.getChunkBytes() >= MIN_CPU_BOUND_CHUNKS_PER_SECOND;
        boolean longSpill = expectedBytes > Durations.getBytesIn(writeBackNanos, diskRate);
        return diskRate / (cpuBound && !longSpill ? 1 : SLOW_LINK_DIVISOR) >= linkRate;
    }

    private long getSmallestQuotaBytes() {
        return Math.min(
                Math.min(settings.getSessionTotalQuotaBytes(), settings.getUserTotalQuotaBytes()),
                Math.min(settings.getSessionMemoryQuotaBytes(), settings.getUserMemoryQuotaBytes()));
    }

    private void applyGrant(Session session, Grant grant) {
        long grantedBytes = Math.max(grant.allocatedBytes, grant.expired ? 0 : grant.limitBytes);
        boolean irrevocable = !grant.expiring && isSilent(grant);
        session.setGrantedBytes(grantedBytes, irrevocable ? 0 : grantedBytes - grant.allocatedBytes);
        // Most sessions never use what they keep for small files.
        long memoryBytes = grant.forSmallFiles ? grant.allocatedBytes : grantedBytes;
        // An idle client whose grant does not expire would withhold that space for ever.
        setWithheldBytes(grant, grant.expiring ? grantedBytes - memoryBytes : 0);
        boolean onDisk = context.getNanos() - grant.lastWriteNanos > writeBackNanos;
        setCharge(
                grant,
                new TaskBytes(
                        memoryBytes,
                        grant.allocatedBytes,
                        memoryBytes - (onDisk ? grant.allocatedBytes : 0),
                        irrevocable ? memoryBytes - grant.allocatedBytes : 0));
    }

    private void setWithheldBytes(Grant grant, long bytes) {
        withheldGrantBytes += bytes - grant.withheldBytes;
        grant.withheldBytes = bytes;
        updateWithheldBytes();
    }

    private void setCharge(Grant grant, TaskBytes charge) {
        if (!charge.equals(grant.charge)) {
            totalBytes = totalBytes.replace(grant.charge, charge);
            grant.charge = charge;
            capacity.setTaskBytes(totalBytes);
        }
    }

    private void removeGrant(Session session) {
        Grant grant = grants.remove(session);
        if (grant != null) {
            session.setGrantedBytes(0, 0);
            setWithheldBytes(grant, 0);
            setCharge(grant, TaskBytes.ZERO);
        }
    }

    private static final class Grant {
        long limitBytes;
        long allocatedBytes;
        long lastWriteNanos = Durations.NEVER;
        long lastReportNanos = Durations.NEVER;

        /** False if the request has no such flag. Only the reply to a report can then reduce the grant. */
        boolean expiring;

        /** Whether the files were measured after the expiry, so that {@link #limitBytes} no longer counts. */
        boolean expired;

        boolean forSmallFiles = true;

        /** The unallocated bytes that {@link #charge} leaves out. */
        long withheldBytes;

        TaskBytes charge = TaskBytes.ZERO;
    }
}
