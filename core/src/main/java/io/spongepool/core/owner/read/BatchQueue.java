package io.spongepool.core.owner.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Groups items by a key. A batch takes items while it is open, and batches are polled in the order of their closing. */
final class BatchQueue<K, T> {
    private final class Batch {
        final K key;
        final List<T> items = new ArrayList<>();

        Batch(K key) {
            this.key = key;
        }
    }

    private final Map<K, Batch> openBatches = new HashMap<>();
    private final Set<Batch> closedBatches = new LinkedHashSet<>();
    private final Map<T, Batch> batchesByItem = new HashMap<>();

    /** Adds {@code item} to the open batch of {@code key}, and closes that once it has {@code maxItemCount} items. */
    void addItem(K key, T item, int maxItemCount) {
        Batch batch = openBatches.computeIfAbsent(key, Batch::new);
        batch.items.add(item);
        batchesByItem.put(item, batch);
        if (batch.items.size() >= maxItemCount) {
            closeBatchOf(item);
        }
    }

    /** Does nothing unless {@code item} is in an open batch. */
    void closeBatchOf(T item) {
        Batch batch = batchesByItem.get(item);
        if (batch != null && openBatches.remove(batch.key, batch)) {
            closedBatches.add(batch);
        }
    }

    /** Returns whether {@code item} was queued. */
    boolean removeItem(T item) {
        Batch batch = batchesByItem.remove(item);
        if (batch == null) {
            return false;
        }
        batch.items.remove(item);
        if (batch.items.isEmpty()) {
            openBatches.remove(batch.key, batch);
            closedBatches.remove(batch);
        }
        return true;
    }

    boolean hasClosedBatch() {
        return !closedBatches.isEmpty();
    }

    /** Removes the oldest closed batch, which must exist, and returns its items. */
    List<T> removeClosedBatch() {
        Batch batch = closedBatches.iterator().next();
        closedBatches.remove(batch);
        batch.items.forEach(batchesByItem::remove);
        return batch.items;
    }
}
