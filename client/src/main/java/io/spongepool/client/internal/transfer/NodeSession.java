package io.spongepool.client.internal.transfer;

import static io.spongepool.client.internal.jvm.ClassInitializer.initializeClass;

import io.spongepool.client.internal.connection.ConnectionResources;
import io.spongepool.client.internal.connection.DeferredCloser;
import io.spongepool.client.internal.connection.NodeConnection;
import io.spongepool.client.internal.connection.Request;
import io.spongepool.client.internal.connection.RequestFailure;
import io.spongepool.client.internal.jvm.SerialExecutor;
import io.spongepool.client.internal.session.GrantRequester;
import io.spongepool.client.internal.session.SessionState;
import io.spongepool.client.internal.session.TaskFileCompactor;
import io.spongepool.client.internal.session.WaitReporter;
import io.spongepool.client.internal.taskfile.LocalStore;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.SessionReply;
import io.spongepool.protocol.SessionRequest;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitCause;
import io.spongepool.protocol.WaitTimes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** A session as its node knows it: the connection, and the buffers of the bytes that pass through the node. Thread-safe. */
public final class NodeSession {
    private static final int REATTACH_TIMEOUT_MILLIS = 60_000;
    private static final long OPEN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(NodeConnection.OPEN_TIMEOUT_MILLIS);
    private static final int MIN_APPEND_WINDOW_BYTES = 2 << 20;

    /** Bounds the threads of closed sessions that wait for a hung node. */
    private static final Semaphore LATE_REPORTS = new Semaphore(16);

    /** The fields that change are guarded by {@link #lock}, which all sessions of {@link #memory} share. */
    final ClientMemory memory;

    final ReentrantLock lock;
    public final NodeConnection connection;
    final BlockFormat blockFormat;
    final SharedSegmentPool appendPool;
    final SharedSegmentPool readPool;
    final UnmappedSegmentPool unmappedPool;

    /** The indexes that the pools use in the node's table of the connection. */
    final BitSet segmentIndexes = new BitSet();

    public final GrantRequester grants;
    final ReadAheadQueue readAhead = new ReadAheadQueue();
    final HeadPrefetcher heads = new HeadPrefetcher();
    long acknowledgedBytes;
    long transferredBytes;
    int pendingAppendBytes;

    /** The capacity of the session's buffers that are not in shared memory. */
    int privateBytes;

    /** The ranges that streams have in {@link #unmappedPool}. */
    int unmappedReadCount;

    /** The sum of {@link NodeFile#unconfirmedBytes}. */
    int unconfirmedBytes;

    /** The sealed files that have had no reader yet. */
    int unreadFileCount;

    /** The length of the last call that read a file's first bytes. */
    int firstCallBytes;

    /** Whether the last call that needed a range was such a call. */
    boolean startingRuns;

    /** The node's refusal of the last append, if any, and the time up to which it is taken to hold for the next. */
    @Nullable
    RequestFailure refusal;

    long refusalExpiryNanos;

    private final LocalStore store;
    private final TaskFileCompactor compactor;
    private final WaitReporter waitReporter;
    private final ByteBuffer identity;
    private TierBytes storedBytes = TierBytes.ZERO;
    private TierBytes fetchedBytes = TierBytes.ZERO;
    private @Nullable AppendPipeline lastWriter;
    private long lastWriterBytes;
    private final SerialExecutor executor = new SerialExecutor("spongepool-overflow");
    private volatile boolean registered;
    private boolean registrationOverdue;
    private boolean waitsForNode;
    private boolean closed;
    private boolean counted;
    private boolean readFailureReported;

    /** Whether the node has confirmed the close, or {@link DeferredCloser} has it. */
    private boolean closeDelivered;

    /** Allocated in advance, so that the start of the connection cannot fail. */
    private final ConnectionListener listener = new ConnectionListener();

    private final Request openRequest;

    /** The first call of a {@code register...} method takes ownership of {@code resources}. */
    public NodeSession(SessionState session, ClientMemory memory, ConnectionResources resources) {
        this.memory = memory;
        lock = memory.lock;
        store = session.store;
        ByteBuffer random = session.randomBytes.duplicate();
        SessionId id = new SessionId(random.getLong(), random.getLong());
        String containerId = Objects.toString(System.getenv("CONTAINER_ID"), "");
        identity = new SessionRequest(
                        id,
                        random.getLong(),
                        random.getLong(),
                        session.taskName,
                        containerId,
                        session.userId,
                        session.processId)
                .encode();
        blockFormat = new BlockFormat(id);
        connection = new NodeConnection(session.socket, lock, resources);
        appendPool = new SharedSegmentPool(this, FrameHeader.WRITABLE);
        readPool = new SharedSegmentPool(this, 0);
        unmappedPool = new UnmappedSegmentPool(this);
        grants = new GrantRequester(session, connection);
        compactor = new TaskFileCompactor(store, grants);
        waitReporter = new WaitReporter(connection, store.meter);
        openRequest = new AttachRequest();
        initializeClass(BufferHolder.class);
    }

