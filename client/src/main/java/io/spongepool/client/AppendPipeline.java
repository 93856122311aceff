package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Fills one file's buffers with checksummed blocks and sends them as appends. Hold the stream's lock for every call. */
final class AppendPipeline extends BufferHolder {
    private static final int INITIAL_BUFFER_BYTES = 64 << 10;

    private static final int MIN_SOURCE_CRC_BYTES = 512;

    private final CRC32 crc = new CRC32();
    private final UnacknowledgedAppends appends;
    private final @Nullable OutputStream overflow;

    /** Changed under both locks. */
    private @Nullable TransferBuffer buffer;

    /** A reference to the submitted first mebibyte, while the file may still be small enough for the cache. */
    private @Nullable TransferBuffer headBuffer;

    /** The buffer, positioned at the next byte and limited to the current block's payload. */
    private ByteBuffer view = NO_BYTES;

    /** The file offset of the buffer, or of the next one. */
    private long bufferOffset;

    /** Where the bytes begin that {@link #crc} does not cover yet. */
    private int uncheckedIndex;

    private boolean overflowing;

    /** What the first failed write has thrown. The file lacks bytes that the caller has passed. */
    private @Nullable Throwable writeFailure;

    AppendPipeline(SpillFile file, @Nullable OutputStream overflow) {
        super(file);
        this.overflow = overflow;
        this.appends = new UnacknowledgedAppends(file, overflow != null);
    }

    /**
     * Returns a buffer with room for at least one byte, or null if the bytes go to {@link #getOverflow}. After filling
     * it, call {@link #commitBytes}. The caller has {@code callBytes} left to write.
     */
    @Nullable
    ByteBuffer awaitSpace(int callBytes) throws IOException {
        checkWritable();
        while (!overflowing && !view.hasRemaining()) {
            advanceBuffer(callBytes);
            checkWritable();
        }
        return overflowing ? null : view;
    }

    /** Puts {@code count} bytes in the buffer of {@link #awaitSpace}. */
    void putBytes(byte[] array, int index, int count) {
        if (count == 1) {
            view.put(array[index]);
            return;
        }
        // The source is in the CPU cache, whereas a read of the target would wait for the copy's cache misses.
        if (count >= MIN_SOURCE_CRC_BYTES) {
            updateCrc();
            crc.update(array, index, count);
            uncheckedIndex += count;
        }
        view.put(array, index, count);
    }

    /** Accounts for the bytes that were put in the buffer of {@link #awaitSpace}. */
    void commitBytes() {
        if (!view.hasRemaining()) {
            int checksum = updateChecksum();
            crc.reset();
            view.limit(view.position() + Integer.BYTES);
            view.putInt(checksum);
            uncheckedIndex = view.position();
            view.limit(Math.min(view.capacity(), uncheckedIndex + BlockFormat.PAYLOAD_BYTES));
        }
        file.endOffset.lazySet(bufferOffset + view.position());
    }

    OutputStream getOverflow() {
        return requireNonNull(overflow);
    }

    /** Makes all later calls fail, because an earlier one has thrown {@code cause}. */
    void recordFailure(Throwable cause) {
        writeFailure = writeFailure == null ? cause : writeFailure;
    }

    /** Throws if a write has failed. After a refusal, changes to the overflow stream if there is one. */
    void checkWritable() throws IOException {
        file.checkUsable();
        RequestFailure failure = appends.getFailure();
        if (failure != null && !overflowing) {
            flushBuffer(0);
            file.endOffset.set(appends.getAcknowledgedOffset());
            if (!appends.hasRefusedBytes()) {
                throw failure.toException();
            }
            moveToOverflow();
        }
        if (writeFailure != null) {
            throw new IOException("An earlier write to " + file + " failed: " + writeFailure, writeFailure);
        }
    }

    /** Waits until all bytes are acknowledged. */
    void awaitAcknowledgment() throws IOException {
        checkWritable();
        flushBuffer(0);
        checkWritable();
    }

    /** Seals the file. After a failure, seals it at its acknowledged length, marks it as truncated and throws. */
    void sealFile() throws IOException {
        boolean whole = false;
        try {
            file.checkUsable();
            if (writeFailure != null || !sealInBackground()) {
                flushBuffer(FrameHeader.SEAL);
                if (appends.getFailure() != null) {
                    appends.sealAcknowledgedBytes();
                }
                checkWritable();
            }
            whole = true;
        } catch (IOException e) {
            if (file.state != SpillFile.State.DELETED) {
                throw e;
            }
        } finally {
            if (!whole) {
                file.endOffset.set(appends.getAcknowledgedOffset());
            }
            file.finishWriting(whole);
            releaseResources();
        }
    }

    @Override
    int getHeldBytes() {
        return appends.getRefusedBytes()
                + (buffer == null ? 0 : buffer.getCapacity())
                + (headBuffer == null ? 0 : headBuffer.getCapacity());
    }

    @Override
    void evictBuffers() {
        boolean refused;
        memory.lock.lock();
        try {
            submitBuffer(0);
            connection.sendBatch();
            if (!file.isUsable()) {
                appends.discardRefusedBytes();
            }
            refused = appends.getRefusedBytes() > 0;
        } finally {
            memory.lock.unlock();
        }
        if (refused) {
            moveToOverflow();
        }
    }

