package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.WireText;
import java.io.Closeable;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Pipelined requests to a node, across its restarts. There is no I/O thread: one waiting caller selects and completes
 * the requests of all callers, while the others wait for its signal. Hold {@link #lock} for every call. Methods named
 * {@code await...} release it while they wait, ignore interrupts and preserve the interrupt status.
 */
final class NodeConnection implements FrameChannel.Listener {
    /** How long a node may be silent before the first reply. */
    static final int OPEN_TIMEOUT_MILLIS = 5_000;

    private static final int POLL_MILLIS = 1_000;
    private static final int RECONNECT_MILLIS = 50;

    /** Kept free for the requests that manage the connection. */
    private static final int RESERVED_REQUESTS = 8;

    /** Restores a session on a new socket. */
    interface Reattachment {
        /** Discards the state of the lost socket, and returns the request to send first on the next one. */
        Request prepareReattachment();
    }

    final ReentrantLock lock = new ReentrantLock();
    final Path socket;

    private final Condition progress = lock.newCondition();
    private final Selector selector;

    /** In submission order, which a replay preserves. */
    private final Map<Long, Request> pendingRequests = new LinkedHashMap<>();

    /** Pending requests of a lost socket that do not fit the new socket's window yet, and are not charged to it. */
    private final Queue<Request> replayQueue = new ArrayDeque<>();

    private @Nullable FrameChannel channel;
    private @Nullable Reattachment reattachment;
    private @Nullable RequestFailure failure;
    private @Nullable Request ping;
    private int timeoutMillis = OPEN_TIMEOUT_MILLIS;
    private int windowBytes = ProtocolLimits.getWindowBytes(ProtocolVersion.MIN_VERSION);
    private boolean selecting;
    private long nextRequestId = 1;
    private int pendingAppendBytes;
    private int pendingReadBytes;
    private long silentNanos;
    private long blockedNanos;

    NodeConnection(Path socket) throws IOException {
        this.socket = socket;
        selector = Selector.open();
        try {
            channel = new FrameChannel(socket, selector, this);
        } catch (IOException e) {
            selector.close();
            throw createUnavailableFailure(e.getMessage()).toException();
        }
    }

    void setTimeoutMillis(int timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    /** Makes the connection survive the loss of its socket. */
    void enableReattachment(Reattachment reattachment) {
        this.reattachment = reattachment;
    }

    int getWindowBytes() {
        return windowBytes;
    }

    int getUnsentTransferBytes() {
        return channel == null ? 0 : channel.getUnsentTransferBytes();
    }

    long getBlockedNanos() {
        return blockedNanos;
    }

    boolean isUsable() {
        return failure == null;
    }

    boolean hasTimedOut() {
        return TimeUnit.NANOSECONDS.toMillis(silentNanos) >= timeoutMillis;
    }

    boolean isConnected() {
        return channel != null;
    }

    void checkUsable() throws IOException {
        if (failure != null) {
            throw failure.toException();
        }
    }

    /** Returns whether a request for {@code length} bytes fits the protocol's windows. */
    boolean hasWindow(MessageType type, int length) {
        return pendingRequests.size() < ProtocolLimits.MAX_PENDING_REQUESTS - RESERVED_REQUESTS
                && (replayQueue.isEmpty() || (type != MessageType.APPEND && type != MessageType.READ))
                && hasWindowBytes(type, length);
    }

    /** Queues {@code request} without I/O. The caller has checked {@link #checkUsable} and {@link #hasWindow}. */
    void submitRequest(Request request) {
        request.id = nextRequestId++;
        pendingRequests.put(request.id, request);
        chargeWindow(request, request.length);
        if (channel != null) {
            channel.enqueueRequest(request);
        }
    }

    /** Waits for room in the window and queues {@code request}. */
    void awaitSubmission(Request request) throws IOException {
        checkUsable();
        while (!hasWindow(request.type, request.length)) {
            awaitProgress();
        }
        submitRequest(request);
    }

    /** Sends {@code request} and returns the body of its reply. */
    ByteBuffer awaitReply(Request request) throws IOException {
        awaitSubmission(request);
        while (!request.complete) {
            awaitEvent();
        }
        if (request.failure != null) {
            throw request.failure.toException();
        }
        return request.replyBody;
    }

    /** Waits until the socket has accepted all queued requests, or is lost. */
    void awaitSent() throws IOException {
        if (channel != null && channel.hasUnsentBytes()) {
            long startNanos = System.nanoTime();
            transferFrames(false);
            blockedNanos += System.nanoTime() - startNanos;
        }
        while (channel != null && channel.hasUnsentBytes()) {
            awaitEvent();
        }
        checkUsable();
    }

    /** Waits until any state may have changed. Callers check their condition in a loop. */
    void awaitProgress() throws IOException {
        checkUsable();
        awaitEvent();
        checkUsable();
    }

    /** Handles what has arrived and tries to replace a lost socket, without waiting. */
    void pollSocket() {
        if (!selecting && failure == null) {
            selectAndTransfer(0);
        }
    }

    /** Fails all pending and later requests with {@code cause}, and closes the descriptors. Idempotent. */
    void terminate(RequestFailure cause) {
        if (failure == null) {
            failure = cause;
            closeChannel();
            closeQuietly(selector);
            for (Request request : new ArrayList<>(pendingRequests.values())) {
                completeRequest(request, cause);
            }
            progress.signalAll();
        }
    }

    @Override
    public void onVersion(int version) {
        windowBytes = ProtocolLimits.getWindowBytes(version);
        replayRequests();
    }

    @Override
    public @Nullable Request findRequest(long requestId) {
        return pendingRequests.get(requestId);
    }

    @Override
    public void onReply(FrameHeader header, ByteBuffer body) throws ProtocolException {
        Request request = findRequest(header.requestId());
        RequestFailure error = header.type() == MessageType.ERROR
                ? new RequestFailure(ErrorCode.fromCode(header.flags()), WireText.decodeText(body))
                : null;
        if (error != null
                && (request == null
                        || request.type == MessageType.ATTACH_SESSION
                        || error.code == ErrorCode.UNKNOWN_SESSION)) {
            terminate(error);
        } else if (request == null) {
            throw new ProtocolException("Received a reply to unknown request " + header.requestId());
        } else {
            // A node that accepts the session and then drops each replay must still reach the timeout.
            if (request.type != MessageType.ATTACH_SESSION) {
                silentNanos = 0;
            }
            request.replyBody = body;
            completeRequest(request, error);
            replayRequests();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The callers loop.
    private void awaitEvent() {
        long startNanos = System.nanoTime();
        boolean sending = channel != null && channel.hasUnsentBytes();
        if (sending) {
            transferFrames(false);
        }
        if (sending && (channel == null || !channel.hasUnsentBytes())) {
            // This is progress that other callers may be waiting for too.
            wakeSelectingThread();
        } else if (selecting) {
            progress.awaitUninterruptibly();
        } else {
            int waitMillis = channel == null ? RECONNECT_MILLIS : POLL_MILLIS;
            selectAndTransfer(waitMillis);
            checkSilence();
        }
        blockedNanos += System.nanoTime() - startNanos;
    }

    private void selectAndTransfer(int waitMillis) {
        try {
            selectUnlocked(waitMillis);
            if (channel == null && failure == null) {
                reconnect();
            }
            transferFrames(true);
        } catch (IOException | ClosedSelectorException e) {
            terminate(createUnavailableFailure(e.toString()));
        } finally {
            progress.signalAll();
        }
    }

    private void selectUnlocked(int waitMillis) throws IOException {
        long startNanos = System.nanoTime();
        boolean interrupted = Thread.interrupted();
        selecting = true;
        lock.unlock();
        try {
            if (waitMillis == 0) {
                selector.selectNow();
            } else {
                selector.select(waitMillis);
            }
            selector.selectedKeys().clear();
        } finally {
            lock.lock();
            selecting = false;
            // A pause of this process must not count as silence of the node.
            silentNanos += Math.min(System.nanoTime() - startNanos, TimeUnit.MILLISECONDS.toNanos(waitMillis));
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Back-pressure can delay a reply for any time, so a ping distinguishes a busy node from a frozen one. */
    private void checkSilence() {
        long silentMillis = TimeUnit.NANOSECONDS.toMillis(silentNanos);
        if (hasTimedOut()) {
            terminate(createUnavailableFailure("no reply for " + timeoutMillis + " ms"));
        } else if (silentMillis >= POLL_MILLIS
                && channel != null
                && reattachment != null
                && (ping == null || ping.complete)) {
            ping = new Request(MessageType.PING);
            submitRequest(ping);
        }
    }

    private void transferFrames(boolean receive) {
        try {
            if (receive && channel != null) {
                channel.receiveReplies();
            }
            if (channel != null) {
                channel.sendRequests();
            }
        } catch (IOException e) {
            if (reattachment == null || e instanceof ProtocolException) {
                terminate(createUnavailableFailure(e.getMessage()));
            } else {
                closeChannel();
            }
        } catch (RuntimeException | Error e) {
            // After an OutOfMemoryError, for example, the position in the stream of frames is unknown.
            terminate(new RequestFailure(ErrorCode.INVALID_REQUEST, "The session failed with " + e));
            throw e;
        }
    }

    private void reconnect() {
        Request attachRequest = requireNonNull(reattachment).prepareReattachment();
        FrameChannel newChannel;
        try {
            newChannel = new FrameChannel(socket, selector, this);
        } catch (IOException e) {
            return; // The node is still restarting.
        }
        replayQueue.clear();
        for (Request request : new ArrayList<>(pendingRequests.values())) {
            if (retainIfReplayable(request)) {
                replayQueue.add(request);
            }
        }
        channel = newChannel;
        // After a rollback, the new process has an older protocol version.
        windowBytes = ProtocolLimits.getWindowBytes(ProtocolVersion.MIN_VERSION);
        pendingAppendBytes = 0;
        pendingReadBytes = 0;
        submitRequest(attachRequest);
        replayRequests();
    }

    private void replayRequests() {
        while (channel != null && !replayQueue.isEmpty()) {
            Request request = replayQueue.element();
            if (!hasWindowBytes(request.type, request.length)) {
                return;
            }
            chargeWindow(replayQueue.remove(), request.length);
            if (retainIfReplayable(request)) {
                channel.enqueueRequest(request);
            }
        }
    }

    /** Returns whether {@code request} is to be sent again, and otherwise fails it. */
    private boolean retainIfReplayable(Request request) {
        boolean replayable = request.isReplayable();
        if (!replayable) {
            completeRequest(request, createUnavailableFailure("the connection was lost"));
        }
        return replayable;
    }

    private boolean hasWindowBytes(MessageType type, int length) {
        return (type == MessageType.APPEND ? pendingAppendBytes : pendingReadBytes) + length <= windowBytes;
    }

    private void completeRequest(Request request, @Nullable RequestFailure error) {
        pendingRequests.remove(request.id);
        chargeWindow(request, -request.length);
        request.failure = error;
        request.complete = true;
        request.onComplete();
    }

    private void chargeWindow(Request request, int bytes) {
        if (request.type == MessageType.APPEND) {
            pendingAppendBytes += bytes;
        } else {
            pendingReadBytes += bytes;
        }
    }

    private void closeChannel() {
        if (channel != null) {
            closeQuietly(channel);
            channel = null;
            wakeSelectingThread();
        }
    }

    private void wakeSelectingThread() {
        if (selecting) {
            selector.wakeup();
        }
    }

    private RequestFailure createUnavailableFailure(@Nullable String reason) {
        return new RequestFailure(null, "The Spongepool node at " + socket + " is unavailable: " + reason);
    }

    private static void closeQuietly(Closeable resource) {
        try {
            resource.close();
        } catch (IOException e) {
            Logger.getLogger(NodeConnection.class.getName()).log(Level.FINE, "Cannot close a descriptor", e);
        }
    }
}
