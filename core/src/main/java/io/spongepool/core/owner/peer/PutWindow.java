package io.spongepool.core.owner.peer;

import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;

/** An owner's unanswered puts to one holder. */
public final class PutWindow {
    private final ByteCounter memoryBytes = new ByteCounter("memory puts");
    private final ByteCounter diskBytes = new ByteCounter("disk puts");
    private long closedUntilNanos = Durations.NEVER;

    long getMemoryBytes() {
        return memoryBytes.get();
    }

    long getTotalBytes() {
        return memoryBytes.get() + diskBytes.get();
    }

    /** Returns whether a put of {@code bytes} fits. One put is allowed whatever {@code limitBytes} is. */
    boolean isOpen(int bytes, long limitBytes, long nowNanos) {
        return nowNanos >= closedUntilNanos && (getTotalBytes() == 0 || getTotalBytes() + bytes <= limitBytes);
    }

    public void addBytes(boolean inMemory, int delta) {
        (inMemory ? memoryBytes : diskBytes).add(delta);
    }

    public void closeUntil(long nanos) {
        closedUntilNanos = nanos;
    }
}
