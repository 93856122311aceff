package io.spongepool.node.storage.disk;

import io.spongepool.node.os.NativeFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Measures a device by writing to an unlinked file for under a second. See journal/disk-store.md. */
final class WriteRateProbe {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int WRITE_BYTES = 1 << 20;
    private static final long MAX_TOTAL_BYTES = 256 << 20;

    /** Excludes what a throttle's burst allowance or the drive's cache absorbs. */
    private static final long WARM_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(850);

    private WriteRateProbe() {}

    /** Adds a sample to the estimator of {@code device}, in a file of up to {@code maxFileBytes}, unless {@code cancelled} becomes true. */
    static void measureDevice(DiskDevice device, DiskDirectory directory, long maxFileBytes, BooleanSupplier cancelled)
            throws IOException {
        long fileBytes = maxFileBytes & -WRITE_BYTES;
        if (fileBytes <= 0) {
            return;
        }
        ByteBuffer buffer = createRandomBuffer(BUFFER_BYTES);
        try (NativeFile file = directory.openTemporaryFile()) {
            long startNanos = System.nanoTime();
            long nowNanos = startNanos;
            long sampleStartNanos = startNanos;
            // The device's counter includes concurrent chunk writes, which take a share of the bandwidth.
            long sampleStartBytes = device.writtenBytes.get();
            for (long bytes = 0;
                    bytes < MAX_TOTAL_BYTES && nowNanos - startNanos < DURATION_NANOS;
                    bytes += WRITE_BYTES) {
                if (cancelled.getAsBoolean()) {
                    return;
                }
                if (sampleStartNanos == startNanos
                        && nowNanos - startNanos >= WARM_UP_NANOS
                        && bytes < MAX_TOTAL_BYTES / 2) {
                    sampleStartNanos = nowNanos;
                    sampleStartBytes = device.writtenBytes.get();
                }
                device.recordTransferStart(WRITE_BYTES);
                try {
                    file.writeFully(
                            Stream.generate(buffer::duplicate)
                                    .limit(WRITE_BYTES / BUFFER_BYTES)
                                    .toList(),
                            bytes % fileBytes);
                } finally {
                    device.recordTransferEnd(WRITE_BYTES);
                }
                device.writtenBytes.addAndGet(WRITE_BYTES);
                nowNanos = System.nanoTime();
            }
            device.writeRate.addSample(
                    device.writtenBytes.get() - sampleStartBytes, nowNanos - sampleStartNanos, nowNanos);
        }
    }

    /** Throws unless {@code directory} can store one block. */
    static void checkWritable(DiskDirectory directory) throws IOException {
        try (NativeFile file = directory.openTemporaryFile()) {
            file.writeFully(List.of(createRandomBuffer(NativeFile.BLOCK_BYTES)), 0);
        }
    }

    /** Returns incompressible, aligned bytes. A pooled buffer would leave an idle node with a pool chunk. */
    private static ByteBuffer createRandomBuffer(int length) {
        byte[] bytes = new byte[length];
        ThreadLocalRandom.current().nextBytes(bytes);
        return ByteBuffer.allocateDirect(length + NativeFile.BLOCK_BYTES)
                .alignedSlice(NativeFile.BLOCK_BYTES)
                .put(bytes)
                .flip();
    }
}
