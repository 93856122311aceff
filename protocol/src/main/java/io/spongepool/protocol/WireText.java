package io.spongepool.protocol;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** UTF-8 text in frame bodies. */
public final class WireText {
    private WireText() {}

    /** Encodes {@code value}, or throws {@link IllegalArgumentException} if it is too long for a name. */
    public static byte[] encodeName(String parameterName, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > ProtocolLimits.MAX_NAME_BYTES) {
            throw new IllegalArgumentException(
                    parameterName + " has " + bytes.length + " bytes; the limit is " + ProtocolLimits.MAX_NAME_BYTES);
        }
        return bytes;
    }

    /** Consumes the rest of {@code source}, which must be valid UTF-8. */
    public static String decodeText(ByteBuffer source) throws ProtocolException {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(source).toString();
        } catch (IOException e) {
            throw new ProtocolException("Text is not valid UTF-8 at index " + source.position());
        }
    }
}
