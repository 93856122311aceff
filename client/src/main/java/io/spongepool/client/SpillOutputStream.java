package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.Buffers;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a spill file. Writes are buffered and pipelined, so a failure may be thrown by a later call; only {@link
 * #sync} and {@link #close} acknowledge bytes. Use a stream from one thread at a time.
 *
 * <p>After any failure, further writes and {@link #close} throw, and the file can be read only with {@link
 * SpillFile#openAcknowledgedInputStream}.
 */
public final class SpillOutputStream extends OutputStream implements WritableByteChannel {
    private final AppendPipeline pipeline;
    private final ReentrantLock lock;
    private final byte[] singleByte = new byte[1];
    private volatile boolean open = true;

    SpillOutputStream(AppendPipeline pipeline) {
        this.pipeline = pipeline;
        this.lock = pipeline.streamLock;
    }

    @Override
    public void write(int value) throws IOException {
        singleByte[0] = (byte) value;
        writeBytes(singleByte, null, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        Buffers.checkRange(source, offset, length);
        writeBytes(source, null, offset, length);
    }

    /** Appends all remaining bytes of {@code source} and returns their count. */
    @Override
    public int write(ByteBuffer source) throws IOException {
        int length = source.remaining();
        writeBytes(null, source.duplicate(), source.position(), length);
        source.position(source.position() + length);
        return length;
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

    /**
     * Seals the file. Blocks until the node has acknowledged all bytes, unless the client keeps those of a small file
     * until then. Throws if any write has failed. Later calls do nothing.
     */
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

    /** Appends a range of {@code array} or, if that is null, of {@code buffer}. */
    private void writeBytes(byte @Nullable [] array, @Nullable ByteBuffer buffer, int startIndex, int length)
            throws IOException {
        lock.lock();
        try {
            checkOpen();
            pipeline.checkWritable();
            for (int index = startIndex, endIndex = startIndex + length; index < endIndex; ) {
                ByteBuffer target = pipeline.awaitSpace(endIndex - index);
                if (target == null) {
                    writeOverflow(array, buffer, index, endIndex);
                    return;
                }
                int count = Math.min(endIndex - index, target.remaining());
                if (array == null) {
                    requireNonNull(buffer).limit(index + count);
                    target.put(buffer);
                } else {
                    pipeline.putBytes(array, index, count);
                }
                pipeline.commitBytes();
                index += count;
            }
        } catch (IOException | RuntimeException | Error e) {
            pipeline.recordFailure(e);
            throw e;
        } finally {
            lock.unlock();
        }
    }

    private void writeOverflow(byte @Nullable [] array, @Nullable ByteBuffer buffer, int index, int endIndex)
            throws IOException {
        if (array != null) {
            pipeline.getOverflow().write(array, index, endIndex - index);
            return;
        }
        requireNonNull(buffer).limit(endIndex);
        byte[] bytes = new byte[Math.min(buffer.remaining(), 64 << 10)];
        while (buffer.hasRemaining()) {
            int count = Math.min(bytes.length, buffer.remaining());
            buffer.get(bytes, 0, count);
            pipeline.getOverflow().write(bytes, 0, count);
        }
    }

    private void checkOpen() throws IOException {
        if (!open) {
            throw new ClosedStreamException("The output stream of " + pipeline.file + " is closed");
        }
    }
}
