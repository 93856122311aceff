package io.spongepool.node.storage.payload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.log.ChunkEncoding;
import io.spongepool.core.port.ChunkCodec;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.storage.StoreDriver;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.DataFormatException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockCoderTest {
    private static final ChunkCodec.KeyMaterial KEY = new ChunkCodec.KeyMaterial(new SessionDescriptor.Token(1, 2), 3);

    private final NodeAllocator allocator = new NodeAllocator();
    private final BlockCoder coder = new BlockCoder(allocator);
    private final Random random = new Random(1);

    @AfterEach
    void checkBuffers() {
        assertThat(allocator.hasLiveBuffers()).isFalse();
        allocator.close();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void decodesAnyRangeFromItsBlocksAlone(boolean compress, boolean encrypt) throws DataFormatException {
        for (int round = 0; round < 60; round++) {
            int blockBytes = 4096 << random.nextInt(5);
            byte[] plaintext = createMixedBytes(1 + random.nextInt(1 << (1 + random.nextInt(20))));
            ChunkCodec.Output output = encodeChunk(
                    plaintext, round, new ChunkCodec.Options(blockBytes, compress, encrypt ? KEY : null, false));
            byte[] stored = consumeBytes(output);
            ChunkEncoding encoding = output.encoding();
            if (encoding == null) {
                assertThat(encrypt).isFalse();
                assertThat(stored).isEqualTo(plaintext);
                continue;
            }
            assertThat(stored.length).isEqualTo(encoding.getStoredLength()).isLessThanOrEqualTo(plaintext.length);
            assertThat(decodeRange(stored, encoding, KEY, 0, plaintext.length)).isEqualTo(plaintext);
            for (int count = 0; count < 10; count++) {
                int offset = random.nextInt(plaintext.length);
                int length = 1 + random.nextInt(plaintext.length - offset);
                assertThat(decodeRange(stored, encoding, KEY, offset, length))
                        .isEqualTo(Arrays.copyOfRange(plaintext, offset, offset + length));
            }
        }
    }

    @Test
    void resumesCompressionAfterIncompressibleBlocks() {
        byte[] plaintext = new byte[1 << 20];
        System.arraycopy(StoreDriver.createBytes(64 << 10, 1), 0, plaintext, 0, 64 << 10);

        assertThat(consumeBytes(encodeChunk(plaintext, 0, new ChunkCodec.Options(64 << 10, true, null, false))))
                .hasSizeLessThan(plaintext.length / 3);
    }

    @ParameterizedTest
    @CsvSource({"3, 1048576", "4, 0"})
    void skipsAtMostOneMebibyteAfterIncompressibleChunksOfTheSameSession(long ownerId, int expectedSkippedBytes) {
        int blockBytes = 64 << 10;
        consumeBytes(encodeChunk(
                StoreDriver.createBytes(2 << 20, 1), 1, new ChunkCodec.Options(blockBytes, true, KEY, false)));
        ChunkCodec.KeyMaterial key = new ChunkCodec.KeyMaterial(KEY.token(), ownerId);

        assertThat(consumeBytes(
                        encodeChunk(new byte[2 << 20], 2, new ChunkCodec.Options(blockBytes, true, key, false))))
                .hasSizeBetween(expectedSkippedBytes, expectedSkippedBytes + 4096);
    }

    /** The JDK's provider, given only the documented key and nonce, is independent of the code under test. */
    @Test
    void matchesDocumentedCipher() throws GeneralSecurityException {
        byte[] plaintext = createMixedBytes(5000);
        ChunkCodec.Output output = encodeChunk(plaintext, 7, new ChunkCodec.Options(4096, false, KEY, false));
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(ByteBuffer.allocate(16).putLong(1).putLong(2).array(), "HmacSHA256"));
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                Cipher.ENCRYPT_MODE,
                new SecretKeySpec(mac.doFinal(ByteBuffer.allocate(8).putLong(3).array()), 0, 16, "AES"),
                new GCMParameterSpec(
                        128, ByteBuffer.allocate(12).putLong(7).putInt(1).array()));

        assertThat(ByteBuffer.allocate(904 + 16)
                        .put(consumeBytes(output), 4096, 904)
                        .put(requireNonNull(output.encoding()).getTags(), 16, 16)
                        .array())
                .isEqualTo(cipher.doFinal(plaintext, 4096, 904));
    }

    @Test
    void rejectsAlteredSwappedAndForeignBlocks() {
        byte[] plaintext = new byte[8192];
        ChunkCodec.Options options = new ChunkCodec.Options(4096, false, KEY, false);
        ChunkCodec.Output output = encodeChunk(plaintext, 1, options);
        ChunkEncoding encoding = requireNonNull(output.encoding());
        byte[] stored = consumeBytes(output);
        byte[] altered = stored.clone();
        altered[100] ^= 1;
        byte[] swapped = Arrays.copyOfRange(stored, 4096, 3 * 4096);

        for (byte[] bytes : List.of(altered, swapped, consumeBytes(encodeChunk(plaintext, 2, options)))) {
            assertThatThrownBy(() -> decodeRange(bytes, encoding, KEY, 0, 1)).hasMessageContaining("block 0");
        }
        assertThatThrownBy(() -> decodeRange(stored, encoding, new ChunkCodec.KeyMaterial(KEY.token(), 4), 0, 1))
                .isInstanceOf(DataFormatException.class);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void decryptsInPlaceUnlessTheStoredBytesAreShared(boolean shared) throws DataFormatException {
        byte[] plaintext = createMixedBytes(100_000);
        ChunkCodec.Output output = encodeChunk(plaintext, 7, new ChunkCodec.Options(4096, false, KEY, false));
        byte[] stored = consumeBytes(output);
        ByteBuf blocks = allocator.directBuffer(stored.length).writeBytes(stored);
        if (shared) {
            blocks.retain();
        }

        ByteBuf result = coder.decodeRange(blocks, requireNonNull(output.encoding()), KEY, 0, plaintext.length);

        assertThat(StoreDriver.consumePayload(new BufferPayload(result))).isEqualTo(plaintext);
        assertThat(ByteBufUtil.getBytes(blocks)).isEqualTo(shared ? stored : plaintext);
        blocks.release(shared ? 2 : 1);
    }

    @Test
    void rejectsMalformedCompressedBlock() {
        ChunkCodec.Output output = encodeChunk(new byte[4096], 0, new ChunkCodec.Options(4096, true, null, false));
        byte[] zeros = new byte[consumeBytes(output).length];

        assertThatThrownBy(() -> decodeRange(zeros, requireNonNull(output.encoding()), KEY, 0, 1))
                .isInstanceOf(DataFormatException.class);
    }

    @Test
    void addsParityAndChecksumsOfStoredBytes() {
        List<ChunkCodec.Input> inputs = IntStream.of(70_001, 300_000, 5, 200_000)
                .mapToObj(length -> createInput(createMixedBytes(length), length))
                .toList();
        List<ChunkCodec.Output> outputs = coder.encodeChunks(inputs, new ChunkCodec.Options(4096, true, KEY, true));

        byte[] sum = new byte[outputs.get(inputs.size()).data().length()];
        for (ChunkCodec.Output output : outputs) {
            byte[] stored = consumeBytes(output);
            CRC32C crc = new CRC32C();
            crc.update(stored);
            assertThat(output.checksum()).isEqualTo((int) crc.getValue());
            IntStream.range(0, stored.length).forEach(index -> sum[index] ^= stored[index]);
        }
        assertThat(sum).isEqualTo(new byte[sum.length]);
    }

    /** Returns runs of random bytes and of a small alphabet. */
    private byte[] createMixedBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        for (int start = 0; start < length; ) {
            int end = Math.min(length, start + 1 + random.nextInt(100_000));
            byte mask = (byte) (random.nextInt(4) == 0 ? -1 : 3);
            while (start < end) {
                bytes[start++] &= mask;
            }
        }
        return bytes;
    }

    private ChunkCodec.Input createInput(byte[] bytes, long nonce) {
        return new ChunkCodec.Input(
                new BufferPayload(
                        allocator.directBuffer().writeInt(-1).writeBytes(bytes).skipBytes(Integer.BYTES)),
                nonce);
    }

    private ChunkCodec.Output encodeChunk(byte[] plaintext, long nonce, ChunkCodec.Options options) {
        return coder.encodeChunks(List.of(createInput(plaintext, nonce)), options)
                .get(0);
    }

    private static byte[] consumeBytes(ChunkCodec.Output output) {
        return StoreDriver.consumePayload(output.data());
    }

    private byte[] decodeRange(
            byte[] stored, ChunkEncoding encoding, ChunkCodec.KeyMaterial key, int offset, int length)
            throws DataFormatException {
        int start = encoding.getStoredOffset(offset / encoding.getBlockBytes());
        int end = encoding.getStoredOffset(ChunkEncoding.countBlocks(offset + length, encoding.getBlockBytes()));
        ByteBuf blocks = Unpooled.wrappedBuffer(stored).setIndex(start, end);
        return StoreDriver.consumePayload(new BufferPayload(coder.decodeRange(blocks, encoding, key, offset, length)));
    }
}
