package io.spongepool.core.owner;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.owner.staging.StagingFlusher;
import io.spongepool.core.owner.transfer.Mover;
import io.spongepool.core.status.Metric;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Frees the prefixes that tasks have consumed. A stripe is freed whole, once all of its data is in the prefix, so its
 * unread members keep their redundancy.
 *
 * <p>The placed chunks of a file wait until it is {@code disk.backing-time} old, unless their space is needed. Most file
 * systems write dirty pages before they punch a hole, and holes split the remaining writes. See journal/design/read-once.md.
 */
final class Discarder {
    private static final class Prefix {
        long endOffset;

        /** The chunks below this index do not wait in staging. */
        int visitedCount;
    }

    private final NodeContext context;
    private final CopyLedger ledger;
    private final CleanCopyTable cleanCopies;
    private final Mover mover;
    private final StagingFlusher flusher;

    /** The prefixes that are too young, or have a chunk whose placement must end first. */
    private final Map<OwnedFile, Prefix> pendingPrefixes = new LinkedHashMap<>();

    Discarder(NodeContext context, CopyLedger ledger, CleanCopyTable cleanCopies, Mover mover, StagingFlusher flusher) {
        this.context = context;
        this.ledger = ledger;
        this.cleanCopies = cleanCopies;
        this.mover = mover;
        this.flusher = flusher;
    }

    /** Frees the chunks of the sealed {@code file} that end at or before {@code endOffset}. */
    void discardPrefix(OwnedFile file, long endOffset) {
        Prefix prefix = pendingPrefixes.computeIfAbsent(file, unused -> new Prefix());
        prefix.endOffset = Math.max(prefix.endOffset, endOffset);
        List<Chunk> chunks = file.getChunks();
        int index = Math.max(prefix.visitedCount, file.findFirstRetainedIndex());
        for (; index < chunks.size() && chunks.get(index).getEndOffset() <= endOffset; index++) {
            if (chunks.get(index).getLocation() instanceof Location.Staged) {
                tryDiscardStagedChunk(chunks.get(index));
            }
        }
        prefix.visitedCount = index;
        if (isDue(file, prefix) && tryDiscardPrefix(file, prefix.endOffset)) {
            pendingPrefixes.remove(file);
        }
    }

    /** While the owner is {@code degraded}, no prefix waits, so that none is repaired or counted as lost. */
    void onTick(boolean degraded) {
        discardPendingPrefixes(degraded);
    }

    /** Frees the prefixes of any age, when their space is needed. Returns false if there are none. */
    boolean expediteDiscards() {
        boolean pending = !pendingPrefixes.isEmpty();
        discardPendingPrefixes(true);
        return pending;
    }

    private void discardPendingPrefixes(boolean expedited) {
        for (OwnedFile file : List.copyOf(pendingPrefixes.keySet())) {
            Prefix prefix = pendingPrefixes.get(file);
            if (prefix != null
                    && (file.isDeleted()
                            || ((expedited || isDue(file, prefix)) && tryDiscardPrefix(file, prefix.endOffset)))) {
                pendingPrefixes.remove(file);
            }
        }
    }

    /** The discard of a whole file is like its deletion. A quota refuses an append at once, so it must not count a prefix. */
    private boolean isDue(OwnedFile file, Prefix prefix) {
        return prefix.endOffset == file.getLength()
                || context.getNanos() - file.getPlacementNanos()
                        >= context.settings.getBackingTime().toNanos()
                || context.settings.getSessionTotalQuotaBytes() != Long.MAX_VALUE
                || context.settings.getUserTotalQuotaBytes() != Long.MAX_VALUE
                || file.getSession().getTenant().getPolicy().totalLimitBytes() != Long.MAX_VALUE;
    }

    /** Returns false if a chunk of the prefix is being placed. */
    private boolean tryDiscardPrefix(OwnedFile file, long endOffset) {
        boolean complete = true;
        List<Chunk> chunks = file.getChunks();
        for (int index = file.findFirstRetainedIndex();
                index < chunks.size() && chunks.get(index).getEndOffset() <= endOffset;
                index++) {
            Chunk chunk = chunks.get(index);
            Stripe stripe = chunk.getStripe();
            cleanCopies.discardCopy(chunk);
            if (chunk.isDiscarded()) {
                continue;
            }
            if (chunk.getLocation() instanceof Location.Staged) {
                complete &= tryDiscardStagedChunk(chunk);
            } else if (stripe == null) {
                discardChunks(List.of(chunk));
            } else if (stripe.getDataEndOffset() <= endOffset) {
                stripe.getMembers().forEach(cleanCopies::discardCopy);
                discardChunks(stripe.getMembers());
            }
        }
        if (complete && endOffset == file.getLength()) {
            // Nothing repeats the lost delete of a clean copy, but holders free all copies of a file that is not
            // retained.
            cleanCopies.forgetFile(file);
        }
        return complete;
    }

    private boolean tryDiscardStagedChunk(Chunk chunk) {
        if (!chunk.getFile().getReadyChunks().remove(chunk)) {
            return false;
        }
        discardChunks(List.of(chunk));
        flusher.onStaged(chunk.getFile());
        return true;
    }

    private void discardChunks(List<Chunk> chunks) {
        ledger.discardChunks(chunks);
        for (Chunk chunk : chunks) {
            context.metrics.add(Metric.DISCARDED_BYTES_TOTAL, chunk.isParity() ? 0 : chunk.getLength());
            if (chunk.getMove() != null) {
                mover.cancelMove(chunk, chunk.createDeletedFailure());
            }
        }
    }
}
