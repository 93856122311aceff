package io.spongepool.client;

import io.spongepool.client.internal.connection.ConnectionResources;
import io.spongepool.client.internal.jvm.ReservedThread;
import io.spongepool.client.internal.jvm.StackProbe;
import io.spongepool.client.internal.session.SessionState;
import io.spongepool.client.internal.taskfile.LocalStore;
import io.spongepool.client.internal.transfer.ClientMemory;
import io.spongepool.client.internal.transfer.NodeSession;
import io.spongepool.protocol.PipeLayout;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.SessionRequest;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitCause;
import io.spongepool.protocol.WaitTimes;
import io.spongepool.protocol.WireText;
import java.io.Closeable;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The spill files of one task attempt. They exist until they are deleted, the session is closed or the process ends.
 *
 * <p>Thread-safe. As with {@code java.io} files, an interrupt neither aborts a call nor harms the session, and the
 * interrupt status is preserved. If the node restarts, calls that need it wait for up to 60 seconds.
 */
public final class SpillSession implements Closeable {
    private static final String DEFAULT_SOCKET = "/run/spongepool/node.sock";

    /** A session that ends earlier costs no connection, and a new JVM loads the connection's classes after it. */
    private static final long REGISTRATION_DELAY_NANOS = 50_000_000;

    /** From this size, even such a session enters the node's metrics. */
    private static final long MIN_REPORTED_BYTES = 1 << 20;

    /** The smallest capacity of a pipe. */
    private static final int PIPE_BYTES = 4096;

    static {
        ClassPreloader.startLoading();
    }

    final LocalStore store;
    final AtomicLong readBytes = new AtomicLong();

    private final SessionState state;
    private final @Nullable ClientMemory memory;
    private final AtomicLong nextFileId = new AtomicLong(1);
    private final ConnectionResources resources;
    private volatile @Nullable NodeSession node;

    private SpillSession(Path socket, String taskName, int userId, int processId, @Nullable ClientMemory memory)
            throws IOException {
        this.memory = memory;
        resources = new ConnectionResources();
        state = new SessionState(socket, taskName, userId, processId);
        store = state.store;
    }

    /** Returns the path in {@code SPONGEPOOL_SOCKET}, or {@code /run/spongepool/node.sock} if that is unset or blank. */
    public static Path getDefaultSocket() {
        String socket = System.getenv("SPONGEPOOL_SOCKET");
        return Paths.get(socket == null || socket.trim().isEmpty() ? DEFAULT_SOCKET : socket.trim());
    }

    /** Opens a session on the node at {@link #getDefaultSocket()}. */
    public static SpillSession open(String taskName) throws IOException {
        return open(getDefaultSocket(), taskName);
    }

    /**
     * Opens a session on the node at {@code socket}. It waits for the node only if that grants no bytes in advance.
     *
     * @param taskName the name that operators see, of at most 1,024 bytes; it need not be unique
     * @throws NodeUnavailableException at once if no node listens or this process cannot start two threads, or after a wait of 5 seconds
     */
    public static SpillSession open(Path socket, String taskName) throws IOException {
        return openForUser(socket, taskName, SessionRequest.OWN_USER);
    }

    /**
     * Like {@link #open(Path, String)}, for a service that spills on behalf of the Unix user {@code userId}, whose quotas
     * then apply. The node opens the session only if this process runs as that user or as an administrator.
     */
    public static SpillSession openForUser(Path socket, String taskName, int userId) throws IOException {
        return openForUser(socket, taskName, userId, 0);
    }

    /**
     * Like {@link #openForUser(Path, String, int)}. If this process is an administrator's, the session belongs to the tenant of
     * the process {@code processId}.
     */
    public static SpillSession openForUser(Path socket, String taskName, int userId, int processId) throws IOException {
        // An invalid limit must fail this call and not a later one.
        return open(
                socket,
                taskName,
                userId,
                processId,
                System.getProperty(ClientMemory.LIMIT_PROPERTY) == null ? null : ClientMemory.getInstance());
    }

