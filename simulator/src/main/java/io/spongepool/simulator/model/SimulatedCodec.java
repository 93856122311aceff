package io.spongepool.simulator.model;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.port.ChunkCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compression truncates the symbolic bytes, and decompression extends them again. Encryption adds a keystream that
 * depends on the key and the nonce.
 */
public final class SimulatedCodec implements ChunkCodec {
    /** Keystreams sort after the sources of files. */
    public static final long KEYSTREAM_FLAG = 1L << 62;

    /** The mean stored length over the plaintext length. Below 1, each block varies by half of that, or does not shrink. */
    public double compressedFraction = 1;

    public long compressionBytesPerSecond = Long.MAX_VALUE;

    private final SimulatedNode node;
    private final Map<Long, Long> lastNonceByOwnerId = new HashMap<>();

    SimulatedCodec(SimulatedNode node) {
        this.node = node;
    }

    static boolean isEncrypted(Content content) {
        return content.edges().stream().anyMatch(edge -> edge.source() >= KEYSTREAM_FLAG);
    }

    @Override
    public long getCompressionBytesPerSecond() {
        return compressionBytesPerSecond;
    }

    @Override
    public void encodeChunks(List<Input> inputs, Options options, Consumer<List<Output>> callback) {
        SimulatedProcess process = node.process;
        List<Content> contents = new ArrayList<>();
        List<@Nullable ChunkEncoding> encodings = new ArrayList<>();
        for (Input input : inputs) {
            Content plaintext = SimulatedProcess.consumeContent(input.data());
            ChunkEncoding encoding = createEncoding(plaintext.length(), input.nonce(), options);
            Content stored = plaintext.slice(0, encoding.getStoredLength());
            if (options.key() != null) {
                Long lastNonce = lastNonceByOwnerId.put(options.key().ownerId(), input.nonce());
                Violation.check(
                        lastNonce == null || lastNonce < input.nonce(),
                        "Security: {0} may reuse nonce {1}",
                        node.info,
                        input.nonce());
                stored = applyKeystream(stored, options.key(), input.nonce(), 0);
            }
            contents.add(stored);
            encodings.add(encoding.isCompressed() || encoding.isEncrypted() ? encoding : null);
        }
        if (options.addParity()) {
            contents.add(Content.xor(contents));
            encodings.add(null);
        }
        process.scheduleWork(() -> callback.accept(IntStream.range(0, contents.size())
                .mapToObj(index -> new Output(
                        process.createPayload(contents.get(index)),
                        encodings.get(index),
                        options.addParity() ? contents.get(index).computeChecksum() : 0))
                .toList()));
    }

    @Override
    public void decodeRange(
            Payload blocks,
            ChunkEncoding encoding,
            KeyMaterial key,
            int offset,
            int length,
            Callback<Payload> callback) {
        SimulatedProcess process = node.process;
        int storedOffset = encoding.getStoredOffset(offset / encoding.getBlockBytes());
        int storedEnd = encoding.getStoredOffset(ChunkEncoding.countBlocks(offset + length, encoding.getBlockBytes()));
        Content content = SimulatedProcess.consumeContent(blocks);
        if (encoding.isEncrypted()) {
            content = applyKeystream(content, key, encoding.getNonce(), storedOffset);
        }
        // Authentication would turn a wrong range into a retry, and so hide the bug that fetched it.
        Content intact = content.removeCorruption();
        Content.Edge start = intact.edges().isEmpty()
                ? new Content.Edge(0, 0, 0)
                : intact.edges().get(0);
        Violation.check(
                intact.equals(Content.ofSource(start.source(), start.shift(), storedEnd - storedOffset)),
                "P2: {0} decodes {1}, which are not the requested blocks",
                node.info,
                intact);
        Content plaintext = Content.ofSource(start.source(), start.shift() - storedOffset + offset, length);
        process.scheduleWork(
                intact.equals(content)
                        ? () -> callback.onSuccess(process.createPayload(plaintext))
                        : () -> callback.onFailure(new Failure(Failure.Kind.UNAVAILABLE, "injected")));
    }

    private ChunkEncoding createEncoding(int plainLength, long nonce, Options options) {
        int blockCount = ChunkEncoding.countBlocks(plainLength, options.blockBytes());
        int[] endOffsets = ChunkEncoding.UNCOMPRESSED;
        if (options.compress() && compressedFraction < 1) {
            int[] offsets = new int[blockCount];
            int storedLength = 0;
            for (int index = 0; index < blockCount; index++) {
                int blockLength = Math.min(options.blockBytes(), plainLength - index * options.blockBytes());
                double fraction = Math.min(1, compressedFraction * node.queue.random.nextDouble(0.5, 1.5));
                storedLength += (int) Math.ceil(fraction * blockLength);
                offsets[index] = storedLength;
            }
            endOffsets = storedLength < plainLength ? offsets : endOffsets;
        }
        return new ChunkEncoding(
                plainLength,
                options.blockBytes(),
                endOffsets,
                nonce,
                options.key() == null ? ChunkEncoding.UNENCRYPTED : new byte[blockCount * ChunkEncoding.TAG_BYTES]);
    }

    private static Content applyKeystream(Content content, KeyMaterial key, long nonce, int offset) {
        long seed = (key.token().high() * 31 + key.token().low()) * 31 + key.ownerId();
        long source = (new SplittableRandom(seed + nonce).nextLong() >>> 2) | KEYSTREAM_FLAG;
        return Content.xor(List.of(content, Content.ofSource(source, offset, content.length())));
    }
}
