package io.spongepool.core.common;

import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map whose values contain their keys, in pages of references. An entry takes 4 to 8 bytes, where a {@code TreeMap} takes
 * 64, and the largest key is added without a search. A value's key must not change while it is in the map.
 */
public final class CompactSortedMap<T> extends AbstractMap<Long, T> {
    private static final int MAX_PAGE_SIZE = 256;
    private static final int MIN_PAGE_CAPACITY = 4;

    /** Has at least one value. */
    private static final class Page {
        /** At most the keys of this page, and above those of the previous one. The first page does not use it. */
        final long minKey;

        @Nullable
        Object[] values;

        int size;

        Page(long minKey, @Nullable Object[] values, int size) {
            this.minKey = minKey;
            this.values = values;
            this.size = size;
        }
    }

    private final ToLongFunction<T> keyFunction;
    private final List<Page> pages = new ArrayList<>();
    private int size;
    private int modificationCount;

    public CompactSortedMap(ToLongFunction<T> keyFunction) {
        this.keyFunction = keyFunction;
    }

    public long getKey(T value) {
        return keyFunction.applyAsLong(value);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public boolean containsKey(Object key) {
        return get(key) != null;
    }

    @Override
    public @Nullable T get(Object key) {
        if (size == 0 || !(key instanceof Long number)) {
            return null;
        }
        Page page = pages.get(findPageIndex(number));
        int index = findIndex(page, number);
        return index < 0 ? null : getValue(page, index);
    }

    @Override
    public @Nullable T put(Long key, T value) {
        if (key != getKey(value)) {
            throw new IllegalArgumentException("The value for key " + key + " has the key " + getKey(value));
        }
        if (size == 0) {
            pages.add(new Page(key, new Object[MIN_PAGE_CAPACITY], 0));
        }
        int pageIndex = findPageIndex(key);
        Page page = pages.get(pageIndex);
        int index = findIndex(page, key);
        if (index >= 0) {
            T previous = getValue(page, index);
            page.values[index] = value;
            return previous;
        }
        index = -1 - index;
        if (page.size == MAX_PAGE_SIZE) {
            // Keys that ascend, or nearly so, leave full pages.
            int keptCount = Math.max(index, MAX_PAGE_SIZE / 2);
            Page next = splitPage(pageIndex, keptCount, keptCount == index ? key : getKey(getValue(page, keptCount)));
            if (keptCount == index) {
                page = next;
                index = 0;
            }
        }
        if (page.size == page.values.length) {
            page.values = Arrays.copyOf(page.values, Math.min(MAX_PAGE_SIZE, 2 * page.size));
        }
        System.arraycopy(page.values, index, page.values, index + 1, page.size - index);
        page.values[index] = value;
        page.size++;
        size++;
        modificationCount++;
        return null;
    }

    @Override
    public @Nullable T remove(Object key) {
        if (size == 0 || !(key instanceof Long number)) {
            return null;
        }
        int pageIndex = findPageIndex(number);
        Page page = pages.get(pageIndex);
        int index = findIndex(page, number);
        if (index < 0) {
            return null;
        }
        T value = getValue(page, index);
        System.arraycopy(page.values, index + 1, page.values, index, --page.size - index);
        page.values[page.size] = null;
        if (page.size == 0) {
            pages.remove(pageIndex);
        } else if (page.size < page.values.length / 4) {
            page.values = Arrays.copyOf(page.values, page.values.length / 2);
        }
        size--;
        modificationCount++;
        return value;
    }

    @Override
    public void clear() {
        pages.clear();
        size = 0;
        modificationCount++;
    }

    /** The map must not be empty. */
    public T getFirstValue() {
        return getValue(pages.get(0), 0);
    }

    public boolean hasKeyBelow(long limit) {
        return size > 0 && getKey(getFirstValue()) < limit;
    }

    /** Returns the values with keys of at least {@code minKey}, in order. */
    public Iterable<T> getValuesFrom(long minKey) {
        return () -> new PageIterator<>(minKey, Function.identity());
    }

    /** Returns up to {@code maxCount} values with keys from {@code minKey} to below {@code endKey}. */
    public List<T> listValues(long minKey, long endKey, int maxCount) {
        List<T> values = new ArrayList<>();
        for (T value : getValuesFrom(minKey)) {
            if (values.size() == maxCount || getKey(value) >= endKey) {
                break;
            }
            values.add(value);
        }
        return values;
    }

    @Override
    public Collection<T> values() {
        return new AbstractCollection<>() {
            @Override
            public Iterator<T> iterator() {
                return new PageIterator<>(Long.MIN_VALUE, Function.identity());
            }

            /** Unlike an iterator, it does not load each value from memory. */
            @Override
            public Object[] toArray() {
                Object[] values = new Object[size];
                int count = 0;
                for (Page page : pages) {
                    System.arraycopy(page.values, 0, values, count, page.size);
                    count += page.size;
                }
                return values;
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    @Override
    public Set<Map.Entry<Long, T>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Map.Entry<Long, T>> iterator() {
                return new PageIterator<>(Long.MIN_VALUE, value -> Map.entry(getKey(value), value));
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    /** Moves the values after the first {@code keptCount} to a new page, and returns that. */
    private Page splitPage(int pageIndex, int keptCount, long minKey) {
        Page page = pages.get(pageIndex);
        int movedCount = page.size - keptCount;
        Page next =
                new Page(minKey, Arrays.copyOfRange(page.values, keptCount, page.size + MIN_PAGE_CAPACITY), movedCount);
        Arrays.fill(page.values, keptCount, page.size, null);
        page.size = keptCount;
        pages.add(pageIndex + 1, next);
        return next;
    }

    private int findPageIndex(long key) {
        int high = pages.size() - 1;
        int low = pages.get(high).minKey <= key ? high : 0;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (pages.get(middle).minKey <= key) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Returns the index of {@code key}, or -1 minus the index at which it belongs. */
    private int findIndex(Page page, long key) {
        int low = 0;
        int high = page.size - 1;
        for (int middle = high; low <= high; middle = (low + high) >>> 1) {
            long middleKey = getKey(getValue(page, middle));
            if (middleKey == key) {
                return middle;
            } else if (middleKey < key) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1 - low;
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // The first page.size elements are values.
    private T getValue(Page page, int index) {
        return (T) page.values[index];
    }

    private final class PageIterator<E> implements Iterator<E> {
        private final Function<T, E> mapper;
        private int pageIndex;
        private int index;
        private int expectedModificationCount;
        private @Nullable T lastValue;

        PageIterator(long minKey, Function<T, E> mapper) {
            this.mapper = mapper;
            seekKey(minKey);
        }

        @Override
        public boolean hasNext() {
            if (modificationCount != expectedModificationCount) {
                throw new ConcurrentModificationException();
            }
            if (pageIndex < pages.size() && index == pages.get(pageIndex).size) {
                pageIndex++;
                index = 0;
            }
            return pageIndex < pages.size();
        }

        @Override
        public E next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            lastValue = getValue(pages.get(pageIndex), index++);
            return mapper.apply(lastValue);
        }

        @Override
        public void remove() {
            if (lastValue == null) {
                throw new IllegalStateException("remove() without next()");
            }
            long key = getKey(lastValue);
            lastValue = null;
            CompactSortedMap.this.remove(key);
            seekKey(key);
        }

        private void seekKey(long key) {
            expectedModificationCount = modificationCount;
            pageIndex = size == 0 ? 0 : findPageIndex(key);
            int found = size == 0 ? 0 : findIndex(pages.get(pageIndex), key);
            index = found < 0 ? -1 - found : found;
        }
    }
}
