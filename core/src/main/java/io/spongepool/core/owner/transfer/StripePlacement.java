package io.spongepool.core.owner.transfer;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Move;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.port.ChunkCodec;
import java.util.List;

/** Moves staged chunks and their parity off this node. It commits all members or none. */
public final class StripePlacement {

    private final Mover mover;
    private final List<Chunk> dataChunks;
    private final OwnedFile file;
    private final Callback<Stripe> callback;
    private int storedCount;
    private boolean aborted;

    public StripePlacement(Mover mover, List<Chunk> dataChunks, Callback<Stripe> callback) {

        this.mover = mover;
        this.dataChunks = dataChunks;
        this.file = dataChunks.get(0).getFile();
        this.callback = callback;
    }

    public void start() {
        mover.encodeChunks(
                dataChunks, ChunkEncoder.Target.STRIPE, false, Callback.of(this::startMoves, callback::onFailure));
    }

    private void startMoves(List<ChunkCodec.Output> outputs) {
        Stripe stripe = createStripe(outputs.get(dataChunks.size()));
        Callback<Move> memberCallback = Callback.of(move -> onMemberStored(stripe), failure -> abort(stripe, failure));
        for (int index = 0; index < outputs.size(); index++) {
            mover.startMove(
                    stripe.getMembers().get(index),
                    Move.Purpose.STRIPE_PLACEMENT,
                    outputs.get(index).data(),
                    memberCallback);
        }
    }

    private Stripe createStripe(ChunkCodec.Output parity) {
        Stripe stripe = Stripe.createWithParity(dataChunks);
        stripe.getParity().setLength(parity.data().length());
        stripe.getParity().setChecksum(parity.checksum());
        stripe.attachMembers();
        return stripe;
    }

    private void onMemberStored(Stripe stripe) {
        if (++storedCount == stripe.getMembers().size()) {
            file.addParity(stripe.getParity());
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
