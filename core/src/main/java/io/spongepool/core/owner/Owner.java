package io.spongepool.core.owner;

import io.spongepool.core.api.GrantService;
import io.spongepool.core.api.Payload;
import io.spongepool.core.api.SpillService;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.log.Snapshot;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.ledger.LeaseRenewer;
import io.spongepool.core.owner.ledger.MovedHolderFinder;
import io.spongepool.core.owner.ledger.RedundancyMonitor;
import io.spongepool.core.owner.ledger.ReserveRequester;
import io.spongepool.core.owner.peer.DeleteBatcher;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.PayloadProber;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.placement.CapacitySweep;
import io.spongepool.core.owner.placement.DestinationSelector;
import io.spongepool.core.owner.placement.PlacementState;
import io.spongepool.core.owner.placement.SessionRanking;
import io.spongepool.core.owner.read.ChunkVerifier;
import io.spongepool.core.owner.read.CleanCopyMover;
import io.spongepool.core.owner.read.CopyReader;
import io.spongepool.core.owner.read.FileReader;
import io.spongepool.core.owner.read.LocalMemberScrubber;
import io.spongepool.core.owner.read.PathVerifier;
import io.spongepool.core.owner.read.RangeDecoder;
import io.spongepool.core.owner.read.RangeFetcher;
import io.spongepool.core.owner.read.ReadAnnouncer;
import io.spongepool.core.owner.read.ReadCache;
import io.spongepool.core.owner.read.Rebuilder;
import io.spongepool.core.owner.read.RepairAnnouncer;
import io.spongepool.core.owner.read.StoredRange;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import io.spongepool.core.owner.session.TotalQuota;
import io.spongepool.core.owner.staging.AppendQueue;
import io.spongepool.core.owner.staging.StagingFlusher;
import io.spongepool.core.owner.tenant.TenantController;
import io.spongepool.core.owner.transfer.Mover;
import io.spongepool.core.owner.transfer.Relocator;
import io.spongepool.core.owner.transfer.Repairer;
import io.spongepool.core.owner.transfer.Restager;
import io.spongepool.core.owner.wait.TransferRecorder;
import io.spongepool.core.owner.wait.WaitTracker;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.DiskOutage;
import io.spongepool.core.pool.RepairReserve;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.Tier;
import io.spongepool.protocol.TierBytes;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The role of a node that keeps its local tasks' files. It wires the state machines and runs them in priority order. */
public final class Owner {
    private static final long STAGING_RETRY_NANOS = 10_000_000;

    /** The holders' answers that show the expected space arrive after the reason to expect it has ended. */
    private static final long EXPECTED_SPACE_NANOS = 2 * Durations.SECOND;

    private final NodeContext context;
    private final Capacity capacity;
    private final Trigger progress;
    private final OwnerIdentity identity;
    private final HolderTable holders;
    private final WorkingSet workingSet;
    private final DeleteBatcher deletes;
    private final CopyLedger ledger;
    private final CleanCopyTable cleanCopies;
    private final LeaseRenewer leases;
    private final MovedHolderFinder holderFinder;
    private final PayloadProber prober;
    private final RedundancyMonitor redundancy;
    private final LocalMemberScrubber scrubber;
    private final PathVerifier pathVerifier;
    private final WaitTracker waits;
    private final SessionRanking ranking;
    private final Mover mover;
    private final CapacitySweep sweep;
    private final StagingFlusher flusher;
    private final AppendQueue appends;
    private final ReadCache cache;
    private final FileReader reader;
    private final Discarder discarder;
    private final Relocator relocator;
    private final Repairer repairer;
    private final CleanCopyMover cleanCopyMover;
    private final DiskOutage diskOutage;
    private final SessionTable sessions;
    private final OwnerRecovery recovery;
    private final SpillService frontend;
    private final GrantTable grants;
    private final TenantController tenants;
    private TierBytes lastPlacedBytes = TierBytes.ZERO;
    private TierBytes placementRates = TierBytes.ZERO;
    private long lastRateNanos;
    private long lastSpaceExpectedNanos = Durations.NEVER;

