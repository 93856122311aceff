package io.spongepool.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.SessionReply;
import io.spongepool.protocol.SessionRequest;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDecoderTest {
    @FuzzTest(maxDuration = "1m")
    void decodesSameRequestsWhateverTheSplit(byte[] frames) {
        assertThat(decodeFrames(frames, 7)).isEqualTo(decodeFrames(frames, Integer.MAX_VALUE));
    }

    @FuzzTest(maxDuration = "1m")
    void encodesDecodedBodiesIdentically(byte[] input) {
        try {
            assertThat(SessionRequest.decode(ByteBuffer.wrap(input)).encode()).isEqualTo(ByteBuffer.wrap(input));
        } catch (ProtocolException e) {
            assertThat(e).message().isNotBlank();
        }
        try {
            SessionReply reply = SessionReply.decode(ByteBuffer.wrap(input));
            assertThat(SessionReply.decode(reply.encode()))
                    .usingRecursiveComparison()
                    .isEqualTo(reply);
        } catch (ProtocolException e) {
            assertThat(e).hasMessageContaining("has " + input.length + " bytes");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 8, 41, 1000})
    void decodesReleasedFrameLayout(int splitBytes) {
        String append = "0005" + "0002" + "00000002" + "0000000000000007" + "0000000000000008" + "0000000000000009"
                + "00000002" + "00000000" + "abcd";
        FrameHeader expected = new FrameHeader(MessageType.APPEND, FrameHeader.SEAL, 2, 7, 8, 9, 2, 0);
        assertThat(decodeFrames(HexFormat.of().parseHex(append.repeat(2) + "ff".repeat(40)), splitBytes))
                .containsExactly(
                        expected.toString(), "abcd", expected.toString(), "abcd", "Unknown message type 65535");
    }

    /** Returns each header and body, and the error that ended the stream, if any. */
    private static List<Object> decodeFrames(byte[] frames, int splitBytes) {
        List<Object> events = new ArrayList<>();
        RequestDecoder decoder = new RequestDecoder(UnpooledByteBufAllocator.DEFAULT, new RequestDecoder.Listener() {
            @Override
            public boolean admitRequest(FrameHeader header, boolean deferrable) {
                return true;
            }

            @Override
            public void onRequest(FrameHeader header, ByteBuf body) {
                assertThat(body.readableBytes()).isEqualTo(header.bodyLength());
                events.addAll(List.of(header.toString(), ByteBufUtil.hexDump(body)));
                body.release();
            }
        });
        ByteBuf input = Unpooled.copiedBuffer(ProtocolVersion.encodePreamble().array(), frames);
        try {
            while (input.isReadable()) {
                decoder.decodeBytes(input.readSlice(Math.min(splitBytes, input.readableBytes())));
            }
        } catch (ProtocolException e) {
            events.add(e.getMessage());
        }
        decoder.releaseBody();
        return events;
    }
}
