package io.spongepool.core.pool;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** The slots that one role keeps in the page cache. It evicts those over a limit, and finds those the kernel dropped. */
public final class CachedSlots {
    /** Bounds the wait of other evictions, which share the disks with these. */
    private static final int MAX_EVICTION_COUNT = 128;

    private static final int SLOTS_PER_CHECK = 512;

    private record Slot(int bytes, Runnable onEvicted) {}

    private final Scheduler scheduler;
    private final DiskStore disk;
    private final long passIntervalNanos;
    private final ByteCounter usedBytes;
    /** Oldest first. Those are the most likely to be on disk already. */
    private final Map<Long, Slot> residentSlots = new LinkedHashMap<>();

    private final Map<Long, Slot> evictingSlots = new HashMap<>();
    /** The evictions that are not urgent. */
    private final Set<Long> releasedAddresses = new LinkedHashSet<>();

    private final ByteCounter urgentBytes = new ByteCounter("urgent evictions");
    private final Trigger eviction;
    private final Queue<Long> uncheckedAddresses = new ArrayDeque<>();
    private long limitBytes = Long.MAX_VALUE;
    private long lastPassNanos = Durations.NEVER;
    private long paddingBytes;
    private boolean checking;

    CachedSlots(Scheduler scheduler, DiskStore disk, long passIntervalNanos, String name) {
        this.passIntervalNanos = passIntervalNanos;
        this.scheduler = scheduler;
        this.disk = disk;
        this.usedBytes = new ByteCounter(name);
        this.eviction = new Trigger(scheduler, this::evictExcess);
    }

    /** Returns the memory in use, including that of unfinished writes. */
    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Counts memory from the start of its write until it is freed or evicted. */
    public void chargeBytes(long delta) {
        usedBytes.add(delta);
    }

    /** Counts the memory that the slots' pages have besides the slots. */
    void setPaddingBytes(long bytes) {
        usedBytes.add(bytes - paddingBytes);
        paddingBytes = bytes;
    }

    /** Makes a written slot evictable. {@code onEvicted} must release its bytes. */
    public void addSlot(long address, int bytes, Runnable onEvicted) {
        residentSlots.put(address, new Slot(bytes, onEvicted));
        requestEviction();
    }

    /** Forgets a slot, if it is known. Its {@code onEvicted} does not run. */
    public void removeSlot(long address) {
        residentSlots.remove(address);
        Slot slot = evictingSlots.remove(address);
        if (slot != null) {
            urgentBytes.subtract(releasedAddresses.remove(address) ? 0 : slot.bytes());
            requestEviction();
        }
    }

    public void setLimit(long bytes) {
        limitBytes = bytes;
        requestEviction();
    }

    /** Returns whether slots above the limit are being evicted. */
    public boolean isEvicting() {
        return !evictingSlots.isEmpty() && usedBytes.get() > limitBytes;
    }

    public boolean canReleaseSlot() {
        return evictingSlots.size() < MAX_EVICTION_COUNT / 2;
    }

    /** Starts to evict a slot that is unlikely to be read again, if it is resident. */
    public void releaseSlot(long address) {
        Slot slot = canReleaseSlot() ? residentSlots.remove(address) : null;
        if (slot != null) {
            releasedAddresses.add(address);
            startEviction(address, slot, false);
        }
    }

    void onTick() {
        if (uncheckedAddresses.isEmpty() && scheduler.getNanos() - lastPassNanos >= passIntervalNanos) {
            lastPassNanos = scheduler.getNanos();
            uncheckedAddresses.addAll(residentSlots.keySet());
        }
        if (!checking) {
            checkResidency();
        }
    }

    private void requestEviction() {
        if (usedBytes.get() > limitBytes) {
            eviction.request();
        }
    }

    private void evictExcess() {
        // Released slots go first, since their writes are already queued.
        Iterator<Long> addresses = releasedAddresses.iterator();
        while (addresses.hasNext() && usedBytes.get() - urgentBytes.get() > limitBytes) {
            long address = addresses.next();
            addresses.remove();
            urgentBytes.add(requireNonNull(evictingSlots.get(address)).bytes());
            disk.expediteEviction(address);
        }
        Iterator<Map.Entry<Long, Slot>> entries = residentSlots.entrySet().iterator();
        while (entries.hasNext()
                && evictingSlots.size() < MAX_EVICTION_COUNT
                && usedBytes.get() - urgentBytes.get() > limitBytes) {
            Map.Entry<Long, Slot> entry = entries.next();
            long address = entry.getKey();
            Slot slot = entry.getValue();
            entries.remove();
            startEviction(address, slot, true);
        }
    }

    private void startEviction(long address, Slot slot, boolean urgent) {
        evictingSlots.put(address, slot);
        urgentBytes.add(urgent ? slot.bytes() : 0);
        disk.evict(address, urgent, () -> finishEviction(evictingSlots, address, slot));
    }

    private void checkResidency() {
        Map<Long, Slot> batch = new LinkedHashMap<>();
        while (batch.size() < SLOTS_PER_CHECK && !uncheckedAddresses.isEmpty()) {
            long address = uncheckedAddresses.remove();
            Slot slot = residentSlots.get(address);
            if (slot != null) {
                batch.put(address, slot);
            }
        }
        checking = !batch.isEmpty();
        if (checking) {
            disk.findEvictedSlots(List.copyOf(batch.keySet()), addresses -> {
                addresses.forEach(
                        address -> finishEviction(residentSlots, address, requireNonNull(batch.get(address))));
                checking = false;
                // Under memory pressure the pass does not wait for the next tick.
                if (!addresses.isEmpty()) {
                    checkResidency();
                }
            });
        }
    }

    /** Does nothing if {@code slot} has left {@code slots}, even if its address was reused. */
    @SuppressWarnings("ReferenceEquality")
    private void finishEviction(Map<Long, Slot> slots, long address, Slot slot) {
        if (slots.get(address) == slot) {
            removeSlot(address);
            slot.onEvicted().run();
        }
    }
}
