package io.spongepool.client.internal.session;

import io.spongepool.client.internal.connection.RequestFailure;
import io.spongepool.client.internal.jvm.RandomBytes;
import io.spongepool.client.internal.taskfile.LocalStore;
import io.spongepool.protocol.InitialGrant;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The part of a session that exists before its connection and without one. Thread-safe. */
public final class SessionState {
    public final Path socket;
    public final String taskName;
    public final int userId;
    public final int processId;

    /** The session's id, its token and the secret in the names of its task files, with 16 bytes each. */
    public final ByteBuffer randomBytes;

    public final LocalStore store;
    public volatile long expectedBytes;
    public volatile boolean closed;

    public SessionState(Path socket, String taskName, int userId, int processId) throws IOException {
        this.socket = socket;
        this.taskName = taskName;
        this.userId = userId;
        this.processId = processId;
        randomBytes = RandomBytes.readBytes(6 * Long.BYTES);
        String namePrefix = InitialGrant.formatTaskFilePrefix(randomBytes.getLong(0), randomBytes.getLong(8))
                + Long.toHexString(randomBytes.getLong(32))
                + Long.toHexString(randomBytes.getLong(40));
        store = new LocalStore(socket, namePrefix);
    }

    public void checkOpen() throws IOException {
        if (closed) {
            throw RequestFailure.SESSION_CLOSED.toException();
        }
    }
}
