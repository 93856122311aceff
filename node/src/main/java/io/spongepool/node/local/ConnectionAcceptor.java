package io.spongepool.node.local;

import io.netty.channel.IoEventLoopGroup;
import io.spongepool.core.api.SpillService;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts connections, within limits that keep one process or user from taking all of them. Thread-safe. */
final class ConnectionAcceptor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionAcceptor.class);

    /** Beyond each limit on sessions, for status requests and reattachments. */
    private static final int SPARE_CONNECTIONS = 256;

    /** A refused connection stays open until its client has read why. Beyond this count, it is closed at once. */
    private static final int MAX_REFUSED_CONNECTIONS = 256;

    private final IoEventLoopGroup eventLoops;
    private final ServerContext context;
    private final Map<Integer, Integer> countsByUser = new HashMap<>();
    private final Map<Long, Integer> countsByProcess = new HashMap<>();
    private int connectionCount;
    private int refusedCount;

    ConnectionAcceptor(IoEventLoopGroup eventLoops, ServerContext context) {
        this.eventLoops = eventLoops;
        this.context = context;
    }

    synchronized int getConnectionCount() {
        return connectionCount;
    }

    /** Takes ownership of {@code endpoint}. See {@link ClientConnection} for {@code handshakeCleaner}. */
    synchronized void acceptConnection(ClientStream.Endpoint endpoint, ClientIdentity client, Runnable handshakeCleaner)
            throws IOException {
        String refusal = findRefusal(client);
        if (refusal != null && refusedCount >= MAX_REFUSED_CONNECTIONS) {
            handshakeCleaner.run();
            endpoint.input().close();
            endpoint.output().close();
            return;
        }
        if (refusal != null) {
            LOGGER.warn("Refused {}: {}", client, refusal);
        }
        countConnection(client, refusal != null, 1);
        new ClientConnection(
                        eventLoops.next(),
                        endpoint,
                        client,
                        context,
                        handshakeCleaner,
                        () -> countConnection(client, refusal != null, -1))
                .start(refusal);
    }

    private @Nullable String findRefusal(ClientIdentity client) {
        // Administrators are exempt, so that tasks cannot prevent a reclaim.
        if (context.adminUserIds().contains(client.userId())) {
            return null;
        }
        String refusal = checkLimit(connectionCount, SpillService.MAX_SESSION_COUNT, "The node");
        if (refusal == null) {
            refusal = checkLimit(
                    countsByUser.getOrDefault(client.userId(), 0),
                    SpillService.MAX_SESSIONS_PER_USER,
                    "User " + Integer.toUnsignedString(client.userId()));
        }
        if (refusal == null && client.processId() != 0) {
            refusal = checkLimit(
                    countsByProcess.getOrDefault(client.processId(), 0),
                    SpillService.MAX_SESSIONS_PER_PROCESS,
                    "Process " + client.processId());
        }
        return refusal;
    }

    private static @Nullable String checkLimit(int count, int maxSessionCount, String subject) {
        int limit = maxSessionCount + SPARE_CONNECTIONS;
        return count < limit ? null : subject + " has reached its limit of " + limit + " connections";
    }

    private synchronized void countConnection(ClientIdentity client, boolean refused, int change) {
        if (refused) {
            refusedCount += change;
        } else {
            connectionCount += change;
            countsByUser.merge(client.userId(), change, ConnectionAcceptor::addCounts);
            countsByProcess.merge(client.processId(), change, ConnectionAcceptor::addCounts);
        }
    }

    /** Returns null for 0, which removes the entry. */
    private static @Nullable Integer addCounts(Integer count, Integer change) {
        return count + change == 0 ? null : count + change;
    }
}
