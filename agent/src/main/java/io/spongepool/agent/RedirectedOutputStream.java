package io.spongepool.agent;

import java.io.IOException;

/** Appends to a {@link RedirectedFile}. Closing it seals the file. */
final class RedirectedOutputStream extends VirtualFileOutputStream {
    private final RedirectedFile file;

    RedirectedOutputStream(RedirectedFile file) {
        super(file);
        this.file = file;
    }

    @Override
    public void write(byte[] bytes, int offset, int count) throws IOException {
        file.appendBytes(bytes, offset, count);
    }

    @Override
    public void close() throws IOException {
        file.sealContent();
    }
}
