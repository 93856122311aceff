package io.spongepool.simulator.model;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A disk with one queue for reads and writes and no seek time, behind a page cache that outlives the node's process. */
public final class SimulatedDisk extends SlotStore implements DiskStore {

    private static final long EXTENT_NANOS = 200 * Durations.MILLISECOND;

    /** The slots of one file by offset. */
    private static final class Segment {
        final NavigableMap<Long, Long> addresses = new TreeMap<>();
        final NavigableMap<Long, Long> dirtyAddresses = new TreeMap<>();
        long length;
    }

    private record Position(Segment segment, long offset) {}

    private final Map<Long, Segment> segments = new HashMap<>();
    private final Map<Long, Position> positions = new HashMap<>();
    private final Set<Segment> dirtySegments = new LinkedHashSet<>();
    private final Map<Long, List<Runnable>> loadingAddresses = new HashMap<>();
    private final Set<Long> loadedAddresses = new HashSet<>();
    private final Queue<Runnable> reads = new ArrayDeque<>();
    private long readAheadBytes;

    /** Every operation fails. */
    public boolean failing;
    /** The kind of a failing read. */
    public Failure.Kind readFailureKind = Failure.Kind.UNAVAILABLE;
    /** Other users have taken the free space. */
    public boolean full;
    /** Other jobs use the disk. */
    public boolean contended;

    private final long sizeBytes;
    public final SimulatedDevice device;
    private final Set<Long> cachedAddresses = new LinkedHashSet<>();
    /** The cached copies of other nodes' chunks that are meant to stay in memory. */
    private final Set<Long> lentAddresses = new HashSet<>();
    /** All copies of other nodes' chunks. */
    private final Set<Long> heldAddresses = new HashSet<>();

    /** The lent slots whose eviction has not been reported to the current process. */
    private final Set<Long> reportedLentAddresses = new HashSet<>();

    /** The time of each unwritten slot's write, oldest first. */
    private final Map<Long, Long> dirtyNanos = new LinkedHashMap<>();

    private final Map<Long, Runnable> evictions = new LinkedHashMap<>();
    /** The slots for which an eviction has ever been requested. */
    private final Set<Long> evictedAddresses = new HashSet<>();

    private @Nullable Listener listener;
    private long thresholdBytes = Long.MAX_VALUE;
    private long unwrittenBytes;
    private long lentBytes;
    private long reportedLentBytes;

    private boolean reading;
    private boolean writingBack;
    private boolean timerPending;

    SimulatedDisk(SimulatedNode node, long sizeBytes, SimulatedDevice device) {
        super(node);
        this.sizeBytes = sizeBytes;
        this.device = device;
    }

    public long getLentBytes() {
        return lentBytes;
    }

    long getReportedLentBytes() {
        return reportedLentBytes;
    }

    /** Drops each clean slot with the given probability, as the kernel does when another process grows. */
    public void dropCleanSlots(double probability) {
        for (long address : List.copyOf(cachedAddresses)) {
            if (!dirtyNanos.containsKey(address) && node.queue.drawBoolean(probability)) {
                dropSlot(address);
            }
        }
    }

    /** Counts a slot as lent memory, unless it is on its way to the disk. */
    void markHeld(long address) {
        if (heldAddresses.add(address) && !evictedAddresses.contains(address)) {
            setReportedAsLent(address, true);
            if (cachedAddresses.contains(address) && lentAddresses.add(address)) {
                lentBytes += getSlot(address).capacity;
            }
        }
    }

    private void setReportedAsLent(long address, boolean lent) {
        if (lent ? reportedLentAddresses.add(address) : reportedLentAddresses.remove(address)) {
            reportedLentBytes += (lent ? 1L : -1L) * getSlot(address).capacity;
        }
    }

    /** Returns an action that notes a reported eviction, unless the slot has been freed by then. */
    private Runnable createEvictionReport(long address) {
        Slot slot = getSlot(address);
        return () -> {
            if (heldAddresses.contains(address) && getSlot(address).equals(slot)) {
                setReportedAsLent(address, false);
            }
        };
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
        evictions.clear();
    }

    @Override
    public void write(Payload data, long streamId, Callback<Long> callback) {
        Content content = SimulatedProcess.consumeContent(data);
        int capacity = DiskStore.getSlotBytes(content.length());
        if (failing || getAvailableBytes() < capacity) {
            node.process.scheduleWork(
                    () -> callback.onFailure(new Failure(Failure.Kind.NO_SPACE, "the disk is full or failing")));
            return;
        }
        Violation.check(
                unwrittenBytes < node.getMaxUnwrittenBytes(),
                "P7: {0} adds to {1} bytes that the kernel cannot drop",
                node.info,
                unwrittenBytes);
        long address = allocateSlot(content, capacity);
        cachedAddresses.add(address);
        Segment segment = segments.computeIfAbsent(streamId, unused -> new Segment());
        positions.put(address, new Position(segment, segment.length));
        segment.addresses.put(segment.length, address);
        segment.dirtyAddresses.put(segment.length, address);
        dirtySegments.add(segment);
        segment.length += capacity;
        dirtyNanos.put(address, node.queue.getNanos());
        unwrittenBytes += capacity;
        node.process.scheduleWork(() -> callback.onSuccess(address));
        // A slot is not written back before its copy has ended.
        node.queue.schedule(SimulatedProcess.MAX_WORK_NANOS, this::startWriteBack);
    }

