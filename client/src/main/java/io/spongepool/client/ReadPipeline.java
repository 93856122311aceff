package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.zip.CRC32;

/** Fetches and verifies consecutive ranges of a file ahead of one input stream. Guarded by the session's lock. */
final class ReadPipeline implements BufferPool.Holder {
    private static final int INITIAL_READ_BYTES = 128 << 10;
    private static final int MAX_READ_BYTES = 512 << 10;
    private static final int MAX_DEPTH = 4;

    private final SpillFile file;
    private final SpillSession session;
    private final NodeConnection connection;
    private final CRC32 checksum = new CRC32();

    /** Consecutive ranges that start at block boundaries. */
    private final Deque<ReadRequest> reads = new ArrayDeque<>(MAX_DEPTH);

    /** Where the current run of sequential access began, and where the range that it last used ends. */
    private long runStartOffset;

    private long runEndOffset;

    ReadPipeline(SpillFile file) {
        this.file = file;
        this.session = file.session;
        this.connection = session.connection;
    }

    /**
     * Copies up to {@code length} verified bytes at {@code offset}, not beyond their block, and returns their count.
     */
    int readBytes(long offset, byte[] target, int index, int length) throws IOException {
        ReadRequest read = reads.peekFirst();
        long blockOffset = offset & -BlockFormat.BLOCK_BYTES;
        if (read == null || read.verifiedOffset != blockOffset) {
            read = awaitVerifiedBlock(blockOffset, BlockFormat.toOffset(BlockFormat.toPosition(offset) + length));
        }
        int count = Math.min(length, BlockFormat.getRemainingPayloadBytes(offset));
        read.getBytes().position((int) (offset - read.offset));
        read.getBytes().get(target, index, count);
        return count;
    }

    @Override
    public boolean evictBuffers() {
        discardReads();
        session.readPool.removeHolder(this);
        file.bufferHolders.remove(this);
        return true;
    }

    /** Other threads may evict the reads during each wait, so every iteration starts from the current state. */
    private ReadRequest awaitVerifiedBlock(long blockOffset, long requiredEndOffset) throws IOException {

        boolean mismatch = false;
        while (true) {
            file.checkUsable();
            while (!reads.isEmpty() && !reads.getFirst().containsOffset(blockOffset)) {
                reads.removeFirst().discard();
            }
            ReadRequest read = reads.peekFirst();
            if (read == null || !read.reached) {
                submitReads(blockOffset, requiredEndOffset, mismatch);
            } else if (!read.complete) {
                connection.awaitProgress();
            } else if (read.failure == null && verifyBlock(read, blockOffset)) {
                read.verifiedOffset = blockOffset;
                return read;
            } else {
                discardReads();
                if (read.failure != null && !read.speculative) {
                    throw read.failure.toException();
                }
                if (read.failure == null && (read.flags & FrameHeader.VERIFY) != 0) {
                    throw new DataUnavailableException(
                            "Checksum mismatch in " + file + " at position " + BlockFormat.toPosition(blockOffset));
                }
                mismatch = read.failure == null;
            }
        }
    }

    /** Requests the range at {@code blockOffset} unless that is done, and as many following ones as are likely used. */
    private void submitReads(long blockOffset, long requiredEndOffset, boolean verify) throws IOException {
        if (reads.isEmpty()
                && (blockOffset < runStartOffset
                        || blockOffset > runEndOffset
                        || blockOffset < runEndOffset - MAX_READ_BYTES)) {
            runStartOffset = blockOffset;
        }
        long earnedBytes = blockOffset - runStartOffset + (runStartOffset == 0 ? INITIAL_READ_BYTES : 0);
        int flags = verify ? FrameHeader.VERIFY : earnedBytes == 0 ? FrameHeader.RANDOM : 0;
        file.bufferHolders.add(this);
        // Buffers are powers of two, so a stream uses less than its share on average.
        int shareBytes = session.readPool.registerHolder(this, 1) / 2 * 3;
        int size = Math.min(
                roundUpSize(Math.max(earnedBytes, requiredEndOffset - blockOffset)),
                Math.max(BlockFormat.BLOCK_BYTES, Integer.highestOneBit(shareBytes / 2)));
        int depth = flags != 0 ? 1 : Math.max(1, Math.min(MAX_DEPTH, shareBytes / size));
        long offset = reads.isEmpty() ? blockOffset : reads.getLast().getEndOffset();
        while (reads.size() < depth && offset < file.endOffset && trySubmitRead(offset, size, flags)) {
            offset = reads.getLast().getEndOffset();
        }
        if (reads.isEmpty()) {
            connection.awaitProgress();
        } else {
            reads.getFirst().reached = true;
            runEndOffset = reads.getFirst().getEndOffset();
            connection.awaitSent();
        }
    }

