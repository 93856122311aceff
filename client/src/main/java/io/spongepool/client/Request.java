package io.spongepool.client;

import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One request, kept until its reply so that it can be sent again. Guarded by the connection's lock. */
class Request {
    static final ByteBuffer EMPTY_BODY = ByteBuffer.allocate(0);

    final MessageType type;
    final ByteBuffer body;
    long id;
    int flags;
    long fileId;
    long offset;
    int length;

    /** The source of an append or the target of a read. */
    @Nullable
    TransferBuffer buffer;

    boolean complete;
    ByteBuffer replyBody = EMPTY_BODY;

    @Nullable
    RequestFailure failure;

    Request(MessageType type) {
        this(type, EMPTY_BODY);
    }

    Request(MessageType type, ByteBuffer body) {
        this.type = type;
        this.body = body;
    }

    /** Runs once, on whichever thread received the reply or ended the connection. Must not block. */
    void onComplete() {}

    /** Returns whether the request is sent again after a reconnection; otherwise it fails. */
    boolean isReplayable() {
        return type != MessageType.CREATE_SHARED_MEMORY
                && type != MessageType.CONFIRM_SHARED_MEMORY
                && type != MessageType.ATTACH_SESSION
                && type != MessageType.PING;
    }

    final FrameHeader createHeader() {
        if (buffer != null && buffer.shared) {
            return new FrameHeader(type, flags | FrameHeader.SHARED, 0, id, fileId, offset, length, buffer.poolOffset);
        }
        return new FrameHeader(
                type, flags, type == MessageType.APPEND ? length : body.remaining(), id, fileId, offset, length, 0);
    }

    /** Returns a new view of the bytes that follow the header. */
    final ByteBuffer sliceBody() {
        return type == MessageType.APPEND && buffer != null && !buffer.shared
                ? Buffers.sliceRange(buffer.bytes, 0, length)
                : body.slice();
    }
}
