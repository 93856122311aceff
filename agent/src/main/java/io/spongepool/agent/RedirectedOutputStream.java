package io.spongepool.agent;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;

/** Appends to a {@link RedirectedFile}. Closing it seals the file. */
final class RedirectedOutputStream extends FileOutputStream {
    private final RedirectedFile file;

    RedirectedOutputStream(RedirectedFile file) {
        super(new FileDescriptor());
        this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes) throws IOException {
        write(bytes, 0, bytes.length);
    }

    @Override
    public void write(byte[] bytes, int offset, int count) throws IOException {
        file.appendBytes(bytes, offset, count);
    }

    @Override
    public void close() throws IOException {
        file.sealContent();
    }

    @Override
    public FileChannel getChannel() {
        return new RedirectedChannel(file, this) {
            @Override
            public long position() {
                return size();
            }

            /** Spark truncates to the current size when a spill ends exactly at a batch boundary. */
            @Override
            public FileChannel truncate(long newSize) {
                return newSize >= size() ? this : super.truncate(newSize);
            }
        };
    }
}
