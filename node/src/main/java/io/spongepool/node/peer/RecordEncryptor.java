package io.spongepool.node.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.MessageToMessageEncoder;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;

/** Encrypts outbound bytes from where they are stored into records. See docs/peer-protocol.md. */
final class RecordEncryptor extends MessageToMessageEncoder<ByteBuf> {
    static final int HEADER_BYTES = Integer.BYTES;
    static final int MAX_PLAINTEXT_BYTES = 256 << 10;

    private final RecordCipher cipher;

    RecordEncryptor(RecordCipher cipher) {
        super(ByteBuf.class);
        this.cipher = cipher;
    }

    @Override
    protected void encode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
            throws GeneralSecurityException {
        for (ByteBuffer component : input.nioBuffers()) {
            for (int offset = component.position(); offset < component.limit(); offset += MAX_PLAINTEXT_BYTES) {
                int length = Math.min(component.limit() - offset, MAX_PLAINTEXT_BYTES);
                int ciphertextBytes = length + RecordCipher.TAG_BYTES;
                ByteBuf record = context.alloc().directBuffer(HEADER_BYTES + ciphertextBytes);
                output.add(record.writeInt(length).writerIndex(HEADER_BYTES + ciphertextBytes));
                cipher.encryptRecord(component.slice(offset, length), record.nioBuffer(HEADER_BYTES, ciphertextBytes));
            }
        }
    }
}
