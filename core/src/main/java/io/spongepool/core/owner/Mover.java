package io.spongepool.core.owner;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Capacity;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.PeerMessage.PutResult;
import io.spongepool.core.message.PeerMessage.PutTarget;
import io.spongepool.core.status.Metric;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one move operation, for placement, eviction, repair and drain: copies a chunk to a destination, tries another if
 * that one refuses or is slow, and commits when the caller says so.
 */
final class Mover {
    private static final long BUSY_BACKOFF_NANOS = 50 * Durations.MILLISECOND;

    private final NodeContext context;
    private final Capacity capacity;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private final CopyLedger ledger;
    private final DestinationSelector selector;
    private final Trigger progress;
    private final Set<Move> waitingMoves = new LinkedHashSet<>();

    Mover(
            NodeContext context,
            Capacity capacity,
            HolderTable holders,
            OwnerIdentity identity,
            CopyLedger ledger,
            DestinationSelector selector,
            Trigger progress) {
        this.context = context;
        this.capacity = capacity;
        this.holders = holders;
        this.identity = identity;
        this.ledger = ledger;
        this.selector = selector;
        this.progress = progress;
    }

    /** Starts copying {@code data}, the verified bytes of {@code chunk}. The callback runs in a later task. */
    void startMove(Chunk chunk, Move.Purpose purpose, Payload data, Callback<Move> callback) {
        chunk.move = new Move(chunk, purpose, data, callback);
        waitingMoves.add(chunk.move);
        progress.request();
    }

    /** Atomically commits the stored moves of {@code chunks}. */
    void commitMoves(List<Chunk> chunks, Supplier<LogRecord> recordFactory) {
        List<Location> destinations = new ArrayList<>(chunks.size());
        for (Chunk chunk : chunks) {
            Move move = requireNonNull(chunk.move);
            if (move.state != Move.State.STORED) {
                throw new IllegalStateException("Cannot commit a move in state " + move.state);
            }
            destinations.add(move.destination);
            move.state = Move.State.FINISHED;
            chunk.move = null;
        }
        ledger.commitLocations(chunks, destinations, recordFactory);
    }

    /** Copies and commits a single chunk. */
    void moveChunk(Chunk chunk, Move.Purpose purpose, Payload data, Callback<Move> callback) {
        if (chunk.file.isDeleted()) {
            data.release();
            callback.onFailure(chunk.file.createDeletedFailure());
            return;
        }
        startMove(
                chunk,
                purpose,
                data,
                Callback.of(
                        move -> {
                            commitMoves(List.of(chunk), () -> chunk.file.toRecord(List.of(chunk)));
                            callback.onSuccess(move);
                        },
                        callback::onFailure));
    }

    /** Ends the chunk's move, if any, and frees its copy. A move that was still copying reports {@code reason}. */
    void cancelMove(Chunk chunk, Failure reason) {
        Move move = chunk.move;
        if (move == null) {
            return;
        }
        chunk.move = null;
        boolean stored = move.state == Move.State.STORED;
        move.state = Move.State.FINISHED;
        if (stored) {
            ledger.freeCopy(chunk, move.destination);
        } else {
            waitingMoves.remove(move);
            move.data.release();
            move.callback.onFailure(reason);
        }
    }

    int countWaitingPlacements() {
        int count = 0;
        for (Move move : waitingMoves) {
            count += move.purpose == Move.Purpose.STRIPE_PLACEMENT && move.attemptCount == 0 ? 1 : 0;
        }
        return count;
    }

    void dispatchWaitingMoves() {
        if (waitingMoves.isEmpty()) {
            return;
        }
        List<Move> moves = new ArrayList<>(waitingMoves);
        moves.sort(Comparator.comparing(move -> move.purpose != Move.Purpose.EVICTION));
        for (Move move : moves) {
            if (move.state == Move.State.COPYING) {
                dispatchMove(move);
            }
        }
    }

    private void dispatchMove(Move move) {
        Destination destination = selector.selectDestination(move.chunk, move.purpose);
        if (destination == Destination.Local.NO_SPACE && move.attemptCount == 0) {
            cancelMove(move.chunk, new Failure(Failure.Kind.NO_SPACE, "No destination has space for the chunk"));
        }
        if (destination == Destination.Local.NO_SPACE || destination == Destination.Local.WAIT) {
            return;
        }
        waitingMoves.remove(move);
        move.attemptCount++;
        if (destination instanceof Destination.Remote remote) {
            putToHolder(move, remote.holder(), remote.target());
        } else if (destination == Destination.Local.DISK) {
            writeToDisk(move);
        } else {
            writeToMemory(move);
        }
    }

