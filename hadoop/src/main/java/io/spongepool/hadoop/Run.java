package io.spongepool.hadoop;

import io.spongepool.client.SpillFile;
import java.io.IOError;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.jspecify.annotations.Nullable;

/** A sorted run in a spill file: written once, then read. Thread-safe; its streams are not. */
final class Run {
    private final String name;
    private final SpillFile file;
    private final AttemptSession session;
    private @Nullable IOException writeFailure;
    private boolean sealed;

    /**
     * A map task reopens each run once per partition, where the previous partition ended. Reusing the reader keeps
     * its buffer and the node's prefetch.
     */
    private @Nullable RunReader idleReader;

    Run(String name, SpillFile file, AttemptSession session) {
        this.name = name;
        this.file = file;
        this.session = session;
    }

    OutputStream openOutput() throws IOException {
        return new RunOutputStream(this, file.openOutputStream());
    }

    synchronized FSInputStream openInput() throws IOException {
        checkSealed();
        RunReader reader = idleReader == null ? new RunReader(name, file, session) : idleReader;
        idleReader = null;
        reader.seek(0);
        return new RunInputStream(this, reader);
    }

    synchronized void releaseReader(RunReader reader) throws IOException {
        closeIdleReader();
        idleReader = reader;
    }

    synchronized long getLength() throws IOException {
        checkSealed();
        return file.length();
    }

    synchronized void delete() throws IOException {
        closeIdleReader();
        file.delete();
    }

    synchronized void markSealed() {
        sealed = true;
    }

    /**
     * Returns an Error, as Hadoop's local file system does: a fetcher would attribute an IOException to the map
     * output that it copies, and have a healthy map task run again.
     */
    synchronized IOError recordWriteFailure(IOException cause) {
        if (writeFailure == null) {
            writeFailure = cause;
        }
        return new IOError(describeWriteFailure());
    }

    private void closeIdleReader() throws IOException {
        if (idleReader != null) {
            idleReader.close();
            idleReader = null;
        }
    }

    /** IFileOutputStream discards whatever close() throws, so the next use of the run must report it. */
    private void checkSealed() throws IOException {
        if (!sealed || writeFailure != null) {
            throw describeWriteFailure();
        }
    }

    private IOException describeWriteFailure() {
        String reason = writeFailure == null ? "the output stream was not closed" : writeFailure.toString();
        return new IOException("Cannot write spill " + name + " to Spongepool: " + reason, writeFailure);
    }
}
