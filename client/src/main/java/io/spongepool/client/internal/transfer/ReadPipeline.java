package io.spongepool.client.internal.transfer;

import static java.util.Objects.requireNonNull;

import io.spongepool.client.DataUnavailableException;
import io.spongepool.client.internal.connection.RequestFailure;
import io.spongepool.client.internal.jvm.StackProbe;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Fetches and verifies consecutive ranges of a file ahead of one input stream. Hold the stream's lock for its calls. */
final class ReadPipeline extends BufferHolder {
    private static final int PAGE_BYTES = TransferSegment.PAGE_BYTES;
    private static final int INITIAL_READ_AHEAD_BYTES = 1 << 20;
    private static final int MAX_READ_AHEAD_BYTES = 4 << 20;
    /** A stream that has been read ahead for a long call is expected to make it within this time. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int MAX_READ_BYTES = 512 << 10;
    private static final int MIN_SPLIT_TARGET_BYTES = 96 << 10;

    private final CRC32 crc = new CRC32();
    private final long endOffset;

    /**
     * Consecutive ranges that start at block boundaries. The first may be a copy of a part of an unmapped second. This and
     * the next fields are guarded by the memory's lock.
     */
    private final ArrayList<ReadRequest> reads = new ArrayList<>(4);

    private int heldBytes;
    private int shareBytes;

    /** The length of the recent calls, and where the last one that needed a range ends. */
    private int lastCallBytes;

    private long callEndPosition;
    private long callReadAheadNanos = System.nanoTime() - TURN_NANOS;

    /** Where the current run of sequential access began, and where the range that it last used begins and ends. */
    private long runStartOffset;

    private long runOffset;
    private long runEndOffset;

    /** The first range once it is complete, and a view of it that ends with the verified block's payload. */
    private @Nullable ReadRequest current;

    private ByteBuffer view = NO_BYTES;
    private long verifiedOffset = -1;
    private int currentCallBytes;

    /** Whether read-ahead waits for the end of the call, which decides whether its last block is requested again. */
    private boolean readAheadDeferred;

    /** Hold the memory's lock. */
    ReadPipeline(NodeFile file) {
        super(file);
        endOffset = file.endOffset.get();
        if (endOffset > 0) {
            memory.addHolder(this);
        }
    }

    /** Hold the memory's lock. */
    void startReadAhead() {
        if (endOffset > 0) {
            session.readAhead.addReader(this);
        }
    }

    /** Requests the first {@code headBytes} of a stream that has not read yet. Returns false if memory has run out. */
    boolean submitHead(int headBytes) {
        // A locked stream may be closing, and would not release these buffers.
        return runEndOffset > 0
                || streamLock.isLocked()
                || submitRanges(Math.min(endOffset, headBytes), session.firstCallBytes, 0);
    }

    /** Call it before a read of {@code length} bytes. */
    void startCall(int length) {
        currentCallBytes = length;
    }

    /**
     * Returns the verified bytes from {@code position}, which is before the end, to the end of their block. The result is
     * valid until the stream's lock is released. The caller has {@code callBytes} left to read.
     */
    ByteBuffer awaitBlock(long position, int callBytes) throws IOException {
        long blockOffset = position / BlockFormat.PAYLOAD_BYTES * BlockFormat.BLOCK_BYTES;
        boolean mismatch = false;
        while (blockOffset != verifiedOffset) {
            if (current == null || !current.containsOffset(blockOffset)) {
                StackProbe.requireCallStack();
                awaitRange(blockOffset, position + callBytes, mismatch);
            }
            if (!verifyBlock(requireNonNull(current), blockOffset)) {
                boolean repeated = (current.accessFlags & FrameHeader.VERIFY) != 0;
                StackProbe.requireCallStack();
                evictBuffers();
                if (repeated) {
                    session.reportReadFailure();
                    throw new DataUnavailableException("Checksum mismatch in " + file + " at position "
                            + (file.startPosition + BlockFormat.toPosition(blockOffset)));
                }
                mismatch = true;
            }
        }
        view.position((int) (blockOffset - requireNonNull(current).offset + position % BlockFormat.PAYLOAD_BYTES));
        return view;
    }