    @Override
    public void read(long address, int offset, int length, Callback<Payload> callback) {
        Content content = getSlot(address).content.slice(offset, length);
        if (failing) {
            node.process.scheduleWork(() -> callback.onFailure(new Failure(readFailureKind, "the disk is failing")));
            return;
        }
        Payload data = node.process.createPayload(content);
        if (offset + length == getSlot(address).content.length()
                ? loadedAddresses.remove(address) || cachedAddresses.contains(address)
                : loadedAddresses.contains(address) || cachedAddresses.contains(address)) {
            node.process.scheduleWork(() -> callback.onSuccess(data));
        } else {
            SimulatedProcess process = node.process;
            if (!loadingAddresses.containsKey(address)) {
                loadWindow(requireNonNull(positions.get(address)));
            }
            boolean last = offset + length == getSlot(address).content.length();
            requireNonNull(loadingAddresses.get(address)).add(() -> {
                if (last) {
                    loadedAddresses.remove(address);
                }
                process.schedule(0, () -> callback.onSuccess(data));
            });
        }
    }

    @Override
    public void readCached(long address, int offset, int length, Callback<Payload> callback) {
        read(address, offset, length, callback);
    }

    @Override
    public void evict(long address, boolean urgent, Runnable onComplete) {
        Violation.check(
                getSlot(address).capacity > 0 && !evictions.containsKey(address),
                "Accounting: slot {0} is evicted twice",
                address);
        node.lastEvictionNanos = node.queue.getNanos();
        SimulatedProcess process = node.process;
        Runnable report = createEvictionReport(address);
        evictedAddresses.add(address);
        evictions.put(
                address,
                () -> process.scheduleWork(() -> {
                    report.run();
                    onComplete.run();
                }));
        if (dirtyNanos.containsKey(address)) {
            startWriteBack();
        } else {
            dropSlot(address);
        }
    }

    @Override
    public void findEvictedSlots(List<Long> addresses, Consumer<List<Long>> callback) {
        List<Long> evicted = addresses.stream()
                .filter(address -> !cachedAddresses.contains(address))
                .toList();
        List<Runnable> reports =
                evicted.stream().map(this::createEvictionReport).toList();
        node.process.scheduleWork(() -> {
            reports.forEach(Runnable::run);
            callback.accept(evicted);
        });
    }

    /** A failing disk of this model also fails reads of cached slots, so the scrub finds them by reading. */
    @Override
    public boolean isInFailedDirectory(long address) {
        return false;
    }

    @Override
    public boolean isCached(long address) {
        setReportedAsLent(address, heldAddresses.contains(address) && cachedAddresses.contains(address));
        return cachedAddresses.contains(address);
    }

    @Override
    public void setCacheLimits(long writeBackThresholdBytes, long readAheadBytes, long spareBytes) {
        thresholdBytes = writeBackThresholdBytes;
        this.readAheadBytes = readAheadBytes;
        startWriteBack();
    }

    @Override
    public void setExternalBytes(long bytes) {}

    @Override
    public long getUndroppedBytes() {
        return 0;
    }

    @Override
    public long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    @Override
    public long getMaxUnwrittenBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long getAvailableBytes() {
        return full ? 0 : sizeBytes - getUsedBytes();
    }

    @Override
    public long getLendableBytes() {
        return getAvailableBytes();
    }

    @Override
    public long getWriteBytesPerSecond() {
        return Math.max(1, device.bytesPerSecond / device.slowdownFactor * (device.getJobBytes() > 0 ? 2 : 3) / 3);
    }

    @Override
    public int countFailedDirectories() {
        return failing ? 1 : 0;
    }

    @Override
    public boolean isContended() {
        return contended || device.getJobBytes() > 0;
    }

    @Override
    void removeSlot(long address) {
        markClean(address);
        dropSlot(address);
        Position position = requireNonNull(positions.remove(address));
        position.segment().addresses.remove(position.offset());
        loadedAddresses.remove(address);
        loadingAddresses.remove(address);
        setReportedAsLent(address, false);
        heldAddresses.remove(address);
        evictedAddresses.remove(address);
        super.removeSlot(address);
    }

