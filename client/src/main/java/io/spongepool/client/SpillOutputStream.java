package io.spongepool.client;

import io.spongepool.protocol.Buffers;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Appends to a spill file. Writes are buffered and pipelined, so a failure may be thrown by a later call; only {@link
 * #sync} and {@link #close} acknowledge bytes. Use a stream from one thread at a time.
 *
 * <p>After a {@link CapacityExceededException}, further writes fail and {@link #close} seals the file at its
 * acknowledged length, {@link SpillFile#length()}.
 */
public final class SpillOutputStream extends OutputStream implements WritableByteChannel {
    private final SpillFile file;
    private final ReentrantLock lock;
    private final AppendPipeline pipeline;
    private final byte[] singleByte = new byte[1];
    private volatile boolean open = true;

    SpillOutputStream(SpillFile file) {
        this.file = file;
        this.lock = file.session.lock;
        this.pipeline = new AppendPipeline(file);
    }

    @Override
    public void write(int value) throws IOException {
        singleByte[0] = (byte) value;
        write(singleByte, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        Buffers.checkRange(source, offset, length);
        lock.lock();
        try {
            checkOpen();
            pipeline.writeBytes(source, offset, length);
        } finally {
            lock.unlock();
        }
    }

    /** Appends all remaining bytes of {@code source} and returns their count. */
    @Override
    public int write(ByteBuffer source) throws IOException {
        int length = source.remaining();
        lock.lock();
        try {
            checkOpen();
            pipeline.writeBytes(source);
            return length;
        } finally {
            lock.unlock();
        }
    }

    /** Blocks until the node has acknowledged all bytes written so far. {@link #flush} does nothing. */
    public void sync() throws IOException {
        lock.lock();
        try {
            checkOpen();
            pipeline.awaitAcknowledgment();
        } finally {
            lock.unlock();
        }
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    /** Blocks until the node has acknowledged all bytes and sealed the file. Idempotent. */
    @Override
    public void close() throws IOException {
        lock.lock();
        try {
            if (open) {
                open = false;
                pipeline.sealFile();
            }
        } finally {
            lock.unlock();
        }
    }

    private void checkOpen() throws IOException {
        if (!open) {
            throw new ClosedStreamException("The output stream of " + file + " is closed");
        }
    }
}
