package io.spongepool.core.owner.ledger;

import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.message.Reconciliation;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.PayloadProber;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.core.status.Text;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells operators which of this owner's stripes have lost their redundancy, and which data is unreadable. */
public final class RedundancyMonitor {
    private final NodeContext context;
    private final Capacity capacity;
    private final HolderTable holders;
    private final OwnerIdentity identity;
    private final CopyLedger ledger;
    private final PayloadProber prober;
    private final Map<OwnedFile, Long> unreadableBytesByFile = new LinkedHashMap<>();
    private final Map<Session, Long> lostBytesBySession = new HashMap<>();
    private int degradedStripeCount;
    private long lastScanNanos;

    public RedundancyMonitor(
            NodeContext context,
            Capacity capacity,
            HolderTable holders,
            OwnerIdentity identity,
            CopyLedger ledger,
            PayloadProber prober) {
        this.context = context;
        this.capacity = capacity;
        this.holders = holders;
        this.identity = identity;
        this.ledger = ledger;
        this.prober = prober;
        context.problems.addSource(this::listProblems);
    }

    /** Returns the count at the last {@link #scanStripes}. */
    public int getDegradedStripeCount() {
        return degradedStripeCount;
    }

    /**
     * Updates the gauges, the problems and the disk space that is kept for repair,
     *  in time proportional to the number of lost and unreachable chunks.
     */
    public void scanStripes() {
        recordLosses();
        Set<Chunk> missingChunks = new LinkedHashSet<>(ledger.getDamagedChunks());
        streamUnreachableHolders()
                .forEach(holder ->
                        missingChunks.addAll(holder.getLease().getCopies().values()));
        Map<@Nullable Stripe, Integer> missingCounts = new HashMap<>();
        missingChunks.forEach(chunk -> missingCounts.merge(chunk.getStripe(), 1, Integer::sum));
        ledger.getColocatedChunks().forEach(chunk -> missingCounts.putIfAbsent(chunk.getStripe(), 0));
        degradedStripeCount = missingCounts.size();
        unreadableBytesByFile.clear();
        long repairableBytes = 0;
        for (Chunk chunk : missingChunks) {
            if (missingCounts.getOrDefault(chunk.getStripe(), 0) == 1) {
                repairableBytes += chunk.getSlotBytes();
            } else if (!chunk.isParity()) {
                unreadableBytesByFile.merge(chunk.getFile(), (long) chunk.getLength(), Long::sum);
            }
        }
        capacity.setRepairReserve(repairableBytes);
        context.metrics.set(
                Metric.UNREADABLE_BYTES, unreadableBytesByFile.values().stream().reduce(0L, Long::sum));
    }

    public void onTick() {
        if (context.getNanos() - lastScanNanos >= Durations.SECOND) {
            lastScanNanos = context.getNanos();
            scanStripes();
        }
    }

    /** Requests a renewal and a payload from each holder that has not answered those since {@code requestedMark}. */
    public Reconciliation reconcileHolders(long requestedMark) {
        // A higher mark is from before this node lost its metadata.
        boolean known = requestedMark >= 0 && requestedMark < identity.peekSequence();
        long mark = known ? requestedMark : identity.allocateSequence();
        int pendingCount = 0;
        for (RemoteHolder holder : holders.getHolders()) {
            boolean reconciled = holder.getLease().isReconciledAfter(mark);
            boolean confirmed = prober.isConfirmedAfter(holder, mark);
            if (known && !reconciled) {
                holder.getLease().requestRenewal();
            }
            if (known && !confirmed) {
                prober.requestProbe(holder);
            }
            pendingCount += reconciled && confirmed ? 0 : 1;
        }
        scanStripes();
        return new Reconciliation(identity.getOwnerId(), mark, pendingCount, degradedStripeCount);
    }

    /** Deleting unreadable data also ends its stripes' degradation, which must not look like a repair. */
    private void recordLosses() {
        lostBytesBySession.keySet().removeIf(session -> session.getFiles().isEmpty());
        unreadableBytesByFile.forEach((file, bytes) -> {
            if (file.isDeleted()) {
                SessionDescriptor descriptor = file.getSession().getDescriptor();
                long lostBytes = lostBytesBySession.merge(file.getSession(), bytes, Long::sum);
                context.problems.recordEvent(
                        descriptor.id().toString(),
                        Problem.createWarning(
                                "Data lost",
                                Text.formatMebibytes(lostBytes) + " of task "
                                        + Text.truncateTaskName(descriptor.taskName())
                                        + " was still unreadable when the task ended or deleted it"));
            }
        });
    }

    private List<Problem> listProblems() {
        List<Problem> problems = new ArrayList<>();
        Map<Session, Long> bytesBySession = new LinkedHashMap<>();
        unreadableBytesByFile.forEach((file, bytes) -> bytesBySession.merge(file.getSession(), bytes, Long::sum));
        bytesBySession.forEach((session, bytes) -> problems.add(Problem.createCritical(
                "Data unreadable",
                Text.formatMebibytes(bytes) + " of task "
                        + Text.truncateTaskName(session.getDescriptor().taskName())
                        + " is unreadable, because several members of its stripes are lost or unreachable")));
        if (degradedStripeCount > 0) {
            problems.add(NodeSummary.describeDegradedStripes(
                    degradedStripeCount,
                    streamUnreachableHolders()
                            .map(holder -> holder.getNode().address())
                            .sorted()
                            .toList()));
        }
        return problems;
    }

    private Stream<RemoteHolder> streamUnreachableHolders() {
        return holders.getHolders().stream()
                .filter(holder -> holder.isUnreachableFor(0, context)
                        && !holder.getLease().getCopies().isEmpty());
    }
}
