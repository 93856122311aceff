package io.spongepool.core.owner.transfer;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.PayloadCollector;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.read.RangeFetcher;
import io.spongepool.core.owner.read.StoredRange;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.port.PayloadProcessor;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces a stripe that is too wide for the failure domains with room by narrower ones. The data chunks stay where they
 * are. It stores a parity for each part, and commits all parts or none.
 */
final class StripeSplit {
    private final NodeContext context;
    private final CopyLedger ledger;
    private final RangeFetcher fetcher;
    private final Mover mover;
    private final Stripe stripe;
    private final OwnedFile file;
    private final Move.Purpose purpose;
    private final Callback<Stripe> callback;
    private final List<Stripe> parts = new ArrayList<>();
    private int storedCount;
    private boolean aborted;

    /** No member of {@code stripe} may move until {@code callback} runs. */
    StripeSplit(
            NodeContext context,
            CopyLedger ledger,
            RangeFetcher fetcher,
            Mover mover,
            Stripe stripe,
            Move.Purpose purpose,
            Callback<Stripe> callback) {
        this.context = context;
        this.ledger = ledger;
        this.fetcher = fetcher;
        this.mover = mover;
        this.stripe = stripe;
        this.file = stripe.getParity().getFile();
        this.purpose = purpose;
        this.callback = callback;
    }

    /** Splits the stripe into the fewest parts of at most {@code maxWidth} data chunks. */
    void start(int maxWidth) {
        List<Chunk> dataChunks = stripe.getDataChunks();
        int partCount = (dataChunks.size() + maxWidth - 1) / maxWidth;
        for (int index = 0; index < partCount; index++) {
            parts.add(Stripe.createWithParity(dataChunks.subList(
                    dataChunks.size() * index / partCount, dataChunks.size() * (index + 1) / partCount)));
        }
        parts.forEach(this::fetchData);
    }

    private void fetchData(Stripe part) {
        List<Chunk> dataChunks = part.getDataChunks();
        PayloadCollector collector = new PayloadCollector(
                dataChunks.size(),
                Callback.<List<Payload>>of(
                        payloads -> context.environment
                                .processor()
                                .computeParity(payloads, result -> storeParity(part.getParity(), result)),
                        this::abort));
        for (int index = 0; index < dataChunks.size(); index++) {
            fetcher.fetchRange(
                    StoredRange.ofWholeChunk(dataChunks.get(index)),
                    RangeFetcher.Mode.MOVE,
                    collector.createCallback(index));
        }
    }

    private void storeParity(Chunk parity, PayloadProcessor.Parity result) {
        if (isAborted()) {
            result.data().release();
            return;
        }
        parity.setLength(result.data().length());
        parity.setChecksum(result.checksum());
        mover.startMove(parity, purpose, result.data(), Callback.of(move -> onParityStored(), this::abort));
    }

    private void onParityStored() {
        if (isAborted() || ++storedCount < parts.size()) {
            return;
        }
        for (Stripe part : parts) {
            part.attachMembers();
            file.addParity(part.getParity());
        }
        mover.commitMoves(parts.stream().map(Stripe::getParity).toList(), () -> Stripe.toRecord(parts));
        ledger.deleteChunk(stripe.getParity());
        releaseMetadata(stripe);
        callback.onSuccess(stripe);
    }

    /** A deletion cancels only the moves of the file's committed chunks. */
    private boolean isAborted() {
        if (stripe.getParity().isDeleted()) {
            abort(stripe.getParity().createDeletedFailure());
        }
        return aborted;
    }

    private void abort(Failure failure) {
        if (!aborted) {
            aborted = true;
            parts.forEach(part -> mover.cancelMove(part.getParity(), failure));
            parts.forEach(this::releaseMetadata);
            callback.onFailure(failure);
        }
    }

    private void releaseMetadata(Stripe replaced) {
        file.chargeMetadata(-replaced.getParity().getChargedBytes());
    }
}
