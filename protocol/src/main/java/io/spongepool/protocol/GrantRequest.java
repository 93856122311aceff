package io.spongepool.protocol;

import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** The body of UPDATE_GRANT: what a task keeps in its own files, and the grant that it requests. Immutable. */
public final class GrantRequest {
    public static final GrantRequest EMPTY = new GrantRequest(0, 0, 0, 0, 0, 0);

    /** The limit of each field, which keeps sums over all sessions from overflowing. */
    public static final long MAX_VALUE = 1L << 50;

    /** How long a grant with {@link FrameHeader#EXPIRING} is valid, from the time at which its request was sent. */
    public static final long VALIDITY_NANOS = 3_000_000_000L;

    static final int BYTES = 6 * Long.BYTES;

    private final long allocatedBytes;
    private final long storedBytes;
    private final long writtenBytes;
    private final long fileCount;
    private final long requestedBytes;
    private final long expectedBytes;

    public GrantRequest(
            long allocatedBytes,
            long storedBytes,
            long writtenBytes,
            long fileCount,
            long requestedBytes,
            long expectedBytes) {
        this.allocatedBytes = allocatedBytes;
        this.storedBytes = storedBytes;
        this.writtenBytes = writtenBytes;
        this.fileCount = fileCount;
        this.requestedBytes = requestedBytes;
        this.expectedBytes = expectedBytes;
    }

    public static GrantRequest decode(ByteBuffer body) throws ProtocolException {
        if (body.remaining() != BYTES) {
            throw new ProtocolException("A grant request has " + body.remaining() + " bytes; expected " + BYTES);
        }
        return new GrantRequest(
                decodeField(body),
                decodeField(body),
                decodeField(body),
                decodeField(body),
                decodeField(body),
                decodeField(body));
    }

    public ByteBuffer encode() {
        return Buffers.flipBuffer(ByteBuffer.allocate(BYTES)
                .putLong(allocatedBytes)
                .putLong(storedBytes)
                .putLong(writtenBytes)
                .putLong(fileCount)
                .putLong(requestedBytes)
                .putLong(expectedBytes));
    }

    /** Returns the total length of the task files, which the grant limits. */
    public long allocatedBytes() {
        return allocatedBytes;
    }

    /** Returns the bytes of existing spill files in those task files. */
    public long storedBytes() {
        return storedBytes;
    }

    /** Returns all bytes that the task has ever written to those files. */
    public long writtenBytes() {
        return writtenBytes;
    }

    /** Returns the number of spill files that are only in those task files. */
    public long fileCount() {
        return fileCount;
    }

    public long requestedBytes() {
        return requestedBytes;
    }

    /** Returns the task's estimate of its spill's total size, or 0. */
    public long expectedBytes() {
        return expectedBytes;
    }

    private static long decodeField(ByteBuffer body) throws ProtocolException {
        long value = body.getLong();
        if (value < 0 || value > MAX_VALUE) {
            throw new ProtocolException("A grant request has the value " + value + ", outside 0 to " + MAX_VALUE);
        }
        return value;
    }
}
