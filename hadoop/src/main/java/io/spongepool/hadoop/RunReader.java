package io.spongepool.hadoop;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import java.io.EOFException;
import java.io.IOException;

/** Buffers a run's reads without locking. A seek causes no I/O. */
final class RunReader {
    static final int BUFFER_BYTES = 64 * 1024;

    private final Run run;
    private final String name;
    private final SpillInputStream input;
    private final long fileLength;
    private final byte[] buffer;
    private long bufferStart;
    private long bufferEnd;
    private long position;

    RunReader(Run run, String name, SpillFile file) throws IOException {
        this.run = run;
        this.name = name;
        this.fileLength = file.length();
        this.buffer = new byte[(int) Math.min(BUFFER_BYTES, fileLength)];
        this.input = file.openInputStream();
    }

    long getPosition() {
        return position;
    }

    void seek(long target) throws EOFException {
        if (target < 0 || target > fileLength) {
            throw new EOFException("Position " + target + " is outside spill " + name + " of " + fileLength + " bytes");
        }
        position = target;
    }

    int read() throws IOException {
        return ensureBuffered() ? buffer[(int) (position++ - bufferStart)] & 0xFF : -1;
    }

    int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (!ensureBuffered()) {
            return -1;
        }
        int count = (int) Math.min(length, bufferEnd - position);
        System.arraycopy(buffer, (int) (position - bufferStart), target, offset, count);
        position += count;
        return count;
    }

    void close() throws IOException {
        input.close();
    }

    private boolean ensureBuffered() throws IOException {
        return (position >= bufferStart && position < bufferEnd) || fillBuffer();
    }

    private boolean fillBuffer() throws IOException {
        if (position == fileLength) {
            return false;
        }
        bufferStart = position;
        bufferEnd = bufferStart;
        bufferEnd += run.runRead(this::readBlock);
        return true;
    }

    private int readBlock() throws IOException {
        int count = (int) Math.min(buffer.length, fileLength - bufferStart);
        input.seek(bufferStart);
        if (input.readNBytes(buffer, 0, count) != count) {
            throw new EOFException("The file is shorter than " + fileLength + " bytes");
        }
        return count;
    }
}
