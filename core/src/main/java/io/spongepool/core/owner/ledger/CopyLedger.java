package io.spongepool.core.owner.ledger;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.MetadataBudget;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.membership.Membership;
import io.spongepool.core.owner.peer.DeleteBatcher;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.TierBytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accounts for every copy of this owner's chunks, commits new locations and frees old ones. */
public final class CopyLedger {

    private final ByteCounter stagedBytes = new ByteCounter("staging");

    /** Stripe members whose copy is missing or corrupt. */
    private final Set<Chunk> damagedChunks = new LinkedHashSet<>();

    /** Chunks without parity whose copy is gone or could not be read. */
    private final Set<Chunk> unprotectedFailures = new LinkedHashSet<>();
    /** Chunks without parity that release 0.1.0 left on tmpfs. They are placed again, a stripe at a time. */
    private final Set<Chunk> unstagedChunks = new LinkedHashSet<>();

    private final List<Chunk> restagedChunks = new ArrayList<>();
    /** Other local chunks that must move: stripe members on tmpfs, and chunks that their disk has refused or has no room for. */
    private final Set<Chunk> misplacedChunks = new LinkedHashSet<>();

    /** Stripe members on this node's disks. */
    private final Set<Chunk> localMembers = new LinkedHashSet<>();

    private final Set<Chunk> colocatedChunks = new LinkedHashSet<>();
    private final Set<Stripe> rackSharingStripes = new LinkedHashSet<>();

    private final NodeContext context;
    private final Capacity capacity;
    private final HolderTable holders;
    private final DeleteBatcher deletes;
    private final Trigger progress;

    private final Set<Session> stagingSessions = new LinkedHashSet<>();
    private TierBytes placedBytes = TierBytes.ZERO;
    private long addressChangeNanos = Durations.NEVER;

    public CopyLedger(
            NodeContext context, Capacity capacity, HolderTable holders, DeleteBatcher deletes, Trigger progress) {
        this.context = context;
        this.capacity = capacity;
        this.holders = holders;
        this.deletes = deletes;
        this.progress = progress;
        context.machines.setChangeListener(this::findColocatedChunks);
    }

    public ByteCounter getStagedBytes() {
        return stagedBytes;
    }

    public Set<Chunk> getDamagedChunks() {
        return damagedChunks;
    }

    /** Returns the chunks for which {@link #isLost} may hold. */
    Set<Chunk> getUnprotectedFailures() {
        return unprotectedFailures;
    }

    /** Returns whether {@code chunk} has no parity and no readable copy. A disk that returns ends that. */
    boolean isLost(Chunk chunk) {
        return unprotectedFailures.contains(chunk)
                && (!(chunk.getLocation() instanceof Location.LocalDisk slot)
                        || context.environment.disk().isInFailedDirectory(slot.address()));
    }

    /** Call it once {@code chunk} is readable again, so that a later hang does not count as its loss. */
    void clearUnprotectedFailure(Chunk chunk) {
        unprotectedFailures.remove(chunk);
    }

    public Set<Chunk> getMisplacedChunks() {
        return misplacedChunks;
    }

    public Set<Chunk> getLocalMembers() {
        return localMembers;
    }

    public TierBytes getPlacedBytes() {
        return placedBytes;
    }

    /** Returns the sessions that occupy staging. */
    public Set<Session> getStagingSessions() {
        return stagingSessions;
    }

    public long getStagingShareBytes() {
        return context.settings.getStagingBytes() / Math.max(1, stagingSessions.size());
    }

    public void chargeStaging(Session session, long delta) {
        stagedBytes.add(delta);
        session.getStagedBytes().add(delta);
        if (session.getStagedBytes().get() > 0) {
            stagingSessions.add(session);
        } else {
            stagingSessions.remove(session);
        }
    }

    /** Counts a copy at {@code location}, from the start of its write. The address is not used. */
    public void reserveCopy(Chunk chunk, Location location) {
        chargeCopy(chunk, location, chunk.getSlotBytes(), 1);
    }

    public void reserveCopy(Move move, Location location) {
        chargeCopy(move.getChunk(), location, move.getSlotBytes(), 1);
    }

    public void unreserveCopy(Move move, Location location) {
        unreserveCopy(move.getChunk(), location, move.getSlotBytes());
    }

    private void unreserveCopy(Chunk chunk, Location location, int slotBytes) {
        chargeCopy(chunk, location, slotBytes, -1);
        progress.request();
    }

    /**
     * The second half of every move: switches {@code chunks} to their reserved {@code destinations}, logs that as one
     * record, and only then frees the sources.
     */
    public void commitLocations(List<Chunk> chunks, List<Location> destinations, Supplier<LogRecord> recordFactory) {
        List<Location> sources = new ArrayList<>(chunks.size());
        for (int index = 0; index < chunks.size(); index++) {
            sources.add(switchLocation(chunks.get(index), destinations.get(index)));
        }
        context.appendRecord(recordFactory.get());
        for (int index = 0; index < chunks.size(); index++) {
            freeCopy(chunks.get(index), sources.get(index), chunks.get(index).getSlotBytes());
        }
    }

