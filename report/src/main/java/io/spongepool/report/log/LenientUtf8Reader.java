package io.spongepool.report.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;

/**
 * Decodes JSON that an engine wrote in its JVM's default charset, which the log does not name. Bytes that are not UTF-8
 * become replacement characters. In GBK, Big5 and Shift JIS the second byte of a character can be a backslash, which
 * is replaced too unless it starts a plausible escape sequence.
 */
final class LenientUtf8Reader extends PushbackReader {
    private static final char REPLACEMENT = '\uFFFD';
    private static final int LOOKAHEAD_LENGTH = 2;

    private boolean afterReplacement;

    LenientUtf8Reader(InputStream input) {
        super(new InputStreamReader(input, UTF_8), LOOKAHEAD_LENGTH);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = super.read(buffer, offset, length);
        int end = offset + count;
        for (int index = offset; index < end; index++) {
            char value = buffer[index];
            if (value == '\\' && afterReplacement && !isEscape(peekCharacters(buffer, index + 1, end))) {
                buffer[index] = REPLACEMENT;
            }
            afterReplacement = value == REPLACEMENT;
        }
        return count;
    }

    /** A quote before a JSON delimiter is taken to end its string. */
    private static boolean isEscape(String following) {
        return following.matches("(?s)[\\\\/bfnrt].?|u[0-9a-fA-F]|\"[^,:}\\]]");
    }

    private String peekCharacters(char[] buffer, int start, int end) throws IOException {
        StringBuilder text = new StringBuilder().append(buffer, start, Math.min(LOOKAHEAD_LENGTH, end - start));
        int bufferedLength = text.length();
        for (int value; text.length() < LOOKAHEAD_LENGTH && (value = super.read()) >= 0; ) {
            text.append((char) value);
        }
        unread(text.substring(bufferedLength).toCharArray());
        return text.toString();
    }
}
