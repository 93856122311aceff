package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.session.Chunk;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Moves clean copies off draining holders. That takes only link time, whereas each lost copy costs its merge a seek. See
 * journal/design/drains-at-the-peak.md.
 */
public final class CleanCopyMover {
    private static final int MAX_FETCH_COUNT = 8;

    private final CleanCopyTable cleanCopies;
    private final CopyReader copyReader;
    private final Queue<Chunk> queue = new ArrayDeque<>();
    private int fetchCount;

    public CleanCopyMover(CleanCopyTable cleanCopies, CopyReader copyReader) {
        this.cleanCopies = cleanCopies;
        this.copyReader = copyReader;
    }

    public void onTick() {
        if (queue.isEmpty() && fetchCount == 0) {
            queue.addAll(cleanCopies.listChunksOnDrainingHolders());
        }
        startMoves();
    }

    /** Without room elsewhere the copies stay, and their holder drops them. */
    private void startMoves() {
        while (!queue.isEmpty() && fetchCount < MAX_FETCH_COUNT) {
            Chunk chunk = queue.element();
            CleanCopyTable.Copy copy = cleanCopies.findReadableCopy(chunk);
            if (copy != null && !cleanCopies.canCopy(chunk)) {
                return;
            }
            queue.remove();
            if (copy != null) {
                fetchCount++;
                copyReader.readRange(
                        StoredRange.ofWholeChunk(chunk),
                        false,
                        () -> copy.equals(cleanCopies.findReadableCopy(chunk)),
                        Callback.of(data -> replaceCopy(chunk, copy, data), failure -> finishFetch()));
            }
        }
    }

    /** A copy that was discarded during the fetch may be corrupt, or belong to a deleted chunk. */
    private void replaceCopy(Chunk chunk, CleanCopyTable.Copy copy, Payload data) {
        if (copy.equals(cleanCopies.findReadableCopy(chunk))) {
            cleanCopies.discardCopy(chunk);
            cleanCopies.startCopy(chunk, copy.replacedTier(), data);
        } else {
            data.release();
        }
        finishFetch();
    }

    private void finishFetch() {
        fetchCount--;
        startMoves();
    }
}
