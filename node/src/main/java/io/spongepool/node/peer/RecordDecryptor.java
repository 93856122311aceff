package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;

/**
 * The inverse of {@link RecordEncryptor}. Short records share a socket read, and a long one is read into a buffer of
 * its own, so that little ciphertext is copied. A read that completes no record yields an empty buffer, which shows
 * progress.
 */
final class RecordDecryptor extends ChannelInboundHandlerAdapter {
    private static final int SHARED_READ_BYTES = 64 << 10;
    private static final int NO_RECORD = -1;

    private final RecordCipher cipher;
    private int header;
    private int headerByteCount;

    /** The length of the current record's ciphertext with its tag. */
    private int recordBytes = NO_RECORD;

    /** The received part of the current record, with spare capacity for the next header. */
    private @Nullable ByteBuf partialRecord;

    /** The view of {@link #partialRecord} into which the pending socket read goes. */
    private @Nullable ByteBuf readTarget;

    private boolean failed;

    RecordDecryptor(RecordCipher cipher) {
        this.cipher = cipher;
    }

    /** Returns the buffer for the next socket read, of at most about {@code maxReadBytes}. */
    ByteBuf allocateReadBuffer(ByteBufAllocator allocator, int maxReadBytes) {
        int sharedBytes = Math.min(SHARED_READ_BYTES, maxReadBytes);
        if (partialRecord == null && recordBytes < sharedBytes / 2) {
            return allocator.directBuffer(sharedBytes);
        }
        ByteBuf record = getOrCreatePartialRecord(allocator);
        int length =
                Math.min(record.writableBytes(), maxReadBytes + RecordCipher.TAG_BYTES + RecordEncryptor.HEADER_BYTES);
        readTarget = record.slice(record.writerIndex(), length).retain().clear();
        return readTarget;
    }

    private ByteBuf getOrCreatePartialRecord(ByteBufAllocator allocator) {
        if (partialRecord == null) {
            partialRecord = allocator.directBuffer(recordBytes + RecordEncryptor.HEADER_BYTES);
        }
        return partialRecord;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares contents.
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        boolean receivedInPlace = input == readTarget;
        readTarget = null;
        try {
            if (!failed && !decryptRecords(context, input, receivedInPlace)) {
                context.fireChannelRead(Unpooled.EMPTY_BUFFER);
            }
        } catch (RuntimeException e) {
            failed = true;
            throw e;
        } finally {
            input.release();
        }
    }

    /** Returns whether {@code input} completed a record. */
    private boolean decryptRecords(ChannelHandlerContext context, ByteBuf input, boolean receivedInPlace) {
        boolean completed = false;
        while (input.isReadable()) {
            if (recordBytes == NO_RECORD) {
                readHeaderByte(input);
            } else if (partialRecord == null && input.readableBytes() >= recordBytes) {
                deliverRecord(context, input.readSlice(recordBytes).retain());
                completed = true;
            } else {
                ByteBuf record = getOrCreatePartialRecord(context.alloc());
                int length = Math.min(input.readableBytes(), recordBytes - record.writerIndex());
                if (receivedInPlace) {
                    input.skipBytes(length);
                    record.writerIndex(record.writerIndex() + length);
                } else {
                    record.writeBytes(input, length);
                }
                if (record.writerIndex() == recordBytes) {
                    partialRecord = null;
                    deliverRecord(context, record);
                    completed = true;
                }
            }
        }
        return completed;
    }

    private void readHeaderByte(ByteBuf input) {
        header = header << 8 | input.readUnsignedByte();
        if (++headerByteCount == RecordEncryptor.HEADER_BYTES) {
            headerByteCount = 0;
            recordBytes = MessageDecoder.checkRange("Record length", header, RecordEncryptor.MAX_PLAINTEXT_BYTES)
                    + RecordCipher.TAG_BYTES;
        }
    }

    /** Takes ownership of {@code ciphertext}. */
    private void deliverRecord(ChannelHandlerContext context, ByteBuf ciphertext) {
        int length = recordBytes - RecordCipher.TAG_BYTES;
        ByteBuf output = context.alloc().directBuffer(length).writerIndex(length);
        recordBytes = NO_RECORD;
        try {
            cipher.decryptRecord(ciphertext.nioBuffer(), output.nioBuffer());
        } catch (GeneralSecurityException e) {
            output.release();
            throw new CorruptedFrameException("A record failed authentication, so it was modified in transit", e);
        } finally {
            ciphertext.release();
        }
        context.fireChannelRead(output);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        failed = true;
        if (partialRecord != null) {
            partialRecord.release();
            partialRecord = null;
        }
    }
}