    /** A null {@code memory} selects that of the JVM. */
    static SpillSession open(Path socket, String taskName, @Nullable ClientMemory memory) throws IOException {
        return open(socket, taskName, SessionRequest.OWN_USER, 0, memory);
    }

    private static SpillSession open(
            Path socket, String taskName, int userId, int processId, @Nullable ClientMemory memory) throws IOException {
        StackProbe.requireCallStack();
        // A character has at most 3 bytes.
        if (taskName.length() > ProtocolLimits.MAX_NAME_BYTES / 3) {
            WireText.encodeName("taskName", taskName);
        }
        SpillSession session = new SpillSession(socket, taskName, userId, processId, memory);
        if (session.store.getLimitBytes() > 0 && isNodeListening(socket)) {
            Runnable registrar = session.new Registrar();
            session.resources.reserve();
            session.resources.receivingThread.execute(registrar);
        } else {
            NodeSession node = session.createNodeSession();
            session.node = node;
            session.resources.reserve();
            node.registerAndWait();
        }
        return session;
    }

    /** Creates an empty file, without a request to the node. */
    public SpillFile createFile() throws IOException {
        checkUsable();
        return new SpillFile(this, nextFileId.getAndIncrement());
    }

    /**
     * Tells the node how many bytes the task expects to spill in all, which may improve their placement. Optional; it
     * may be called at any time and repeatedly, and does not wait. 0 means unknown.
     */
    public void setExpectedBytes(long bytes) {
        if (bytes < 0) {
            throw new IllegalArgumentException("bytes must not be negative: " + bytes);
        }
        StackProbe.requireCallStack();
        state.expectedBytes = bytes;
        reportUsage();
    }

    /** Returns whether the node has opened the session. Until then, bytes that need the node may reach an overflow stream. */
    public boolean isRegistered() {
        NodeSession current = node;
        return current != null && current.isRegistered();
    }

    /** Returns whether the node has opened the session and is no longer connected, so calls that need it wait or fail. */
    public boolean isDisconnected() {
        NodeSession current = node;
        return current != null
                && current.isRegistered()
                && (current.connection.getVersion() == 0 || !current.connection.isUsable());
    }

    /**
     * Returns the session's totals, at the cost of one round trip if the node has any of its bytes. After {@link
     * #close}, or while the node is down, the division among tiers is the last one that the node reported.
     */
    public SpillStatistics getStatistics() {
        StackProbe.requireCallStack();
        NodeSession current = node;
        TierBytes bytes = current == null ? TierBytes.ZERO : current.fetchWrittenBytes();
        TierBytes fetchedBytes = current == null ? TierBytes.ZERO : current.getFetchedBytes();
        WaitTimes waits = current == null ? WaitTimes.ZERO : current.getWaits();
        return new SpillStatistics(
                new TierBytes(
                        bytes.localMemory() + store.getWrittenBytes(),
                        bytes.remoteMemory(),
                        bytes.localDisk(),
                        bytes.remoteDisk()),
                NodeSession.scaleBytes(fetchedBytes, readBytes.get()),
                waits.plus(WaitCause.LOCAL_DISK, store.meter.getBlockedNanos()));
    }

    /**
     * Frees all files and fails the calls that other threads have in progress. If the node is down, a daemon thread
     * tells it later. Idempotent.
     */
    @Override
    public void close() throws IOException {
        StackProbe.requireCallStack();
        NodeSession current;
        synchronized (this) {
            if (state.closed) {
                return;
            }
            state.closed = true;
            current = node;
        }
        try {
            store.close();
        } finally {
            if (current == null) {
                resources.receivingThread.unpark();
            } else {
                current.close();
            }
        }
    }

