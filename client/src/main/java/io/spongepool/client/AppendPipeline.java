package io.spongepool.client;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Fills one file's buffers with checksummed blocks and sends them as appends. Guarded by the session's lock. */
final class AppendPipeline implements BufferPool.Holder {
    /** Sizes double from here, so that the node copies the start of a short file while the task produces the rest. */
    private static final int INITIAL_APPEND_BYTES = 256 << 10;

    /** Small appends are sent together, which saves system calls and wake-ups of the node. */
    private static final int MIN_BATCH_BYTES = 256 << 10;

    private final SpillFile file;
    private final SpillSession session;
    private final NodeConnection connection;
    private final CRC32 checksum = new CRC32();
    private @Nullable TransferBuffer currentBuffer;
    private long submittedOffset;
    private long bufferEndOffset;
    private long acknowledgedOffset;
    private int pendingCount;
    private @Nullable RequestFailure firstFailure;
    private boolean failureReported;

    AppendPipeline(SpillFile file) {
        this.file = file;
        this.session = file.session;
        this.connection = session.connection;
        session.blockFormat.startChecksum(checksum, file.id, 0);
    }

    /** Appends a range of {@code array}. */
    void writeBytes(byte[] array, int index, int length) throws IOException {
        checkWritable();
        for (int endIndex = index + length; index < endIndex; ) {
            ByteBuffer target = awaitBuffer(endIndex - index);
            int count = Math.min(endIndex - index, BlockFormat.getRemainingPayloadBytes(file.endOffset));
            target.position(getBufferedBytes());
            target.put(array, index, count);
            checksum.update(array, index, count);
            index += count;
            advanceOffset(target, count);
        }
    }

    /** Appends the remaining bytes of {@code source}. */
    void writeBytes(ByteBuffer source) throws IOException {
        checkWritable();
        for (int limit = source.limit(); source.hasRemaining(); ) {
            ByteBuffer target = awaitBuffer(source.remaining());
            int count = Math.min(source.remaining(), BlockFormat.getRemainingPayloadBytes(file.endOffset));
            source.limit(source.position() + count);
            target.position(getBufferedBytes());
            target.put(source.duplicate());
            checksum.update(source);
            source.limit(limit);
            advanceOffset(target, count);
        }
    }

    /** Waits until all bytes are acknowledged. */
    void awaitAcknowledgment() throws IOException {
        checkWritable();
        awaitAppends(0);
        checkWritable();
    }

    /** Seals the file, after a failure at its acknowledged length. Throws that failure unless a call already has. */
    void sealFile() throws IOException {
        if (file.state == SpillFile.State.DELETED || (failureReported && !connection.isUsable())) {
            return;
        }
        file.checkUsable();
        awaitAppends(FrameHeader.SEAL);
        RequestFailure writeFailure = firstFailure;
        if (writeFailure != null) {
            firstFailure = null;
            awaitAppends(FrameHeader.SEAL);
        }
        unregisterHolder();
        checkWritable();
        file.setState(SpillFile.State.SEALED);
        if (writeFailure != null && !failureReported) {
            throw writeFailure.toException();
        }
    }

    @Override
    public boolean evictBuffers() {
        if (file.state == SpillFile.State.DELETED) {
            discardBuffer();
        } else if (!trySubmitAppend(0)) {
            return false;
        }
        unregisterHolder();
        return true;
    }

    private int getBufferedBytes() {
        return (int) (file.endOffset - submittedOffset);
    }

    private void advanceOffset(ByteBuffer target, int count) throws IOException {
        file.endOffset += count;
        if (BlockFormat.getRemainingPayloadBytes(file.endOffset) == 0) {
            target.putInt(getBufferedBytes(), (int) checksum.getValue());
            file.endOffset += Integer.BYTES;
            session.blockFormat.startChecksum(checksum, file.id, file.endOffset);
            if (file.endOffset == bufferEndOffset) {
                awaitSubmission(0);
                if (connection.getUnsentTransferBytes() >= MIN_BATCH_BYTES) {
                    connection.awaitSent();
                }
                checkWritable();
            }
        }
    }

    /** Returns a buffer with room for the rest of the current block. The caller has {@code callBytes} left to write. */
    private ByteBuffer awaitBuffer(int callBytes) throws IOException {
        while (currentBuffer == null || file.endOffset == bufferEndOffset) {
            if (!trySubmitAppend(0) || !tryAllocateBuffer(callBytes)) {
                connection.awaitProgress();
                checkWritable();
            }
        }
        return currentBuffer.bytes;
    }