    /** Requests the following ranges up to the stream's share, and returns false if memory has run out. */
    boolean submitReadAhead() {
        if (!file.isUsable() || file.unconfirmedBytes > 0) {
            return true;
        }
        int targetBytes = computeTargetBytes();
        int callBytes = runEndOffset == 0 ? session.firstCallBytes : lastCallBytes;
        int rangeBytes = computeRangeBytes(targetBytes);
        int nextCallBytes = runEndOffset == 0 ? callBytes : callBytes & -PAGE_BYTES;
        long limitOffset = runEndOffset + Math.max(nextCallBytes, Math.max(rangeBytes, targetBytes - rangeBytes));
        boolean byCall = isLongCall(callBytes, targetBytes);
        long nextCallEndOffset =
                Math.min(BlockFormat.toOffset(callEndPosition + callBytes), runEndOffset + MAX_READ_AHEAD_BYTES);
        if (byCall ? session.unmappedPool.retainsRanges() : session.unmappedPool.getRangeBytes() > 0) {
            if (submitUnmappedReads(
                    byCall ? nextCallEndOffset : Math.max(runEndOffset + 1, nextCallEndOffset), byCall)) {
                return true;
            }
            if (session.unmappedPool.requestSegment()) {
                return false;
            }
        }
        if (byCall) {
            limitOffset = nextCallEndOffset;
            callReadAheadNanos = System.nanoTime();
        }
        long maxReadBytes = computeMaxReadBytes(byCall);
        for (long offset = getNextOffset(runEndOffset);
                offset < Math.min(endOffset, limitOffset);
                offset = getNextOffset(offset)) {
            int bytes = byCall ? (int) Math.min(MAX_READ_BYTES, limitOffset - offset) : rangeBytes;
            if (memory.readBytes + bytes > maxReadBytes || !trySubmitRead(offset, bytes, 0)) {
                return false;
            }
        }
        return true;
    }

    /** Call it after a read that has ended at {@code position}, before the end of the file. */
    void finishCall(long position) {
        releaseOversizedRange(position);
        if (readAheadDeferred) {
            StackProbe.requireCallStack();
            memory.lock.lock();
            try {
                readAheadDeferred = false;
                session.readAhead.addReader(this);
                session.readAhead.submitReads();
                connection.sendBatch();
            } finally {
                memory.lock.unlock();
            }
        }
    }

    /**
     * Gives up a range that exceeds the stream's share and that a call has read up to its last block, which moves to a
     * page of its own, or else is requested again. The memory then serves the stream whose turn comes next.
     */
    private void releaseOversizedRange(long position) {
        ReadRequest read = current;
        if (read == null || read.length <= Math.max(PAGE_BYTES, shareBytes)) {
            return;
        }
        long blockOffset = position / BlockFormat.PAYLOAD_BYTES * BlockFormat.BLOCK_BYTES;
        int remainingBytes = (int) Math.max(0, read.getEndOffset() - blockOffset);
        if (remainingBytes > PAGE_BYTES || !isLongCall(lastCallBytes, shareBytes)) {
            return;
        }
        StackProbe.requireCallStack();
        memory.lock.lock();
        try {
            // The last eighth of the limit stays free for the ranges that calls wait for.
            boolean keepsBlock = remainingBytes > 0 && memory.readBytes - read.length < memory.limitBytes / 8 * 7;
            TransferBuffer page = keepsBlock ? memory.allocatePrivatePage(session) : null;
            if (page != null) {
                ReadRequest rest = createRead(blockOffset, remainingBytes, page, read.accessFlags);
                rest.complete = true;
                view.limit(read.length).position(read.length - remainingBytes);
                try {
                    page.createView(remainingBytes).put(view);
                } catch (OutOfMemoryError e) {
                    reads.add(0, rest);
                    discardReads(-1);
                    throw e;
                }
                discardReads(read.getEndOffset());
                reads.add(0, rest);
            } else if (remainingBytes == 0 || reads.size() == 1) {
                discardReads(read.getEndOffset());
                runEndOffset -= remainingBytes;
            }
            session.readAhead.submitReads();
            connection.sendBatch();
        } finally {
            memory.lock.unlock();
        }
    }

