package io.spongepool.core.owner;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Capacity;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.TierBytes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Accounts for every copy of this owner's chunks, commits new locations and frees old ones. */
final class CopyLedger {
    /** The deletes of many small files then share messages. */
    private static final long DELETE_INTERVAL_NANOS = 10 * Durations.MILLISECOND;

    final ByteCounter stagedBytes = new ByteCounter("staging");

    /** Stripe members whose copy is missing or corrupt. */
    final Set<Chunk> damagedChunks = new LinkedHashSet<>();

    /** The chunks in the local memory tier, oldest first. */
    final Set<Chunk> localMemoryChunks = new LinkedHashSet<>();

    private final NodeContext context;
    private final Capacity capacity;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private final Trigger progress;

    private final List<RemoteHolder> holdersWithDeletes = new ArrayList<>();
    private final Set<Session> stagingSessions = new LinkedHashSet<>();
    private TierBytes placedBytes = TierBytes.ZERO;
    private int unansweredDeleteCount;
    private long lastDeleteNanos = Durations.NEVER;

    CopyLedger(NodeContext context, Capacity capacity, HolderTable holders, OwnerIdentity identity, Trigger progress) {
        this.context = context;
        this.capacity = capacity;
        this.holders = holders;
        this.identity = identity;
        this.progress = progress;
    }

    TierBytes getPlacedBytes() {
        return placedBytes;
    }

    /** Returns the sessions that occupy staging. */
    Set<Session> getStagingSessions() {
        return stagingSessions;
    }

    long getStagingShareBytes() {
        return context.settings.getStagingBytes() / Math.max(1, stagingSessions.size());
    }

    void chargeStaging(Session session, long delta) {
        stagedBytes.add(delta);
        session.stagedBytes.add(delta);
        if (session.stagedBytes.get() > 0) {
            stagingSessions.add(session);
        } else {
            stagingSessions.remove(session);
        }
    }

    /** Counts a copy at {@code location}, from the start of its write. The address is not used. */
    void reserveCopy(Chunk chunk, Location location) {
        chargeCopy(chunk, location, 1);
    }

    void unreserveCopy(Chunk chunk, Location location) {
        chargeCopy(chunk, location, -1);
        progress.request();
    }

    /**
     * The second half of every move: switches {@code chunks} to their reserved {@code destinations}, logs that as one
     * record, and only then frees the sources.
     */
    void commitLocations(List<Chunk> chunks, List<Location> destinations, Supplier<LogRecord> recordFactory) {
        List<Location> sources = new ArrayList<>(chunks.size());
        for (int index = 0; index < chunks.size(); index++) {
            sources.add(switchLocation(chunks.get(index), destinations.get(index)));
        }
        context.appendRecord(recordFactory.get());
        for (int index = 0; index < chunks.size(); index++) {
            freeCopy(chunks.get(index), sources.get(index));
        }
    }

    /** Changes the tier of a copy that stays: from staging to local memory, or after its holder evicted it to disk. */
    void commitInPlace(Chunk chunk, Location destination) {
        reserveCopy(chunk, destination);
        unreserveCopy(chunk, switchLocation(chunk, destination));
        context.appendRecord(chunk.file.toRecord(List.of(chunk)));
    }

    /** Adds a chunk to the indexes of its committed location. */
    void registerChunk(Chunk chunk) {
        if (chunk.location instanceof Location.Remote remote) {
            RemoteHolder holder = holders.getOrCreate(remote.holder());
            holder.copies.put(remote.sequence(), chunk);
            holder.unresolvedSequences.remove(remote.sequence());
        } else if (chunk.location instanceof Location.LocalMemory) {
            localMemoryChunks.add(chunk);
        }
    }

    /** Frees the committed copy of a chunk whose file is deleted. */
    void deleteChunk(Chunk chunk) {
        unregisterChunk(chunk);
        freeCopy(chunk, chunk.location);
        chunk.clearLocation();
    }

