package io.spongepool.hadoop;

import java.io.IOException;
import org.apache.hadoop.fs.FSInputStream;
import org.jspecify.annotations.Nullable;

/** Hadoop's view of a reader, which returns to its run on close. */
final class RunInputStream extends FSInputStream {
    private final Run run;
    private @Nullable RunReader reader;

    RunInputStream(Run run, RunReader reader) {
        this.run = run;
        this.reader = reader;
    }

    @Override
    public int read() throws IOException {
        return getReader().read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        return getReader().read(target, offset, length);
    }

    @Override
    public void seek(long position) throws IOException {
        getReader().seek(position);
    }

    @Override
    public long getPos() throws IOException {
        return getReader().getPosition();
    }

    @Override
    public boolean seekToNewSource(long position) {
        return false;
    }

    @Override
    public void close() throws IOException {
        RunReader released = reader;
        reader = null;
        if (released != null) {
            run.releaseReader(released);
        }
    }

    private RunReader getReader() throws IOException {
        if (reader == null) {
            throw new IOException("The spill input stream is closed");
        }
        return reader;
    }
}
