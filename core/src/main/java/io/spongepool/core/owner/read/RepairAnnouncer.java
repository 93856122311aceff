package io.spongepool.core.owner.read;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;

/**
 * Announces the inputs of repairs to their disks. Parity is usually on a busy disk, which would read far ahead of each
 * unannounced get while the repair's buffers wait. See journal/design/repair-at-the-peak.md.
 */
public final class RepairAnnouncer {
    private final AnnouncementBatcher batcher;

    public RepairAnnouncer(
            NodeContext context, OwnerIdentity identity, CleanCopyTable cleanCopies, Rebuilder rebuilder) {
        this.batcher = new AnnouncementBatcher(
                context,
                identity,
                cleanCopies,
                rebuilder,
                0,
                session -> session.getBytesToRead().getTotal());
    }

    /** Announces the siblings of all {@code chunks} together, so that each disk loads them in its order. */
    public void announceInputs(Iterable<Chunk> chunks) {
        Chunk lastSibling = null;
        for (Chunk chunk : chunks) {
            for (Chunk sibling : Rebuilder.listSiblings(chunk)) {
                batcher.addChunk(sibling);
                lastSibling = sibling;
            }
        }
        if (lastSibling != null) {
            batcher.sendIfPending(lastSibling);
        }
    }
}
