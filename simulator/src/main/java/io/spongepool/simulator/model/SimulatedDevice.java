package io.spongepool.simulator.model;

import io.spongepool.core.common.Durations;
import org.jspecify.annotations.Nullable;

/** A disk with one FIFO queue. A request that does not continue the previous one costs a seek. */
public final class SimulatedDevice {
    private static final int JOB_REQUEST_BYTES = 1 << 20;

    public long bytesPerSecond;

    /** Multiplies the time of each transfer. */
    public int slowdownFactor = 1;

    private final EventQueue queue;
    private final long seekNanos;
    private @Nullable Object lastFile;
    private long lastEndOffset;
    private long idleAtNanos;
    private long readBytes;
    private long writtenBytes;
    private long seekCount;
    private long jobBytes;

    SimulatedDevice(EventQueue queue, long bytesPerSecond, long seekNanos) {
        this.queue = queue;
        this.bytesPerSecond = bytesPerSecond;
        this.seekNanos = seekNanos;
    }

    /** Starts another job that wants all of the disk's time: sequential direct reads, one at a time. */
    public void startJob() {
        queue.schedule(enqueueRequest(this, jobBytes, JOB_REQUEST_BYTES), () -> {
            jobBytes += JOB_REQUEST_BYTES;
            startJob();
        });
    }

    public long getReadBytes() {
        return readBytes;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    public long getSeekCount() {
        return seekCount;
    }

    public long getJobBytes() {
        return jobBytes;
    }

    void read(Object file, long offset, long length, Runnable onComplete) {
        readBytes += length;
        queue.schedule(enqueueRequest(file, offset, length), onComplete);
    }

    void write(Object file, long offset, long length, Runnable onComplete) {
        writtenBytes += length;
        queue.schedule(enqueueRequest(file, offset, length), onComplete);
    }

    /** Returns the time from now until the request ends. */
    private long enqueueRequest(Object file, long offset, long length) {
        boolean seeks = !file.equals(lastFile) || offset != lastEndOffset;
        seekCount += seeks ? 1 : 0;
        lastFile = file;
        lastEndOffset = offset + length;
        idleAtNanos = Math.max(idleAtNanos, queue.getNanos())
                + (seeks ? seekNanos : 0)
                + Durations.getTransferNanos(length * slowdownFactor, bytesPerSecond);
        return idleAtNanos - queue.getNanos();
    }
}
