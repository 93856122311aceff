package io.spongepool.hadoop;

import java.io.IOException;
import java.io.OutputStream;

/** Buffers a run's writes without locking, because IFile makes four calls per record, two of them of one byte. */
final class RunOutputStream extends OutputStream {
    private static final int BUFFER_BYTES = 64 * 1024;

    private final Run run;
    private final OutputStream output;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private int bufferedBytes;
    private boolean closed;

    RunOutputStream(Run run, OutputStream output) {
        this.run = run;
        this.output = output;
    }

    @Override
    public void write(int value) throws IOException {
        ensureCapacity();
        buffer[bufferedBytes++] = (byte) value;
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        for (int copied = 0; copied < length; ) {
            ensureCapacity();
            int count = Math.min(length - copied, BUFFER_BYTES - bufferedBytes);
            System.arraycopy(source, offset + copied, buffer, bufferedBytes, count);
            bufferedBytes += count;
            copied += count;
        }
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        run.runWrite(() -> {
            try (output) {
                output.write(buffer, 0, bufferedBytes);
            }
        });
    }

    private void ensureCapacity() throws IOException {
        if (closed) {
            throw new IOException("The spill output stream is closed");
        }
        if (bufferedBytes == BUFFER_BYTES) {
            bufferedBytes = 0;
            run.runWrite(() -> output.write(buffer));
        }
    }
}
