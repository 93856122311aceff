package io.spongepool.core.owner.staging;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Failure;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.core.status.Metric;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies one append into the file's tail slot and new staging slots, and logs it. It applies fully or not at all. */
final class StagingWrite {
    /** Below this size, narrower stripes cost less than the messages and metadata of more chunks. */
    private static final int EFFICIENT_SLOT_BYTES = 64 << 10;

    private static final int SLOT_GROWTH_FACTOR = 64;
    private static final long UNALLOCATED = -1;

    private static final class Piece {
        final int length;
        final int capacity;
        long address = UNALLOCATED;

        Piece(int length, int capacity) {
            this.length = length;
            this.capacity = capacity;
        }
    }

    private final NodeContext context;
    private final CopyLedger ledger;
    private final Append append;
    private final OwnedFile file;
    private final long startOffset;
    private final int tailBytes;
    /** Whether the last slot takes no later append. */
    private final boolean closesTail;

    private final List<Piece> pieces = new ArrayList<>(2);
    private long requiredBytes;
    private int pendingCount;
    private @Nullable Failure allocationFailure;

    /** Plans the part of {@code append} from {@code startOffset}, which is the end of the file or of its last write. */
    StagingWrite(NodeContext context, CopyLedger ledger, Append append, long startOffset) {
        this.context = context;
        this.ledger = ledger;
        this.append = append;
        this.file = append.file();
        this.startOffset = startOffset;
        int remaining = (int) (append.getEndOffset() - startOffset);
        int chunkBytes = context.settings.getChunkBytes();
        // This aligns the chunks of a long file with its appends, which can then be copied concurrently.
        this.closesTail = append.seal() || (remaining >= chunkBytes && append.getEndOffset() % chunkBytes == 0);
        Chunk tail = startOffset == file.getLength() ? file.getTail() : null;
        this.tailBytes =
                tail == null ? 0 : Math.min(remaining, tail.getStagingSlot().capacity() - tail.getLength());
        remaining -= tailBytes;
        int slotBytes = chooseSlotBytes();
        while (remaining > 0) {
            int length = Math.min(remaining, slotBytes);
            Piece piece = new Piece(length, closesTail ? MemoryStore.getSlotBytes(length) : slotBytes);
            pieces.add(piece);
            requiredBytes += piece.capacity;
            remaining -= length;
        }
    }

    Append getAppend() {
        return append;
    }

    long getRequiredBytes() {
        return requiredBytes;
    }

    /** Returns whether {@code next} can be copied before this write has ended. */
    boolean canPrecede(Append next) {
        return closesTail
                && !append.seal()
                && next.offset() == append.getEndOffset()
                && next.data().length() > 0;
    }

    boolean isCopying() {
        return pendingCount > 0;
    }

    /** Returns whether tmpfs had no room or the file was deleted. */
    boolean hasFailed() {
        return allocationFailure != null || file.isDeleted();
    }

    @Nullable
    Failure getAllocationFailure() {
        return allocationFailure;
    }

    /** Starts the copies. After {@code onComplete}, call {@link #commit} or {@link #rollBack}. */
    void start(Runnable onComplete) {
        MemoryStore memory = context.environment.localMemory();

        ledger.chargeStaging(file.getSession(), requiredBytes);
        file.getSession().getAppendingBytes().add(append.getEndOffset() - startOffset);
        pendingCount = pieces.size() + 1;
        Runnable onCopied = () -> {
            if (--pendingCount == 0) {
                onComplete.run();
            }
        };
        int start = (int) (startOffset - append.offset());
        int position = start + tailBytes;
        for (Piece piece : pieces) {
            memory.write(
                    append.data().slice(position, piece.length),
                    piece.capacity,
                    Callback.of(
                            address -> {
                                piece.address = address;
                                onCopied.run();
                            },
                            failure -> {
                                allocationFailure = failure;
                                onCopied.run();
                            }));
            position += piece.length;
        }
        if (tailBytes > 0) {
            Chunk tail = requireNonNull(file.getTail());
            memory.append(
                    tail.getStagingSlot().address(),
                    tail.getLength(),
                    append.data().slice(start, tailBytes),
                    onCopied);
        } else {
            onCopied.run();
        }
    }

    /** Short files get small slots, and so do many open files, which then still fill stripes of several chunks. */
    private int chooseSlotBytes() {
        CoreSettings settings = context.settings;
        long shareBytes = ledger.getStagingShareBytes()
                / (file.getSession().getBufferingFiles().size() + 1L);
        // The open slots must fit in staging together. Otherwise each is flushed when it is nearly empty.
        long minBytes = Math.min(EFFICIENT_SLOT_BYTES, Long.highestOneBit(shareBytes * 2 / 3));
        long bytes = Math.max(minBytes, shareBytes / settings.getStripeWidth());
        bytes = Math.min(bytes, SLOT_GROWTH_FACTOR * append.getEndOffset());
        // Bounds the chunk count of one log record.
        bytes = Math.max(bytes, append.data().length() / 256);
        return MemoryStore.getSlotBytes((int) Math.min(settings.getChunkBytes(), bytes));
    }

    void commit() {
        file.getSession().getAppendingBytes().subtract(append.getEndOffset() - startOffset);
        List<Chunk> changedChunks = new ArrayList<>(pieces.size() + 1);
        context.metrics.add(Metric.APPENDED_BYTES_TOTAL, append.getEndOffset() - file.getLength());
        if (tailBytes > 0) {
            changedChunks.add(file.extendTail(tailBytes));
        }
        for (Piece piece : pieces) {
            changedChunks.add(file.addChunk(piece.length, new Location.Staged(piece.address, piece.capacity)));
        }
        if (closesTail
                || (file.getTail() != null
                        && file.getTail().getLength()
                                == file.getTail().getStagingSlot().capacity())) {
            file.closeTail();
        }
        if (append.seal()) {
            file.setState(OwnedFile.State.SEALED);
            file.getSession().getUnreadFiles().add(file);
        }
        context.appendRecord(file.toRecord(changedChunks));
    }

    void rollBack() {
        file.getSession().getAppendingBytes().subtract(append.getEndOffset() - startOffset);
        for (Piece piece : pieces) {
            if (piece.address != UNALLOCATED) {
                context.environment.localMemory().free(piece.address, piece.capacity);
            }
        }
        ledger.chargeStaging(file.getSession(), -requiredBytes);
    }
}