    private boolean trySubmitRead(long offset, int size, int flags) {
        // Sequential reads end at multiples of their size, so that they do not span the node's chunks.
        long endOffset = flags == 0 ? (offset + size) & -size : offset + size;
        int length = (int) (Math.min(endOffset, file.endOffset) - offset);
        if (!connection.hasWindow(MessageType.READ, length)) {
            return false;
        }
        TransferBuffer buffer;
        do {
            buffer = session.readPool.allocateBuffer(roundUpSize(length));
        } while (buffer == null && reads.isEmpty() && session.readPool.evictHolder(this));
        if (buffer == null) {
            return false;
        }
        buffer.accessibleBytes = 0;
        ReadRequest read = new ReadRequest(!reads.isEmpty());
        read.flags = flags;
        read.fileId = file.id;
        read.offset = offset;
        read.length = length;
        read.buffer = buffer;
        reads.addLast(read);
        session.submitTransfer(read);
        return true;
    }

    private boolean verifyBlock(ReadRequest read, long blockOffset) {
        ByteBuffer bytes = read.getBytes();
        int index = (int) (blockOffset - read.offset);
        int payloadBytes = Math.min(BlockFormat.PAYLOAD_BYTES, read.length - index);
        session.blockFormat.startChecksum(checksum, file.id, blockOffset);
        bytes.limit(index + payloadBytes).position(index);
        checksum.update(bytes);
        bytes.clear();
        int expected =
                payloadBytes == BlockFormat.PAYLOAD_BYTES ? bytes.getInt(index + payloadBytes) : file.tailChecksum;
        return (int) checksum.getValue() == expected;
    }

    private void discardReads() {
        while (!reads.isEmpty()) {
            reads.removeFirst().discard();
        }
    }

    /** Returns the smallest buffer size that holds {@code length} bytes, or the largest read size. */
    private static int roundUpSize(long length) {
        return 2 * Integer.highestOneBit((int) Math.min(MAX_READ_BYTES, Math.max(BlockFormat.BLOCK_BYTES, length)) - 1);
    }

    private static final class ReadRequest extends Request {
        /** Whether it was sent before the stream needed it. Its failure may then be out of date, so it is retried. */
        final boolean speculative;

        /** Whether the stream has arrived at this range, which triggers the next read-ahead. */
        boolean reached;

        /** The offset of the block that was verified last. */
        long verifiedOffset = -1;

        private boolean discarded;

        ReadRequest(boolean speculative) {
            super(MessageType.READ);
            this.speculative = speculative;
        }

        ByteBuffer getBytes() {
            return requireNonNull(buffer).bytes;
        }

        long getEndOffset() {
            return offset + length;
        }

        boolean containsOffset(long fileOffset) {
            return fileOffset >= offset && fileOffset < getEndOffset();
        }

        /** Releases the buffer as soon as the node no longer writes to it. */
        void discard() {
            discarded = true;
            if (complete) {
                onComplete();
            }
        }

        @Override
        boolean isReplayable() {
            return !discarded;
        }

        @Override
        void onComplete() {
            if (discarded) {
                requireNonNull(buffer).pool.releaseBuffer(buffer);
            } else if (failure == null) {
                requireNonNull(buffer).accessibleBytes = length;
            }
        }
    }
}