    public Owner(
            NodeContext context,
            Capacity capacity,
            RepairReserve repairReserve,
            RequestTable requests,
            Membership membership) {
        this.context = context;
        diskOutage = new DiskOutage(context, capacity);
        this.capacity = capacity;
        progress = new Trigger(context.environment.scheduler(), this::makeProgress);
        identity = new OwnerIdentity(context.environment.random());
        holders = new HolderTable(context, requests, progress);
        workingSet = new WorkingSet(context, capacity, holders, membership);
        membership.setSampleListener(workingSet::onSample);
        deletes = new DeleteBatcher(context, holders, identity);
        ledger = new CopyLedger(context, capacity, holders, deletes, progress);
        cleanCopies = new CleanCopyTable(context, holders, workingSet, identity, deletes);
        leases = new LeaseRenewer(context, holders, identity, ledger, deletes);
        holderFinder = new MovedHolderFinder(context, holders, membership);
        prober = new PayloadProber(context, holders, identity);
        sessions = new SessionTable(context, this::releaseFile);
        redundancy = new RedundancyMonitor(
                context,
                new ReserveRequester(context, capacity, repairReserve, holders, identity),
                holders,
                identity,
                ledger,
                prober,
                sessions);
        waits = new WaitTracker(context, sessions, holders, capacity.getWriteQueue());
        TransferRecorder transfers = waits.getTransfers();
        ranking = new SessionRanking(context, identity, sessions, workingSet);
        DestinationSelector selector = new DestinationSelector(context, capacity, workingSet, ranking, transfers);
        mover = new Mover(
                context, capacity, holders, identity, ledger, cleanCopies, deletes, selector, transfers, progress);
        sweep = new CapacitySweep(context, membership, requests, holders, workingSet, selector, this::onClusterFull);
        flusher = new StagingFlusher(
                context,
                ledger,
                workingSet,
                mover,
                new PlacementState(context, capacity, ledger, cleanCopies, selector, mover::countWaitingPlacements),
                progress);
        tenants = new TenantController(context, capacity, membership, sessions, identity, workingSet, cleanCopies);
        TotalQuota quota = new TotalQuota(context, sessions);
        grants = new GrantTable(context, capacity, sessions, quota);
        appends = new AppendQueue(context, ledger, flusher, quota, progress);
        cache = new ReadCache(context.settings.getReadBufferBytes());
        CopyReader copyReader = new CopyReader(context, holders, identity, ledger, cleanCopies, prober, transfers);
        ChunkVerifier verifier = new ChunkVerifier(context, identity);
        Rebuilder rebuilder = new Rebuilder(context, holders, ledger, copyReader, verifier);
        scrubber = new LocalMemberScrubber(context, ledger, rebuilder);
        pathVerifier = new PathVerifier(context, holders, rebuilder);
        prober.setVerificationListener(pathVerifier::startReadsIfDue);
        RangeFetcher fetcher = new RangeFetcher(context, holders, ledger, copyReader, rebuilder, transfers);
        RangeDecoder decoder = new RangeDecoder(context, identity, fetcher, transfers, this::onRangeRead);
        Restager restager = new Restager(context, ledger, decoder, flusher::onStaged);
        relocator = new Relocator(context, holders, ledger, selector, sweep, fetcher, mover, restager, progress);
        cleanCopyMover = new CleanCopyMover(cleanCopies, copyReader);
        repairer = new Repairer(
                context,
                repairReserve,
                holders,
                ledger,
                rebuilder,
                relocator,
                verifier,
                new RepairAnnouncer(context, identity, cleanCopies, rebuilder));
        reader = new FileReader(context, cache, decoder, new ReadAnnouncer(context, identity, cleanCopies, rebuilder));
        recovery = new OwnerRecovery(context, identity, sessions, ledger);
        discarder = new Discarder(context, ledger, cleanCopies, mover, flusher);
        frontend = new SpillFrontend(context, sessions, appends, reader, discarder, waits, this::releaseFile);
        capacity.getWriteQueue().setProgressListener(() -> {
            if (ledger.getStagedBytes().get() > 0) {
                progress.request();
            }
        });
        capacity.addWriteBackFailureListener(this::onWriteBackFailure);
    }

    public SpillService getSpillService() {
        return frontend;
    }

    /** Frees staging slots as for a blocked append, and runs {@code retry} after {@link #STAGING_RETRY_NANOS}. */
    public void flushStaging(Runnable retry) {
        flusher.flushStaging(true);
        context.schedule(STAGING_RETRY_NANOS, retry);
    }