    /** Sends the full buffer, if any, and obtains the next one. */
    private void advanceBuffer(int callBytes) throws IOException {
        memory.lock.lock();
        try {
            int shareBytes = session.getWriterShareBytes(this, view.position());
            if (bufferOffset == 0 && buffer != null && enlargeFirstBuffer(buffer, shareBytes, callBytes)) {
                return;
            }
            TransferBuffer head = bufferOffset == 0
                            && view.position() == ProtocolLimits.SEGMENT_BYTES
                            && BlockFormat.toPosition(view.position()) + callBytes <= SmallFileCache.MAX_FILE_BYTES
                    ? requireNonNull(buffer).retain()
                    : null;
            submitBuffer(0);
            headBuffer = head;
            connection.sendBatch();
            while (session.isAppendWindowFull()) {
                connection.awaitProgress();
                file.checkUsable();
            }
            // Large appends do not span the node's chunks.
            int blockIndex = (int) (bufferOffset % BlockFormat.BLOCK_BYTES);
            int chunkBytes =
                    ProtocolLimits.MAX_TRANSFER_BYTES - (int) (bufferOffset % ProtocolLimits.MAX_TRANSFER_BYTES);
            TransferBuffer next = memory.awaitBuffer(
                    this,
                    session.appendPool,
                    Math.min(chunkBytes, chooseBufferBytes(bufferOffset, shareBytes, callBytes)));
            setBuffer(next, Math.min(chunkBytes, next.getCapacity() - blockIndex));
        } finally {
            memory.lock.unlock();
        }
    }

    /** Keeps a small file in one buffer, which the cache can take. */
    private boolean enlargeFirstBuffer(TransferBuffer first, int shareBytes, int callBytes) {
        int length = view.position();
        int bytes = chooseBufferBytes(Math.max(4L * length, 2L * callBytes), shareBytes, 0);
        TransferBuffer larger =
                bytes > length && BlockFormat.toPosition(length) + callBytes <= SmallFileCache.MAX_FILE_BYTES
                        ? memory.allocateBuffer(session.appendPool, bytes)
                        : null;
        if (larger == null) {
            return false;
        }
        setBuffer(larger, larger.getCapacity());
        memory.lock.unlock();
        try {
            view.clear();
            view.put(first.createView(length)).limit(length + BlockFormat.PAYLOAD_BYTES);
            uncheckedIndex = length;
        } finally {
            memory.lock.lock();
            first.release();
        }
        return true;
    }

    private static int chooseBufferBytes(long preferredBytes, int shareBytes, int callBytes) {
        long bytes = Math.min(Math.max(INITIAL_BUFFER_BYTES, preferredBytes), shareBytes);
        // A buffer that this call fills is not held between calls, so it may exceed the share.
        bytes = Math.min(ProtocolLimits.MAX_TRANSFER_BYTES, Math.max(bytes, callBytes));
        return Math.max(BlockFormat.BLOCK_BYTES, Integer.highestOneBit((int) bytes));
    }

    private void setBuffer(TransferBuffer next, int length) {
        buffer = next;
        view = next.createView(length);
        view.limit(BlockFormat.getRemainingPayloadBytes(bufferOffset));
        uncheckedIndex = 0;
    }

    private void updateCrc() {
        if (uncheckedIndex < view.position()) {
            int limit = view.limit();
            view.limit(view.position()).position(uncheckedIndex);
            crc.update(view);
            view.limit(limit);
            uncheckedIndex = view.position();
        }
    }

    /** Returns the checksum of the current block so far. */
    private int updateChecksum() {
        updateCrc();
        return session.blockFormat.computeChecksum(crc, file.id, bufferOffset + view.position());
    }

    /** Hands a file whose bytes are all here to the cache and sends the rest, or returns false. */
    private boolean sealInBackground() {
        int length = view.position();
        if ((bufferOffset > 0 && headBuffer == null)
                || buffer == null
                || length == 0
                || file.length() > SmallFileCache.MAX_FILE_BYTES) {
            return false;
        }
        memory.lock.lock();
        try {
            buffer.trimCapacity(length);
            // After a refusal, the caller should learn of the next one.
            if (session.refusal != null
                    || appends.getFailure() != null
                    || !file.isUsable()
                    || !memory.cache.addFile(
                            file, headBuffer == null ? Arrays.asList(buffer) : Arrays.asList(headBuffer, buffer))) {
                return false;
            }
            submitBuffer(FrameHeader.SEAL);
            connection.sendBatch();
            return true;
        } finally {
            memory.lock.unlock();
        }
    }

    /** Sends the buffered bytes and waits until no append is pending. */
    private void flushBuffer(int flags) throws IOException {
        memory.lock.lock();
        try {
            submitBuffer(flags);
            appends.awaitReplies();
        } finally {
            memory.lock.unlock();
        }
    }

    /** Queues the buffered bytes, if any, and gives up the buffer. Hold the memory's lock. */
    private void submitBuffer(int flags) {
        int length = view.position();
        int checksum = updateChecksum();
        TransferBuffer bytes = buffer;
        buffer = null;
        view = NO_BYTES;
        uncheckedIndex = 0;
        if (headBuffer != null) {
            headBuffer.release();
            headBuffer = null;
        }
        if (bytes != null && (length == 0 || !file.isUsable())) {
            bytes.release();
            bytes = null;
        }
        // An empty file needs nothing from the node.
        if (bytes != null || (flags != 0 && bufferOffset > 0 && file.isUsable())) {
            appends.submitAppend(bufferOffset, bytes, length, flags, checksum);
            bufferOffset += length;
        }
    }

    private void moveToOverflow() {
        overflowing = true;
        file.endOffset.set(appends.getAcknowledgedOffset());
        try {
            appends.writeRefusedBytes(getOverflow());
        } catch (IOException | RuntimeException | Error e) {
            recordFailure(e);
        }
    }
}
