package io.spongepool.node.buffer;

import io.spongepool.core.api.Payload;
import java.nio.ByteBuffer;

/** A payload that a memory store can take. */
public interface CopyablePayload extends Payload {
    /** Copies all bytes to {@code target}, a direct buffer with exactly that many remaining. */
    void copyTo(ByteBuffer target);
}