    /** Returns whether staged chunks of the session are being placed, or wait for that. */
    public boolean hasBacklog(SessionId id) {
        Session session = sessions.find(id);
        return session != null
                && (session.getFlushingBytes().get() > 0
                        || !session.getFlushableFiles().isEmpty());
    }

    public void onCleanCopiesLost(PeerMessage.CleanCopiesLost report) {
        cleanCopies.onCopiesLost(report);
    }

    public TenantController getTenants() {
        return tenants;
    }

    public void assignTenant(SessionId id, String tenant) {
        sessions.assignTenant(id, tenant);
    }

    public GrantService getGrantService() {
        return grants;
    }

    public void replay(LogRecord record) {
        recovery.replay(record);
    }

    public void finishRecovery() {
        recovery.restoreChunks();
    }

    public Snapshot createSnapshot() {
        return new OwnerSnapshot(identity, sessions.getSessions());
    }

    /** Reaps the sessions that died while the node was down, before any lease is renewed, and resumes the others. */
    public void start() {
        sessions.reapDeadSessions(true);
        for (Session session : sessions.getSessions()) {
            for (OwnedFile file : session.getFiles().values()) {
                flusher.onStaged(file);
                file.releaseIdleState();
            }
        }
    }

    public void onTick() {
        sessions.onTick();
        grants.onTick();
        tenants.onTick();
        holders.onTick();
        workingSet.onTick();
        ranking.onTick();
        holderFinder.onTick();
        leases.onTick();
        cleanCopies.onTick();
        reader.onTick();
        discarder.onTick(redundancy.getDegradedStripeCount() > 0 || context.metrics.get(Metric.UNREADABLE_BYTES) > 0);
        prober.onTick();
        pathVerifier.onTick();
        scrubber.onTick();
        redundancy.onTick();
        repairer.onTick();
        cleanCopyMover.onTick();
        diskOutage.onTick();
        updatePlacementRates();
        waits.onTick();
        reserveDisksForTasks();
        makeProgress();
    }

    public void onEvict(NodeInfo sender, PeerMessage.Evict evict) {
        if (evict.ownerId() == identity.getOwnerId()) {
            if (evict.sequences().isEmpty()) {
                holders.getOrCreate(sender).getLease().requestReconciliation();
            }
            discarder.expediteDiscards();
            relocator.onEvict(holders.getOrCreate(sender), evict.sequences());
        }
    }

    public void onDisconnect(String address) {
        holders.onDisconnect(address);
    }

    public int closeContainerSessions(String containerId) {
        return sessions.reapSessions(
                session -> !containerId.isEmpty()
                        && session.getDescriptor().containerId().equals(containerId),
                "its container has stopped");
    }

    public void endSession(SessionId id, String requester) {
        sessions.reapSessions(
                session -> session.getDescriptor().id().equals(id), "an administrator on " + requester + " ended it");
    }

    /** Returns the sessions in descending order of size. */
    public List<SessionStatus> listSessions() {
        return sessions.getSessions().stream()
                .map(session -> waits.addActivity(session, session.getStatus()))
                .sorted(Comparator.comparingLong(status -> -status.storedBytes().getTotal()))
                .toList();
    }

    public boolean hasSessions() {
        return !sessions.getSessions().isEmpty();
    }

    public TierBytes getPlacedBytes() {
        return ledger.getPlacedBytes().plus(Tier.LOCAL_MEMORY, context.metrics.get(Metric.SHORT_CIRCUIT_BYTES_TOTAL));
    }

    public TierBytes getPlacementRates() {
        return placementRates;
    }

    public WaitTracker getWaits() {
        return waits;
    }

    public RedundancyMonitor getRedundancy() {
        return redundancy;
    }

    public LocalMemberScrubber getScrubber() {
        return scrubber;
    }

    public void updateGauges() {
        context.metrics.set(Metric.SESSIONS, sessions.getSessions().size());
        context.metrics.set(
                Metric.FILES,
                sessions.getSessions().stream()
                        .mapToLong(session -> session.getStatus().fileCount())
                        .sum());
        context.metrics.set(Metric.STAGING_BYTES, ledger.getStagedBytes().get());
        context.metrics.set(Metric.STAGING_LIMIT_BYTES, context.settings.getStagingBytes());
        context.metrics.set(Metric.READ_BUFFER_BYTES, cache.getUsedBytes());
        holders.updateGauges();
        redundancy.scanStripes();
    }

