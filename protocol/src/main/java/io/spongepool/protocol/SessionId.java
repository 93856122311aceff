package io.spongepool.protocol;

import org.jspecify.annotations.Nullable;

/** The random 128-bit identity of one task attempt. */
public final class SessionId {
    private final long high;
    private final long low;

    public SessionId(long high, long low) {
        this.high = high;
        this.low = low;
    }

    @Override
    public String toString() {
        return String.format("%016x%016x", high, low);
    }

    public long high() {
        return high;
    }

    public long low() {
        return low;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        if (!(other instanceof SessionId)) {
            return false;
        }
        SessionId that = (SessionId) other;
        return high == that.high && low == that.low;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(high) + Long.hashCode(low);
    }
}
