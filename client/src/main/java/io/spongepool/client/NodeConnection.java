package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolVersion;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Pipelined requests to a node, across its restarts. One daemon thread connects and receives, and another sends. Hold
 * {@link #lock} for every call unless it says otherwise. Methods named {@code await...} and {@code send...} may release
 * it; they ignore interrupts and preserve the interrupt status.
 */
final class NodeConnection implements Runnable {
    /** How long a node may be silent before the first reply. */
    static final int OPEN_TIMEOUT_MILLIS = 5_000;

    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Requests that no caller waits for are sent together, which saves system calls and wake-ups of the node. */
    private static final int BATCH_BYTES = 256 << 10;

    private static final int BATCH_REQUESTS = 64;
    private static final int MIN_DEFERRED_REPLIES = 2;
    private static final long DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The session that the connection serves. Its methods run with the lock held, unless they say otherwise. */
    interface Listener {
        /** Discards the state of the lost transport. */
        void onDisconnect();

        /** Returns the request to send first on the next transport. */
        Request createAttachRequest();

        /** Runs about once a second while the node is connected. */
        void onTick();

        /** Runs once, without the lock, when the connection has ended and all its requests are complete. */
        void onTerminated();
    }

    final ReentrantLock lock;
    final Path socket;

    private final Condition progress;
    private final Condition receiverWakeup;
    private final RequestQueue requests = new RequestQueue();
    private final Thread receivingThread;
    private volatile @Nullable RequestFailure failure;
    private Transport transport = new Transport();
    private @Nullable FrameSender sender;
    private @Nullable Listener listener;
    private @Nullable Request ping;
    private int timeoutMillis = OPEN_TIMEOUT_MILLIS;
    private volatile int version;
    private int lossCount;
    private int waiterCount;
    private boolean sentRequests;

    /** Whether the current transport has delivered a reply, and whether a caller has waited for it. */
    private boolean answered;

    private boolean awaited;
    private boolean reconnectingSlowly;
    private boolean deferring;
    private long silentNanos;
    private long lastWakeupNanos;
    private long blockedNanos;

    NodeConnection(Path socket, ReentrantLock lock) {
        this.socket = socket;
        this.lock = lock;
        progress = lock.newCondition();
        receiverWakeup = lock.newCondition();
        receivingThread = createThread(this, "spongepool-receive");
    }

    /** Starts connecting. A failure is reported to the first request. */
    void start() {
        receivingThread.start();
    }

    void setTimeoutMillis(int timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    /** Makes the connection survive the loss of its transport. */
    void enableReattachment(Listener sessionListener) {
        listener = sessionListener;
    }

    /** Returns the protocol version, or 0 while the node is not connected. */
    int getVersion() {
        return version;
    }

    /** Returns the number of lost transports and failed attempts to connect. */
    int getLossCount() {
        return lossCount;
    }

    long getBlockedNanos() {
        return blockedNanos;
    }

    /** Returns whether a node may have received requests. */
    boolean hasSentRequests() {
        return sentRequests;
    }

    /** Returns whether the connection has timed out on a node that may still read its requests. */
    boolean hasAbandonedRequests() {
        return sentRequests && hasTimedOut();
    }

    /** Needs no lock. */
    boolean isUsable() {
        return failure == null;
    }

    /** Needs no lock. */
    void checkUsable() throws IOException {
        RequestFailure cause = failure;
        if (cause != null) {
            throw cause.toException();
        }
    }

    /** Queues {@code request}, or fails it if the connection has ended. Follow it with a send or a wait. */
    void submitRequest(Request request) {
        if (failure == null) {
            requests.addLast(request);
        } else {
            RequestQueue.completeRequest(request, failure);
        }
    }

    /** Sends the queued requests now if they fill a batch, and otherwise within a millisecond. */
    void sendBatch() {
        if (sender != null
                && (requests.getUnsentCount() >= BATCH_REQUESTS || requests.getUnsentTransferBytes() >= BATCH_BYTES)) {
            sender.sendNow();
        } else {
            scheduleSend();
        }
    }

    void sendNow() {
        if (sender != null) {
            sender.sendNow();
        }
    }

    /** Has the queued requests sent within a millisecond, and keeps the lock. */
    void scheduleSend() {
        if (sender != null) {
            sender.sendSoon();
        }
    }

    /** Sends {@code request} and returns the body of its reply. */
    ByteBuffer awaitReply(Request request) throws IOException {
        submitRequest(request);
        while (!request.complete) {
            checkUsable();
            awaitEvent(PING_NANOS);
        }
        if (request.failure != null) {
            throw request.failure.toException();
        }
        return request.replyBody;
    }

    /** Waits until any state may have changed. Callers check their condition in a loop. */
    void awaitProgress() throws IOException {
        awaitProgress(PING_NANOS);
    }

    void awaitProgress(long maxNanos) throws IOException {
        checkUsable();
        awaitEvent(maxNanos);
    }

    /** Wakes the waiting callers, and sends what the windows now have room for. */
    void signalProgress() {
        progress.signalAll();
        if (sender != null) {
            sender.onWindowChanged();
        }
    }

    /** Fails all pending and later requests with {@code cause}, and closes the descriptors. Idempotent. */
    void terminate(RequestFailure cause) {
        if (failure == null) {
            failure = cause;
            transport.close();
            progress.signalAll();
            receiverWakeup.signal();
        }
    }

    /** After an OutOfMemoryError, for example, the position in the stream of frames is unknown. */
    void terminateAfterError(Throwable error) {
        terminate(new RequestFailure(ErrorCode.INVALID_REQUEST, "The connection to the node failed with " + error));
    }

    /** Waits, without the lock, until a terminated connection's threads have released their buffers. */
    void awaitTermination() {
        joinThread(receivingThread, OPEN_TIMEOUT_MILLIS);
    }

    @Override
    public void run() {
        lock.lock();
        try {
            for (int attemptCount = 0; failure == null; attemptCount++) {
                serveTransport();
                attemptCount = answered ? 0 : attemptCount;
                answered = false;
                prepareReconnection(attemptCount);
            }
        } catch (RuntimeException | Error e) {
            terminateAfterError(e);
        } finally {
            if (listener != null) {
                listener.onDisconnect();
            }
            requests.resetWindows(false, requireNonNull(failure));
            progress.signalAll();
            Listener lastListener = listener;
            lock.unlock();
            if (lastListener != null) {
                lastListener.onTerminated();
            }
        }
    }

    void onReply(FrameHeader header, @Nullable Request request, ByteBuffer body) throws ProtocolException {
        RequestFailure error = header.type() == MessageType.ERROR
                ? new RequestFailure(ErrorCode.fromCode(header.flags()), WireText.decodeText(body))
                : null;
        if (request == null && error != null && error.code == ErrorCode.NO_SPACE && listener != null) {
            // The node has no connection to spare now. The session is intact.
            transport.close();
        } else if (error != null
                && (request == null || request.attachesSession() || error.code == ErrorCode.UNKNOWN_SESSION)) {
            terminate(error);
        } else if (request != null) {
            // A node that accepts the session and then drops each replay must still reach the timeout.
            if (request.type != MessageType.ATTACH_SESSION) {
                resetSilence();
            }
            request.replyBody = body;
            requests.completeSent(request, error);
        } else if (header.requestId() == 0) {
            resetSilence();
        } else {
            throw new ProtocolException("Received a reply to unknown request " + header.requestId());
        }
    }

    void onTick() {
        if (listener != null) {
            listener.onTick();
        }
    }

    /** Connects, and returns when the transport is lost and no thread uses it. */
    private void serveTransport() {
        Transport current = transport;
        FrameSender newSender = new FrameSender(this, requests, current);
        Thread sendingThread = createThread(newSender, "spongepool-send");
        IOException loss = null;
        lock.unlock();
        try {
            current.connect(socket);
            current.getOutput().write(ProtocolVersion.encodePreamble());
            lock.lock();
            try {
                sender = newSender;
                sentRequests = true;
                sendingThread.start();
                newSender.sendNow();
            } finally {
                lock.unlock();
            }
            receiveReplies(new FrameReceiver(this, requests, current.getInput()));
        } catch (IOException e) {
            loss = e;
        } finally {
            current.close();
            newSender.stop();
            joinThread(sendingThread, 0);
            lock.lock();
        }
        sender = null;
        if (loss != null && (listener == null || loss instanceof ProtocolException)) {
            terminate(createUnavailableFailure(loss.getMessage() == null ? loss.toString() : loss.getMessage()));
        }
    }

    private void receiveReplies(FrameReceiver receiver) throws IOException {
        version = receiver.receivePreamble();
        while (failure == null) {
            if (!receiver.receiveReplies()) {
                deferReceiving();
            }
        }
    }

    /** Lets the short replies of a deep pipeline accumulate while no caller waits, so that they share a wake-up. */
    @SuppressWarnings("WaitNotInLoop") // An early read is harmless.
    private void deferReceiving() throws IOException {
        lock.lock();
        try {
            if (waiterCount == 0 && requests.getSentCount() >= MIN_DEFERRED_REPLIES) {
                deferring = true;
                receiverWakeup.awaitNanos(DEFERRAL_NANOS);
            }
        } catch (InterruptedException e) {
            throw new IOException("The receiving thread was interrupted", e);
        } finally {
            deferring = false;
            lock.unlock();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // An early attempt is harmless.
    private void prepareReconnection(int attemptCount) {
        if (listener == null || failure != null) {
            return;
        }
        version = 0;
        lossCount++;
        listener.onDisconnect();
        requests.resetWindows(true, RequestFailure.CONNECTION_LOST);
        requests.addFirst(listener.createAttachRequest());
        progress.signalAll();
        reconnectingSlowly = attemptCount > 0 && !awaited;
        awaited = waiterCount > 0;
        try {
            // An idle session also reattaches, because a node that cannot see this process would end it.
            receiverWakeup.awaitNanos(
                    attemptCount == 0 ? RECONNECT_NANOS / 50 : reconnectingSlowly ? PING_NANOS : RECONNECT_NANOS);
        } catch (InterruptedException e) {
            // The thread is private, and the status would close the next transport.
        }
        transport = new Transport();
    }

    @SuppressWarnings("WaitNotInLoop") // The callers loop.
    private void awaitEvent(long maxNanos) {
        long startNanos = System.nanoTime();
        if (waiterCount == 0) {
            lastWakeupNanos = startNanos;
        }
        if (sender == null || !sender.sendNow()) {
            if (deferring || (sender == null && reconnectingSlowly)) {
                reconnectingSlowly = false;
                receiverWakeup.signal();
            }
            boolean interrupted = Thread.interrupted();
            waiterCount++;
            awaited = true;
            try {
                progress.awaitNanos(maxNanos);
            } catch (InterruptedException e) {
                interrupted = true;
            } finally {
                waiterCount--;
                if (interrupted) {
                    Thread.currentThread().interrupt();
                }
            }
            checkSilence();
        }
        blockedNanos += System.nanoTime() - startNanos;
    }

    /** Back-pressure can delay a reply for any time, so a ping distinguishes a busy node from a frozen one. */
    private void checkSilence() {
        long nowNanos = System.nanoTime();
        // A pause of this process must not count as silence of the node.
        silentNanos += Math.min(nowNanos - lastWakeupNanos, PING_NANOS);
        lastWakeupNanos = nowNanos;
        if (hasTimedOut()) {
            terminate(createUnavailableFailure("no reply for " + timeoutMillis + " ms"));
        } else if (silentNanos >= PING_NANOS && sender != null && listener != null && (ping == null || ping.complete)) {
            ping = new Request(MessageType.PING);
            requests.addFirst(ping);
            scheduleSend();
        }
    }

    private void resetSilence() {
        silentNanos = 0;
        lastWakeupNanos = System.nanoTime();
        answered = true;
    }

    private boolean hasTimedOut() {
        return TimeUnit.NANOSECONDS.toMillis(silentNanos) >= timeoutMillis;
    }

    private RequestFailure createUnavailableFailure(String reason) {
        return new RequestFailure(null, "The Spongepool node at " + socket + " is unavailable: " + reason);
    }

    private static Thread createThread(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    /** A timeout of 0 means none. */
    private static void joinThread(Thread thread, long timeoutMillis) {
        boolean interrupted = Thread.interrupted();
        while (true) {
            try {
                thread.join(timeoutMillis);
                break;
            } catch (InterruptedException e) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
