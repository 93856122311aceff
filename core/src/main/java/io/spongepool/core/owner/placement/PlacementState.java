package io.spongepool.core.owner.placement;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.placement.PlacementPlanner.Action;
import io.spongepool.core.owner.placement.PlacementPlanner.Availability;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.WriteQueue;
import io.spongepool.core.port.DiskStore;
import java.util.function.IntSupplier;

/** Tracks the placements in flight, and describes the node's state to the {@link PlacementPlanner}. */
public final class PlacementState {
    private static final long ABORT_BACKOFF_NANOS = 50 * Durations.MILLISECOND;

    /** An action. {@code width} is the most data chunks of a stripe, and {@code inMemory} the tier of a local chunk. */
    public record Decision(Action action, int width, boolean inMemory) {}

    private final NodeContext context;
    private final Capacity capacity;
    private final CopyLedger ledger;
    private final CleanCopyTable cleanCopies;
    private final DestinationSelector selector;
    private final IntSupplier waitingPlacementCount;
    private final StripeWindow window;
    /** Chunks that are assigned to the local disk store, including those not yet in its queue. */
    private final ByteCounter localPlacementBytes = new ByteCounter("local placements");

    private long lastAbortNanos = Durations.NEVER;

    public PlacementState(
            NodeContext context,
            Capacity capacity,
            CopyLedger ledger,
            CleanCopyTable cleanCopies,
            DestinationSelector selector,
            IntSupplier waitingPlacementCount) {
        this.context = context;
        this.capacity = capacity;
        this.ledger = ledger;
        this.cleanCopies = cleanCopies;
        this.selector = selector;
        this.waitingPlacementCount = waitingPlacementCount;
        this.window = new StripeWindow(context);
    }

    public StripeWindow getWindow() {
        return window;
    }

    public void addLocalPlacementBytes(long delta) {
        localPlacementBytes.add(delta);
    }

    /** Suspends stripes briefly, so that a nearly full cluster uses local space and does not retry the same stripe. */
    public void recordStripeAbort() {
        lastAbortNanos = context.getNanos();
    }

    /** Decides for the ready chunks of a file, which start with {@code chunk} and need up to {@code slotBytes} each. */
    public Decision decidePlacement(Chunk chunk, int slotBytes) {
        Session session = chunk.getFile().getSession();

        OwnedFile file = chunk.getFile();
        WriteQueue queue = capacity.getWriteQueue();
        DiskStore disk = context.environment.disk();
        long requiredBytes =
                chunk.getSlotBytes() + Math.max(0, localPlacementBytes.get() - queue.getPendingBytes(true));
        boolean small = file.isSealed() && file.getLength() <= 2L * context.settings.getChunkBytes();
        // A local file would push older pages out of the cache, so a small session displaces the oldest chunks too.
        boolean displaces = Math.max(session.getExpectedBytes(), session.getTotalWrittenBytes()) + requiredBytes
                <= capacity.getPoolLimitBytes() / 2;
        boolean hasMemory = (displaces
                                ? capacity.getBytesBelowCap()
                                : Math.min(capacity.getPoolFreeBytes(), capacity.getLargeSpillBytesBelowCap()))
                        >= requiredBytes
                && session.isWithinQuota(context.settings, requiredBytes);
        boolean hasSpace = capacity.getDiskFreeBytes() >= requiredBytes;
        long burstBytes = disk.isContended() && !small ? queue.getIdleDiskBurstBytes() : queue.getBurstBytes(true);
        // An eviction frees local memory, but the next chunks there would be read from the disk too.
        boolean memoryLasts = displaces || !session.isLocalMemoryEvicted();
        if (hasSpace && hasMemory && memoryLasts && burstBytes >= requiredBytes) {
            session.setShortOfMemory(false);
            // This costs nothing, so a small spill opens no connection.
            return new Decision(Action.LOCAL, 0, true);
        }
        selector.markActive();
        Availability local = getLocalAvailability(hasSpace);
        if (local == Availability.BACKED_UP && !window.isOpen()) {
            // Each reply and append asks again, and the stripe's offer costs a pass over the working set.
            return new Decision(Action.WAIT, 0, false);
        }
        DestinationSelector.StripeOffer offer = selector.describeStripe(
                session,
                slotBytes,
                session.isWithinQuota(
                        context.settings,
                        2L * slotBytes + session.getFlushingBytes().get()));

        Action action = PlacementPlanner.planNextChunks(new PlacementPlanner.Snapshot(
                new PlacementPlanner.Path(
                        local, hasMemory && memoryLasts, disk.isContended(), disk.getWriteBytesPerSecond()),
                new PlacementPlanner.Path(
                        getStripeAvailability(offer.width(), local),
                        offer.hasMemory(),
                        offer.congested(),
                        window.getBytesPerSecond()),
                offer.width(),
                !(hasMemory && memoryLasts) && cleanCopies.canCopy(chunk),
                context.settings.getLinkBytesPerSecond(),
                Math.max(1, offer.diskBytesPerSecond()),
                session.getBytesToRead(),
                session.getStagedBytes().get() > ledger.getStagingShareBytes() / 2,
                context.settings.isTierOrderStrict()));
        if (action != Action.WAIT) {
            session.setShortOfMemory(!hasMemory
                    && !offer.hasMemory()
                    && action != Action.LOCAL_WITH_CLEAN_COPY
                    && session.isWithinQuota(context.settings, 2L * slotBytes));
        }
        return new Decision(action, offer.width(), hasMemory && action != Action.LOCAL_WITH_CLEAN_COPY);
    }

    private Availability getLocalAvailability(boolean hasSpace) {
        if (!hasSpace) {
            return localPlacementBytes.get() > 0 ? Availability.BACKED_UP : Availability.CLOSED;
        }
        return localPlacementBytes.get() < capacity.getDiskQueueLimitBytes()
                ? Availability.OPEN
                : Availability.BACKED_UP;
    }

    private Availability getStripeAvailability(int width, Availability local) {
        boolean suspended = context.getNanos() - lastAbortNanos < ABORT_BACKOFF_NANOS;
        if (width == 0 || (suspended && local != Availability.CLOSED)) {
            return Availability.CLOSED;
        }
        return !suspended && window.isOpen() && waitingPlacementCount.getAsInt() <= width
                ? Availability.OPEN
                : Availability.BACKED_UP;
    }
}
