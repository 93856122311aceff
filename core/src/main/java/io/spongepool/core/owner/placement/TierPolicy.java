package io.spongepool.core.owner.placement;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Capacity;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.port.DiskStore;
import java.util.function.IntSupplier;

/** Decides which tier takes the next staged chunks of a file, and when the excess overflows to the next tier. */
public final class TierPolicy {
    /** A disk is left alone while remote memory is at least this many times faster. */
    private static final int OVERFLOW_RATE_RATIO = 6;

    /** Disks that are this many times faster than the link go before remote memory. */
    private static final int DISK_FIRST_RATE_RATIO = 4;

    /** Narrower stripes add too much parity to replace writes to the local disks. */
    private static final int MIN_DISK_STRIPE_WIDTH = 6;

    private static final long MAX_SMALL_FILE_RESERVE_BYTES = 64 << 20;
    private static final long ABORT_BACKOFF_NANOS = 50 * Durations.MILLISECOND;

    public enum Action {
        LOCAL_MEMORY,
        LOCAL_DISK,
        STRIPE,
        WAIT,
        NO_SPACE
    }

    /** An action; {@code width} is the most data chunks of a stripe. */
    public record Decision(Action action, int width) {
        Decision(Action action) {
            this(action, 0);
        }
    }

    private final StripeWindow window;

    /** Chunks that are assigned to the local disks, including those not yet in their queue. */
    private final ByteCounter localPlacementBytes = new ByteCounter("local disk placements");

    private final NodeContext context;
    private final Capacity capacity;
    private final CopyLedger ledger;
    private final DestinationSelector selector;
    private final IntSupplier waitingPlacementCount;
    private long lastAbortNanos = Durations.NEVER;

    public TierPolicy(
            NodeContext context,
            Capacity capacity,
            CopyLedger ledger,
            DestinationSelector selector,
            IntSupplier waitingPlacementCount) {
        this.context = context;
        this.capacity = capacity;
        this.ledger = ledger;
        this.selector = selector;
        this.waitingPlacementCount = waitingPlacementCount;
        this.window = new StripeWindow(context);
    }

    public StripeWindow getWindow() {
        return window;
    }

    public ByteCounter getLocalPlacementBytes() {
        return localPlacementBytes;
    }

    /** Returns whether {@code chunk} belongs in local memory. Large files leave a reserve there to small ones. */
    public boolean fitsLocalMemory(Chunk chunk) {
        boolean small =
                chunk.getFile().isSealed() && chunk.getFile().getLength() <= 2L * context.settings.getChunkBytes();
        long reserveBytes = small ? 0 : Math.min(MAX_SMALL_FILE_RESERVE_BYTES, capacity.getPoolLimitBytes() / 32);
        return capacity.getPoolFreeBytes() - reserveBytes >= chunk.getSlotBytes()
                && chunk.getFile().getSession().isWithinQuota(context.settings, chunk.getSlotBytes());
    }

    /** Suspends stripes briefly, so that a nearly full cluster uses local space and does not retry the same stripe. */
    public void recordStripeAbort() {
        lastAbortNanos = context.getNanos();
    }

    /** Decides for the ready chunks of a file, which start with {@code chunk} and need up to {@code slotBytes} each. */
    public Decision decidePlacement(Chunk chunk, int slotBytes) {
        if (fitsLocalMemory(chunk)) {
            return new Decision(Action.LOCAL_MEMORY);
        }
        Session session = chunk.getFile().getSession();
        Decision decision = decideBeyondLocalMemory(
                chunk.getFile(),
                slotBytes,
                session.isWithinQuota(
                        context.settings,
                        2L * slotBytes + session.getFlushingBytes().get()));
        if (decision.action() != Action.NO_SPACE) {
            return decision;
        }
        // Neither the reserve for small files nor a quota may cause a refusal.
        return capacity.getPoolFreeBytes() >= chunk.getSlotBytes()
                ? new Decision(Action.LOCAL_MEMORY)
                : decideBeyondLocalMemory(chunk.getFile(), slotBytes, true);
    }

    private Decision decideBeyondLocalMemory(OwnedFile file, int slotBytes, boolean memoryAllowed) {
        DestinationSelector.MachineCounts machines = selector.countMachines(slotBytes, memoryAllowed);
        // The last free slots of mostly full lenders go to wide stripes that mix tiers, not to mirrors.
        boolean remoteMemory = machines.memoryCount() >= 2 && 2 * machines.memoryCount() >= machines.lenderCount();
        int width = (remoteMemory ? machines.memoryCount() : machines.usableCount()) - 1;
        boolean stripePossible = width > 0 && context.getNanos() - lastAbortNanos >= ABORT_BACKOFF_NANOS;
        Decision stripe = stripePossible && window.isOpen() && waitingPlacementCount.getAsInt() <= width
                ? new Decision(Action.STRIPE, width)
                : new Decision(Action.WAIT);
        if (!selector.hasLocalDiskSpace(slotBytes)) {
            return width > 0 ? stripe : new Decision(Action.NO_SPACE);
        }
        if (!stripePossible) {
            return decideLocalDisk();
        }
        if (context.settings.isTierOrderStrict()) {
            return remoteMemory ? stripe : decideLocalDisk();
        }

        DiskStore disk = context.environment.disk();
        boolean backlog = file.getSession().getStagedBytes().get() > ledger.getStagingShareBytes() / 2;
        boolean diskFarFaster =
                disk.getWriteBytesPerSecond() / DISK_FIRST_RATE_RATIO > context.settings.getLinkBytesPerSecond();
        // A spill that fills its own disk at full rate takes as long again to read. See journal/tier-overflow.md.
        boolean prefersRemoteDisks = !remoteMemory
                && backlog
                && selector.hasSlowLocalDisks()
                && Math.min(width, file.getReadyChunks().size()) >= MIN_DISK_STRIPE_WIDTH;
        boolean avoidsLocalDisk = disk.isContended() || prefersRemoteDisks;
        if (avoidsLocalDisk || (remoteMemory && !diskFarFaster)) {
            boolean diskCompetitive = disk.getWriteBytesPerSecond()
                    > window.getBytesPerSecond() / (avoidsLocalDisk ? 1 : OVERFLOW_RATE_RATIO);
            return stripe.action() == Action.WAIT && backlog && diskCompetitive ? decideLocalDisk() : stripe;
        }
        Decision local = decideLocalDisk();
        return local.action() == Action.WAIT && backlog ? stripe : local;
    }

    private Decision decideLocalDisk() {
        long unqueuedBytes = Math.max(
                0, localPlacementBytes.get() - selector.getDiskQueueBytes().get());
        return new Decision(selector.checkLocalDiskQueue(unqueuedBytes) ? Action.LOCAL_DISK : Action.WAIT);
    }
}
