package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.PeerMessage.GetError;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads a range from the chunk's own copy, wherever that is. Concurrent reads of one range share a transfer. */
public final class CopyReader {
    private static final String UNREACHABLE = "is unreachable";

    private final NodeContext context;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private final CopyLedger ledger;
    private final Map<ChunkRange, List<Callback<Payload>>> pendingReads = new HashMap<>();

    public CopyReader(NodeContext context, HolderTable holders, OwnerIdentity identity, CopyLedger ledger) {
        this.context = context;
        this.holders = holders;
        this.identity = identity;
        this.ledger = ledger;
    }

    void readRange(ChunkRange range, Callback<Payload> callback) {
        List<Callback<Payload>> callbacks = pendingReads.computeIfAbsent(range, unused -> new ArrayList<>(1));
        callbacks.add(callback);
        if (callbacks.size() > 1) {
            return;
        }
        readCurrentCopy(
                range,
                Callback.of(
                        data -> {
                            pendingReads.remove(range);
                            callbacks.forEach(waiter -> waiter.onSuccess(data.share()));
                            data.release();
                        },
                        failure -> {
                            pendingReads.remove(range);
                            callbacks.forEach(waiter -> waiter.onFailure(failure));
                        }));
    }

    private void readCurrentCopy(ChunkRange range, Callback<Payload> callback) {
        Chunk chunk = range.chunk();
        Location location = chunk.getLocation();
        // A move frees its source, so a read that was under way follows the chunk.
        Consumer<Failure> onFailure = failure -> {
            if (chunk.getLocation().equals(location)) {
                callback.onFailure(failure);
            } else {
                readCurrentCopy(range, callback);
            }
        };
        Consumer<Failure> onDamage = failure -> {
            ledger.markDamaged(chunk, location);
            onFailure.accept(failure);
        };
        if (location instanceof Location.MemorySlot slot) {
            context.environment
                    .localMemory()
                    .read(slot.address(), range.offset(), range.length(), Callback.of(callback::onSuccess, onDamage));
        } else if (location instanceof Location.LocalDisk slot) {
            context.environment
                    .disk()
                    .read(slot.address(), range.offset(), range.length(), Callback.of(callback::onSuccess, onDamage));
        } else if (location instanceof Location.Remote remote) {
            readRemoteCopy(range, remote, Callback.of(callback::onSuccess, onFailure));
        } else {
            context.schedule(
                    0,
                    () -> onFailure.accept(
                            chunk.getFile().isDeleted()
                                    ? chunk.getFile().createDeletedFailure()
                                    : new Failure(
                                            Failure.Kind.UNAVAILABLE,
                                            "its local storage was gone when the node restarted")));
        }
    }

    private static Failure createHolderFailure(RemoteHolder holder, String problem) {
        return new Failure(
                Failure.Kind.UNAVAILABLE, "holder " + holder.getNode().address() + " " + problem);
    }

    private void readRemoteCopy(ChunkRange range, Location.Remote location, Callback<Payload> callback) {
        RemoteHolder holder = holders.getOrCreate(location.holder());
        if (holder.isUnreachableFor(context.settings.getLeaseDuration().toNanos(), context)) {
            // Probes go on, and notice if it returns.
            context.schedule(0, () -> callback.onFailure(createHolderFailure(holder, UNREACHABLE)));
            return;
        }
        holder.getReadWindow().acquire(range.length(), () -> {
            long startNanos = context.getNanos();
            holders.sendRequest(
                    holder,
                    id -> new PeerMessage.Get(
                            id, identity.getOwnerId(), location.sequence(), range.offset(), range.length()),
                    holder.isUnreachable() ? RequestTable.CONTROL_TIMEOUT_NANOS : RequestTable.DATA_TIMEOUT_NANOS,
                    reply -> {
                        holder.getReadWindow().release(range.length());
                        if (reply instanceof PeerMessage.GetReply result
                                && result.data().length() == range.length()) {
                            if (location.inMemory()) {
                                holders.recordLatency(context.getNanos() - startNanos);
                            }
                            callback.onSuccess(result.data());
                            return;
                        }
                        GetError error = reply instanceof PeerMessage.GetFailure failure ? failure.error() : null;
                        String problem = UNREACHABLE;
                        if (error == GetError.BUSY) {
                            problem = "is overloaded";
                        } else if (reply != null) {
                            reply.release();
                            ledger.markDamaged(range.chunk(), location);
                            problem = error == GetError.MISSING ? "no longer has the chunk" : "cannot read the chunk";
                        }
                        callback.onFailure(createHolderFailure(holder, problem));
                    });
        });
    }
}
