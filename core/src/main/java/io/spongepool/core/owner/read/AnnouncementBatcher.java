package io.spongepool.core.owner.read;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Collects the chunks that are about to be read, and names them to each holder and to the local disks together. */
final class AnnouncementBatcher {
    private record Destination(Session session, NodeInfo holder) {}

    private final NodeContext context;
    private final OwnerIdentity identity;
    private final CleanCopyTable cleanCopies;
    private final Rebuilder rebuilder;
    private final long delayNanos;
    private final ToLongFunction<Session> remainingBytes;
    private final Set<Chunk> pendingChunks = new LinkedHashSet<>();
    private boolean timerScheduled;

    /** {@code remainingBytes} returns what a session has yet to read. */
    AnnouncementBatcher(
            NodeContext context,
            OwnerIdentity identity,
            CleanCopyTable cleanCopies,
            Rebuilder rebuilder,
            long delayNanos,
            ToLongFunction<Session> remainingBytes) {
        this.context = context;
        this.identity = identity;
        this.cleanCopies = cleanCopies;
        this.rebuilder = rebuilder;
        this.delayNanos = delayNanos;
        this.remainingBytes = remainingBytes;
    }

    void addChunk(Chunk chunk) {
        pendingChunks.add(chunk);
        if (pendingChunks.size() == PeerMessage.MAX_SEQUENCE_COUNT) {
            sendAnnouncements();
        } else if (!timerScheduled) {
            timerScheduled = true;
            context.schedule(delayNanos, () -> {
                timerScheduled = false;
                sendAnnouncements();
            });
        }
    }

    /** Makes the announcement of {@code chunk} precede its read. */
    void sendIfPending(Chunk chunk) {
        if (pendingChunks.contains(chunk)) {
            sendAnnouncements();
        }
    }

    /** Uses the chunks' current locations, since a local address may have been freed during the delay. */
    private void sendAnnouncements() {
        Map<Destination, List<Long>> sequencesByDestination = new LinkedHashMap<>();
        Map<Session, List<Long>> addressesBySession = new LinkedHashMap<>();
        for (Chunk pendingChunk : pendingChunks) {
            Session session = pendingChunk.getFile().getSession();
            if (cleanCopies.findReadableCopy(pendingChunk) != null) {
                continue;
            }
            // The reader announces the other inputs of a rebuild anyway.
            Stripe stripe = pendingChunk.getStripe();
            Chunk chunk =
                    stripe != null && rebuilder.isRebuildPlanned(pendingChunk) ? stripe.getParity() : pendingChunk;
            if (chunk.getLocation() instanceof Location.Remote remote) {
                sequencesByDestination
                        .computeIfAbsent(new Destination(session, remote.holder()), unused -> new ArrayList<>())
                        .add(remote.sequence());
            } else if (chunk.getLocation() instanceof Location.LocalDisk slot) {
                addressesBySession
                        .computeIfAbsent(session, unused -> new ArrayList<>())
                        .add(slot.address());
            }
        }
        pendingChunks.clear();
        addressesBySession.forEach((session, addresses) ->
                context.environment.disk().announceReads(addresses, session.getNumber(), DiskStore.LOCAL_READER_RANK));
        sequencesByDestination.forEach((destination, sequences) -> context.send(
                destination.holder(),
                new PeerMessage.AnnounceReads(
                        identity.getOwnerId(),
                        destination.session().getNumber(),
                        remainingBytes.applyAsLong(destination.session()),
                        sequences)));
    }
}
