package io.spongepool.node.metadata;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Decodes the records of one log file. Its allocations are proportional to the input's length. */
final class RecordDecoder {
    private final Path file;
    private final ByteBuffer input;
    private final List<NodeInfo> nodes = new ArrayList<>();

    /** {@code file} is only named in errors. */
    RecordDecoder(Path file, ByteBuffer input) {
        this.file = file;
        this.input = input;
    }

    /** Passes all records to {@code consumer}, and returns the nodes that they define. */
    List<NodeInfo> decodeRecords(Consumer<LogRecord> consumer) throws CorruptLogException {
        while (input.hasRemaining()) {
            LogRecord record;
            try {
                record = readRecord();
            } catch (BufferUnderflowException e) {
                throw createException("truncated record");
            }
            consumer.accept(record);
        }
        return nodes;
    }

    private LogRecord readRecord() throws CorruptLogException {
        int tag = input.get();
        return switch (tag) {
            case RecordTags.STARTED -> new LogRecord.Started(input.getLong(), input.getInt());
            case RecordTags.LENDING_CHANGED -> new LogRecord.LendingChanged(input.getLong(), input.get() != 0);
            case RecordTags.SESSION_OPENED ->
                new LogRecord.SessionOpened(
                        readVarint(),
                        readDescriptor(),
                        new TierBytes(input.getLong(), input.getLong(), input.getLong(), input.getLong()));
            case RecordTags.TENANT_ASSIGNED -> new LogRecord.TenantAssigned(readVarint(), readString());
            case RecordTags.SESSION_CLOSED -> new LogRecord.SessionClosed(readVarint());
            case RecordTags.FILE_UPDATED ->
                new LogRecord.FileUpdated(readVarint(), readVarint(), readChunks(), input.get() != 0);
            case RecordTags.STRIPE_COMMITTED -> new LogRecord.StripeCommitted(readVarint(), readVarint(), readChunks());
            case RecordTags.FILE_DELETED -> new LogRecord.FileDeleted(readVarint(), readVarint());
            case RecordTags.COPY_STORED ->
                new LogRecord.CopyStored(
                        input.getLong(), readVarint(), readChunkLength(), input.getInt(), input.getLong());
            case RecordTags.COPY_MOVED -> new LogRecord.CopyMoved(input.getLong(), readVarint(), input.getLong());
            case RecordTags.COPY_FREED -> new LogRecord.CopyFreed(input.getLong(), readVarint());
            default -> throw createException("unknown record type " + tag);
        };
    }

    private SessionDescriptor readDescriptor() throws CorruptLogException {
        return new SessionDescriptor(
                new SessionId(input.getLong(), input.getLong()),
                new SessionDescriptor.Token(input.getLong(), input.getLong()),
                readString(),
                readString(),
                input.getInt(),
                input.getLong(),
                input.getLong());
    }

    private List<LogRecord.ChunkState> readChunks() throws CorruptLogException {
        int count = readBounded("chunk count", input.remaining());
        List<LogRecord.ChunkState> chunks = new ArrayList<>();
        while (chunks.size() < count) {
            int tag = Byte.toUnsignedInt(input.get());
            Location location = readLocation(tag);
            int zigzagIndex = readBounded("chunk index", 0xffffffffL);
            int length = readChunkLength();
            chunks.add(new LogRecord.ChunkState(
                    (zigzagIndex >>> 1) ^ -(zigzagIndex & 1),
                    length,
                    (tag & RecordTags.HAS_CHECKSUM) != 0 ? input.getInt() : 0,
                    location,
                    (tag & RecordTags.HAS_ENCODING) != 0 ? readEncoding(length) : null));
        }
        return chunks;
    }

    private ChunkEncoding readEncoding(int plainLength) throws CorruptLogException {
        int flags = input.get();
        int blockBytes = 1 << (flags & RecordTags.BLOCK_SHIFT_MASK);
        if (blockBytes < ChunkEncoding.MIN_BLOCK_BYTES || blockBytes > CoreSettings.MAX_CHUNK_BYTES) {
            throw createException("invalid block size " + blockBytes);
        }
        int blockCount = ChunkEncoding.countBlocks(plainLength, blockBytes);
        int[] endOffsets = ChunkEncoding.UNCOMPRESSED;
        if ((flags & RecordTags.COMPRESSED) != 0) {
            endOffsets = new int[blockCount];
            int offset = 0;
            for (int index = 0; index < blockCount; index++) {
                offset += readBounded("block length", Math.min(blockBytes, plainLength - index * blockBytes));
                endOffsets[index] = offset;
            }
        }
        if ((flags & RecordTags.ENCRYPTED) == 0) {
            return new ChunkEncoding(plainLength, blockBytes, endOffsets, 0, ChunkEncoding.UNENCRYPTED);
        }
        long nonce = input.getLong();
        byte[] tags = new byte[blockCount * ChunkEncoding.TAG_BYTES];
        input.get(tags);
        return new ChunkEncoding(plainLength, blockBytes, endOffsets, nonce, tags);
    }

    private Location readLocation(int tag) throws CorruptLogException {
        return switch (tag & ~RecordTags.CHUNK_FLAGS) {
            case RecordTags.MISSING -> new Location.Missing();
            case RecordTags.DISCARDED -> new Location.Discarded();
            case RecordTags.STAGED -> new Location.Staged(readVarint(), readChunkLength());
            case RecordTags.LOCAL_MEMORY -> new Location.LocalMemory(readVarint(), readChunkLength());
            case RecordTags.LOCAL_DISK -> new Location.LocalDisk(input.getLong(), (tag & RecordTags.IN_MEMORY) != 0);
            case RecordTags.REMOTE -> new Location.Remote(readNode(), readVarint(), (tag & RecordTags.IN_MEMORY) != 0);
            default -> throw createException("unknown chunk tag " + tag);
        };
    }

    private NodeInfo readNode() throws CorruptLogException {
        int index = readBounded("node index", nodes.size());
        if (index == nodes.size()) {
            nodes.add(new NodeInfo(readString(), readString(), readString()));
        }
        return nodes.get(index);
    }

    private String readString() throws CorruptLogException {
        byte[] bytes = new byte[readBounded("string length", input.remaining())];
        input.get(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
    }

    private int readChunkLength() throws CorruptLogException {
        return readBounded("chunk length", CoreSettings.MAX_CHUNK_BYTES);
    }

    private int readBounded(String name, long maximum) throws CorruptLogException {
        long value = readVarint();
        if (value < 0 || value > maximum) {
            throw createException(name + " " + Long.toUnsignedString(value) + " exceeds " + maximum);
        }
        return (int) value;
    }

    private long readVarint() throws CorruptLogException {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte part = input.get();
            value |= (part & 0x7fL) << shift;
            if (part >= 0) {
                return value;
            }
        }
        throw createException("varint longer than 10 bytes");
    }

    private CorruptLogException createException(String reason) {
        return new CorruptLogException(file, reason + " before offset " + input.position());
    }
}
