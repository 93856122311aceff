package io.spongepool.core.common;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Matches replies to requests, and fails requests on a timeout or a disconnect. */
public final class RequestTable {
    /** The timeout of requests without a payload. */
    public static final long CONTROL_TIMEOUT_NANOS = 3 * Durations.SECOND;

    /** The timeout of puts and gets, which can wait for a disk. Hedging reacts much sooner. */
    public static final long DATA_TIMEOUT_NANOS = 15 * Durations.SECOND;

    /** Set in every request id. Releases up to 0.2.0 never set it, and lose the chunks of a holder whose identity changes. */
    public static final long IDENTITY_TRACKING_FLAG = 1L << 62;

    /** Receives the reply and owns its payload, or receives null if there is none. Called exactly once. */
    public interface ReplyHandler {
        void onReply(PeerMessage.@Nullable Reply reply);
    }

    private record Request(
            String address, @Nullable NodeInfo expectedSender, long deadlineNanos, ReplyHandler handler) {}

    private final NodeContext context;
    private final Map<Long, Request> requests = new LinkedHashMap<>();
    private BiConsumer<NodeInfo, NodeInfo> unexpectedSenderListener = (expectedSender, sender) -> {};
    private long nextRequestId;

    public RequestTable(NodeContext context) {
        this.context = context;
        // A reply to the previous process must not match a request of this one.
        this.nextRequestId = context.environment.random().nextLong() >>> 3 | IDENTITY_TRACKING_FLAG;
    }

    /** {@code listener} receives the expected and the actual sender of each reply that is dropped for its sender. */
    public void setUnexpectedSenderListener(BiConsumer<NodeInfo, NodeInfo> listener) {
        unexpectedSenderListener = listener;
    }

    /** Sends a request that only {@code receiver} may answer, not another machine that took over its address. */
    public void send(NodeInfo receiver, LongFunction<PeerMessage> factory, long timeoutNanos, ReplyHandler handler) {
        send(new Request(receiver.address(), receiver, context.getRunningNanos() + timeoutNanos, handler), factory);
    }

    private void send(Request request, LongFunction<PeerMessage> factory) {
        long requestId = nextRequestId++;
        requests.put(requestId, request);
        context.environment.network().send(request.address(), factory.apply(requestId));
    }

    public void sendToSeed(String address, LongFunction<PeerMessage> factory, ReplyHandler handler) {
        send(new Request(address, null, context.getRunningNanos() + CONTROL_TIMEOUT_NANOS, handler), factory);
    }

    public void onReply(NodeInfo sender, PeerMessage.Reply reply) {
        Request request = requests.remove(reply.requestId());
        if (request == null) {
            reply.release();
        } else if (request.expectedSender() == null || sender.equals(request.expectedSender())) {
            request.handler().onReply(reply);
        } else {
            reply.release();
            request.handler().onReply(null);
            unexpectedSenderListener.accept(request.expectedSender(), sender);
        }
    }

    public void failRequestsTo(String address) {
        failRequests(request -> request.address().equals(address));
    }

    public void onTick() {
        failRequests(request -> request.deadlineNanos() < context.getRunningNanos());
    }

    private void failRequests(Predicate<Request> predicate) {
        List<Request> failed = new ArrayList<>();
        requests.values().removeIf(request -> predicate.test(request) && failed.add(request));
        failed.forEach(request -> request.handler().onReply(null));
    }
}
