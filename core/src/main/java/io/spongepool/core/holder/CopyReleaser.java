package io.spongepool.core.holder;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.SlotReleaser;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Frees the memory of the copies that their owners name. Those in reserved memory must first be written to a disk. */
final class CopyReleaser {
    private final NodeContext context;
    private final Capacity capacity;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final SlotReleaser poolReleaser;
    private final Set<HeldCopy> reservedCopies = new LinkedHashSet<>();
    private boolean rewriting;

    CopyReleaser(NodeContext context, Capacity capacity, HeldCopyStore store, LeaseTable leases) {
        this.context = context;
        this.capacity = capacity;
        this.store = store;
        this.leases = leases;
        poolReleaser = new SlotReleaser(context, capacity.getLentMemory());
    }

    void releaseCopies(PeerMessage.ReleaseCopies release) {
        for (long sequence : release.sequences()) {
            HeldCopy copy = leases.findCopy(release.ownerId(), sequence);
            if (copy == null || !copy.isStored() || !copy.inMemory) {
                continue;
            }
            if (copy.reserved) {
                reservedCopies.add(copy);
            } else {
                poolReleaser.releaseSlot(copy.address, () -> copy.isStored() && copy.inMemory);
            }
        }
        rewriteNextBatch();
    }

    /** A copy for which the disks have no room stays in memory, and its owner asks again. */
    private void rewriteNextBatch() {
        if (rewriting) {
            return;
        }
        long roomBytes = context.environment.metadataLog().canGrow() ? capacity.getLendableDiskBytes() : 0;
        long bytes = 0;
        List<HeldCopy> batch = new ArrayList<>();
        Iterator<HeldCopy> copies = reservedCopies.iterator();
        while (copies.hasNext() && bytes < context.settings.getInboundBufferBytes() / 2) {
            HeldCopy copy = copies.next();
            copies.remove();
            if (copy.isStored() && copy.reserved && bytes + copy.getSlotBytes() <= roomBytes) {
                batch.add(copy);
                bytes += copy.getSlotBytes();
            }
        }
        if (!batch.isEmpty()) {
            rewriting = true;
            new BatchRewrite(store, batch, batch.get(0).lease.ownerId, succeeded -> {
                        rewriting = false;
                        if (!succeeded) {
                            capacity.recordDiskFailure();
                        }
                        rewriteNextBatch();
                    })
                    .start();
        }
    }
}
