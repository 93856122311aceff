package io.spongepool.report.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/**
 * Presents each line of a stream as a stream of its own, because one Spark event can have hundreds of MiB. A failure of
 * the source ends the data and is kept for {@link #getFailure}, so that a parser throws only for invalid content.
 */
final class LineInput extends InputStream {
    private final InputStream source;
    private final byte[] buffer = new byte[64 << 10];
    private int position;
    private int limit;

    /** The index of the current line's newline, or {@code limit} if the buffer does not contain it. */
    private int lineEnd;

    private long lineNumber;
    private boolean splitsLines = true;
    private boolean exhausted;
    private @Nullable Throwable failure;

    LineInput(InputStream source) {
        this.source = source;
    }

    /** Returns the first bytes, if no line has been read yet. */
    String peekHead() {
        fillBuffer();
        return new String(buffer, 0, Math.min(limit, 128), ISO_8859_1);
    }

    /** Skips the rest of the current line, and returns whether another one follows. */
    boolean advanceLine() {
        if (lineNumber > 0) {
            if (!skipToNewline()) {
                return false;
            }
            position++;
            findLineEnd();
        }
        lineNumber++;
        return fillBuffer();
    }

    /** Skips the rest of the current line, and returns whether a newline terminates it. */
    boolean skipToNewline() {
        do {
            position = lineEnd;
        } while (position == limit && fillBuffer());
        return position < limit;
    }

    /** Makes all remaining bytes part of the current line, for binary content. */
    void disableLineSplitting() {
        splitsLines = false;
        findLineEnd();
    }

    boolean isAtEnd() {
        return !fillBuffer();
    }

    long getLineNumber() {
        return lineNumber;
    }

    @Nullable
    Throwable getFailure() {
        return failure;
    }

    @Override
    public int read() {
        return fillBuffer() && position < lineEnd ? buffer[position++] & 0xff : -1;
    }

    @Override
    public int read(byte[] destination, int offset, int length) {
        if (length == 0) {
            return 0;
        }
        if (!fillBuffer() || position == lineEnd) {
            return -1;
        }
        int count = Math.min(length, lineEnd - position);
        System.arraycopy(buffer, position, destination, offset, count);
        position += count;
        return count;
    }

    /** Returns whether the buffer has an unread byte. */
    private boolean fillBuffer() {
        while (position == limit && !exhausted) {
            int count = -1;
            try {
                count = source.read(buffer);
            } catch (IOException | RuntimeException | SnappyError e) {
                failure = e;
            }
            exhausted = count < 0;
            position = 0;
            limit = Math.max(0, count);
            findLineEnd();
        }
        return position < limit;
    }

    private void findLineEnd() {
        int index = splitsLines ? position : limit;
        while (index < limit && buffer[index] != '\n') {
            index++;
        }
        lineEnd = index;
    }
}