    /** Opens the session on the node, or throws after 5 seconds. */
    public void registerAndWait() throws IOException {
        lock.lock();
        try {
            waitsForNode = true;
            connection.start(listener);
            connection.awaitReply(openRequest);
            connection.checkUsable();
        } catch (IOException | RuntimeException | Error e) {
            terminateConnection();
            throw e;
        } finally {
            lock.unlock();
        }
    }

    /** Starts to open the session on the node, and repeats that while the node is down. */
    public void registerInBackground() {
        lock.lock();
        try {
            enableReattachment();
            connection.submitRequest(openRequest);
            connection.start(listener);
        } finally {
            lock.unlock();
        }
    }

    /** Needs no lock. */
    public boolean isRegistered() {
        return registered;
    }

    /**
     * Waits until the node has opened the session. If {@code optional}, it returns false where it would throw, and after
     * 5 seconds; later calls then return at once.
     */
    public boolean awaitRegistration(boolean optional) throws IOException {
        if (registered) {
            return true;
        }
        lock.lock();
        try {
            long startNanos = System.nanoTime();
            while (!registered) {
                if (closed) {
                    throw RequestFailure.SESSION_CLOSED.toException();
                }
                if (optional && (registrationOverdue || !connection.isUsable())) {
                    return false;
                }
                connection.awaitProgress();
                registrationOverdue |= System.nanoTime() - startNanos >= OPEN_TIMEOUT_NANOS;
            }
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** Tells the node of {@code session}, which has ended before its registration. Blocks for up to 5 seconds. */
    public static void reportClosedSession(SessionState session, ClientMemory memory) throws IOException {
        if (LATE_REPORTS.tryAcquire()) {
            try {
                ConnectionResources resources = new ConnectionResources();
                NodeSession node = new NodeSession(session, memory, resources);
                resources.reserve();
                try {
                    node.registerInBackground();
                    node.awaitRegistration(true);
                } finally {
                    node.close();
                }
            } finally {
                LATE_REPORTS.release();
            }
        }
    }

    /** Returns the acknowledged bytes by tier, after a round trip if there are any and the node is up. */
    public TierBytes fetchWrittenBytes() {
        lock.lock();
        try {
            if (transferredBytes > 0 && !closed) {
                // The node adds the reads of the task's own files to its counts.
                waitReporter.submitChangedReport();
                fetchStoredBytes(MessageType.GET_STATISTICS, Long.MAX_VALUE);
            }
            return scaleBytes(storedBytes, acknowledgedBytes);
        } finally {
            lock.unlock();
        }
    }

    /** Has the node list a failed read that only this client has seen. It does not wait, and only one report is sent. */
    public void reportReadFailure() {
        lock.lock();
        try {
            if (!readFailureReported && !closed && connection.isUsable()) {
                readFailureReported = true;
                Request request = new Request(MessageType.READ);
                request.fileId = ProtocolLimits.READ_FAILURE_FILE_ID;
                connection.submitRequest(request);
                connection.sendNow();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns the bytes by the tier that they were read from, as of the last {@link #fetchWrittenBytes}. */
    public TierBytes getFetchedBytes() {
        lock.lock();
        try {
            return fetchedBytes;
        } finally {
            lock.unlock();
        }
    }

    /** Time that no reply has explained yet counts as the node's CPU for now. */
    public WaitTimes getWaits() {
        lock.lock();
        try {
            return connection.waits.getChargedWaits().plus(WaitCause.NODE_CPU, connection.waits.getPendingNanos());
        } finally {
            lock.unlock();
        }
    }

    /** Ends the session, and does not wait for a node that has had no part in it. Call it once. */
    public void close() {
        lock.lock();
        try {
            closed = true;
            if (!sendClose()) {
                return;
            }
        } finally {
            lock.unlock();
        }
        try {
            releaseBuffers();
        } catch (OutOfMemoryError e) {
            // The receiving thread repeats this until it has succeeded.
        }
        connection.awaitTermination();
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

    /** Runs {@code task} on the session's own thread, which exists only while it has work. Returns false if it cannot start. */
    boolean tryExecuteInBackground(Runnable task) {
        try {
            executor.execute(task);
            return true;
        } catch (OutOfMemoryError e) {
            return false;
        }
    }

    private void enableReattachment() {
        connection.setTimeoutMillis(REATTACH_TIMEOUT_MILLIS);
        connection.enableReattachment(listener);
        memory.sessionCount++;
        counted = true;
    }

    /** Returns whether the caller should wait for the end of the connection, which defers a close that has failed. */
    private boolean sendClose() {
        if (!connection.isUsable()) {
            tryDeferClose();
            return true;
        }
        try {
            if (registered) {
                grants.submitFinalUsage();
                waitReporter.submitChangedReport();
            }
            if (!waitsForNode
                    && transferredBytes == 0
                    && memory.listHolders(this).isEmpty()) {
                closeInBackground();
                return false;
            }
            closeDelivered |= fetchStoredBytes(MessageType.CLOSE_SESSION, OPEN_TIMEOUT_NANOS);
        } catch (OutOfMemoryError e) {
            // The end of the connection frees the session.
        }
        terminateConnection();
        return true;
    }

    /** Has the session closed over another connection, if the node may still have it. Idempotent. */
    private void deferClose() {
        if (!closeDelivered && connection.hasSentRequests() && !connection.isRejected()) {
            DeferredCloser.closeLater(connection.socket, identity);
            closeDelivered = true;
        }
    }

    private void tryDeferClose() {
        try {
            deferClose();
        } catch (OutOfMemoryError e) {
            // The receiving thread repeats it for a registered session. Another one has nothing on the node.
        }
    }

    /** The connection stays until the node has answered, across its restarts. */
    private void closeInBackground() {
        if (!connection.hasSentRequests()) {
            terminateConnection();
            return;
        }
        connection.submitRequest(new Request(MessageType.CLOSE_SESSION) {
            @Override
            public void onComplete() {
                closeDelivered |= failure == null;
                terminateConnection();
            }
        });
        connection.sendNow();
        connection.signalProgress();
    }

    private void terminateConnection() {
        connection.terminate(RequestFailure.SESSION_CLOSED);
    }

    /** Call it without the lock, once the connection is terminated. */
    private void releaseBuffers() {
        List<BufferHolder> streams;
        lock.lock();
        try {
            streams = memory.listHolders(this);
        } finally {
            lock.unlock();
        }
        for (BufferHolder stream : streams) {
            stream.releaseResources();
        }
        lock.lock();
        try {
            memory.freeSpareSegments(0);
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
            SessionReply reply = SessionReply.decode(request.replyBody);
            storedBytes = reply.writtenBytes();
            TierBytes readBytes = reply.readBytes();
            fetchedBytes = readBytes == null ? storedBytes : readBytes;
            return true;
        } catch (IOException e) {
            return false; // Calls that transfer data report the failure.
        }
    }

    /** Scales the node's {@code counts}, which include checksums, so that they add up to {@code payloadBytes}. */
    public static TierBytes scaleBytes(TierBytes counts, long payloadBytes) {
        double scale = Math.min(1, (double) payloadBytes / Math.max(1, counts.getTotal()));
        long[] bytes = {counts.localMemory(), counts.remoteMemory(), counts.localDisk(), counts.remoteDisk()};
        long remainder = payloadBytes;
        int largestIndex = 0;
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (long) (scale * (double) bytes[index]);
            remainder -= bytes[index];
            largestIndex = bytes[index] > bytes[largestIndex] ? index : largestIndex;
        }
        bytes[largestIndex] += remainder;
        return new TierBytes(bytes[0], bytes[1], bytes[2], bytes[3]);
    }

    /** The first request on each transport. */
    private final class AttachRequest extends Request {
        AttachRequest() {
            super(registered ? MessageType.ATTACH_SESSION : MessageType.OPEN_SESSION, identity);
        }

        @Override
        public void onComplete() {
            if (failure == null) {
                registered = true;
                // Before the caller of registerAndWait wakes up, since the transport may be lost meanwhile.
                if (!counted) {
                    enableReattachment();
                }
                if (!closed) {
                    grants.onAttached();
                    if (type == MessageType.ATTACH_SESSION) {
                        waitReporter.onReattached();
                    }
                }
            }
        }
    }

    private final class ConnectionListener implements NodeConnection.Listener, Runnable {
        @Override
        public void onDisconnect() {
            appendPool.retireSegments();
            readPool.retireSegments();
            unmappedPool.retireSegments();
            segmentIndexes.clear();
        }

        @Override
        public Request createAttachRequest() {
            return new AttachRequest();
        }

        @Override
        public void onTick() {
            memory.freeIdleSegments();
            unmappedPool.freeIdleSegments();
            if (registered && !closed) {
                grants.onTick();
                compactor.onTick();
                waitReporter.onTick();
            }
        }

        /** Frees the session's resources once its connection has ended. Idempotent. */
        @Override
        public void run() {
            if (registered) {
                store.close();
            }
            lock.lock();
            try {
                memory.sessionCount -= counted ? 1 : 0;
                counted = false;
            } finally {
                lock.unlock();
            }
            releaseBuffers();
            lock.lock();
            try {
                // A session whose registration in the background has failed still uses its own files.
                if (registered || closed || waitsForNode) {
                    deferClose();
                }
            } finally {
                lock.unlock();
            }
        }
    }
}
