package io.spongepool.core.common;

/** A count of bytes in use that throws on a double release. */
public final class ByteCounter {
    private final String name;
    private long bytes;

    public ByteCounter(String name) {
        this.name = name;
    }

    public long get() {
        return bytes;
    }

    public void add(long delta) {
        if (bytes + delta < 0) {
            throw new IllegalStateException(
                    "Released " + -delta + " bytes of " + name + ", but only " + bytes + " are in use");
        }
        bytes += delta;
    }

    public void subtract(long delta) {
        add(-delta);
    }
}
