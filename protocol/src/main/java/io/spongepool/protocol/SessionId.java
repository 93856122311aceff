package io.spongepool.protocol;

/** The random 128-bit identity of one task attempt. */
public record SessionId(long high, long low) {
    @Override
    public String toString() {
        return String.format("%016x%016x", high, low);
    }
}
