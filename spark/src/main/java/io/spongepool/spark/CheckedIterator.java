package io.spongepool.spark;

import io.spongepool.agent.SpillStore;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;

/** Returns neither a row nor the end of the rows once a spill has failed, even if upstream job code ignored that. */
final class CheckedIterator<T> extends AbstractIterator<T> {
    private final Iterator<T> rows;
    private final SpillStore store;

    CheckedIterator(Iterator<T> rows, SpillStore store) {
        this.rows = rows;
        this.store = store;
    }

    @Override
    public boolean hasNext() {
        boolean hasNext = rows.hasNext();
        store.checkFailure();
        return hasNext;
    }

    @Override
    public T next() {
        T row = rows.next();
        store.checkFailure();
        return row;
    }

    /** With Scala 2.13, Spark counts rows without iterating if this is known. Scala 2.12 never calls it. */
    @Override
    public int knownSize() {
        return rows.knownSize();
    }
}
