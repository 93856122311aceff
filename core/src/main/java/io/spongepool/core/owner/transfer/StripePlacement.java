package io.spongepool.core.owner.transfer;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.PayloadCollector;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.port.PayloadProcessor;
import java.util.ArrayList;
import java.util.List;

/** Moves staged chunks and their parity off this node. It commits all members or none. */
public final class StripePlacement {
    private final NodeContext context;
    private final Mover mover;
    private final List<Chunk> dataChunks;
    private final OwnedFile file;
    private final Callback<Stripe> callback;
    private int storedCount;
    private boolean aborted;

    public StripePlacement(NodeContext context, Mover mover, List<Chunk> dataChunks, Callback<Stripe> callback) {
        this.context = context;
        this.mover = mover;
        this.dataChunks = dataChunks;
        this.file = dataChunks.get(0).getFile();
        this.callback = callback;
    }

    public void start() {
        PayloadCollector collector =
                new PayloadCollector(dataChunks.size(), Callback.of(this::computeParity, callback::onFailure));
        for (int index = 0; index < dataChunks.size(); index++) {
            Chunk chunk = dataChunks.get(index);
            context.environment
                    .localMemory()
                    .read(chunk.getStagingSlot().address(), 0, chunk.getLength(), collector.createCallback(index));
        }
    }

    private void computeParity(List<Payload> payloads) {
        List<Payload> inputs = new ArrayList<>(payloads);
        inputs.replaceAll(Payload::share);
        context.environment.processor().computeParity(inputs, parity -> {
            List<Payload> memberPayloads = new ArrayList<>(payloads);
            memberPayloads.add(parity.data());
            if (file.isDeleted()) {
                memberPayloads.forEach(Payload::release);
                callback.onFailure(file.createDeletedFailure());
                return;
            }
            Stripe stripe = createStripe(parity);
            Callback<Move> memberCallback =
                    Callback.of(move -> onMemberStored(stripe), failure -> abort(stripe, failure));
            for (int index = 0; index < memberPayloads.size(); index++) {
                mover.startMove(
                        stripe.getMembers().get(index),
                        Move.Purpose.STRIPE_PLACEMENT,
                        memberPayloads.get(index),
                        memberCallback);
            }
        });
    }

    private Stripe createStripe(PayloadProcessor.Parity parity) {
        for (int index = 0; index < dataChunks.size(); index++) {
            dataChunks.get(index).setChecksum(parity.inputChecksums().get(index));
        }
        Chunk parityChunk = new Chunk(file, -1 - dataChunks.get(0).getIndex());
        parityChunk.setLength(parity.data().length());
        parityChunk.setChecksum(parity.checksum());
        List<Chunk> members = new ArrayList<>(dataChunks);
        members.add(parityChunk);
        return Stripe.join(members);
    }

    private void onMemberStored(Stripe stripe) {
        if (++storedCount == stripe.getMembers().size()) {
            file.getParityChunks().put(stripe.getParity().getIndex(), stripe.getParity());
            mover.commitMoves(stripe.getMembers(), stripe::toRecord);
            callback.onSuccess(stripe);
        }
    }

    private void abort(Stripe stripe, Failure failure) {
        if (aborted) {
            return;
        }
        aborted = true;
        for (Chunk member : stripe.getMembers()) {
            mover.cancelMove(member, failure);
            member.setStripe(null);
        }
        callback.onFailure(failure);
    }
}
