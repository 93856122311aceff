package io.spongepool.core.owner;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.log.Snapshot;
import io.spongepool.core.log.SnapshotCursor;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The owner's part of a snapshot. A step writes whole files. */
final class OwnerSnapshot implements Snapshot {
    private static final int MAX_CHUNKS_PER_RECORD = 1024;

    private final OwnerIdentity identity;
    private final Map<Long, Session> sessionsByNumber = new LinkedHashMap<>();
    private final SnapshotCursor cursor;
    private boolean identityWritten;

    OwnerSnapshot(OwnerIdentity identity, Collection<Session> sessions) {
        this.identity = identity;
        sessions.forEach(session -> sessionsByNumber.put(session.getNumber(), session));
        cursor = new SnapshotCursor(sessionsByNumber.keySet());
    }

    @Override
    public boolean writeStep(Consumer<LogRecord> output, int maxChunkCount) {
        if (!identityWritten) {
            identityWritten = true;
            output.accept(identity.toRecord());
        }
        long chunkCount = 0;
        for (; !cursor.isComplete(); cursor.finishGroup()) {
            Session session = requireNonNull(sessionsByNumber.get(cursor.getGroupId()));
            if (session.isClosed()) {
                continue;
            }
            if (cursor.tryStartGroup()) {
                output.accept(session.toRecord());
                if (session.hasAssignedTenant()) {
                    output.accept(session.toTenantRecord());
                }
            }
            for (OwnedFile file : session.getFiles().getValuesFrom(cursor.getNextKey())) {
                if (chunkCount >= maxChunkCount) {
                    cursor.setNextKey(file.getId());
                    return false;
                }
                writeFile(file, output);
                chunkCount += 1 + file.getChunks().size();
            }
            // Replaying the files counts their bytes as written again.
            output.accept(session.toRecord());
        }
        return true;
    }

    @Override
    public boolean isPending(LogRecord record) {
        if (record instanceof LogRecord.FileUpdated updated) {
            return !cursor.hasWritten(updated.sessionNumber(), updated.fileId());
        } else if (record instanceof LogRecord.StripeCommitted committed) {
            return !cursor.hasWritten(committed.sessionNumber(), committed.fileId());
        } else if (record instanceof LogRecord.FileDeleted deleted) {
            return !cursor.hasWritten(deleted.sessionNumber(), deleted.fileId());
        } else if (record instanceof LogRecord.SessionOpened opened) {
            return !cursor.hasStarted(opened.sessionNumber());
        } else if (record instanceof LogRecord.TenantAssigned assigned) {
            return !cursor.hasStarted(assigned.sessionNumber());
        }
        return record instanceof LogRecord.SessionClosed closed && !cursor.hasStarted(closed.sessionNumber());
    }

    private static void writeFile(OwnedFile file, Consumer<LogRecord> output) {
        List<Chunk> batch = new ArrayList<>();
        for (Chunk chunk : file.getChunks()) {
            if (chunk.getStripe() == null || chunk.getLocation() instanceof Location.Staged || chunk.isDiscarded()) {
                batch.add(chunk);
            }
            if (batch.size() == MAX_CHUNKS_PER_RECORD) {
                output.accept(file.toRecord(batch));
                batch.clear();
            }
        }
        output.accept(file.toRecord(batch));
        file.getParityChunks()
                .forEach(parity ->
                        output.accept(requireNonNull(parity.getStripe()).toRecord()));
    }
}