    private boolean tryAllocateBuffer(int callBytes) {
        file.bufferHolders.add(this);
        // Evicted writers count too; otherwise each eviction would enlarge the buffers and so cause the next one.
        int shareBytes = session.appendPool.registerHolder(this, session.openWriterCount);
        // A buffer that this call fills is not held between calls, so it may exceed the share.
        int maxBytes = Math.min(Math.max(shareBytes, callBytes), ProtocolLimits.MAX_TRANSFER_BYTES);
        int size = Integer.highestOneBit((int)
                Math.max(BlockFormat.BLOCK_BYTES, Math.min(maxBytes, Math.max(INITIAL_APPEND_BYTES, file.endOffset))));
        // Waiting for the window before filling keeps a single stream within the shared part of the pool.
        if (!connection.hasWindow(MessageType.APPEND, size)) {
            return false;
        }
        do {
            currentBuffer = session.appendPool.allocateBuffer(size);
        } while (currentBuffer == null && isWindowMostlyFree() && session.appendPool.evictHolder(this));
        // The second bound keeps large appends from spanning the node's chunks.
        bufferEndOffset = Math.min(
                (file.endOffset + size) & -BlockFormat.BLOCK_BYTES,
                (file.endOffset + ProtocolLimits.MAX_TRANSFER_BYTES) & -ProtocolLimits.MAX_TRANSFER_BYTES);
        return currentBuffer != null;
    }

    /** Otherwise replies will free buffers, and an eviction would only split other writers' appends. */
    private boolean isWindowMostlyFree() {
        return connection.hasWindow(MessageType.APPEND, connection.getWindowBytes() / 4 * 3);
    }

    private void awaitAppends(int flags) throws IOException {
        awaitSubmission(flags);
        while (pendingCount > 0) {
            connection.awaitProgress();
        }
        file.checkUsable();
    }

    private void awaitSubmission(int flags) throws IOException {
        while (!trySubmitAppend(flags)) {
            connection.awaitProgress();
            file.checkUsable();
        }
    }

    /** Queues the buffered bytes, if any, and returns false if the window has no room for them. */
    private boolean trySubmitAppend(int flags) {
        // An empty file needs nothing from the node.
        if (firstFailure != null || file.endOffset == 0 || (currentBuffer == null && flags == 0)) {
            return true;
        }
        if (!connection.hasWindow(MessageType.APPEND, getBufferedBytes())) {
            return false;
        }
        session.submitTransfer(new AppendRequest(flags));
        currentBuffer = null;
        submittedOffset = file.endOffset;
        file.submitted = true;
        pendingCount++;
        return true;
    }

    private void checkWritable() throws IOException {
        failureReported |= firstFailure != null;
        file.checkUsable();
        if (firstFailure != null) {
            throw firstFailure.toException();
        }
    }

    private void discardBuffer() {
        if (currentBuffer != null) {
            session.appendPool.releaseBuffer(currentBuffer);
            currentBuffer = null;
        }
    }

    private void unregisterHolder() {
        session.appendPool.removeHolder(this);
        file.bufferHolders.remove(this);
    }

    private final class AppendRequest extends Request {
        private final int endChecksum = (int) checksum.getValue();

        AppendRequest(int appendFlags) {
            super(MessageType.APPEND);
            flags = appendFlags;
            fileId = file.id;
            offset = submittedOffset;
            length = getBufferedBytes();
            buffer = currentBuffer;
        }

        /** The replay of a first append would create a deleted file again. */
        @Override
        boolean isReplayable() {
            return file.state != SpillFile.State.DELETED;
        }

        @Override
        void onComplete() {
            pendingCount--;
            if (buffer != null) {
                session.appendPool.releaseBuffer(buffer);
            }
            if (firstFailure != null) {
                return;
            }
            if (failure != null) {
                firstFailure = failure;
                discardBuffer();
                submittedOffset = acknowledgedOffset;
                file.endOffset = acknowledgedOffset;
            } else if (offset + length > acknowledgedOffset) {
                session.acknowledgedBytes +=
                        BlockFormat.toPosition(offset + length) - BlockFormat.toPosition(acknowledgedOffset);
                acknowledgedOffset = offset + length;
                file.tailChecksum = endChecksum;
            }
        }
    }
}
