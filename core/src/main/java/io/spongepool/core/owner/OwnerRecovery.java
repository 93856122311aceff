package io.spongepool.core.owner;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.StableIds;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.SessionTable;
import io.spongepool.core.owner.session.Stripe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Rebuilds the owner's state from the records of the metadata log. */
final class OwnerRecovery {
    private final NodeContext context;
    private final OwnerIdentity identity;
    private final SessionTable sessions;
    private final CopyLedger ledger;
    private final Map<Long, Session> sessionsByNumber = new HashMap<>();

    OwnerRecovery(NodeContext context, OwnerIdentity identity, SessionTable sessions, CopyLedger ledger) {
        this.context = context;
        this.identity = identity;
        this.sessions = sessions;
        this.ledger = ledger;
    }

    void replay(LogRecord record) {
        if (record instanceof LogRecord.Started started) {
            identity.restore(started);
            sessions.markLogRestored();
        } else if (record instanceof LogRecord.SessionOpened opened) {
            sessionsByNumber
                    .computeIfAbsent(opened.sessionNumber(), number -> sessions.add(number, opened.descriptor()))
                    .setWrittenBytes(opened.writtenBytes());
        } else if (record instanceof LogRecord.TenantAssigned assigned) {
            sessions.moveSession(getSession(assigned.sessionNumber()), assigned.tenant());
        } else if (record instanceof LogRecord.SessionClosed closed) {
            sessions.remove(getSession(closed.sessionNumber()));
            sessionsByNumber.remove(closed.sessionNumber());
        } else if (record instanceof LogRecord.FileUpdated updated) {
            OwnedFile file = getOrCreateFile(updated.sessionNumber(), updated.fileId());
            updated.chunks().forEach(state -> applyChunkState(file, state));
            file.setState(updated.sealed() ? OwnedFile.State.SEALED : OwnedFile.State.OPEN);
        } else if (record instanceof LogRecord.StripeCommitted committed) {
            OwnedFile file = getOrCreateFile(committed.sessionNumber(), committed.fileId());
            for (List<LogRecord.ChunkState> members : committed.listStripes()) {
                Stripe.join(members.stream()
                        .map(state -> applyChunkState(file, state))
                        .toList());
            }
        } else if (record instanceof LogRecord.FileDeleted deleted) {
            OwnedFile file = getSession(deleted.sessionNumber()).removeFile(deleted.fileId());
            if (file != null) {
                file.getChunks().forEach(Chunk::clearLocation);
            }
        }
    }

    /** Claims the storage of the replayed chunks and accounts for it. */
    void restoreChunks() {
        context.ids = new StableIds(identity.getOwnerId(), context.ids.kernelId());
        sessionsByNumber.clear();
        for (Session session : sessions.getSessions()) {
            for (OwnedFile file : session.getFiles().values()) {
                file.restoreOffsets();
                file.forEachChunk(this::restoreChunk);
            }
        }
    }

    private void restoreChunk(Chunk chunk) {
        if (chunk.isDiscarded()) {
            return;
        }
        boolean exists = !(chunk.getLocation() instanceof Location.Missing);
        if (chunk.getLocation() instanceof Location.MemorySlot slot) {
            exists = context.environment.localMemory().restore(slot.address(), slot.capacity());
        } else if (chunk.getLocation() instanceof Location.LocalDisk slot) {
            exists = context.environment.disk().restore(slot.address(), chunk.getSlotBytes());
        }
        if (!exists) {
            chunk.update(chunk.getLength(), Chunk.NO_LOCATION);
            ledger.markDamaged(chunk, chunk.getLocation());
            return;
        }
        ledger.reserveCopy(chunk, chunk.getLocation());
        ledger.registerChunk(chunk);
        // The chunk keeps its location, because its disk may return before it is repaired.
        if (chunk.getStripe() != null
                && chunk.getLocation() instanceof Location.LocalDisk slot
                && context.environment.disk().isInFailedDirectory(slot.address())) {
            ledger.markDamaged(chunk, slot);
        }
        if (chunk.getLocation() instanceof Location.Staged) {
            chunk.getFile().getReadyChunks().add(chunk);
        }
    }

    private static Chunk applyChunkState(OwnedFile file, LogRecord.ChunkState state) {
        Chunk chunk = file.getOrCreateChunk(state.index());
        chunk.setChecksum(state.checksum());
        chunk.setEncoding(state.encoding());
        if (state.location() instanceof Location.Discarded) {
            chunk.clearLocation();
            chunk.setLength(state.length());
            file.removeParity(state.index());
        } else {
            chunk.update(state.length(), state.location());
        }
        return chunk;
    }

    private OwnedFile getOrCreateFile(long sessionNumber, long fileId) {
        Session session = getSession(sessionNumber);
        return session.getFiles().computeIfAbsent(fileId, id -> new OwnedFile(session, id));
    }

    private Session getSession(long number) {
        Session session = sessionsByNumber.get(number);
        if (session == null) {
            throw new IllegalStateException("The metadata log refers to session " + number + ", which it never opened");
        }
        return session;
    }
}