    /** Such a call is read ahead exactly, so that the stream holds little afterwards. */
    private static boolean isLongCall(int callBytes, int targetBytes) {
        return callBytes > Math.max(2 * PAGE_BYTES, targetBytes / 2);
    }

    @Override
    int getHeldBytes() {
        return heldBytes;
    }

    @Override
    boolean isAwaitingTurn() {
        return System.nanoTime() - callReadAheadNanos < TURN_NANOS;
    }

    @Override
    void evictBuffers() {
        memory.lock.lock();
        try {
            session.readAhead.removeReader(this);
            discardReads(-1);
        } finally {
            memory.lock.unlock();
        }
    }

    /** Makes the range at {@code blockOffset} the current one. The call ends at {@code endPosition}. */
    private void awaitRange(long blockOffset, long endPosition, boolean verify) throws IOException {
        long callEndOffset = BlockFormat.toOffset(endPosition);
        memory.lock.lock();
        try {
            memory.addHolder(this);
            session.firstCallBytes = blockOffset == 0 ? currentCallBytes : session.firstCallBytes;
            session.startingRuns = endPosition <= currentCallBytes;
            lastCallBytes = currentCallBytes;
            callEndPosition = endPosition;
            shareBytes = memory.getShareBytes(session.unreadFileCount);
            boolean repeated = false;
            while (true) {
                file.checkUsable();
                discardReads(blockOffset);
                if (reads.isEmpty()) {
                    session.readAhead.removeReader(this);
                    submitFirstRead(blockOffset, callEndOffset, verify, repeated);
                    repeated = true;
                }
                ReadRequest read = reads.get(0);
                if (read.isUnmapped()) {
                    loadUnmappedPages(read, blockOffset, callEndOffset);
                    continue;
                }
                runOffset = read.offset;
                runEndOffset = read.getEndOffset();
                submitFollowingReads(read, callEndOffset);
                awaitReply(read);
                if (read.failure == null) {
                    view = requireNonNull(read.buffer).createView(read.length);
                    current = read;
                    connection.sendBatch();
                    return;
                }
                discardReads(-1);
                if (!read.speculative && !read.failure.equals(RequestFailure.CONNECTION_LOST)) {
                    throw read.failure.toTransferException(connection);
                }
            }
        } finally {
            memory.lock.unlock();
        }
    }

    private void awaitReply(ReadRequest read) throws IOException {
        while (!read.complete) {
            connection.awaitProgressOf(read);
            file.checkUsable();
        }
    }

    /** Requests the missing ranges that start before {@code limitOffset}, and returns false if no buffer is free. */
    private boolean submitUnmappedReads(long limitOffset, boolean byCall) {
        UnmappedSegmentPool pool = session.unmappedPool;
        int rangeBytes = pool.getRangeBytes();
        for (long offset = getNextOffset(runEndOffset);
                offset < Math.min(endOffset, limitOffset);
                offset = getNextOffset(offset)) {
            // The node's limit on segments is unknown at the first call, and every stream needs a part of it.
            int bytes = runEndOffset == 0 && pool.retainsRanges() ? PAGE_BYTES : rangeBytes;
            // The node fetches aligned blocks, so it would fetch one that two ranges share twice.
            int length = limitLength(
                    offset, byCall ? Math.min(MAX_READ_BYTES, limitOffset - offset) : bytes - offset % bytes);
            TransferBuffer buffer = pool.allocateBuffer(session, TransferBuffer.countPages(length));
            if (buffer == null) {
                return false;
            }
            session.submitTransfer(addRead(offset, length, buffer, 0));
        }
        return true;
    }

