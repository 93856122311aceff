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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The spill files of one task attempt. They exist until they are deleted, the session is closed or the process ends.
 *
 * <p>Thread-safe. As with {@code java.io} files, an interrupt neither aborts a call nor harms the session, and the
 * interrupt status is preserved. If the node restarts, calls wait for it for up to 60 seconds.
 */
public final class SpillSession implements Closeable {
    private static final String DEFAULT_SOCKET = "/run/spongepool/node.sock";
    private static final int REATTACH_TIMEOUT_MILLIS = 60_000;
    private static final int MIN_APPEND_WINDOW_BYTES = 2 << 20;

    /** The fields that change are guarded by {@link #lock}, which all sessions of {@link #memory} share. */
    final ClientMemory memory;

    final ReentrantLock lock;
    final NodeConnection connection;
    final BlockFormat blockFormat;
    final SharedSegmentPool appendPool;
    final SharedSegmentPool readPool;
    final ReadAheadQueue readAhead = new ReadAheadQueue();
    final UnreadFiles unreadFiles = new UnreadFiles(this);
    final AtomicLong readBytes = new AtomicLong();
    long acknowledgedBytes;
    long transferredBytes;
    int pendingAppendBytes;

    /** The length of the last call that read a file's first bytes. */
    int firstCallBytes;

    /** The node's refusal of the last append, if any, and the time up to which it is taken to hold for the next. */
    @Nullable
    RequestFailure refusal;

    long refusalExpiryNanos;

    private final ByteBuffer identity;
    private TierBytes storedBytes = TierBytes.ZERO;
    private @Nullable AppendPipeline lastWriter;
    private long lastWriterBytes;
    private long nextFileId = 1;
    private boolean closed;

    private SpillSession(Path socket, SessionRequest request, ClientMemory memory) {
        this.memory = memory;
        lock = memory.lock;
        identity = request.encode();
        blockFormat = new BlockFormat(request.id());
        connection = new NodeConnection(socket, lock);
        appendPool = new SharedSegmentPool(this, true);
        readPool = new SharedSegmentPool(this, false);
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
        return open(socket, taskName, ClientMemory.getInstance());
    }

    static SpillSession open(Path socket, String taskName, ClientMemory memory) throws IOException {
        ByteBuffer random = RandomBytes.readBytes(4 * Long.BYTES);
        SessionId id = new SessionId(random.getLong(), random.getLong());
        String containerId = Objects.toString(System.getenv("CONTAINER_ID"), "");
        SpillSession session = new SpillSession(
                socket, new SessionRequest(id, random.getLong(), random.getLong(), taskName, containerId), memory);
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
            fetchStoredBytes(MessageType.GET_STATISTICS, Long.MAX_VALUE);
            return new SpillStatistics(computeWrittenBytes(), readBytes.get(), connection.getBlockedNanos());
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
        List<BufferHolder> streams;
        lock.lock();
        try {
            if (closed) {
                return;
            }
            closed = true;
            boolean confirmed = fetchStoredBytes(
                    MessageType.CLOSE_SESSION, TimeUnit.MILLISECONDS.toNanos(NodeConnection.OPEN_TIMEOUT_MILLIS));
            connection.terminate(new RequestFailure(ErrorCode.INVALID_REQUEST, "The spill session is closed"));
            memory.cache.removeFiles(this);
            streams = memory.listHolders(this);
            if (!confirmed) {
                DeferredCloser.closeLater(connection.socket, identity);
            }
        } finally {
            lock.unlock();
        }
        for (BufferHolder stream : streams) {
            stream.releaseResources();
        }
        connection.awaitTermination();
        lock.lock();
        try {
            memory.freeSpareSegments(0);
        } finally {
            lock.unlock();
        }
    }

    /** Queues an append or a read. */
    void submitTransfer(Request request) {
        transferredBytes += request.length;
        connection.submitRequest(request);
    }

    /** Returns whether a writer must wait for replies before it takes another buffer. */
    boolean isAppendWindowFull() {
        // A deep window covers thread wake-ups, but a short spill does not repay the page faults of its memory.
        long windowBytes = Math.max(MIN_APPEND_WINDOW_BYTES, transferredBytes / 8);
        int sharedBytes = appendPool.getLimitedBytes();
        if (sharedBytes >= MIN_APPEND_WINDOW_BYTES) {
            // Waiting for shared memory is faster than using the stream.
            windowBytes = Math.min(windowBytes, sharedBytes - ProtocolLimits.SEGMENT_BYTES / 2);
        }
        return pendingAppendBytes >= Math.min(windowBytes, ProtocolLimits.WINDOW_BYTES)
                || (pendingAppendBytes > 0 && memory.pendingAppendBytes >= memory.limitBytes / 4);
    }

    /**
     * Returns the share of {@code writer}, which has just filled {@code filledBytes}, for its next buffer. It grows
     * while the session's other writers are idle.
     */
    int getWriterShareBytes(AppendPipeline writer, int filledBytes) {
        lastWriterBytes = writer.equals(lastWriter) ? lastWriterBytes + filledBytes : 0;
        lastWriter = writer;
        return (int)
                Math.max(memory.getShareBytes(0), Math.min(ProtocolLimits.MAX_TRANSFER_BYTES, lastWriterBytes / 4));
    }

    private void registerWithNode() throws IOException {
        lock.lock();
        try {
            connection.start();
            connection.awaitReply(new Request(MessageType.OPEN_SESSION, identity));
            connection.checkUsable();
            connection.setTimeoutMillis(REATTACH_TIMEOUT_MILLIS);
            connection.enableReattachment(new ConnectionListener());
        } catch (IOException e) {
            connection.terminate(new RequestFailure(null, e.toString()));
            if (connection.hasAbandonedRequests()) {
                // A frozen node opens the session when it resumes.
                DeferredCloser.closeLater(connection.socket, identity);
            }
            throw e;
        } finally {
            lock.unlock();
        }
    }

    /** Sends a request of {@code type}, and returns whether it succeeded. Does not wait for a node that is down. */
    private boolean fetchStoredBytes(MessageType type, long timeoutNanos) {
        try {
            Request request = new Request(type);
            connection.submitRequest(request);
            long startNanos = System.nanoTime();
            // The first loss may be that of an earlier process, so one reconnection is tried.
            int maxLossCount = connection.getLossCount() + 1;
            while (!request.complete
                    && connection.getLossCount() <= maxLossCount
                    && System.nanoTime() - startNanos < timeoutNanos) {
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

    private final class ConnectionListener implements NodeConnection.Listener {
        @Override
        public void onDisconnect() {
            appendPool.retireSegments();
            readPool.retireSegments();
        }

        @Override
        public Request createAttachRequest() {
            return new Request(MessageType.ATTACH_SESSION, identity);
        }

        @Override
        public void onTick() {
            memory.freeIdleSegments();
        }
    }
}
