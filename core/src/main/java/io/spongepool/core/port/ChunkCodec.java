package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.log.ChunkEncoding;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts between plaintext and stored bytes, off the core executor. Results arrive there as later tasks. */
public interface ChunkCodec {
    /** The inputs of a session's key. A node that has lost its metadata counts nonces anew, but has a new owner id. */
    record KeyMaterial(SessionDescriptor.Token token, long ownerId) {}

    /** The plaintext of a chunk, and the nonce of this encoding of it. */
    record Input(Payload data, long nonce) {}

    /**
     * How to encode.
     *
     * @param compress whether to try compression; blocks that do not shrink stay as they are
     * @param key null for chunks that stay on this machine
     * @param addParity whether to compute checksums, and to add the XOR of the stored bytes as the last output
     */
    record Options(
            int blockBytes, boolean compress, @Nullable KeyMaterial key, boolean addParity) {}

    /** Stored bytes. {@code encoding} is null for parity, and if they equal the plaintext. */
    record Output(Payload data, @Nullable ChunkEncoding encoding, int checksum) {}

    /** Returns the plaintext rate at which the node can compress without taking most of the machine's cores. */
    long getCompressionBytesPerSecond();

    void encodeChunks(List<Input> inputs, Options options, Consumer<List<Output>> callback);

    /**
     * Decodes {@code length} bytes from {@code offset} of the plaintext. {@code blocks} are the stored bytes of exactly
     * the blocks that contain them. It fails if one of those is not authentic or is malformed.
     */
    void decodeRange(
            Payload blocks,
            ChunkEncoding encoding,
            KeyMaterial key,
            int offset,
            int length,
            Callback<Payload> callback);
}
