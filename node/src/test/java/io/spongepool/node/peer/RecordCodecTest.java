package io.spongepool.node.peer;

import static io.spongepool.node.peer.TestMessages.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.spongepool.node.buffer.NodeAllocator;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodecTest {
    private static final byte[] SECRET = createRandomBytes(RecordCipher.SECRET_BYTES, 1);
    private static final int MAX_BYTES_PER_KEY = 1000;

    private final NodeAllocator allocator = new NodeAllocator();
    private final List<EmbeddedChannel> channels = new ArrayList<>();
    private final EmbeddedChannel sender = createChannel(new RecordEncryptor(createCipher()));
    private final RecordDecryptor decryptor = new RecordDecryptor(createCipher());
    private final EmbeddedChannel receiver = createChannel(decryptor);

    @AfterEach
    void checkForLeaks() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        allocator.close();
        assertThat(allocator.hasLiveBuffers()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 20_000, 1 << 20})
    void decryptsAnySplitOfTheStream(int maxSegmentBytes) {
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (int length : new int[] {1, 50, 16_384, 7, 32_768, 262_144, 262_145, 2, 40_000, 40_000, 9}) {
            byte[] first = createRandomBytes(length, length);
            byte[] second = createRandomBytes(length % 1000, 0);
            expected.writeBytes(first);
            expected.writeBytes(second);
            stream.writeBytes(encryptBytes(first, second));
        }
        ByteBuf input = Unpooled.wrappedBuffer(stream.toByteArray());
        SplittableRandom random = new SplittableRandom(1);
        while (input.isReadable()) {
            ByteBuf read = decryptor.allocateReadBuffer(allocator, 256 << 10);
            int length = Math.min(read.writableBytes(), 1 + random.nextInt(maxSegmentBytes));
            receiver.writeInbound(read.writeBytes(input, Math.min(length, input.readableBytes())));
        }
        assertThat(drainBytes(receiver.inboundMessages())).isEqualTo(expected.toByteArray());
    }

    /** Decrypts with the JDK's own provider, following docs/peer-protocol.md. */
    @Test
    void followsTheSpecificationAcrossAKeyChange() throws GeneralSecurityException {
        byte[] plaintext = createRandomBytes(MAX_BYTES_PER_KEY / 2, 1);
        for (int recordIndex = 0; recordIndex < 5; recordIndex++) {
            ByteBuffer record = ByteBuffer.wrap(encryptBytes(plaintext));
            assertThat(record.getInt()).isEqualTo(plaintext.length);
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(SECRET, "HmacSHA256"));
            byte[] key = Arrays.copyOf(mac.doFinal(createNonce(recordIndex - recordIndex % 2)), 16);
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    Cipher.DECRYPT_MODE,
                    new SecretKeySpec(key, "AES"),
                    new GCMParameterSpec(128, createNonce(recordIndex)));
            assertThat(cipher.doFinal(record.array(), record.position(), record.remaining()))
                    .isEqualTo(plaintext);
        }
    }

    /** The offsets are in the length's highest and lowest byte, the ciphertext and the tag. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 4, 119})
    void rejectsAModifiedRecordAndAllThatFollows(int offset) {
        byte[] record = encryptBytes(new byte[100]);
        byte[] next = encryptBytes(new byte[100]);
        record[offset] ^= 4;
        assertRejection(record);
        receiver.writeInbound(Unpooled.wrappedBuffer(next));
        assertThat(drainBytes(receiver.inboundMessages())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void rejectsAReplayAndAGap(int secondIndex) {
        List<byte[]> records = List.of(encryptBytes(new byte[5]), encryptBytes(new byte[5]), encryptBytes(new byte[5]));
        receiver.writeInbound(Unpooled.wrappedBuffer(records.get(0)));
        assertRejection(records.get(secondIndex));
        assertThat(drainBytes(receiver.inboundMessages())).hasSize(5);
    }

    private void assertRejection(byte[] record) {
        assertThatThrownBy(() -> receiver.writeInbound(Unpooled.wrappedBuffer(record)))
                .isInstanceOf(CorruptedFrameException.class);
    }

    private byte[] encryptBytes(byte[]... components) {
        sender.writeOutbound(Unpooled.wrappedBuffer(components));
        return drainBytes(sender.outboundMessages());
    }

    private static byte[] drainBytes(Queue<Object> buffers) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        while (!buffers.isEmpty()) {
            ByteBuf buffer = (ByteBuf) buffers.remove();
            output.writeBytes(ByteBufUtil.getBytes(buffer));
            buffer.release();
        }
        return output.toByteArray();
    }

    private static byte[] createNonce(long recordIndex) {
        return ByteBuffer.allocate(12).putLong(4, recordIndex).array();
    }

    private static RecordCipher createCipher() {
        return new RecordCipher(SECRET, MAX_BYTES_PER_KEY);
    }

    private EmbeddedChannel createChannel(ChannelHandler handler) {
        EmbeddedChannel channel = new EmbeddedChannel(handler);
        channel.config().setAllocator(allocator);
        channels.add(channel);
        return channel;
    }
}