    private void writeToMemory(Move move) {
        int slotBytes = move.chunk.getSlotBytes();
        Location reservation = new Location.LocalMemory(0, slotBytes);
        ledger.reserveCopy(move.chunk, reservation);
        context.environment
                .localMemory()
                .write(
                        move.data.share(),
                        slotBytes,
                        Callback.of(
                                address -> onStored(move, new Location.LocalMemory(address, slotBytes)), failure -> {
                                    ledger.unreserveCopy(move.chunk, reservation);
                                    capacity.recordMemoryFailure();
                                    onAttemptFailed(move);
                                }));
    }

    private void writeToDisk(Move move) {
        int slotBytes = move.chunk.getSlotBytes();
        selector.diskQueueBytes.add(slotBytes);
        context.environment
                .disk()
                .write(
                        move.data.share(),
                        move.purpose == Move.Purpose.EVICTION,
                        Callback.of(
                                address -> {
                                    selector.diskQueueBytes.subtract(slotBytes);
                                    onStored(move, new Location.LocalDisk(address));
                                },
                                failure -> {
                                    selector.diskQueueBytes.subtract(slotBytes);
                                    capacity.recordDiskFailure();
                                    onAttemptFailed(move);
                                }));
    }

    private void putToHolder(Move move, RemoteHolder holder, PutTarget target) {
        Chunk chunk = move.chunk;
        // Each attempt has its own number, so that a late delete never hits a chunk that moved away and back.
        long sequence = identity.allocateSequence();
        Location.Remote reservation = new Location.Remote(
                holder.node, sequence, target != PutTarget.DISK, target == PutTarget.MEMORY_OWNER_BACKED);
        ByteCounter putBytes = reservation.inMemory() ? holder.memoryPutBytes : holder.diskPutBytes;
        ledger.reserveCopy(chunk, reservation);
        putBytes.add(chunk.getSlotBytes());
        holder.unresolvedSequences.add(sequence);
        holder.unreconciled = true;
        move.destinationMachines.add(holder.node.machineId());
        long startNanos = context.getNanos();
        holders.sendRequest(
                holder,
                id -> new PeerMessage.Put(
                        id,
                        identity.getOwnerId(),
                        sequence,
                        target,
                        LeaseRenewer.getLeaseMillis(context.settings),
                        chunk.checksum,
                        move.data.share()),
                RequestTable.DATA_TIMEOUT_NANOS,
                reply -> {
                    putBytes.subtract(chunk.getSlotBytes());
                    ledger.unreserveCopy(chunk, reservation);
                    if (reply != null && reservation.inMemory()) {
                        holders.recordLatency(context.getNanos() - startNanos);
                    }
                    onPutResult(
                            move,
                            holder,
                            sequence,
                            reply instanceof PeerMessage.PutReply putReply ? putReply.result() : null);
                });
        holders.watchRequest(
                holder, () -> move.state == Move.State.COPYING && holder.unresolvedSequences.contains(sequence), () -> {
                    context.metrics.increment(Metric.HEDGED_PLACEMENTS_TOTAL);
                    waitingMoves.add(move);
                });
    }

    private void onPutResult(Move move, RemoteHolder holder, long sequence, @Nullable PutResult result) {
        boolean rejected = result == PutResult.BUSY || result == PutResult.FULL;
        if (result != null && !rejected && !isMachineOccupied(move.chunk, holder)) {
            Location location = new Location.Remote(
                    holder.node, sequence, result != PutResult.STORED_ON_DISK, result == PutResult.STORED_OWNER_BACKED);
            ledger.reserveCopy(move.chunk, location);
            context.metrics.increment(Metric.REMOTE_PLACEMENTS_TOTAL);
            onStored(move, location);
            return;
        }
        if (rejected) {
            context.metrics.increment(Metric.REJECTED_PLACEMENTS_TOTAL);
            holder.unresolvedSequences.remove(sequence);
        } else {
            ledger.deleteRemoteCopy(holder, sequence);
        }
        if (result != PutResult.FULL) {
            holder.busyUntilNanos = context.getNanos() + BUSY_BACKOFF_NANOS;
            context.schedule(BUSY_BACKOFF_NANOS, progress::request);
        }
        move.destinationMachines.remove(holder.node.machineId());
        onAttemptFailed(move);
    }

    private static boolean isMachineOccupied(Chunk chunk, RemoteHolder holder) {
        return chunk.stripe != null && chunk.stripe.getOccupiedMachines(chunk).contains(holder.node.machineId());
    }

    private void onStored(Move move, Location location) {
        move.attemptCount--;
        progress.request();
        if (move.state != Move.State.COPYING) {
            ledger.freeCopy(move.chunk, location);
            if (location instanceof Location.Remote remote) {
                move.destinationMachines.remove(remote.holder().machineId());
            }
            return;
        }
        waitingMoves.remove(move);
        move.state = Move.State.STORED;
        move.destination = location;
        move.data.release();
        move.callback.onSuccess(move);
    }

    private void onAttemptFailed(Move move) {
        move.attemptCount--;
        progress.request();
        if (move.state == Move.State.COPYING) {
            waitingMoves.add(move);
        }
    }
}