    /** Changes the tier of a copy that stays at its address, as after an eviction. */
    public void commitInPlace(Chunk chunk, Location destination) {
        Location source = chunk.getLocation();
        reserveCopy(chunk, destination);
        chunk.update(chunk.getLength(), destination);
        unreserveCopy(chunk, source, chunk.getSlotBytes());
        context.appendRecord(chunk.getFile().toRecord(List.of(chunk)));
    }

    /** Records that the holder of {@code chunk} now has the identity in {@code location}. */
    void changeHolder(Chunk chunk, Location.Remote location) {
        if (chunk.getLocation() instanceof Location.Remote previous
                && !previous.holder().address().equals(location.holder().address())) {
            addressChangeNanos = context.getRunningNanos();
        }
        unregisterChunk(chunk);
        commitInPlace(chunk, location);
        registerChunk(chunk);
    }

    /**
     * Returns whether a holder has just returned under another address. Others may be exchanging addresses too, so a copy
     * that is missing at its recorded address may be on a node that has yet to restart.
     */
    public boolean hasRecentAddressChange() {
        return context.getRunningNanos() - addressChangeNanos < Membership.RESTART_NANOS;
    }

    /** Returns the chunks that must move because another member of their stripe is on their machine. */
    public Set<Chunk> getColocatedChunks() {
        return colocatedChunks;
    }

    /** Returns the stripes that have several members in a rack other than this node's. */
    public Set<Stripe> getRackSharingStripes() {
        return rackSharingStripes;
    }

    /** Moves the next of {@link #unstagedChunks} to staging, in place. Returns null if none is due. */
    public @Nullable Chunk restageNextChunk() {
        if (unstagedChunks.isEmpty()) {
            return null;
        }
        // They are on tmpfs already, so they may exceed the limit of staging, which busy tasks keep full.
        restagedChunks.removeIf(chunk -> !(chunk.getLocation() instanceof Location.Staged));
        if (restagedChunks.size() >= context.settings.getStripeWidth()) {
            return null;
        }
        Chunk chunk = unstagedChunks.iterator().next();
        unstagedChunks.remove(chunk);
        restagedChunks.add(chunk);
        Location.MemorySlot slot = (Location.MemorySlot) chunk.getLocation();
        commitInPlace(chunk, new Location.Staged(slot.address(), slot.capacity()));
        return chunk;
    }

    /** Adds a chunk to the indexes of its committed location. */
    public void registerChunk(Chunk chunk) {
        updateColocatedChunks(chunk);
        Stripe stripe = chunk.getStripe();
        if (stripe != null
                && !stripe.listRackSharingMembers(context.self.rack()).isEmpty()) {
            rackSharingStripes.add(stripe);
        }
        if (stripe != null && chunk.getLocation() instanceof Location.LocalDisk) {
            localMembers.add(chunk);
        }
        if (chunk.getLocation() instanceof Location.Remote remote) {
            holders.getOrCreate(remote.holder()).getLease().addCopy(remote.sequence(), chunk);
        } else if (chunk.getLocation() instanceof Location.LocalMemory) {
            (chunk.getStripe() == null ? unstagedChunks : misplacedChunks).add(chunk);
        } else if (chunk.getLocation() instanceof Location.LocalDisk slot && slot.cached()) {
            capacity.getLocalMemory().addSlot(slot.address(), chunk.getSlotBytes(), () -> {
                chunk.getFile().getSession().recordLocalEviction(chunk.getLength());
                commitInPlace(chunk, new Location.LocalDisk(slot.address(), false));
            });
        }
    }

    /** A stripe can predate the reply that shows two of its holders to share a kernel. One of the two members must move. */
    private void findColocatedChunks() {
        colocatedChunks.removeIf(
                chunk -> chunk.getStripe() == null || !chunk.getStripe().sharesMachine(chunk, context.machines));
        Set<String> seenMachines = new HashSet<>();
        for (RemoteHolder holder : holders.getHolders()) {
            if (!seenMachines.add(context.machines.resolveMachineId(holder.getNode()))) {
                holder.getLease().getCopies().values().forEach(this::updateColocatedChunks);
            }
        }
    }

    private void updateColocatedChunks(Chunk chunk) {
        Stripe stripe = chunk.getStripe();
        if (stripe != null && stripe.sharesMachine(chunk, context.machines)) {
            colocatedChunks.add(chunk);
        } else if (stripe != null && !colocatedChunks.isEmpty()) {
            stripe.getMembers().stream()
                    .filter(member -> !stripe.sharesMachine(member, context.machines))
                    .forEach(colocatedChunks::remove);
        }
    }