    /** Frees a reserved copy that is not, or is no longer, the chunk's location. */
    void freeCopy(Chunk chunk, Location location) {
        unreserveCopy(chunk, location);
        if (location instanceof Location.MemorySlot slot) {
            context.environment.localMemory().free(slot.address(), slot.capacity());
        } else if (location instanceof Location.LocalDisk slot) {
            context.environment.disk().free(slot.address(), chunk.getSlotBytes());
        } else if (location instanceof Location.Remote remote) {
            deleteRemoteCopy(holders.getOrCreate(remote.holder()), remote.sequence());
        }
    }

    void deleteRemoteCopy(RemoteHolder holder, long sequence) {
        holder.unresolvedSequences.remove(sequence);
        holder.unreconciled = true;
        if (holdersWithDeletes.isEmpty()) {
            context.schedule(
                    Math.max(0, lastDeleteNanos + DELETE_INTERVAL_NANOS - context.getNanos()), this::sendDeletes);
        }
        if (holder.pendingDeletes.isEmpty()) {
            holdersWithDeletes.add(holder);
        }
        holder.pendingDeletes.add(sequence);
    }

    /** Marks a chunk for repair, unless it has moved away from {@code location} in the meantime. */
    void markDamaged(Chunk chunk, Location location) {
        if (chunk.stripe != null
                && !chunk.file.isDeleted()
                && !(location instanceof Location.Staged)
                && chunk.location.equals(location)) {
            chunk.damaged = true;
            damagedChunks.add(chunk);
        }
    }

    void markCorrupt(Chunk chunk, Location location) {
        if (!chunk.damaged) {
            context.metrics.increment(Metric.CORRUPT_CHUNKS_TOTAL);
            context.environment
                    .eventLog()
                    .warn("Chunk " + chunk.index + " of file " + chunk.file.id + " is corrupt at " + location);
        }
        markDamaged(chunk, location);
    }

    /** Returns whether space that this owner has freed may be missing from the holders' loads. */
    boolean hasUnansweredDeletes() {
        return unansweredDeleteCount > 0 || !holdersWithDeletes.isEmpty();
    }

    private Location switchLocation(Chunk chunk, Location destination) {
        Location source = chunk.location;
        if (source instanceof Location.Staged) {
            placedBytes = placedBytes.plus(destination.tier(), chunk.length);
        }
        unregisterChunk(chunk);
        chunk.update(chunk.length, destination);
        registerChunk(chunk);
        return source;
    }

    private void unregisterChunk(Chunk chunk) {
        if (chunk.damaged) {
            chunk.damaged = false;
            damagedChunks.remove(chunk);
        }
        if (chunk.location instanceof Location.Remote remote) {
            holders.getOrCreate(remote.holder()).copies.remove(remote.sequence());
        } else if (chunk.location instanceof Location.LocalMemory) {
            localMemoryChunks.remove(chunk);
        }
    }

    private void chargeCopy(Chunk chunk, Location location, long sign) {
        Session session = chunk.file.session;
        if (location instanceof Location.Staged slot) {
            chargeStaging(session, sign * slot.capacity());
        } else if (location instanceof Location.LocalMemory slot) {
            capacity.localMemory.add(sign * slot.capacity());
            session.chargeMemory(sign * slot.capacity());
        } else if (location instanceof Location.Remote remote && remote.inMemory()) {
            session.chargeMemory(sign * chunk.getSlotBytes());
            capacity.backing.add(remote.ownerBacked() ? sign * chunk.getSlotBytes() : 0);
        }
    }

    private void sendDeletes() {
        lastDeleteNanos = context.getNanos();
        for (RemoteHolder holder : holdersWithDeletes) {
            List<Long> sequences = holder.pendingDeletes;
            for (int start = 0; start < sequences.size(); start += PeerMessage.MAX_SEQUENCE_COUNT) {
                List<Long> batch = List.copyOf(
                        sequences.subList(start, Math.min(sequences.size(), start + PeerMessage.MAX_SEQUENCE_COUNT)));
                unansweredDeleteCount++;
                // Reconciliation makes up for a lost delete.
                holders.sendRequest(
                        holder,
                        id -> new PeerMessage.Delete(id, identity.getOwnerId(), batch),
                        RequestTable.DATA_TIMEOUT_NANOS,
                        reply -> unansweredDeleteCount--);
            }
            sequences.clear();
        }
        holdersWithDeletes.clear();
    }
}
