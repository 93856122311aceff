package io.spongepool.adapter;

import java.util.Arrays;

/** The bytes of a file that is too small to repay a session (journal/small-spills.md). Thread-safe. */
final class HeapContent {
    private final HeapBudget budget;
    private byte[] bytes = {};
    private int length;
    private boolean isReleased;

    HeapContent(HeapBudget budget) {
        this.budget = budget;
    }

    /** Returns false, and appends nothing, if the budget has no room. */
    synchronized boolean tryAppend(byte[] source, int offset, int count) {
        if (isReleased) {
            return false;
        }
        if (count > bytes.length - length) {
            long capacity = Math.max((long) length + count, bytes.length * 3L / 2);
            if (!budget.tryReserve(capacity - bytes.length)) {
                return false;
            }
            bytes = Arrays.copyOf(bytes, (int) capacity);
        }
        System.arraycopy(source, offset, bytes, length, count);
        length += count;
        return true;
    }

    /** Returns the array whose first {@link #getLength} bytes are the content. */
    synchronized byte[] getArray() {
        return bytes;
    }

    synchronized int getLength() {
        return length;
    }

    synchronized void release() {
        budget.release(bytes.length);
        bytes = new byte[0];
        length = 0;
        isReleased = true;
    }
}
