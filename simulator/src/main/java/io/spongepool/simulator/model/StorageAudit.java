package io.spongepool.simulator.model;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.common.Durations;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.status.Metric;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks after each event that a node's counters equal its stores, and that it still has every copy that an owner has
 * committed. Parity would hide a dropped copy from the tasks until a second one is lost.
 */
final class StorageAudit {
    private record CopyKey(SimulatedNode owner, long sequence) {}

    private record RequestKey(SimulatedNode owner, long requestId) {}

    private record Put(SimulatedNode owner, Content content, long sentNanos) {}

    private final SimulatedNode node;
    private final Map<CopyKey, Put> puts = new HashMap<>();
    private final Map<Content, Put> committedPuts = new HashMap<>();
    private final Map<Content, Integer> copyCounts = new HashMap<>();
    private final Map<RequestKey, Integer> putSlotBytes = new HashMap<>();
    private long unansweredPutBytes;
    private boolean storageChanged;
    private long lastLentBytes;
    private long lastLendLimitBytes;
    private long lastCheckNanos;

    StorageAudit(SimulatedNode node) {
        this.node = node;
    }

    void onPutSent(SimulatedNode owner, long sequence, Content content) {
        puts.put(new CopyKey(owner, sequence), new Put(owner, content, node.queue.getNanos()));
    }

    void onPutReceived(SimulatedNode owner, long requestId, int length) {
        putSlotBytes.put(new RequestKey(owner, requestId), DiskStore.getSlotBytes(length));
        unansweredPutBytes += DiskStore.getSlotBytes(length);
    }

    void onPutAnswered(SimulatedNode owner, long requestId) {
        unansweredPutBytes -= requireNonNull(putSlotBytes.get(new RequestKey(owner, requestId)));
        storageChanged = true;
    }

    void onRestart() {
        unansweredPutBytes = 0;
    }

    void setCommitted(SimulatedNode owner, long sequence, boolean committed) {
        Put put = requireNonNull(puts.get(new CopyKey(owner, sequence)), "The committed copy was never sent");
        if (committed) {
            committedPuts.put(put.content(), put);
            checkStored(put);
        } else {
            committedPuts.remove(put.content());
        }
    }

    boolean lacksCommittedCopy(SimulatedNode owner) {
        return committedPuts.values().stream()
                .anyMatch(put ->
                        put.owner() == owner && !(node.process.isAlive() && copyCounts.containsKey(put.content())));
    }

    void addCopies(Content content, int delta) {
        storageChanged = true;
        if (copyCounts.merge(content, delta, Integer::sum) == 0) {
            copyCounts.remove(content);
            Put put = committedPuts.get(content);
            if (put != null) {
                checkStored(put);
            }
        }
    }

    void checkAfterEvent() {
        // The core counts a refused allocation until it learns of the refusal.
        if (storageChanged && node.faultyUntilNanos < node.queue.getNanos() - 10 * Durations.MILLISECOND) {
            storageChanged = false;
            NodeStatus status = node.getStatus();
            checkCounter("staging", status.get(Metric.STAGING_BYTES), node.localMemory);
            checkLentBytes(status.get(Metric.LENT_BYTES));
            checkAdmission(status.get(Metric.LENT_BYTES));
        }
    }

    /** The counter is exact. Only the chunk of an unanswered put may be in either the counter or the store alone. */
    private void checkLentBytes(long countedBytes) {
        long expectedBytes = node.getDiskStore().getLentBytes()
                + node.cleanCopies.getUsedBytes()
                + node.reservedMemory.getUsedBytes();
        Violation.check(
                Math.abs(countedBytes - expectedBytes) <= unansweredPutBytes,
                "Accounting: {0} counts {1} lent bytes but has {2}",
                node.info,
                countedBytes,
                expectedBytes);
    }

    /** Above an unchanged lend limit, lent memory may only fall. A restart recounts it. */
    private void checkAdmission(long lentBytes) {
        Violation.check(
                lentBytes <= Math.max(node.lendLimitBytes, lastLentBytes)
                        || node.lendLimitBytes != lastLendLimitBytes
                        || node.faultyUntilNanos >= lastCheckNanos,
                "P3: {0} admits up to {1} lent bytes, above its limit of {2}",
                node.info,
                lentBytes,
                node.lendLimitBytes);
        lastLentBytes = lentBytes;
        lastLendLimitBytes = node.lendLimitBytes;
        lastCheckNanos = node.queue.getNanos();
    }

    private void checkCounter(String name, long countedBytes, SlotStore store) {
        Violation.check(
                countedBytes == store.getUsedBytes(),
                "Accounting: {0} counts {1} {2} bytes but stores {3}",
                node.info,
                countedBytes,
                name,
                store.getUsedBytes());
    }

    private void checkStored(Put put) {
        Violation.check(
                copyCounts.containsKey(put.content())
                        || node.faultyUntilNanos >= put.sentNanos()
                        || put.owner().dataLossAllowedUntilNanos >= put.sentNanos(),
                "P1: {0} drops a committed copy of {1} without a fault",
                node.info,
                put.owner().info);
    }
}