    /**
     * Moves the pages from {@code blockOffset} on, up to the stream's share, from the first range to a private one before
     * it. After a failure the stream has no ranges.
     */
    private void loadUnmappedPages(ReadRequest read, long blockOffset, long callEndOffset) throws IOException {
        awaitReply(read);
        TransferBuffer source = requireNonNull(read.buffer);
        boolean byCall = isLongCall(lastCallBytes, shareBytes);
        long copyBytes = byCall
                ? limitLength(blockOffset, callEndOffset - blockOffset)
                : Math.max(PAGE_BYTES, Integer.highestOneBit(shareBytes));
        int maxBytes = (int) Math.min(read.getEndOffset() - blockOffset, copyBytes);
        TransferBuffer pages = read.failure == null ? memory.awaitBuffer(this, session.readPool, maxBytes) : null;
        // The wait may have evicted this stream.
        if (pages == null || reads.indexOf(read) != 0) {
            if (pages != null) {
                pages.release();
            }
            discardReads(-1);
            return;
        }
        ReadRequest copy = createRead(blockOffset, Math.min(maxBytes, pages.getCapacity()), pages, 0);
        copy.complete = true;
        boolean retained = !byCall && session.unmappedPool.retainsRanges();
        boolean exhausted = !retained && copy.getEndOffset() == read.getEndOffset();
        if (exhausted) {
            reads.remove(0);
        }
        reads.add(0, copy);
        boolean copied = false;
        memory.lock.unlock();
        try {
            copied = UnmappedSegmentPool.tryReadBytes(
                    source, (int) (blockOffset - read.offset), pages.createView(copy.length));
        } finally {
            memory.lock.lock();
            if (exhausted) {
                read.discard();
            }
            if (!copied) {
                source.segment.failed = true;
                discardReads(-1);
            }
        }
        if (copied && retained) {
            copy.reloadable = true;
            memory.reloadablePages.addReader(this);
        }
    }

    /** An unmapped range does not report its failure, so a {@code repeated} request does not use one. */
    private void submitFirstRead(long blockOffset, long callEndOffset, boolean verify, boolean repeated)
            throws IOException {
        if (blockOffset < runOffset || blockOffset > runEndOffset) {
            runStartOffset = blockOffset;
        }
        runOffset = blockOffset;
        runEndOffset = blockOffset;
        int flags =
                verify ? FrameHeader.VERIFY : blockOffset == runStartOffset && blockOffset > 0 ? FrameHeader.RANDOM : 0;
        int targetBytes = computeTargetBytes();
        boolean byCall = flags != 0 || isLongCall(lastCallBytes, targetBytes);
        if (!byCall && !repeated && session.unmappedPool.retainsRanges()) {
            submitUnmappedReads(callEndOffset, false);
            if (!reads.isEmpty()) {
                return;
            }
        }
        long bytes = byCall ? Math.min(callEndOffset - blockOffset, MAX_READ_BYTES) : computeRangeBytes(targetBytes);
        TransferBuffer buffer =
                requireNonNull(memory.awaitBuffer(this, session.readPool, limitLength(blockOffset, bytes)));
        ReadRequest read = addRead(blockOffset, limitLength(blockOffset, buffer.getCapacity()), buffer, flags);
        read.speculative = false;
        session.submitTransfer(read);
    }

    /** Requests the rest of the call, and read-ahead for this and other streams if the access is sequential. */
    private void submitFollowingReads(ReadRequest first, long callEndOffset) {
        if (runEndOffset < endOffset && (first.accessFlags & FrameHeader.VERIFY) == 0) {
            submitRanges(
                    Math.min(callEndOffset, runOffset + MAX_READ_AHEAD_BYTES / 2), lastCallBytes, first.accessFlags);
            readAheadDeferred = first.accessFlags == 0
                    && isLongCall(lastCallBytes, shareBytes)
                    && session.unmappedPool.retainsRanges();
            if (first.accessFlags == 0 && !readAheadDeferred) {
                session.readAhead.addReader(this);
            }
        }
        if (first.offset == 0) {
            session.heads.onFirstRead(
                    file,
                    PAGE_BYTES * TransferBuffer.countPages(Math.max(first.length, limitLength(0, callEndOffset))));
        }
        if (!session.readAhead.submitReads()) {
            memory.evictOversizedHolder();
        }
    }

