package io.spongepool.core.owner.placement;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;

/** Measures the rate at which stripes leave this node, and bounds the bytes in flight accordingly. */
public final class StripeWindow {
    private static final long TARGET_LATENCY_NANOS = 50 * Durations.MILLISECOND;
    private static final long SAMPLE_NANOS = 100 * Durations.MILLISECOND;

    private final NodeContext context;
    private final ByteCounter inFlightBytes = new ByteCounter("stripes in flight");
    private long bytesPerSecond;
    private double storedFraction = 1;
    private long lastEventNanos;
    private long sampleNanos;
    private long sampleBytes;

    StripeWindow(NodeContext context) {
        this.context = context;
        this.bytesPerSecond = context.settings.getLinkBytesPerSecond();
    }

    /** Returns the rate of stored bytes over the time in which any stripe was in flight. */
    long getBytesPerSecond() {
        advanceClock();
        // Stripes that have stalled would otherwise keep their last rate.
        double rate = sampleNanos < 4 * SAMPLE_NANOS
                ? (double) bytesPerSecond
                : Math.min(
                        (double) bytesPerSecond,
                        (double) (sampleBytes + inFlightBytes.get()) * Durations.SECOND / sampleNanos);
        return Math.max(1, (long) (rate * storedFraction));
    }

    boolean isOpen() {
        CoreSettings settings = context.settings;
        long minBytes = 3L * settings.getStripeWidth() * settings.getChunkBytes();
        return inFlightBytes.get()
                < Math.min(
                        settings.getStagingBytes() / 2,
                        Math.max(minBytes, Durations.getBytesIn(TARGET_LATENCY_NANOS, bytesPerSecond)));
    }

    public void onStart(long bytes) {
        advanceClock();
        inFlightBytes.add(bytes);
    }

    /** {@code storedBytes} are the same {@code bytes} after compression. */
    public void onFinish(long bytes, long storedBytes) {
        storedFraction += ((double) storedBytes / bytes - storedFraction) / 8;
        advanceClock();
        inFlightBytes.subtract(bytes);
        sampleBytes += bytes;
        if (sampleNanos >= SAMPLE_NANOS) {
            bytesPerSecond += ((long) ((double) sampleBytes * Durations.SECOND / sampleNanos) - bytesPerSecond) / 3;
            sampleBytes = 0;
            sampleNanos = 0;
        }
    }

    private void advanceClock() {
        long now = context.getNanos();
        sampleNanos += inFlightBytes.get() > 0 ? now - lastEventNanos : 0;
        lastEventNanos = now;
    }
}
