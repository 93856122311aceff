package io.spongepool.client.internal.connection;

import static io.spongepool.client.internal.jvm.ClassInitializer.initializeClass;
import static java.util.Objects.requireNonNull;

import io.spongepool.client.NodeUnavailableException;
import io.spongepool.client.internal.jvm.DirectMemory;
import io.spongepool.client.internal.jvm.FileDescriptors;
import io.spongepool.client.internal.jvm.HeapSafeCondition;
import io.spongepool.client.internal.jvm.ReservedThread;
import io.spongepool.protocol.Buffers;
import io.spongepool.protocol.ErrorCode;
import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.TicketOffer;
import io.spongepool.protocol.TierBytes;
import io.spongepool.protocol.WaitCause;
import io.spongepool.protocol.WaitReport;
import io.spongepool.protocol.WaitTimes;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Pipelined requests to a node, across its restarts. One daemon thread connects and receives, and another sends. Hold
 * {@link #lock} for every call unless it says otherwise. Methods named {@code await...} and {@code send...} may release
 * it; they ignore interrupts and preserve the interrupt status.
 *
 * <p>A <i>local failure</i> is an Error or a shortage in this JVM. It costs a session at most the current transport, and
 * the calls that have waited until the timeout.
 */
public final class NodeConnection implements Runnable {
    /** How long a node may be silent before the first reply. */
    public static final int OPEN_TIMEOUT_MILLIS = 5_000;

    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The JDK opens descriptors when it initializes its channel classes, and a failure disables those for the task too. */
    private static final int FIRST_DESCRIPTOR_COUNT = 4;

    /** Each failed allocation costs a full garbage collection. */
    private static final long MAX_IDLE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** Requests that no caller waits for are sent together, which saves system calls and wake-ups of the node. */
    private static final int BATCH_BYTES = 256 << 10;

    private static final int BATCH_REQUESTS = 64;
    private static final int MIN_DEFERRED_REPLIES = 2;
    private static final long DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The session that the connection serves. Its methods run with the lock held, unless they say otherwise. */
    public interface Listener {
        /** Discards the state of the lost transport. Idempotent. */
        void onDisconnect();

        /** Returns the request to send first on the next transport. */
        Request createAttachRequest();

        /** Runs about once a second while the node is connected. */
        void onTick();
    }

    public final ReentrantLock lock;
    public final Path socket;
    public final WaitLedger waits = new WaitLedger();

    private final HeapSafeCondition progress;
    private final HeapSafeCondition receiverWakeup;
    private final RequestQueue requests = new RequestQueue();
    private final ConnectionResources resources;
    private volatile @Nullable RequestFailure failure;
    private @Nullable Transport transport;
    private @Nullable FrameSender sender;
    private @Nullable Listener listener;
    private @Nullable Runnable terminationHandler;
    private @Nullable Request ping;
    private int timeoutMillis = OPEN_TIMEOUT_MILLIS;
    private volatile int version;
    private int lossCount;
    private int waiterCount;
    private boolean sentRequests;
    private boolean rejected;

    /** The last local failure, until a caller's request has been answered or none is pending. */
    private @Nullable Throwable localFailure;

    /** How often the timeout has expired after a local failure, and the failure at the last time. */
    private int localTimeoutCount;

    private @Nullable Throwable localTimeoutCause;

    /** Whether the current transport has delivered a reply, and whether a caller has waited for it. */
    private boolean answered;

    private boolean awaited;
    private boolean reconnectingSlowly;
    private boolean deferring;
    private long silentNanos;
    private long lastWakeupNanos;
    private int awaitedRequestCount;

    public NodeConnection(Path socket, ReentrantLock lock, ConnectionResources resources) {
        this.socket = socket;
        this.lock = lock;
        this.resources = resources;
        progress = new HeapSafeCondition(lock);
        receiverWakeup = new HeapSafeCondition(lock);
        initializeConnectionClasses();
    }

    /** Initializes the classes with static state that a connection may need at any later time. */
    private static void initializeConnectionClasses() {
        initializeClass(ErrorCode.class);
        initializeClass(MessageType.class);
        initializeClass(GrantRequest.class);
        initializeClass(TicketOffer.class);
        initializeClass(TierBytes.class);
        initializeClass(WaitTimes.class);
        initializeClass(WaitReport.class);
        initializeClass(Request.class);
        initializeClass(RequestFailure.class);
        initializeClass(DeferredCloser.class);
        initializeClass(DirectMemory.class);
    }

    /**
     * Takes ownership of the reserved resources and starts connecting. A failure is reported to the first request.
     *
     * @param handler runs without the lock when the connection has ended and all its requests are complete, and again if
     *     it throws an Error
     */
    public void start(@Nullable Runnable handler) {
        terminationHandler = handler;
        resources.receivingThread.execute(this);
        resources.receivingThread.unpark();
    }

    public void setTimeoutMillis(int timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    /** Makes the connection survive the loss of its transport. */
    public void enableReattachment(Listener sessionListener) {
        listener = sessionListener;
    }

    /** Returns the protocol version, or 0 while the node is not connected. */
    public int getVersion() {
        return version;
    }

    /** Returns the number of lost transports and failed attempts to connect. */
    public int getLossCount() {
        return lossCount;
    }

    /** Returns whether a node may have received requests. */
    public boolean hasSentRequests() {
        return sentRequests;
    }

    /** Returns whether the connection has ended because the node has not opened its session or no longer has it. */
    public boolean isRejected() {
        return rejected;
    }

    /** Needs no lock. */
    public boolean isUsable() {
        return failure == null;
    }

    /** Needs no lock. */
    public void checkUsable() throws IOException {
        RequestFailure cause = failure;
        if (cause != null) {
            throw cause.toException();
        }
    }

    /** Queues {@code request}, or fails it if the connection has ended. Follow it with a send or a wait. */
    public void submitRequest(Request request) {
        if (failure == null) {
            requests.addLast(request);
        } else {
            RequestQueue.completeRequest(request, failure);
        }
    }

    /** Queues a request that manages the connection ahead of the unsent ones, which may wait for their window. */
    public void submitUrgentRequest(Request request) {
        requests.addFirst(request);
        scheduleSend();
    }

    /** Sends the queued requests now if they fill a batch, and otherwise within a millisecond. */
    public void sendBatch() {
        if (sender != null
                && (requests.getUnsentCount() >= BATCH_REQUESTS || requests.getUnsentTransferBytes() >= BATCH_BYTES)) {
            sender.sendNow();
        } else {
            scheduleSend();
        }
    }

    public void sendNow() {
        if (sender != null) {
            sender.sendNow();
        }
    }

    /** Has the queued requests sent within a millisecond, and keeps the lock. */
    public void scheduleSend() {
        if (sender != null) {
            sender.sendSoon();
        }
    }

    /** Sends {@code request} and returns the body of its reply. */
    public ByteBuffer awaitReply(Request request) throws IOException {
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
    public void awaitProgress() throws IOException {
        awaitProgress(PING_NANOS);
    }

    /** Like {@link #awaitProgress()}, but the wait has the causes of {@code request} and not those of an earlier reply. */
    public void awaitProgressOf(Request request) throws IOException {
        request.awaited = true;
        awaitedRequestCount++;
        try {
            awaitProgress();
        } finally {
            awaitedRequestCount--;
        }
    }

    public void awaitProgress(long maxNanos) throws IOException {
        checkUsable();
        awaitEvent(maxNanos);
    }

    /** Wakes the waiting callers, and sends what the windows now have room for. */
    public void signalProgress() {
        progress.signalAll();
        if (sender != null) {
            sender.onWindowChanged();
        }
    }

    /** Fails all pending and later requests with {@code cause}, and closes the descriptors. Idempotent; never throws. */
    public void terminate(RequestFailure cause) {
        if (failure == null) {
            failure = cause;
            closeTransport();
            progress.signalAll();
            receiverWakeup.signalAll();
        }
    }

    void recordLocalFailure(Throwable cause) {
        localFailure = cause;
    }

    /** Waits, without the lock, until a terminated connection's threads have released their buffers. */
    public void awaitTermination() {
        resources.receivingThread.awaitTermination(OPEN_TIMEOUT_MILLIS);
    }

    @Override
    public void run() {
        lock.lock();
        try {
            for (int attemptCount = 0; failure == null; attemptCount++) {
                serveTransport();
                attemptCount = answered ? 0 : attemptCount;
                answered = false;
                if (failure == null) {
                    version = 0;
                    lossCount++;
                    resetRequests(true, RequestFailure.CONNECTION_LOST);
                    awaitReconnection(attemptCount);
                }
            }
            resetRequests(false, requireNonNull(failure));
        } finally {
            lock.unlock();
        }
        resources.release();
        while (!tryReportTermination()) {
            ReservedThread.pauseThread(ReservedThread.RETRY_NANOS);
        }
    }

    /** Repeatable after an OutOfMemoryError, since it allocates before it changes any state. */
    void onReply(FrameHeader header, @Nullable Request request, ByteBuffer body) throws ProtocolException {
        RequestFailure error = header.type() == MessageType.ERROR
                ? new RequestFailure(ErrorCode.fromCode(header.flags()), WireText.decodeText(body))
                : null;
        if (request == null && error != null && error.code == ErrorCode.NO_SPACE && listener != null) {
            // The node has no connection to spare now. The session is intact.
            closeTransport();
        } else if (error != null
                && (request == null || request.attachesSession() || error.code == ErrorCode.UNKNOWN_SESSION)) {
            rejected = error.code == ErrorCode.UNKNOWN_SESSION || request != null || listener == null;
            terminate(error);
        } else if (request != null) {
            if (error != null) {
                request.prepareFailure();
            }
            if (isNodeUnavailable() || (request.attachesSession() && lossCount > 0)) {
                waits.chargePendingTime(WaitCause.FAULT);
            } else if (explainsWait(request)) {
                waits.chargeToReply(header);
            }
            request.replyBody = body;
            requests.completeSent(request, error);
            localFailure = !request.managesConnection() || requests.isEmpty() ? null : localFailure;
            // A node that accepts the session and then drops each replay must still reach the timeout.
            if (request.type != MessageType.ATTACH_SESSION) {
                resetSilence();
            }
        } else if (header.requestId() == 0) {
            resetSilence();
        } else {
            throw new ProtocolException("Received a reply to unknown request " + header.requestId());
        }
    }

    void onTick() {
        try {
            if (listener != null) {
                listener.onTick();
            }
            checkNodeReplaced();
        } catch (OutOfMemoryError e) {
            // The next tick does the work.
        }
    }

    /** Connects, and returns when the transport is lost and no thread uses it. Never throws. */
    private void serveTransport() {
        Throwable loss = null;
        try {
            Transport current = new Transport();
            transport = current;
            if (listener != null && lossCount > 0) {
                requests.addFirst(listener.createAttachRequest());
            }
            lock.unlock();
            try {
                receiveReplies(connectTransport(current));
            } finally {
                lock.lock();
            }
        } catch (IOException e) {
            loss = listener == null || e instanceof ProtocolException ? e : null;
            rejected |= e instanceof ProtocolException && version == 0 && lossCount == 0;
        } catch (RuntimeException | Error e) {
            localFailure = e;
            loss = listener == null ? e : null;
        }
        closeTransport();
        if (sender != null) {
            sender.stop();
            lock.unlock();
            try {
                resources.sendingThread.awaitIdle();
            } finally {
                lock.lock();
            }
            sender = null;
        }
        if (loss != null) {
            terminateAfterLoss(loss);
        }
    }

    /** Connects and starts sending. Call it without the lock. */
    private FrameReceiver connectTransport(Transport current) throws IOException {
        Thread.interrupted(); // The thread is private, and the status would close the transport.
        checkDescriptors();
        ByteBuffer frames = resources.reserveFrameBuffer();
        int halfBytes = frames.capacity() / 2;
        ByteBuffer input = Buffers.sliceRange(frames, 0, halfBytes);
        FrameSender newSender =
                new FrameSender(this, requests, current, Buffers.sliceRange(frames, halfBytes, halfBytes));
        current.connect(socket, input);
        FrameReceiver receiver = new FrameReceiver(this, requests, current.getInput(), input);
        newSender.sendPreamble();
        lock.lock();
        try {
            sender = newSender;
            sentRequests = true;
            resources.sendingThread.execute(newSender);
            newSender.sendNow();
        } finally {
            lock.unlock();
        }
        return receiver;
    }

    /** Call it without the lock. */
    private void checkDescriptors() throws IOException {
        try {
            FileDescriptors.checkAvailable(sentRequests ? PipeHandshake.DESCRIPTOR_COUNT : FIRST_DESCRIPTOR_COUNT);
        } catch (IOException e) {
            recordLocalFailureWithLock(e);
            throw e;
        }
    }

    private void receiveReplies(FrameReceiver receiver) throws IOException {
        version = receiver.receivePreamble();
        while (failure == null) {
            try {
                if (!receiver.receiveReplies()) {
                    deferReceiving();
                }
            } catch (OutOfMemoryError e) {
                // The transport is kept if possible: a node that cannot see this process ends a detached session.
                if (!receiver.isResumable()) {
                    throw e;
                }
                recordLocalFailureWithLock(e);
                ReservedThread.pauseThread(ReservedThread.RETRY_NANOS);
            }
        }
    }

    /** Lets the short replies of a deep pipeline accumulate while no caller waits, so that they share a wake-up. */
    private void deferReceiving() {
        lock.lock();
        try {
            if (waiterCount == 0 && requests.getSentCount() >= MIN_DEFERRED_REPLIES) {
                deferring = true;
                receiverWakeup.awaitSignal(DEFERRAL_NANOS);
            }
        } finally {
            deferring = false;
            lock.unlock();
        }
    }

    /** Discards the state of the lost transport, and repeats that until it has succeeded. */
    private void resetRequests(boolean replay, RequestFailure cause) {
        while (true) {
            try {
                if (listener != null) {
                    listener.onDisconnect();
                }
                requests.resetWindows(replay, cause);
                progress.signalAll();
                return;
            } catch (Error e) {
                localFailure = e;
                receiverWakeup.awaitSignal(ReservedThread.RETRY_NANOS);
            }
        }
    }

    private void awaitReconnection(int attemptCount) {
        reconnectingSlowly = attemptCount > 0 && !awaited;
        awaited = waiterCount > 0;
        // Before its first transport, the node has no session that a longer pause could cost.
        long slowNanos = localFailure instanceof Error && !sentRequests
                ? Math.min(MAX_IDLE_RETRY_NANOS, attemptCount * PING_NANOS)
                : PING_NANOS;
        // An idle session also reattaches, because a node that cannot see this process would end it.
        if (failure == null) {
            receiverWakeup.awaitSignal(
                    attemptCount == 0 ? RECONNECT_NANOS / 50 : reconnectingSlowly ? slowNanos : RECONNECT_NANOS);
        }
    }

    private boolean tryReportTermination() {
        try {
            if (terminationHandler != null) {
                terminationHandler.run();
            }
            return true;
        } catch (Error e) {
            return false;
        }
    }

    /** A writer waits for its oldest append, and a reader that lacks a buffer for any read. */
    private boolean explainsWait(Request request) {
        return request.awaited
                || (awaitedRequestCount == 0
                        && (request.type == MessageType.APPEND
                                || (request.type == MessageType.READ && !requests.hasSentAppends())));
    }

    private void awaitEvent(long maxNanos) throws NodeUnavailableException {
        long startNanos = System.nanoTime();
        waits.startWait(startNanos);
        try {
            sendOrWait(startNanos, maxNanos);
        } finally {
            waits.finishWait(System.nanoTime());
            if (isNodeUnavailable()) {
                waits.chargePendingTime(WaitCause.FAULT);
            } else if (!requests.hasTransfers() && silentNanos < PING_NANOS / 10) {
                // A longer silence stays pending, because it may be the start of a fault.
                waits.chargePendingTime(WaitCause.NODE_CPU);
            }
        }
    }

    /** After twice {@link #PING_NANOS} of silence, a ping has gone unanswered. */
    private boolean isNodeUnavailable() {
        return silentNanos >= 2 * PING_NANOS
                || (version == 0 && lossCount > 0)
                || (failure != null && !RequestFailure.SESSION_CLOSED.equals(failure));
    }

    private void sendOrWait(long startNanos, long maxNanos) throws NodeUnavailableException {
        int startTimeoutCount = localTimeoutCount;
        if (waiterCount == 0) {
            lastWakeupNanos = startNanos;
        }
        if (sender == null || !sender.sendNow()) {
            if (deferring || (sender == null && reconnectingSlowly)) {
                reconnectingSlowly = false;
                receiverWakeup.signalAll();
            }
            waiterCount++;
            awaited = true;
            try {
                if (progress.awaitSignal(maxNanos)) {
                    Thread.currentThread().interrupt();
                }
            } finally {
                waiterCount--;
            }
            checkSilence();
        }

        if (localTimeoutCount != startTimeoutCount) {
            throw new NodeUnavailableException("This process could not use its connection to the Spongepool node at "
                    + socket + " for " + timeoutMillis + " ms, but the session is intact: " + localTimeoutCause);
        }
    }

    /** Back-pressure can delay a reply for any time, so a ping distinguishes a busy node from a frozen one. */
    private void checkSilence() {
        long nowNanos = System.nanoTime();
        // A pause of this process must not count as silence of the node.
        silentNanos += Math.min(nowNanos - lastWakeupNanos, PING_NANOS);
        lastWakeupNanos = nowNanos;
        if (silentNanos >= PING_NANOS) {
            checkNodeReplaced();
        }
        boolean timedOut = TimeUnit.NANOSECONDS.toMillis(silentNanos) >= timeoutMillis;
        if (timedOut && localFailure != null && listener != null) {
            // The silence is no evidence against the node.
            localTimeoutCount++;
            localTimeoutCause = localFailure;
            localFailure = null;
            silentNanos = 0;
            progress.signalAll();
        } else if (timedOut) {
            terminate(createUnavailableFailure("no reply for " + timeoutMillis + " ms"));
        } else if (silentNanos >= PING_NANOS && sender != null && listener != null && (ping == null || ping.complete)) {
            ping = new Request(MessageType.PING);
            requests.addFirst(ping);
            scheduleSend();
        }
    }

    /** Only a session can repeat its requests on another transport. */
    private void checkNodeReplaced() {
        if (transport != null && listener != null) {
            transport.closeIfNodeReplaced();
        }
    }

    /** A local failure that recurs in each replay must reach the timeout, although the node answers pings. */
    private void resetSilence() {
        if (localFailure == null) {
            silentNanos = 0;
            lastWakeupNanos = System.nanoTime();
            answered = true;
        }
    }

    private void closeTransport() {
        if (transport != null) {
            transport.close();
        }
    }

    private void recordLocalFailureWithLock(Throwable cause) {
        lock.lock();
        try {
            localFailure = cause;
        } finally {
            lock.unlock();
        }
    }

    private void terminateAfterLoss(Throwable loss) {
        try {
            boolean hasReason = loss instanceof IOException && loss.getMessage() != null;
            terminate(createUnavailableFailure(hasReason ? requireNonNull(loss.getMessage()) : loss.toString()));
        } catch (OutOfMemoryError e) {
            terminate(RequestFailure.CONNECTION_LOST);
        }
    }

    private RequestFailure createUnavailableFailure(String reason) {
        return new RequestFailure(null, "The Spongepool node at " + socket + " is unavailable: " + reason);
    }
}