    /** Requests the missing ranges that start before {@code limitOffset}, and returns false if memory has run out. */
    private boolean submitRanges(long limitOffset, int callBytes, int flags) {
        int targetBytes = computeTargetBytes();
        boolean byCall = flags != 0 || isLongCall(callBytes, targetBytes);
        if (!byCall && session.unmappedPool.retainsRanges() && submitUnmappedReads(limitOffset, false)) {
            return true;
        }
        for (long offset = getNextOffset(0); offset < limitOffset; offset = getNextOffset(0)) {
            int bytes = byCall ? (int) Math.min(MAX_READ_BYTES, limitOffset - offset) : computeRangeBytes(targetBytes);
            if (!trySubmitRead(offset, bytes, flags)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the bytes that all streams may hold after a read-ahead. */
    private long computeMaxReadBytes(boolean byCall) {
        long limitBytes = memory.limitBytes;
        // A stream without a second page waits for a round trip, so a very wide merge leaves writers less.
        long twoPageBytes = byCall ? 0 : 2L * PAGE_BYTES * memory.getHolderCount();
        long bytes = Math.max(limitBytes * 3 / 4, Math.min(limitBytes * 15 / 16, twoPageBytes));
        // Each run that a merge has yet to open will need a page.
        long maxReservedBytes = session.startingRuns ? limitBytes * 5 / 8 : limitBytes / 4;
        return bytes - Math.min(maxReservedBytes, (long) session.unreadFileCount * PAGE_BYTES);
    }

    /** Returns the bytes that the stream should hold. They grow with the bytes that it has read in sequence. */
    private int computeTargetBytes() {
        // A merge opens its runs one by one, and reads from each. The first must leave room for those that may follow.
        int initialBytes = runStartOffset > 0
                ? 0
                : Math.min(
                        INITIAL_READ_AHEAD_BYTES,
                        Math.max(
                                memory.getShareBytes(session.unreadFileCount),
                                INITIAL_READ_AHEAD_BYTES / memory.getHolderCount() / memory.getHolderCount()));
        long earnedBytes = initialBytes + 2 * (runOffset - runStartOffset);
        return (int) Math.min(Math.min(MAX_READ_AHEAD_BYTES, memory.getShareBytes(0)), earnedBytes);
    }

    private static int computeRangeBytes(int targetBytes) {
        // A short range costs more for its request than for its bytes. The next one is then read ahead only in turn.
        int bytes = targetBytes < MIN_SPLIT_TARGET_BYTES ? targetBytes / 4 * 5 : targetBytes / 3 * 2;
        return Math.max(PAGE_BYTES, Integer.highestOneBit(Math.min(MAX_READ_BYTES, bytes)));
    }

    /** Rounds {@code bytes} up to blocks, and ends the range within the file and within one of the node's chunks. */
    private int limitLength(long offset, long bytes) {
        long chunkBytes = ProtocolLimits.MAX_TRANSFER_BYTES - offset % ProtocolLimits.MAX_TRANSFER_BYTES;
        return (int) Math.min(Math.min(chunkBytes, endOffset - offset), (bytes + PAGE_BYTES - 1) & -PAGE_BYTES);
    }

    private long getNextOffset(long defaultOffset) {
        return reads.isEmpty() ? defaultOffset : reads.get(reads.size() - 1).getEndOffset();
    }

    private boolean trySubmitRead(long offset, int bytes, int flags) {
        int length = limitLength(offset, bytes);
        TransferBuffer buffer = memory.allocateBuffer(session.readPool, length);
        if (buffer != null) {
            session.submitTransfer(addRead(offset, length, buffer, flags));
        }
        return buffer != null;
    }

    private ReadRequest addRead(long offset, int length, TransferBuffer buffer, int flags) {
        ReadRequest read = createRead(offset, length, buffer, flags);
        read.flags = flags | session.unmappedPool.recordRequest(file.id);
        reads.add(read);
        return read;
    }

    /** Takes ownership of {@code buffer}, and makes room for the result in {@link #reads}. */
    private ReadRequest createRead(long offset, int length, TransferBuffer buffer, int flags) {
        ReadRequest read;
        try {
            reads.ensureCapacity(reads.size() + 1);
            read = new ReadRequest(session, flags);
        } catch (OutOfMemoryError e) {
            buffer.release();
            throw e;
        }
        read.fileId = file.id;
        read.offset = offset;
        read.length = length;
        read.buffer = buffer;
        heldBytes += read.getChargedBytes();
        memory.readBytes += read.getChargedBytes();
        session.unmappedReadCount += read.isUnmapped() ? 1 : 0;
        return read;
    }

    private boolean verifyBlock(ReadRequest read, long blockOffset) {
        int index = (int) (blockOffset - read.offset);
        int endIndex = Math.min(index + BlockFormat.PAYLOAD_BYTES, read.length);
        view.limit(endIndex).position(index);
        crc.reset();
        crc.update(view);
        view.limit(view.capacity());
        int expected = endIndex - index == BlockFormat.PAYLOAD_BYTES ? view.getInt(endIndex) : file.tailChecksum;
        view.limit(endIndex);
        boolean valid = session.blockFormat.computeChecksum(crc, file.id, blockOffset) == expected;
        verifiedOffset = valid ? blockOffset : -1;
        return valid;
    }

    /** Discards the ranges before the one that contains {@code keptOffset}, or all. */
    private void discardReads(long keptOffset) {
        clearCurrentRange();
        while (!reads.isEmpty() && !reads.get(0).containsOffset(keptOffset)) {
            discardFirstRead();
        }
    }

    /** Hold the stream's lock and the memory's. */
    void discardFirstRead() {
        clearCurrentRange();
        ReadRequest read = reads.remove(0);
        if (read.reloadable) {
            memory.reloadablePages.removeReader(this);
        }
        heldBytes -= read.getChargedBytes();
        read.discard();
    }

    private void clearCurrentRange() {
        current = null;
        view = NO_BYTES;
        verifiedOffset = -1;
    }

    private static final class ReadRequest extends TransferRequest {
        /** Whether it was sent before the stream needed it. Its failure may then be out of date, so it is retried. */
        boolean speculative = true;

        /** Whether it is listed in {@link ReloadablePages}. */
        boolean reloadable;

        /** The flags that describe the stream's access; 0 if that is sequential. */
        final int accessFlags;

        private final NodeSession session;
        private boolean discarded;

        ReadRequest(NodeSession session, int accessFlags) {
            super(MessageType.READ);
            this.session = session;
            this.accessFlags = accessFlags;
        }

        long getEndOffset() {
            return offset + length;
        }

        boolean isUnmapped() {
            return requireNonNull(buffer).segment.file != null;
        }

        /** Returns the bytes that count toward the JVM's limit. */
        int getChargedBytes() {
            return isUnmapped() ? 0 : requireNonNull(buffer).getCapacity();
        }

        boolean containsOffset(long fileOffset) {
            return fileOffset >= offset && fileOffset < getEndOffset();
        }

        /** Releases the buffer as soon as nothing writes to it. */
        void discard() {
            discarded = true;
            if (complete) {
                onComplete();
            }
        }

        /** Shared memory is read-only for this process, so the stream repeats the read with another buffer. */
        @Override
        public boolean isReplayable() {
            return !discarded && !speculative && requireNonNull(buffer).segment.sharedIndex < 0;
        }

        @Override
        public void onComplete() {
            if (discarded) {
                session.memory.readBytes -= getChargedBytes();
                session.unmappedReadCount -= isUnmapped() ? 1 : 0;
                requireNonNull(buffer).release();
            }
        }
    }
}