    /** Frees the committed copy of a chunk whose file is deleted. */
    public void deleteChunk(Chunk chunk) {
        unregisterChunk(chunk);
        freeCopy(chunk, chunk.getLocation(), chunk.getSlotBytes());
        chunk.clearLocation();
    }

    /** Logs as one record that {@code chunks}, which are of one file, are discarded, and only then frees their copies. */
    public void discardChunks(List<Chunk> chunks) {
        OwnedFile file = chunks.get(0).getFile();
        List<Location> sources = chunks.stream().map(Chunk::getLocation).toList();
        for (Chunk chunk : chunks) {
            unregisterChunk(chunk);
            chunk.clearLocation();
            file.recordDiscard(chunk);
        }
        context.appendRecord(file.toRecord(chunks));
        for (int index = 0; index < chunks.size(); index++) {
            freeCopy(chunks.get(index), sources.get(index), chunks.get(index).getSlotBytes());
        }
    }

    /** Frees a reserved copy that {@code move} will not commit. */
    public void freeCopy(Move move, Location location) {
        freeCopy(move.getChunk(), location, move.getSlotBytes());
    }

    private void freeCopy(Chunk chunk, Location location, int slotBytes) {
        unreserveCopy(chunk, location, slotBytes);
        if (location instanceof Location.MemorySlot slot) {
            context.environment.localMemory().free(slot.address(), slot.capacity());
        } else if (location instanceof Location.LocalDisk slot) {
            context.environment.disk().free(slot.address(), slotBytes);
        } else if (location instanceof Location.Remote remote) {
            deletes.deleteCopy(holders.getOrCreate(remote.holder()), remote.sequence());
        }
    }

    /** Marks a chunk for repair, unless it has moved away from {@code location} in the meantime. */
    public void markDamaged(Chunk chunk, Location location) {
        if (chunk.isDeleted()
                || location instanceof Location.Staged
                || !chunk.getLocation().equals(location)) {
            return;
        }
        if (chunk.getStripe() != null) {
            chunk.setDamaged(true);
            damagedChunks.add(chunk);
        } else if (location instanceof Location.Missing || location instanceof Location.LocalDisk) {
            unprotectedFailures.add(chunk);
        }
    }

    /** Schedules a move of {@code chunk} if it is in one of the local slots that their disk has refused. */
    public void onWriteBackFailure(Chunk chunk, Set<Long> addresses) {
        if (chunk.getLocation() instanceof Location.LocalDisk slot && addresses.contains(slot.address())) {
            misplacedChunks.add(chunk);
            progress.request();
        }
    }

    public void markCorrupt(Chunk chunk, Location location) {
        if (!chunk.isDamaged()) {
            context.metrics.increment(Metric.CORRUPT_CHUNKS_TOTAL);
            context.environment
                    .eventLog()
                    .warn("Chunk " + chunk.getIndex() + " of file "
                            + chunk.getFile().getId() + " is corrupt at " + location);
        }
        if (location instanceof Location.Remote remote) {
            holders.getOrCreate(remote.holder()).getPathIntegrity().recordMismatch(context.getNanos());
        }
        markDamaged(chunk, location);
    }

    private Location switchLocation(Chunk chunk, Location destination) {
        Location source = chunk.getLocation();
        if (source instanceof Location.Staged) {
            placedBytes = placedBytes.plus(destination.tier(), chunk.getLength());
        }
        unregisterChunk(chunk);
        chunk.update(chunk.getLength(), destination);
        registerChunk(chunk);
        return source;
    }

    private void unregisterChunk(Chunk chunk) {
        if (chunk.isDamaged()) {
            chunk.setDamaged(false);
            damagedChunks.remove(chunk);
        }
        if (chunk.getLocation() instanceof Location.Remote remote) {
            holders.getOrCreate(remote.holder()).getLease().removeCopy(remote.sequence());
        } else if (chunk.getLocation() instanceof Location.LocalDisk slot) {
            capacity.getLocalMemory().removeSlot(slot.address());
            localMembers.remove(chunk);
        }
        unprotectedFailures.remove(chunk);
        misplacedChunks.remove(chunk);
        unstagedChunks.remove(chunk);
        colocatedChunks.remove(chunk);
        rackSharingStripes.remove(chunk.getStripe());
    }

    private void chargeCopy(Chunk chunk, Location location, int slotBytes, long sign) {
        Session session = chunk.getFile().getSession();
        if (location instanceof Location.Staged slot) {
            chargeStaging(session, sign * slot.capacity());
        } else if (location instanceof Location.LocalDisk slot && slot.cached()) {
            capacity.getLocalMemory().chargeBytes(sign * slotBytes);
            session.chargeMetadata(sign * MetadataBudget.CACHED_CHUNK_BYTES);
            session.chargeMemory(sign * slotBytes);
        } else if (location instanceof Location.Remote remote && remote.inMemory()) {
            session.chargeMemory(sign * slotBytes);
        }
    }
}
