package io.spongepool.core.pool;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Evicts any number of slots without urgency, as fast as {@link CachedSlots} accepts them. */
public final class SlotReleaser {
    private static final long RETRY_NANOS = 10 * Durations.MILLISECOND;

    private final NodeContext context;
    private final CachedSlots memory;

    /** By address, oldest first. */
    private final Map<Long, BooleanSupplier> pendingSlots = new LinkedHashMap<>();

    public SlotReleaser(NodeContext context, CachedSlots memory) {
        this.context = context;
        this.memory = memory;
    }

    /** The slot is skipped if {@code isCurrent} is false at its turn, since its address may have been reused. */
    public void releaseSlot(long address, BooleanSupplier isCurrent) {
        if (pendingSlots.isEmpty()) {
            context.schedule(0, this::startEvictions);
        }
        pendingSlots.put(address, isCurrent);
    }

    private void startEvictions() {
        while (!pendingSlots.isEmpty() && memory.canReleaseSlot()) {
            long address = pendingSlots.keySet().iterator().next();
            if (requireNonNull(pendingSlots.remove(address)).getAsBoolean()) {
                memory.releaseSlot(address);
            }
        }
        if (!pendingSlots.isEmpty()) {
            context.schedule(RETRY_NANOS, this::startEvictions);
        }
    }
}
