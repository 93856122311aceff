package io.spongepool.core.owner.peer;

import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.session.Chunk;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the start of one copy from a holder, after a connection failure or a failed verification. A path that drops long
 * packets passes handshakes and renewals, so only a payload shows that the holder's copies are readable.
 */
public final class PayloadProber {
    /** Longer than any packet, and long enough for the payload socket. */
    private static final int PROBE_BYTES = 64 << 10;

    private static final int MAX_CANDIDATE_COUNT = 1024;
    private static final Comparator<Chunk> PROBE_PREFERENCE =
            Comparator.comparingInt(PayloadProber::getProbeBytes).thenComparing(Chunk::isInRemoteMemory);

    private final NodeContext context;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private Consumer<RemoteHolder> verificationListener = holder -> {};

    public PayloadProber(NodeContext context, HolderTable holders, OwnerIdentity identity) {
        this.context = context;
        this.holders = holders;
        this.identity = identity;
    }

    public void onTick() {
        holders.getHolders().forEach(this::sendProbeIfDue);
    }

    /** Returns whether {@code holder} has returned intact chunks since {@code sequenceMark} was allocated, or need not. */
    public boolean isConfirmedAfter(RemoteHolder holder, long sequenceMark) {
        PathIntegrity integrity = holder.getPathIntegrity();
        // A repair can return a chunk to the same holder, with a sequence number above sequenceMark.
        if (integrity.hasMismatch() && !holder.getLease().getCopies().isEmpty()) {
            return false;
        }
        return integrity.isVerifiedAfter(sequenceMark)
                || !holder.getLease().getCopies().hasKeyBelow(sequenceMark);
    }

    public void requestVerification(RemoteHolder holder) {
        holder.getPathIntegrity().requestVerification(identity.peekSequence());
        verificationListener.accept(holder);
    }

    public void setVerificationListener(Consumer<RemoteHolder> listener) {
        verificationListener = listener;
    }

    /** Returns the copy for the next read of {@link PathIntegrity}, among the longest undamaged ones, or null. */
    public static @Nullable Chunk selectCopyToVerify(RemoteHolder holder) {
        List<Chunk> chunks = streamCandidates(holder)
                .map(Map.Entry::getValue)
                .sorted(Comparator.comparingInt(Chunk::getStoredLength)
                        .thenComparing(Chunk::isInRemoteMemory)
                        .reversed())
                .limit(PathIntegrity.RECOVERY_READ_COUNT)
                .toList();
        return chunks.isEmpty() ? null : chunks.get(holder.getPathIntegrity().getCopyIndex() % chunks.size());
    }

    private static Stream<Map.Entry<Long, Chunk>> streamCandidates(RemoteHolder holder) {
        return holder.getLease().getCopies().entrySet().stream()
                .limit(MAX_CANDIDATE_COUNT)
                .filter(copy -> !copy.getValue().isDamaged());
    }

    /** Records that another get has returned {@code length} bytes. */
    public void recordTransfer(RemoteHolder holder, int length) {
        if (length >= PROBE_BYTES) {
            holder.getHealth().getPayloadHealth().clearFailure();
        }
    }

    private void sendProbeIfDue(RemoteHolder holder) {
        PayloadHealth health = holder.getHealth().getPayloadHealth();
        if (holder.getLease().getCopies().isEmpty()) {
            // Nobody polls such a holder, so its first reply must suffice to make it usable.
            health.clearFailure();
        } else if (health.isProbeDue(context.getNanos()) && !holder.isUnreachable()) {
            streamCandidates(holder)
                    .max(Map.Entry.comparingByValue(PROBE_PREFERENCE))
                    // Without an intact copy, nothing could show a recovery. The probe stays due for the next copy.
                    .ifPresentOrElse(copy -> sendProbe(holder, copy.getKey(), copy.getValue()), health::clearFailure);
        }
    }

    private void sendProbe(RemoteHolder holder, long sequence, Chunk chunk) {
        PayloadHealth health = holder.getHealth().getPayloadHealth();
        long startNanos = context.getRunningNanos();
        health.startProbe();
        holders.sendRequest(
                holder,
                id -> new PeerMessage.Get(
                        id, identity.getOwnerId(), sequence, 0, getProbeBytes(chunk), chunk.isEncrypted()),
                RequestTable.DATA_TIMEOUT_NANOS,
                reply -> {
                    if (reply instanceof PeerMessage.GetReply) {
                        reply.release();
                        health.recordSuccess();
                        return;
                    }
                    health.scheduleRetry(context.getNanos());
                    // A stalled transfer breaks its connection before the timeout. A slow disk does not.
                    if (reply == null && context.getRunningNanos() - startNanos < RequestTable.DATA_TIMEOUT_NANOS) {
                        health.recordFailure(context.getRunningNanos());
                    } else {
                        health.clearFailure();
                    }
                });
    }

    private static int getProbeBytes(Chunk chunk) {
        return Math.min(PROBE_BYTES, chunk.getStoredLength());
    }
}
