package io.spongepool.client;

import static java.util.Objects.requireNonNull;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.ProtocolLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connection's unanswered requests, in order, and the protocol's windows on them. Guarded by the connection's lock. */
final class RequestQueue {
    /** Kept free for the requests that manage the connection. */
    private static final int RESERVED_REQUESTS = 8;

    private final Deque<Request> unsentRequests = new ArrayDeque<>();
    private final Map<Long, Request> sentRequests = new LinkedHashMap<>();
    private long nextRequestId = 1;
    private long unsentTransferBytes;
    private int sentAppendBytes;
    private int sentReadBytes;
    private int sentFrameBytes;

    void addLast(Request request) {
        unsentRequests.addLast(assignId(request));
    }

    /** Queues a request that manages the connection. */
    void addFirst(Request request) {
        unsentRequests.addFirst(assignId(request));
    }

    int getSentCount() {
        return sentRequests.size();
    }

    int getUnsentCount() {
        return unsentRequests.size();
    }

    /** Returns the file bytes of the unsent requests. */
    long getUnsentTransferBytes() {
        return unsentTransferBytes;
    }

    /** Returns an upper bound of the bytes that are in the stream and that the node has not read. */
    int getSentFrameBytes() {
        return sentFrameBytes;
    }

    /** Returns the next request if the windows have room for it. */
    @Nullable
    Request peekSendable() {
        Request request = unsentRequests.peekFirst();
        if (request == null || request.type == MessageType.PING) {
            return request;
        }
        int sentBytes = request.type == MessageType.APPEND ? sentAppendBytes : sentReadBytes;
        return sentRequests.size() < ProtocolLimits.MAX_PENDING_REQUESTS - RESERVED_REQUESTS
                        && sentBytes + request.length <= ProtocolLimits.WINDOW_BYTES
                ? request
                : null;
    }

    /** Records that the next request is sent with {@code header}. */
    void markSent(FrameHeader header) {
        Request request = unsentRequests.removeFirst();
        unsentTransferBytes -= request.length;
        request.sentHeader = header;
        sentRequests.put(request.id, request);
        chargeWindow(request, 1);
    }

    @Nullable
    Request findSent(long requestId) {
        return sentRequests.get(requestId);
    }

    void completeSent(Request request, @Nullable RequestFailure failure) {
        sentRequests.remove(request.id);
        chargeWindow(request, -1);
        completeRequest(request, failure);
    }

    /**
     * Empties the windows of a lost connection. If {@code replay} is set, replayable requests are queued again in their
     * order. The others fail with {@code failure}.
     */
    void resetWindows(boolean replay, RequestFailure failure) {
        List<Request> requests = new ArrayList<>(sentRequests.values());
        requests.addAll(unsentRequests);
        sentRequests.clear();
        unsentRequests.clear();
        unsentTransferBytes = 0;
        sentAppendBytes = 0;
        sentReadBytes = 0;
        sentFrameBytes = 0;
        for (Request request : requests) {
            if (replay && request.isReplayable()) {
                addLast(request);
            } else {
                completeRequest(request, failure);
            }
        }
    }

    private Request assignId(Request request) {
        request.id = nextRequestId++;
        unsentTransferBytes += request.length;
        return request;
    }

    private void chargeWindow(Request request, int sign) {
        sentFrameBytes +=
                sign * (FrameHeader.BYTES + requireNonNull(request.sentHeader).bodyLength());
        if (request.type == MessageType.APPEND) {
            sentAppendBytes += sign * request.length;
        } else {
            sentReadBytes += sign * request.length;
        }
    }

    static void completeRequest(Request request, @Nullable RequestFailure failure) {
        request.failure = failure;
        request.complete = true;
        request.onComplete();
    }
}
