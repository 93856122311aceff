package io.spongepool.node.peer.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.slf4j.LoggerFactory;

/** Decompresses the payloads that nodes of protocol versions 1 and 2 send as LZ4 blocks. The native library loads on first use. */
final class Lz4Codec {
    private static final LZ4Factory LZ4 = loadLibrary();

    private Lz4Codec() {}

    /** lz4-java deletes its extracted library only on a normal exit, so every node process would leave one behind. */
    private static LZ4Factory loadLibrary() {
        LZ4Factory factory = LZ4Factory.fastestInstance();
        try {
            Matcher library = Pattern.compile("/.*/liblz4-java-[0-9]+\\.so$", Pattern.MULTILINE)
                    .matcher(Files.readString(Path.of("/proc/self/maps")));
            if (library.find()) {
                Files.deleteIfExists(Path.of(library.group()));
                Files.deleteIfExists(Path.of(library.group() + ".lck"));
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(Lz4Codec.class).warn("Cannot delete the extracted LZ4 library: {}", e.toString());
        }
        return factory;
    }

    /** Takes ownership of {@code frame}, also on failure, and returns a new frame. */
    static Frame decompressFrame(Frame frame, ByteBufAllocator allocator) {
        int expectedBytes = frame.uncompressedBytes();
        ByteBuf source = retainContiguous(frame.payload(), allocator);
        ByteBuf target = allocator.directBuffer(expectedBytes);
        try {
            int actualBytes = source.isReadable()
                    ? LZ4.safeDecompressor()
                            .decompress(
                                    source.nioBuffer().slice(),
                                    0,
                                    source.readableBytes(),
                                    target.nioBuffer(0, expectedBytes).slice(),
                                    0,
                                    expectedBytes)
                    : 0;
            if (actualBytes != expectedBytes) {
                throw new CorruptedFrameException(
                        "LZ4 payload decompresses to " + actualBytes + " bytes, expected " + expectedBytes);
            }
            return new Frame(
                    frame.type(),
                    frame.body().retain(),
                    target.writerIndex(actualBytes).retain(),
                    0);
        } catch (LZ4Exception e) {
            throw new CorruptedFrameException("LZ4 payload is malformed", e);
        } finally {
            source.release();
            target.release();
            frame.release();
        }
    }

    private static ByteBuf retainContiguous(ByteBuf buffer, ByteBufAllocator allocator) {
        int length = buffer.readableBytes();
        return buffer.isDirect() && buffer.nioBufferCount() == 1
                ? buffer.retain()
                : allocator.directBuffer(length).writeBytes(buffer, buffer.readerIndex(), length);
    }
}
