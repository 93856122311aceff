package io.spongepool.core.owner.placement;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.message.PutBatches;

/** Measures the rate at which stripes leave this node, and bounds the bytes in flight accordingly. */
public final class StripeWindow {
    /** A stripe waits for its slowest member, and busy machines pause for tens of milliseconds. The rate grows below this. */
    private static final long TARGET_LATENCY_NANOS = 150 * Durations.MILLISECOND;

    /** More would only queue for the link, and take the staging in which many open files grow to full stripes. */
    private static final long MAX_LINK_NANOS = 50 * Durations.MILLISECOND;

    /** A batch of stripes has at most the bytes that the link takes in this time. */
    static final long BATCH_NANOS = 30 * Durations.MILLISECOND;
    /** One batch is encoded, one is sent, and one waits for its slowest holder. Staging holds a fourth. */
    private static final int BATCHES_IN_FLIGHT = 3;

    private static final long SAMPLE_NANOS = 100 * Durations.MILLISECOND;

    private final NodeContext context;
    private final ByteCounter inFlightBytes = new ByteCounter("stripes in flight");
    private long bytesPerSecond;
    private double storedFraction = 1;
    private long lastEventNanos;
    private long sampleNanos;
    private long sampleBytes;
    /** The bytes of the batch that the current task is starting. */
    private long openBatchBytes;
    /** Narrow stripes fill their holders' batches with fewer bytes, and their parity takes more memory. */
    private int stripeWidth = 1;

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

    /** Returns the bytes of the stripes that should start together, or 0 if the rate is too low for two stripes. */
    public long getBatchBytes() {
        CoreSettings settings = context.settings;
        long stripeBytes = (long) stripeWidth * settings.getChunkBytes();
        long maxBytes = Math.min(
                (long) stripeWidth * PutBatches.MAX_BYTES, settings.getStagingBytes() / (BATCHES_IN_FLIGHT + 1));
        // An owner that is slower than its link may lack CPU time, so its batches fill the window.
        long slowBytes = Math.min(
                Durations.getBytesIn(BATCH_NANOS, settings.getLinkBytesPerSecond()),
                Durations.getBytesIn(TARGET_LATENCY_NANOS / BATCHES_IN_FLIGHT, bytesPerSecond));
        long bytes = Math.max(slowBytes, Durations.getBytesIn(BATCH_NANOS, bytesPerSecond));
        long stripeCount = Math.min(maxBytes, bytes) / stripeBytes;
        return stripeCount < 2 ? 0 : stripeCount * stripeBytes;
    }

    public long getInFlightBytes() {
        return inFlightBytes.get();
    }

    public boolean hasOpenBatch() {
        return openBatchBytes > 0;
    }

    /** Call it after the last stripe that the current task starts. */
    public void closeBatch() {
        openBatchBytes = 0;
    }

    /** A batch starts only if all of it fits, or each stripe that ends would start a batch of one. */
    boolean isOpen() {
        CoreSettings settings = context.settings;
        long minBytes = 3L * settings.getStripeWidth() * settings.getChunkBytes();
        long batchBytes = getBatchBytes();
        long targetBytes = Math.min(
                Durations.getBytesIn(TARGET_LATENCY_NANOS, bytesPerSecond),
                Durations.getBytesIn(MAX_LINK_NANOS, settings.getLinkBytesPerSecond()));
        long limitBytes = Math.max(
                BATCHES_IN_FLIGHT * batchBytes,
                Math.min(settings.getStagingBytes() / 2, Math.max(minBytes, targetBytes)));
        return inFlightBytes.get() + (hasOpenBatch() ? 1 : Math.max(1, batchBytes)) <= limitBytes;
    }

    /** {@code maxWidth} is the most data chunks that the holders allowed this stripe. */
    public void onStart(long bytes, int maxWidth) {
        stripeWidth = maxWidth;
        advanceClock();
        inFlightBytes.add(bytes);
        openBatchBytes = openBatchBytes + bytes < getBatchBytes() ? openBatchBytes + bytes : 0;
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
