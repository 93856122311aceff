package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;
import java.util.function.Consumer;

/**
 * Decides whether bytes are the stored bytes of a stripe member. A change on the payload socket can preserve the CRC32C,
 * so an encrypted chunk must also match its authentication tags. Parity has none.
 */
public final class ChunkVerifier {
    private final NodeContext context;
    private final OwnerIdentity identity;

    public ChunkVerifier(NodeContext context, OwnerIdentity identity) {
        this.context = context;
        this.identity = identity;
    }

    /** Takes ownership of {@code data}, and tells {@code callback} whether it is intact. */
    public void verifyChunk(Chunk chunk, Payload data, Consumer<Boolean> callback) {
        context.environment.processor().computeChecksum(data.share(), checksum -> {
            if (checksum == chunk.getChecksum()) {
                authenticateChunk(chunk, data, callback);
            } else {
                data.release();
                callback.accept(false);
            }
        });
    }

    /** The same for {@code data} whose CRC32C is known to match. */
    void authenticateChunk(Chunk chunk, Payload data, Consumer<Boolean> callback) {
        ChunkEncoding encoding = chunk.getEncoding();
        if (encoding == null || !encoding.isEncrypted()) {
            data.release();
            callback.accept(true);
            return;
        }
        context.environment
                .codec()
                .decodeRange(
                        data,
                        encoding,
                        chunk.getFile().getSession().getKeyMaterial(identity.getOwnerId()),
                        0,
                        chunk.getLength(),
                        Callback.of(
                                plaintext -> {
                                    plaintext.release();
                                    callback.accept(true);
                                },
                                failure -> callback.accept(false)));
    }
}
