package io.spongepool.node.local;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Starts one connection's requests that have a long reply, in order, when the node has memory for that reply. Use it
 * only on the connection's event loop.
 */
final class ReplyAdmission {
    /** The size of a status report is not known in advance. */
    private static final int STATUS_CHARGE_BYTES = 256 << 10;

    private record Entry(int bytes, Runnable start) {}

    private final ClientConnection connection;
    private final MemoryBudget.Account account;
    private final boolean administrator;

    /** The first entry waits for the budget. */
    private final Queue<Entry> entries = new ArrayDeque<>();

    private boolean closed;

    ReplyAdmission(ClientConnection connection, MemoryBudget.Account account, boolean administrator) {
        this.connection = connection;
        this.account = account;
        this.administrator = administrator;
    }

    /** Returns the bytes that {@code request} is charged until the stream has accepted its reply. */
    static int getChargeBytes(FrameHeader request) {
        if (request.type() == MessageType.GET_STATUS) {
            return STATUS_CHARGE_BYTES;
        }
        return request.type() == MessageType.READ && !request.hasFlag(FrameHeader.SHARED) ? request.length() : 0;
    }

    void submitRequest(FrameHeader request, Runnable start) {
        int bytes = getChargeBytes(request);
        if (bytes == 0) {
            start.run();
        } else if (administrator
                && request.type() == MessageType.GET_STATUS
                && entries.isEmpty()
                && account.isEmpty()) {
            // Tasks must not delay a reclaim, even those that run as the administrator's user.
            account.chargeBytes(bytes);
            start.run();
        } else {
            entries.add(new Entry(bytes, start));
            if (entries.size() == 1) {
                startEntries();
            }
        }
    }

    void close() {
        closed = true;
        account.cancelWait();
    }

    private void startEntries() {
        while (!entries.isEmpty()
                && account.acquireBytes(entries.element().bytes(), () -> connection.enqueueTask(this::onGranted))) {
            entries.remove().start().run();
        }
    }

    private void onGranted() {
        Entry entry = entries.remove();
        if (closed) {
            account.releaseBytes(entry.bytes());
        } else {
            entry.start().run();
            startEntries();
        }
    }
}
