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
    private final AttemptSession session;
    private final String readFailureMessage;
    private final String writeFailureMessage;
    private final SpillFile file;

    /**
     * A map task reopens each run once per partition, where the previous partition ended. Reusing the reader keeps
     * its buffer and the node's prefetch.
     */
    private @Nullable RunReader idleReader;

    interface Action {
        void run() throws IOException;
    }

    Run(String name, AttemptSession session) throws IOException {
        this.name = name;
        this.session = session;
        this.readFailureMessage =
                "Cannot read spill " + name + " from Spongepool, so this attempt fails and a new one must recompute it";
        this.writeFailureMessage = "Cannot write spill " + name + " to Spongepool";
        this.file = session.runOperation(writeFailureMessage, session::createFile);
    }

    OutputStream openOutput() throws IOException {
        return session.runOperation(writeFailureMessage, () -> new RunOutputStream(this, file.openOutputStream()));
    }

    synchronized FSInputStream openInput() throws IOException {
        RunReader reader = idleReader == null ? runRead(() -> new RunReader(this, name, file)) : idleReader;
        idleReader = null;
        reader.seek(0);
        return new RunInputStream(this, reader);
    }

    synchronized void releaseReader(RunReader reader) throws IOException {
        closeIdleReader();
        idleReader = reader;
    }

    long getLength() throws IOException {
        return runRead(file::length);
    }

    /** A merge deletes each run at its end, so a failure interrupts the reducer's iteration as that of a read does. */
    synchronized void delete() throws IOException {
        closeIdleReader();
        runAction(readFailureMessage, file::delete);
    }

    <T> T runRead(AttemptSession.Operation<T> operation) throws IOException {
        return session.runOperation(readFailureMessage, operation);
    }

    /**
     * Throws a failure as an Error, as Hadoop's local file system does: a fetcher would attribute an IOException to
     * the map output that it copies, and have a healthy map task run again.
     */
    void runWrite(Action action) {
        try {
            runAction(writeFailureMessage, action);
        } catch (IOException e) {
            throw new IOError(e);
        }
    }

    private void runAction(String messageOnFailure, Action action) throws IOException {
        session.runOperation(messageOnFailure, () -> {
            action.run();
            return true;
        });
    }

    private void closeIdleReader() throws IOException {
        if (idleReader != null) {
            runAction(readFailureMessage, idleReader::close);
            idleReader = null;
        }
    }
}