    private void makeProgress() {
        relocator.startEvictions();
        mover.dispatchWaitingMoves();
        appends.admitAppends();
        tenants.checkSteps();
        flusher.flushStaging(appends.isBlocked());
        if (flusher.getUnplaceableSlotBytes() > 0 && discarder.expediteDiscards()) {
            flusher.flushStaging(appends.isBlocked());
        }
        waits.setBlockedSessions(appends.getBlockedSessions(), flusher.getUnplaceableSlotBytes() > 0);
        repairer.startRepairs();
        sweep.setBlockedSlotBytes(appends.isBlocked() ? flusher.getUnplaceableSlotBytes() : 0);
    }

    /** Keeps other owners off the disks while local tasks wait for them, or have much to read back from them. */
    private void reserveDisksForTasks() {
        long diskBytes = 0;
        for (Session session : sessions.getSessions()) {
            diskBytes += session.getBytesToRead().localDisk();
        }
        boolean waiting = capacity.getWriteQueue().getPendingBytes(true) > 0
                && capacity.getWriteQueue().getBurstBytes(false) < 0;
        if (waiting
                || diskBytes
                        > Durations.getBytesIn(
                                context.settings.getBackingTime().toNanos() / 8,
                                context.environment.disk().getWriteBytesPerSecond())) {
            capacity.recordDiskSaturation();
        }
    }

    private void onRangeRead(StoredRange range, Payload data) {
        repairer.onRangeRead(range, data);
    }

    private void onWriteBackFailure(Set<Long> addresses) {
        for (Session session : sessions.getSessions()) {
            session.getFiles()
                    .values()
                    .forEach(file -> file.forEachChunk(chunk -> ledger.onWriteBackFailure(chunk, addresses)));
        }
    }

    private void onClusterFull(int slotBytes, int memberCount, boolean remoteSpaceExpected) {
        // Space may have been freed during the sweep.
        makeProgress();
        if (flusher.getUnplaceableSlotBytes() < slotBytes) {
            return;
        }
        String reason = "No tier has room for a chunk of " + slotBytes
                + " bytes with its parity, on this node or on the " + memberCount + " other nodes that answered";
        if (remoteSpaceExpected
                || capacity.isSpaceReserved()
                || deletes.hasUnansweredDeletes()
                || diskOutage.isRecoveryExpected()) {
            lastSpaceExpectedNanos = context.getRunningNanos();
        }
        if (context.getRunningNanos() - lastSpaceExpectedNanos < EXPECTED_SPACE_NANOS) {
            appends.refuseOverdueAppends(reason);
        } else {
            appends.refuseBlockedAppends(reason);
        }
    }

    /** Frees a file whose deletion is logged. */
    private void releaseFile(OwnedFile file) {
        file.setState(OwnedFile.State.DELETED);
        flusher.onDeleted(file);
        for (Chunk chunk : file.getChunks()) {
            // The parity of an uncommitted stripe is reachable only through its data chunks.
            if (chunk.getStripe() != null) {
                cancelMove(chunk.getStripe().getParity());
            }
            cancelMove(chunk);
        }
        file.forEachChunk(ledger::deleteChunk);
        cleanCopies.forgetFile(file);
        reader.forgetFile(file);
        progress.request();
    }

    private void cancelMove(Chunk chunk) {
        if (chunk.getMove() != null) {
            mover.cancelMove(chunk, chunk.getFile().createDeletedFailure());
        }
    }

    private void updatePlacementRates() {
        long elapsedNanos = context.getRunningNanos() - lastRateNanos;
        if (elapsedNanos >= Durations.SECOND) {
            TierBytes placedBytes = getPlacedBytes();
            placementRates = TierBytes.from(tier -> (long)
                    ((double) (placedBytes.get(tier) - lastPlacedBytes.get(tier)) * Durations.SECOND / elapsedNanos));
            lastPlacedBytes = placedBytes;
            lastRateNanos = context.getRunningNanos();
        }
    }
}
