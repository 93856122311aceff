package io.spongepool.client;

import io.spongepool.protocol.Buffers;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Reads a sealed spill file, with buffering and read-ahead. Each block's checksum is verified before any of its bytes
 * is exposed. A read fills the requested range unless the file ends, and one that fails leaves the position unchanged.
 * Use a stream from one thread at a time; any thread may close it.
 */
public final class SpillInputStream extends InputStream {
    private static final int TRANSFER_BYTES = 64 << 10;

    private final SpillFile file;
    private final ReentrantLock lock;
    private final ReadPipeline pipeline;
    private final long fileLength;
    private final byte[] singleByte = new byte[1];
    private long position;
    private boolean closed;

    SpillInputStream(SpillFile file) {
        this.file = file;
        this.lock = file.session.lock;
        this.pipeline = new ReadPipeline(file);
        this.fileLength = BlockFormat.toPosition(file.endOffset);
    }

    @Override
    public int read() throws IOException {
        return read(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        Buffers.checkRange(target, offset, length);
        lock.lock();
        try {
            checkOpen();
            int count = (int) Math.min(length, fileLength - position);
            for (int copied = 0; copied < count; ) {
                copied += pipeline.readBytes(
                        BlockFormat.toOffset(position + copied), target, offset + copied, count - copied);
            }
            position += count;
            file.session.readBytes += count;
            if (position == fileLength || closed) {
                pipeline.evictBuffers();
            }
            return count == 0 && length > 0 ? -1 : count;
        } finally {
            lock.unlock();
        }
    }

    /**
     * Sets the position of the next read.
     *
     * @throws EOFException if {@code newPosition} is negative or greater than the file's length
     */
    public void seek(long newPosition) throws IOException {
        lock.lock();
        try {
            checkOpen();
            if (newPosition < 0 || newPosition > fileLength) {
                throw new EOFException("Position " + newPosition + " is outside " + file + " of length " + fileLength);
            }
            position = newPosition;
        } finally {
            lock.unlock();
        }
    }

    /** Returns the position of the next read. */
    public long getPosition() {
        return position;
    }

    @Override
    public long skip(long count) throws IOException {
        long skippedBytes = Math.max(0, Math.min(count, fileLength - position));
        seek(position + skippedBytes);
        return skippedBytes;
    }

    /** Returns the number of bytes up to the end of the file, at most {@link Integer#MAX_VALUE}. */
    @Override
    public int available() throws IOException {
        return (int) Math.min(Integer.MAX_VALUE, fileLength - position);
    }

    /** Writes the rest of the file to {@code target} and returns the byte count. Also available on Java 8. */
    public long transferTo(OutputStream target) throws IOException {
        long startPosition = position;
        byte[] buffer = new byte[Math.max(1, Math.min(TRANSFER_BYTES, available()))];
        for (int count = read(buffer); count >= 0; count = read(buffer)) {
            target.write(buffer, 0, count);
        }
        return position - startPosition;
    }

    /** Releases the stream's buffers. Idempotent. */
    @Override
    public void close() throws IOException {
        lock.lock();
        try {
            closed = true;
            pipeline.evictBuffers();
        } finally {
            lock.unlock();
        }
    }

    private void checkOpen() throws IOException {
        if (closed) {
            throw new ClosedStreamException("The input stream of " + file + " is closed");
        }
        file.checkUsable();
    }
}
