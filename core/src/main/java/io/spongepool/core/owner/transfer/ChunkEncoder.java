package io.spongepool.core.owner.transfer;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.PayloadCollector;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.port.ChunkCodec;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.core.status.Metric;
import java.util.ArrayList;
import java.util.List;

/** Turns staged chunks into their stored bytes. Later moves copy those unchanged. See journal/design/chunk-encoding.md. */
final class ChunkEncoder {
    /** Where the stored bytes will go. Those that can leave this machine are encrypted. */
    enum Target {
        LOCAL,
        LOCAL_WITH_CLEAN_COPY,
        STRIPE
    }

    private static final int PREFERRED_BLOCK_BYTES = 128 << 10;
    /** Beyond the first TB, tags would be most of the metadata. */
    private static final int LONG_BLOCK_BYTES = 1 << 20;

    private static final int PREFERRED_BLOCKS_PER_CHUNK = 16;
    /** A merge of 50 GB finds room for a block of each file even if a block is this fraction of its file. */
    private static final int BLOCKS_PER_LONG_FILE = 512;
    /** Bounds a chunk's metadata. */
    private static final int MAX_BLOCKS_PER_CHUNK = 128;
    /** The first files of a session get longer blocks than a merge of all has room for, so later ones leave slack. */
    private static final int READ_BUFFER_BLOCKS_PER_FILE = 16;

    private final NodeContext context;
    private final OwnerIdentity identity;
    private final EncodingBarrier barrier;

    ChunkEncoder(NodeContext context, OwnerIdentity identity) {
        this.context = context;
        this.identity = identity;
        this.barrier = new EncodingBarrier(context.environment.scheduler());
    }

    /**
     * Sets the encoding and checksum of {@code chunks}, which are of one file. The outputs of a stripe end with its parity.
     * It fails if the file is deleted meanwhile.
     */
    void encodeChunks(List<Chunk> chunks, Target target, boolean toDisk, Callback<List<ChunkCodec.Output>> callback) {
        int maxLength = 0;
        for (Chunk chunk : chunks) {
            maxLength = Math.max(maxLength, chunk.getLength());
        }
        Callback<List<ChunkCodec.Output>> completion =
                Callback.of(outputs -> applyOutputs(chunks, outputs, target, callback), callback::onFailure);
        Callback<List<ChunkCodec.Output>> encoded =
                target == Target.STRIPE ? barrier.addStripe(maxLength, completion) : completion;
        PayloadCollector collector = new PayloadCollector(
                chunks.size(),
                Callback.of(payloads -> encodePayloads(chunks, payloads, target, toDisk, encoded), encoded::onFailure));
        for (int index = 0; index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            context.environment
                    .localMemory()
                    .read(chunk.getStagingSlot().address(), 0, chunk.getLength(), collector.createCallback(index));
        }
    }

    private void encodePayloads(
            List<Chunk> chunks,
            List<Payload> payloads,
            Target target,
            boolean toDisk,
            Callback<List<ChunkCodec.Output>> callback) {
        OwnedFile file = chunks.get(0).getFile();
        Session session = file.getSession();
        List<ChunkCodec.Input> inputs = new ArrayList<>(payloads.size());
        int maxLength = 0;
        for (Payload payload : payloads) {
            // Sequence numbers are unique across restarts, so a retry never reuses a nonce.
            inputs.add(new ChunkCodec.Input(payload, target == Target.LOCAL ? 0 : identity.allocateSequence()));
            maxLength = Math.max(maxLength, payload.length());
        }
        ChunkCodec.Options options = new ChunkCodec.Options(
                chooseBlockBytes(file, maxLength),
                shouldCompress(session, toDisk),
                target == Target.LOCAL ? null : session.getKeyMaterial(identity.getOwnerId()),
                target == Target.STRIPE);
        context.environment.codec().encodeChunks(inputs, options, callback::onSuccess);
    }

    private void applyOutputs(
            List<Chunk> chunks,
            List<ChunkCodec.Output> outputs,
            Target target,
            Callback<List<ChunkCodec.Output>> callback) {
        OwnedFile file = chunks.get(0).getFile();
        if (file.isDeleted()) {
            outputs.forEach(output -> output.data().release());
            callback.onFailure(file.createDeletedFailure());
            return;
        }
        for (int index = 0; index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            chunk.setEncoding(outputs.get(index).encoding());
            chunk.setChecksum(outputs.get(index).checksum());
            int savedBytes = chunk.getLength() - chunk.getStoredLength();
            context.metrics.add(Metric.COMPRESSION_SAVED_BYTES_TOTAL, savedBytes);
            context.metrics.add(Metric.PEER_COMPRESSION_SAVED_BYTES_TOTAL, target == Target.LOCAL ? 0 : savedBytes);
        }
        callback.onSuccess(outputs);
    }

    /** Short blocks cost metadata and CPU, but a merge of all the session's files must buffer a block of each. */
    private int chooseBlockBytes(OwnedFile file, int chunkLength) {
        long maxBytes = Math.max(PREFERRED_BLOCK_BYTES, context.settings.getChunkBytes() / PREFERRED_BLOCKS_PER_CHUNK);
        if (context.metadata.getUsedBytes() > context.metadata.getLimitBytes() / 2) {
            return (int) Math.max(maxBytes, LONG_BLOCK_BYTES);
        } else if (context.metadata.getUsedBytes() > context.metadata.getLimitBytes() / 4) {
            return (int) maxBytes;
        }
        long shareBytes = context.settings.getReadBufferBytes()
                / READ_BUFFER_BLOCKS_PER_FILE
                / Math.max(1, file.getSession().getFiles().size());
        long bytes = Math.min(maxBytes, Math.max(shareBytes, file.getLength() / BLOCKS_PER_LONG_FILE));
        return (int) Math.max(Long.highestOneBit(bytes), MemoryStore.getSlotBytes(chunkLength / MAX_BLOCKS_PER_CHUNK));
    }

    /** Compression pays if it is faster than the slowest path that the session's bytes take. */
    private boolean shouldCompress(Session session, boolean toDisk) {
        long pathBytesPerSecond = context.settings.getLinkBytesPerSecond();
        if (toDisk
                || session.getStoredBytes().localDisk() > 0
                || session.getStoredBytes().remoteDisk() > 0) {
            pathBytesPerSecond =
                    Math.min(pathBytesPerSecond, context.environment.disk().getWriteBytesPerSecond());
        }
        return context.settings.isCompressionEnabled()
                && context.environment.codec().getCompressionBytesPerSecond() >= pathBytesPerSecond;
    }
}
