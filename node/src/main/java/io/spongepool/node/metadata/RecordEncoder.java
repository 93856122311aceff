package io.spongepool.node.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.protocol.TierBytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes the records of one log file. A node is written in full once, and as an index afterwards. */
final class RecordEncoder {
    private final ByteBuf output = Unpooled.buffer();
    private final Map<NodeInfo, Integer> nodeIndexes = new HashMap<>();
    private int nodeCount;

    /** {@code knownNodes} are those that the file already defines, in order. */
    RecordEncoder(List<NodeInfo> knownNodes) {
        knownNodes.forEach(node -> nodeIndexes.put(node, nodeCount++));
    }

    /** Returns the bytes of {@code record}, which are valid until the next call and must be appended to the file. */
    ByteBuffer encodeRecord(LogRecord record) {
        output.clear();
        if (record instanceof LogRecord.FileUpdated updated) {
            writeFileKey(RecordTags.FILE_UPDATED, updated.sessionNumber(), updated.fileId());
            writeChunks(updated.chunks());
            output.writeBoolean(updated.sealed());
        } else if (record instanceof LogRecord.StripeCommitted committed) {
            writeFileKey(RecordTags.STRIPE_COMMITTED, committed.sessionNumber(), committed.fileId());
            writeChunks(committed.members());
        } else if (record instanceof LogRecord.FileDeleted deleted) {
            writeFileKey(RecordTags.FILE_DELETED, deleted.sessionNumber(), deleted.fileId());
        } else if (record instanceof LogRecord.CopyStored stored) {
            output.writeByte(RecordTags.COPY_STORED).writeLong(stored.ownerId());
            writeVarint(stored.sequence());
            writeVarint(stored.length());
            output.writeInt(stored.checksum()).writeLong(stored.address());
        } else if (record instanceof LogRecord.CopyMoved moved) {
            output.writeByte(RecordTags.COPY_MOVED).writeLong(moved.ownerId());
            writeVarint(moved.sequence());
            output.writeLong(moved.address());
        } else if (record instanceof LogRecord.CopyFreed freed) {
            output.writeByte(RecordTags.COPY_FREED).writeLong(freed.ownerId());
            writeVarint(freed.sequence());
        } else if (record instanceof LogRecord.SessionOpened opened) {
            writeSession(opened);
        } else if (record instanceof LogRecord.TenantAssigned assigned) {
            output.writeByte(RecordTags.TENANT_ASSIGNED);
            writeVarint(assigned.sessionNumber());
            writeString(assigned.tenant());
        } else if (record instanceof LogRecord.SessionClosed closed) {
            output.writeByte(RecordTags.SESSION_CLOSED);
            writeVarint(closed.sessionNumber());
        } else if (record instanceof LogRecord.Started started) {
            output.writeByte(RecordTags.STARTED).writeLong(started.ownerId()).writeInt(started.epoch());
        } else if (record instanceof LogRecord.LendingChanged lending) {
            output.writeByte(RecordTags.LENDING_CHANGED)
                    .writeLong(lending.lendLimitBytes())
                    .writeBoolean(lending.draining());
        } else {
            throw new IllegalArgumentException("No encoding for " + record.getClass());
        }
        return ByteBuffer.wrap(output.array(), output.arrayOffset(), output.writerIndex());
    }

    private void writeFileKey(int tag, long sessionNumber, long fileId) {
        output.writeByte(tag);
        writeVarint(sessionNumber);
        writeVarint(fileId);
    }

    /** The counters have a fixed width, so that the record is no longer in a snapshot than when it was appended. */
    private void writeSession(LogRecord.SessionOpened opened) {
        SessionDescriptor descriptor = opened.descriptor();
        TierBytes counters = opened.writtenBytes();
        output.writeByte(RecordTags.SESSION_OPENED);
        writeVarint(opened.sessionNumber());
        output.writeLong(descriptor.id().high()).writeLong(descriptor.id().low());
        output.writeLong(descriptor.token().high()).writeLong(descriptor.token().low());
        writeString(descriptor.taskName());
        writeString(descriptor.containerId());
        output.writeInt(descriptor.userId());
        output.writeLong(descriptor.processId()).writeLong(descriptor.processStartTime());
        output.writeLong(counters.localMemory()).writeLong(counters.remoteMemory());
        output.writeLong(counters.localDisk()).writeLong(counters.remoteDisk());
    }

    private void writeChunks(List<LogRecord.ChunkState> chunks) {
        writeVarint(chunks.size());
        for (LogRecord.ChunkState chunk : chunks) {
            ChunkEncoding encoding = chunk.encoding();
            writeLocation(
                    chunk.location(),
                    (chunk.checksum() != 0 ? RecordTags.HAS_CHECKSUM : 0)
                            | (encoding != null ? RecordTags.HAS_ENCODING : 0));
            writeVarint(Integer.toUnsignedLong((chunk.index() << 1) ^ (chunk.index() >> 31)));
            writeVarint(chunk.length());
            if (chunk.checksum() != 0) {
                output.writeInt(chunk.checksum());
            }
            if (encoding != null) {
                writeEncoding(encoding);
            }
        }
    }

    private void writeEncoding(ChunkEncoding encoding) {
        output.writeByte(Integer.numberOfTrailingZeros(encoding.getBlockBytes())
                | (encoding.isCompressed() ? RecordTags.COMPRESSED : 0)
                | (encoding.isEncrypted() ? RecordTags.ENCRYPTED : 0));
        for (int index = 0; encoding.isCompressed() && index < encoding.getBlockCount(); index++) {
            writeVarint(encoding.getStoredOffset(index + 1) - encoding.getStoredOffset(index));
        }
        if (encoding.isEncrypted()) {
            output.writeLong(encoding.getNonce()).writeBytes(encoding.getTags());
        }
    }

    private void writeLocation(Location location, int flags) {
        if (location instanceof Location.Remote remote) {
            output.writeByte(flags | RecordTags.REMOTE | (remote.inMemory() ? RecordTags.IN_MEMORY : 0));
            writeNode(remote.holder());
            writeVarint(remote.sequence());
        } else if (location instanceof Location.MemorySlot slot) {
            output.writeByte(flags | (slot instanceof Location.Staged ? RecordTags.STAGED : RecordTags.LOCAL_MEMORY));
            writeVarint(slot.address());
            writeVarint(slot.capacity());
        } else if (location instanceof Location.LocalDisk slot) {
            output.writeByte(flags | RecordTags.LOCAL_DISK | (slot.cached() ? RecordTags.IN_MEMORY : 0))
                    .writeLong(slot.address());
        } else if (location instanceof Location.Discarded) {
            output.writeByte(flags | RecordTags.DISCARDED);
        } else {
            output.writeByte(flags | RecordTags.MISSING);
        }
    }

    private void writeNode(NodeInfo node) {
        Integer index = nodeIndexes.get(node);
        writeVarint(index != null ? index : nodeCount);
        if (index == null) {
            nodeIndexes.put(node, nodeCount++);
            writeString(node.address());
            writeString(node.machineId());
            writeString(node.rack());
        }
    }

    private void writeString(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        writeVarint(bytes.length);
        output.writeBytes(bytes);
    }

    private void writeVarint(long value) {
        long remainder = value;
        while ((remainder & ~0x7fL) != 0) {
            output.writeByte((int) remainder | 0x80);
            remainder >>>= 7;
        }
        output.writeByte((int) remainder);
    }
}
