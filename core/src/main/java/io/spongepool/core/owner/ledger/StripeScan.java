package io.spongepool.core.owner.ledger;

import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.Stripe;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One count of degraded stripes and unreadable bytes. In a partition it covers every remote chunk, so it runs in steps,
 * between which the core executor renews leases.
 */
final class StripeScan {
    static final int STEP_CHUNK_COUNT = 10_000;

    private final Iterator<Chunk> chunks;
    private final Map<OwnedFile, Long> unreadableBytesByFile = new LinkedHashMap<>();
    private final Map<Session, Long> unreadableBytesBySession = new LinkedHashMap<>();
    private int degradedStripeCount;
    private long repairableBytes;

    /** {@code chunks} has each missing, lost or colocated chunk once. */
    StripeScan(List<Chunk> chunks) {
        this.chunks = chunks.iterator();
    }

    /** Examines up to {@link #STEP_CHUNK_COUNT} chunks, and returns whether that ends the scan. */
    boolean runStep(Predicate<Chunk> isMissing, Predicate<Chunk> isColocated, Predicate<Chunk> isLost) {
        Predicate<Chunk> isDegrading = isMissing.or(isColocated);
        for (int count = 0; count < STEP_CHUNK_COUNT && chunks.hasNext(); count++) {
            Chunk chunk = chunks.next();
            Stripe stripe = chunk.getStripe();
            List<Chunk> members = stripe == null ? List.of(chunk) : stripe.getMembers();
            if (members.subList(0, members.indexOf(chunk)).stream().noneMatch(isDegrading) && isDegrading.test(chunk)) {
                degradedStripeCount++;
            }
            if (isMissing.test(chunk)) {
                addMissingChunk(chunk, members.stream().noneMatch(other -> other != chunk && isMissing.test(other)));
            } else if (isLost.test(chunk)) {
                addMissingChunk(chunk, false);
            }
        }
        return !chunks.hasNext();
    }

    int getDegradedStripeCount() {
        return degradedStripeCount;
    }

    long getRepairableBytes() {
        return repairableBytes;
    }

    Map<OwnedFile, Long> getUnreadableBytesByFile() {
        return unreadableBytesByFile;
    }

    Map<Session, Long> getUnreadableBytesBySession() {
        return unreadableBytesBySession;
    }

    private void addMissingChunk(Chunk chunk, boolean repairable) {
        if (repairable) {
            repairableBytes += chunk.getSlotBytes();
        } else if (!chunk.isParity()) {
            unreadableBytesByFile.merge(chunk.getFile(), (long) chunk.getLength(), Long::sum);
            unreadableBytesBySession.merge(chunk.getFile().getSession(), (long) chunk.getLength(), Long::sum);
        }
    }
}
