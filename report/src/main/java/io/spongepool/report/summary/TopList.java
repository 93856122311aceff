package io.spongepool.report.summary;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the {@code capacity} elements that come first in {@code order}. */
public final class TopList<T> {
    private final int capacity;
    private final Comparator<T> order;
    private final PriorityQueue<T> elements;

    public TopList(int capacity, Comparator<T> order) {
        this.capacity = capacity;
        this.order = order;
        this.elements = new PriorityQueue<>(order.reversed());
    }

    public void add(T element) {
        elements.add(element);
        if (elements.size() > capacity) {
            elements.remove();
        }
    }

    public List<T> toSortedList() {
        return elements.stream().sorted(order).toList();
    }
}
