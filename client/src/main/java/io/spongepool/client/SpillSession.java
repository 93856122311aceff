package io.spongepool.client;

import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.SessionReply;
import io.spongepool.protocol.SessionRequest;
import io.spongepool.protocol.TierBytes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The spill files of one task attempt. They exist until they are deleted, the session is closed or the process ends.
 *
 * <p>Thread-safe. As with {@code java.io} files, an interrupt neither aborts a call nor harms the session, and the
 * interrupt status is preserved. If the node restarts, calls wait for it for up to 60 seconds.
 */
public final class SpillSession implements Closeable {
    private static final String DEFAULT_SOCKET = "/run/spongepool/node.sock";
    private static final int REATTACH_TIMEOUT_MILLIS = 60_000;
    private static final int APPEND_POOL_BYTES = 16 << 20;

    final NodeConnection connection;
    final ReentrantLock lock;
    final BlockFormat blockFormat;
    final BufferPool appendPool = new BufferPool(APPEND_POOL_BYTES);
    final BufferPool readPool = new BufferPool(ProtocolLimits.READ_AREA_BYTES);
    int openWriterCount;
    long acknowledgedBytes;
    long readBytes;

    private final ByteBuffer identity;
    private final SharedMemorySetup sharedMemory;
    private TierBytes storedBytes = TierBytes.ZERO;
    private long nextFileId = 1;
    private boolean closed;

    private SpillSession(Path socket, SessionRequest request) throws IOException {
        identity = request.encode();
        blockFormat = new BlockFormat(request.id());
        connection = new NodeConnection(socket);
        lock = connection.lock;
        sharedMemory = new SharedMemorySetup(connection, appendPool, readPool);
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
     * Opens a session on the node at {@code socket}.
     *
     * @param taskName the name that operators see, of at most 1,024 bytes; it need not be unique
     * @throws NodeUnavailableException at once if no node listens, or after 5 seconds if it does not answer
     */
    public static SpillSession open(Path socket, String taskName) throws IOException {
        SecureRandom random = new SecureRandom();
        SessionId id = new SessionId(random.nextLong(), random.nextLong());
        String containerId = Objects.toString(System.getenv("CONTAINER_ID"), "");
        SpillSession session = new SpillSession(
                socket, new SessionRequest(id, random.nextLong(), random.nextLong(), taskName, containerId));
        session.registerWithNode();
        return session;
    }

    /** Creates an empty file, without a request to the node. */
    public SpillFile createFile() throws IOException {
        lock.lock();
        try {
            connection.checkUsable();
            return new SpillFile(this, nextFileId++);
        } finally {
            lock.unlock();
        }
    }

    /**
     * Returns the session's totals, at the cost of one round trip. After {@link #close}, or while the node is down,
     * the division among tiers is the last one that the node reported.
     */
    public SpillStatistics getStatistics() {
        lock.lock();
        try {
            fetchStoredBytes(MessageType.GET_STATISTICS);
            return new SpillStatistics(computeWrittenBytes(), readBytes, connection.getBlockedNanos());
        } finally {
            lock.unlock();
        }
    }

    /**
     * Frees all files and fails the calls that other threads have in progress. If the node is down, a daemon thread
     * tells it later. Idempotent.
     */
    @Override
    public void close() throws IOException {
        lock.lock();
        try {
            if (closed) {
                return;
            }
            closed = true;
            connection.setTimeoutMillis(NodeConnection.OPEN_TIMEOUT_MILLIS);
            boolean confirmed = fetchStoredBytes(MessageType.CLOSE_SESSION);
            connection.terminate(new RequestFailure(ErrorCode.INVALID_REQUEST, "The spill session is closed"));
            appendPool.freeMemory();
            readPool.freeMemory();
            if (!confirmed) {
                SessionMaintenance.closeLater(connection.socket, identity);
            }
        } finally {
            lock.unlock();
        }
    }

    /** Queues an append or a read. */
    void submitTransfer(Request request) {
        connection.submitRequest(request);
        sharedMemory.recordTransfer(request.length);
    }

    private void registerWithNode() throws IOException {
        lock.lock();
        try {
            SessionReply reply =
                    SessionReply.decode(connection.awaitReply(new Request(MessageType.OPEN_SESSION, identity)));
            connection.setTimeoutMillis(REATTACH_TIMEOUT_MILLIS);
            connection.enableReattachment(() -> {
                sharedMemory.unmapAreas();
                return new Request(MessageType.ATTACH_SESSION, identity);
            });
            if (!reply.processVisible()) {
                SessionMaintenance.keepAttached(connection);
            }
        } catch (IOException e) {
            connection.terminate(new RequestFailure(null, e.toString()));
            if (connection.hasTimedOut()) {
                // A frozen node opens the session when it resumes.
                SessionMaintenance.closeLater(connection.socket, identity);
            }
            throw e;
        } finally {
            lock.unlock();
        }
    }

    /** Sends a request of {@code type}, and returns whether it succeeded. Does not wait for a node that is down. */
    private boolean fetchStoredBytes(MessageType type) {
        try {
            Request request = new Request(type);
            connection.awaitSubmission(request);
            // The first loss may be that of an earlier process, so one reconnection is tried.
            for (int lossCount = 0; !request.complete && lossCount < 2; lossCount += connection.isConnected() ? 0 : 1) {
                connection.awaitProgress();
            }
            if (!request.complete || request.failure != null) {
                return false;
            }
            storedBytes = SessionReply.decode(request.replyBody).writtenBytes();
            return true;
        } catch (IOException e) {
            return false; // Calls that transfer data report the failure.
        }
    }

    /** Scales the node's counts, which include checksums, so that they add up to the acknowledged payload. */
    private TierBytes computeWrittenBytes() {
        double scale = Math.min(1, (double) acknowledgedBytes / Math.max(1, storedBytes.getTotal()));
        long[] bytes = {
            storedBytes.localMemory(), storedBytes.remoteMemory(), storedBytes.localDisk(), storedBytes.remoteDisk()
        };
        long remainder = acknowledgedBytes;
        int largestIndex = 0;
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (long) (scale * (double) bytes[index]);
            remainder -= bytes[index];
            largestIndex = bytes[index] > bytes[largestIndex] ? index : largestIndex;
        }
        bytes[largestIndex] += remainder;
        return new TierBytes(bytes[0], bytes[1], bytes[2], bytes[3]);
    }
}
