package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.ChunkRange;
import io.spongepool.core.owner.wait.TransferRecorder;
import io.spongepool.core.status.Metric;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Obtains a range of a chunk's plaintext: from staging, or by fetching and decoding the blocks that contain it. */
public final class RangeDecoder {

    private static final Failure NOT_ADMITTED = new Failure(Failure.Kind.UNAVAILABLE, "the decode was not admitted");
    private final NodeContext context;
    private final OwnerIdentity identity;
    private final RangeFetcher fetcher;
    private final TransferRecorder transfers;
    private final BiConsumer<StoredRange, Payload> fetchListener;
    private final Map<Chunk, Integer> pendingReadCounts = new HashMap<>();

    /** {@code fetchListener} borrows the stored bytes of each unverified fetch. */
    public RangeDecoder(
            NodeContext context,
            OwnerIdentity identity,
            RangeFetcher fetcher,
            TransferRecorder transfers,
            BiConsumer<StoredRange, Payload> fetchListener) {
        this.context = context;
        this.transfers = transfers;
        this.identity = identity;
        this.fetcher = fetcher;
        this.fetchListener = fetchListener;
    }

    public void readChunk(Chunk chunk, Callback<Payload> callback) {
        readRange(new ChunkRange(chunk, 0, chunk.getLength()), callback);
    }

    /** Returns whether the stored bytes of {@code chunk}, which has no stripe, are being fetched or decoded. */
    public boolean hasPendingReads(Chunk chunk) {
        return pendingReadCounts.containsKey(chunk);
    }

    /** Reads {@code range}. The callback runs in a later task. */
    void readRange(ChunkRange range, Callback<Payload> callback) {
        readRange(range, () -> true, callback);
    }

    /** The same, but fails without decoding if {@code admitDecode} returns false when fetched bytes have arrived. */
    void readRange(ChunkRange range, BooleanSupplier admitDecode, Callback<Payload> caller) {
        if (isPlaintextOnTmpfs(range.chunk()) && range.chunk().getLocation() instanceof Location.MemorySlot slot) {
            transfers.recordStagedRead(range.chunk(), range.length());
            context.environment.localMemory().read(slot.address(), range.offset(), range.length(), caller);
            return;
        }
        Callback<Payload> callback = trackRead(range.chunk(), caller);
        StoredRange blocks = StoredRange.ofEnclosingBlocks(range);
        Callback<Payload> completion = Callback.of(callback::onSuccess, failure -> readVerifiedRange(range, callback));
        fetcher.fetchRange(
                blocks,
                RangeFetcher.Mode.READ,
                Callback.of(
                        data -> {
                            fetchListener.accept(blocks, data);
                            if (admitDecode.getAsBoolean()) {
                                decodeBlocks(range, data, completion);
                            } else {
                                data.release();
                                callback.onFailure(NOT_ADMITTED);
                            }
                        },
                        failure -> readCleanCopy(range, callback, () -> callback.onFailure(failure))));
    }

    /** Repeats a read whose bytes were corrupt. The whole chunk's checksum finds the copy that needs a rebuild. */
    void readVerifiedRange(ChunkRange range, Callback<Payload> caller) {
        Chunk chunk = range.chunk();
        Callback<Payload> callback = trackRead(chunk, caller);
        if (chunk.isDeleted()) {
            callback.onFailure(chunk.createDeletedFailure());
            return;
        }
        boolean staged = isPlaintextOnTmpfs(chunk);
        if (staged || chunk.getStripe() == null) {
            context.metrics.increment(Metric.CORRUPT_CHUNKS_TOTAL);
            context.environment
                    .eventLog()
                    .warn("A task found a checksum mismatch in a read that includes " + chunk.getLocation());
        }
        if (staged) {
            readRange(range, callback);
        } else {
            readCleanCopy(range, callback, () -> readWholeChunk(range, callback));
        }
    }

    /**
     * Without a stripe, a clean copy is the only alternative to the own disk. It is encrypted, so decoding verifies it. Runs {@code
     * fallback} unless {@code callback} gets the plaintext.
     */
    private void readCleanCopy(ChunkRange range, Callback<Payload> callback, Runnable fallback) {
        Callback<Payload> decoded = Callback.of(callback::onSuccess, failure -> fallback.run());
        if (range.chunk().getStripe() != null
                || !fetcher.tryReadCleanCopy(
                        StoredRange.ofEnclosingBlocks(range),
                        Callback.of(data -> decodeBlocks(range, data, decoded), decoded::onFailure))) {
            fallback.run();
        }
    }

    private void readWholeChunk(ChunkRange range, Callback<Payload> callback) {
        fetcher.fetchRange(
                StoredRange.ofWholeChunk(range.chunk()),
                RangeFetcher.Mode.VERIFIED_READ,
                Callback.of(
                        data -> decodeBlocks(
                                range, StoredRange.ofEnclosingBlocks(range).extractFrom(data), callback),
                        callback::onFailure));
    }

    /** Returns the other node from which {@code chunk} would be read, if any. */
    @Nullable
    NodeInfo findHolder(Chunk chunk) {
        return fetcher.findHolder(chunk);
    }

    /** See {@link FetchWindow#runAsBatch}. */
    void runAsBatch(Runnable action) {
        fetcher.runAsBatch(action);
    }

    /** Returns the bytes that may be in flight from all holders together. */
    long getLinkLimitBytes() {
        return fetcher.getLinkLimitBytes();
    }

    void onTick() {
        fetcher.onTick();
    }

    /** Such a chunk can get an encoding while it is being read. */
    private static boolean isPlaintextOnTmpfs(Chunk chunk) {
        return chunk.getLocation() instanceof Location.Staged
                || (chunk.getLocation() instanceof Location.LocalMemory && chunk.getStripe() == null);
    }

    private Callback<Payload> trackRead(Chunk chunk, Callback<Payload> callback) {
        if (chunk.getStripe() != null) {
            return callback;
        }
        pendingReadCounts.merge(chunk, 1, Integer::sum);
        Runnable finish = () -> pendingReadCounts.computeIfPresent(chunk, (key, count) -> count > 1 ? count - 1 : null);
        return Callback.of(
                data -> {
                    finish.run();
                    callback.onSuccess(data);
                },
                failure -> {
                    finish.run();
                    callback.onFailure(failure);
                });
    }

    private void decodeBlocks(ChunkRange range, Payload blocks, Callback<Payload> callback) {
        Chunk chunk = range.chunk();
        ChunkEncoding encoding = chunk.getEncoding();
        if (encoding == null) {
            callback.onSuccess(blocks);
            return;
        }
        context.environment
                .codec()
                .decodeRange(
                        blocks,
                        encoding,
                        chunk.getFile().getSession().getKeyMaterial(identity.getOwnerId()),
                        range.offset(),
                        range.length(),
                        Callback.of(
                                callback::onSuccess,
                                failure -> callback.onFailure(new Failure(
                                        failure.kind(),
                                        "Chunk " + chunk.getIndex() + " of file "
                                                + chunk.getFile().getId() + " is corrupt: " + failure.message()))));
    }
}
