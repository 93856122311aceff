package io.spongepool.core.owner.read;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.common.VerificationSchedule;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Reconciliation;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.session.Chunk;
import java.util.ArrayDeque;
import java.util.Queue;

/** Fetches and verifies this owner's copies on the holders that do not verify them for a health check. */
public final class RemoteCopyScrubber {
    private static final long RETRY_DELAY_NANOS = Durations.SECOND;

    private record Copy(RemoteHolder holder, long sequence) {}

    private final NodeContext context;
    private final RequestTable requests;
    private final HolderTable holders;
    private final Rebuilder rebuilder;
    private final VerificationSchedule schedule = new VerificationSchedule();
    /** The head is being read. */
    private final Queue<Copy> pendingCopies = new ArrayDeque<>();

    private int pendingQueryCount;

    public RemoteCopyScrubber(NodeContext context, RequestTable requests, HolderTable holders, Rebuilder rebuilder) {
        this.context = context;
        this.requests = requests;
        this.holders = holders;
        this.rebuilder = rebuilder;
    }

    /** Starts a pass, unless one is in progress or recent. */
    public void requestVerification() {
        if (!schedule.isPassDue(context.getNanos())) {
            return;
        }
        schedule.startPass(context.getNanos());
        pendingQueryCount = 1;
        for (RemoteHolder holder : holders.getHolders()) {
            if (!holder.getLease().getCopies().isEmpty()) {
                queryHolder(holder);
            }
        }
        finishQuery();
    }

    /** Counts a holder that has not answered yet as one copy. */
    public int countPendingCopies() {
        return pendingQueryCount + pendingCopies.size();
    }

    private void queryHolder(RemoteHolder holder) {
        pendingQueryCount++;
        requests.sendToSeed(
                holder.getNode().address(),
                id -> new PeerMessage.HealthRequest(id, Reconciliation.QUERY_MARK),
                reply -> {
                    if (!(reply instanceof PeerMessage.HealthReply health
                            && health.reconciliation().isFromVerifyingNode())) {
                        holder.getLease()
                                .getCopies()
                                .keySet()
                                .forEach(sequence -> pendingCopies.add(new Copy(holder, sequence)));
                    }
                    finishQuery();
                });
    }

    private void finishQuery() {
        if (--pendingQueryCount == 0) {
            verifyNextCopy();
        }
    }

    private void verifyNextCopy() {
        for (Copy copy = pendingCopies.peek(); copy != null; copy = pendingCopies.peek()) {
            Chunk chunk = copy.holder().getLease().getCopies().get(copy.sequence());
            // The stripe of a damaged chunk counts as degraded.
            if (chunk != null && !chunk.isDamaged()) {
                rebuilder.verifyCopy(chunk, intact -> finishRead(intact || chunk.isDamaged()));
                return;
            }
            pendingCopies.remove();
        }
        schedule.finishPass(context.getNanos());
    }

    /** A copy that could not be read stays pending, until it is read or repaired. */
    private void finishRead(boolean conclusive) {
        Copy copy = pendingCopies.remove();
        if (!conclusive) {
            pendingCopies.add(copy);
        }
        context.schedule(conclusive ? 0 : RETRY_DELAY_NANOS, this::verifyNextCopy);
    }
}