    /** A failed registration does not concern the bytes in the task's own files. */
    void checkUsable() throws IOException {
        state.checkOpen();
        NodeSession current = node;
        if (current != null && current.isRegistered()) {
            current.connection.checkUsable();
        }
    }

    /** Returns the connection to the node, if it has been started. */
    @Nullable
    NodeSession findNode() {
        return node;
    }

    /** Returns the connection to the node, and starts it if necessary. */
    NodeSession startNode() throws IOException {
        NodeSession current = node;
        if (current != null) {
            return current;
        }
        // Loads classes, for which close() must not wait.
        NodeSession created = createNodeSession();
        synchronized (this) {
            checkUsable();
            current = node;
            if (current != null) {
                return current;
            }
            node = created;
        }
        created.registerInBackground();
        return created;
    }

    /** Has the grant raised before the task reaches it. Call it after the store has grown. */
    void extendGrantEarly() {
        NodeSession current = node;
        if (current == null && store.needsConnection()) {
            resources.receivingThread.unpark();
        } else if (current != null && store.isGrantRunningOut()) {
            current.grants.requestGrant();
        }
    }

    /** Tells the node of a change, if the session is connected. */
    void reportUsage() {
        NodeSession current = node;
        if (current != null) {
            current.grants.reportUsage();
        }
    }

    private NodeSession createNodeSession() {
        return new NodeSession(state, getMemory(), resources);
    }

    private ClientMemory getMemory() {
        return memory == null ? ClientMemory.getInstance() : memory;
    }

    /** Returns whether a process has the node's listen pipe open. Unlike a handshake, it cannot wait for that process. */
    private static boolean isNodeListening(Path socket) {
        File pipe = new File(PipeLayout.getDirectory(socket).toFile(), PipeLayout.LISTEN_PIPE);
        if (!pipe.exists() || isAlivePipeEmpty(new File(pipe.getParentFile(), PipeLayout.ALIVE_PIPE))) {
            return false;
        }
        // Opening one end blocks until the other is open.
        try (RandomAccessFile bothEnds = new RandomAccessFile(pipe, "rw");
                FileOutputStream writeEnd = new FileOutputStream(pipe)) {
            // The pipe of a hung node fills up, and a write would then block.
            if (new FileInputStream(bothEnds.getFD()).available() < PIPE_BYTES / 2) {
                closeReadEnd(bothEnds);
                writeEnd.write(0);
            }
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Each caller of {@link #isNodeListening} is briefly a reader of the listen pipe, which others would take for the node. */
    private static boolean isAlivePipeEmpty(File pipe) {
        // Opening a missing pipe would create a regular file.
        if (!pipe.exists()) {
            return false;
        }
        try (RandomAccessFile bothEnds = new RandomAccessFile(pipe, "rw")) {
            return new FileInputStream(bothEnds.getFD()).available() == 0;
        } catch (IOException e) {
            return true;
        }
    }

    /** A write then fails unless the node reads the pipe. */
    private static void closeReadEnd(Closeable readEnd) throws IOException {
        readEnd.close();
    }

    /** Registers the session with its node, on the thread that then receives the replies. */
    private final class Registrar implements Runnable {
        @Override
        public void run() {
            long pauseNanos = REGISTRATION_DELAY_NANOS;
            while (!state.closed && node == null) {
                ReservedThread.pauseThread(pauseNanos);
                pauseNanos = ReservedThread.RETRY_NANOS;
                try {
                    if (!state.closed) {
                        startNode();
                    }
                } catch (IOException | RuntimeException | Error e) {
                    // The session is closed, or the next attempt may find enough heap.
                }
            }
            if (node == null) {
                resources.release();
                reportClosedSession();
            }
        }

        private void reportClosedSession() {
            try {
                if (store.getWrittenBytes() >= MIN_REPORTED_BYTES) {
                    NodeSession.reportClosedSession(state, getMemory());
                }
            } catch (IOException | OutOfMemoryError e) {
                // Only the node's metrics lack the session.
            }
        }
    }
}
