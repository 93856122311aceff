package io.spongepool.client;

import io.spongepool.client.internal.connection.AdminConnection;
import io.spongepool.client.internal.connection.Request;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.WireText;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Queries and controls the local node. Any user may query it. The other methods throw {@link
 * java.nio.file.AccessDeniedException} unless the caller is root, the node's user or a configured administrator.
 *
 * <p>Thread-safe. Each call blocks for one round trip. A client does not reconnect: after a {@link
 * NodeUnavailableException}, open a new one.
 */
public final class AdminClient implements Closeable {
    private final AdminConnection connection;

    private AdminClient(AdminConnection connection) {
        this.connection = connection;
    }

    /**
     * Connects to the node at {@code socket}.
     *
     * @throws NodeUnavailableException at once if no node listens, or after 5 seconds if it does not answer
     */
    public static AdminClient open(Path socket) throws IOException {
        return new AdminClient(AdminConnection.open(socket));
    }

    /** Returns the node's default status report as JSON. */
    public String getStatus() throws IOException {
        return getStatus("");
    }

    /** Returns the status report named {@code view} as JSON. */
    public String getStatus(String view) throws IOException {
        return WireText.decodeText(sendCommand(MessageType.GET_STATUS, WireText.encodeName("view", view), 0));
    }

    /** Limits lent memory and starts evicting the excess. {@link Long#MAX_VALUE} restores the automatic limit. */
    public void setLendLimit(long bytes) throws IOException {
        sendCommand(MessageType.SET_LEND_LIMIT, new byte[0], bytes);
    }

    /** Starts moving all held chunks to other nodes. */
    public void drain() throws IOException {
        connection.sendRequest(new Request(MessageType.DRAIN));
    }

    /** Ends the sessions that were opened with {@code containerId} in {@code CONTAINER_ID}. */
    public void closeContainerSessions(String containerId) throws IOException {
        sendCommand(MessageType.CLOSE_CONTAINER_SESSIONS, WireText.encodeName("containerId", containerId), 0);
    }

    /** Announces that a container is about to use {@code bytes} of the machine's memory. */
    public void reserveMemory(String containerId, long bytes) throws IOException {
        sendCommand(MessageType.RESERVE_MEMORY, WireText.encodeName("containerId", containerId), bytes);
    }

    /**
     * Ends the session, on any node, whose id starts with {@code idPrefix}, and deletes its files.
     *
     * @return a description of the session
     */
    public String endSession(String idPrefix) throws IOException {
        return WireText.decodeText(sendCommand(MessageType.END_SESSION, WireText.encodeName("idPrefix", idPrefix), 0));
    }

    /**
     * Has the trackers forget a node that is down. {@code name} is its host, with or without the port.
     *
     * @return a description of the result
     */
    public String dismissNode(String name) throws IOException {
        return WireText.decodeText(sendCommand(MessageType.DISMISS_NODE, WireText.encodeName("name", name), 0));
    }

    /**
     * Assigns the present and future sessions of a running process and of its descendants to {@code tenant}. The node's
     * {@code tenants.claims} may allow that to other users too, for their own processes.
     */
    public void assignTenant(String tenant, int processId) throws IOException {
        if (processId <= 0) {
            throw new IllegalArgumentException("processId must be positive: " + processId);
        }
        sendCommand(MessageType.ASSIGN_TENANT, WireText.encodeName("tenant", tenant), processId);
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }

    private ByteBuffer sendCommand(MessageType type, byte[] name, long bytes) throws IOException {
        if (bytes < 0) {
            throw new IllegalArgumentException("bytes must not be negative: " + bytes);
        }
        Request request = new Request(type, ByteBuffer.wrap(name));
        request.offset = bytes;
        return connection.sendRequest(request);
    }
}