    private void loadWindow(Position start) {
        long limitBytes = node.hardware.seekNanos() == 0
                ? 0
                : Math.min(readAheadBytes / 8, Durations.getBytesIn(EXTENT_NANOS, getWriteBytesPerSecond()));
        Map<Long, List<Runnable>> window = new LinkedHashMap<>();
        long endOffset = start.offset();
        for (Long address = start.segment().addresses.get(endOffset);
                address != null
                        && !loadingAddresses.containsKey(address)
                        && !loadedAddresses.contains(address)
                        && !cachedAddresses.contains(address)
                        && (window.isEmpty() || endOffset - start.offset() < limitBytes);
                address = start.segment().addresses.get(endOffset)) {
            window.put(address, new ArrayList<>());
            endOffset += getSlot(address).capacity;
        }
        loadingAddresses.putAll(window);
        long length = endOffset - start.offset();
        reads.add(() -> device.read(start.segment(), start.offset(), length, () -> {
            reading = false;
            window.forEach((address, waiters) -> {
                if (loadingAddresses.remove(address, waiters)) {
                    loadedAddresses.add(address);
                }
                waiters.forEach(Runnable::run);
            });
            startRead();
        }));
        startRead();
    }

    private void startRead() {
        if (!reading && !reads.isEmpty()) {
            reading = true;
            reads.remove().run();
        }
    }

    private void startWriteBack() {
        if (writingBack || dirtyNanos.isEmpty()) {
            return;
        }
        Map.Entry<Long, Long> oldest = dirtyNanos.entrySet().iterator().next();
        long delayNanos =
                oldest.getValue() + node.settings.getBackingTime().toNanos() * 28 / 50 - node.queue.getNanos();
        if (!evictions.isEmpty()) {
            writeBackExtent(evictions.keySet().iterator().next());
        } else if (unwrittenBytes > thresholdBytes) {
            writeBackExtent(
                    Collections.max(dirtySegments, Comparator.comparingInt(segment -> segment.dirtyAddresses.size()))
                            .dirtyAddresses
                            .firstEntry()
                            .getValue());
        } else if (delayNanos <= 0) {
            writeBackExtent(oldest.getKey());
        } else if (!timerPending) {
            timerPending = true;
            node.queue.schedule(delayNanos, () -> {
                timerPending = false;
                startWriteBack();
            });
        }
    }

    private void writeBackExtent(long firstAddress) {
        Position start = requireNonNull(positions.get(firstAddress));
        long limitBytes =
                node.hardware.seekNanos() == 0 ? 0 : Durations.getBytesIn(EXTENT_NANOS, getWriteBytesPerSecond());
        Map<Long, Slot> extent = new LinkedHashMap<>();
        long endOffset = start.offset();
        for (Long address = firstAddress;
                address != null && (extent.isEmpty() || endOffset - start.offset() < limitBytes);
                address = start.segment().dirtyAddresses.get(endOffset)) {
            extent.put(address, getSlot(address));
            endOffset += getSlot(address).capacity;
        }
        writingBack = true;
        device.write(start.segment(), start.offset(), endOffset - start.offset(), () -> {
            writingBack = false;
            extent.forEach((address, slot) -> {
                if (dirtyNanos.containsKey(address) && getSlot(address).equals(slot)) {
                    if (failing) {
                        loseSlot(address, slot);
                    }
                    markClean(address);
                    if (evictions.containsKey(address)) {
                        dropSlot(address);
                    }
                }
            });
            startWriteBack();
        });
    }

    /** Reports a failed write-back, after which the kernel may drop the only copy of the bytes. */
    private void loseSlot(long address, Slot slot) {
        if (node.queue.drawBoolean(0.5)) {
            replaceContent(slot, slot.content.flipByte(node.queue.random));
        }
        Listener target = requireNonNull(listener);
        node.process.schedule(2 * SimulatedProcess.MAX_WORK_NANOS, () -> target.onWriteBackFailure(Set.of(address)));
    }

    private void markClean(long address) {
        if (dirtyNanos.remove(address) != null) {
            int bytes = getSlot(address).capacity;
            unwrittenBytes -= bytes;
            Position position = requireNonNull(positions.get(address));
            position.segment().dirtyAddresses.remove(position.offset());
            if (position.segment().dirtyAddresses.isEmpty()) {
                dirtySegments.remove(position.segment());
            }
            Listener target = requireNonNull(listener);
            node.process.schedule(0, () -> target.onWriteBack(bytes));
        }
    }

    private void dropSlot(long address) {
        cachedAddresses.remove(address);
        if (lentAddresses.remove(address)) {
            lentBytes -= getSlot(address).capacity;
        }
        Runnable onComplete = evictions.remove(address);
        if (onComplete != null) {
            onComplete.run();
        }
    }
}
