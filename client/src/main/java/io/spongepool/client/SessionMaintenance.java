package io.spongepool.client;

import io.spongepool.protocol.MessageType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The work that no caller is present to do, on one daemon thread per JVM that exists only while there is some. */
final class SessionMaintenance {
    private static final long INTERVAL_SECONDS = 1;
    private static final ScheduledThreadPoolExecutor EXECUTOR = new ScheduledThreadPoolExecutor(1, task -> {
        Thread thread = new Thread(task, "spongepool-session-maintenance");
        thread.setDaemon(true);
        return thread;
    });

    static {
        EXECUTOR.setKeepAliveTime(2 * INTERVAL_SECONDS, TimeUnit.SECONDS);
        EXECUTOR.allowCoreThreadTimeOut(true);
    }

    private SessionMaintenance() {}

    /** Reattaches an idle session after a restart of a node that cannot see this process and would end the session. */
    static void keepAttached(NodeConnection connection) {
        repeatUntil(() -> {
            connection.lock.lock();
            try {
                connection.pollSocket();
                return !connection.isUsable();
            } finally {
                connection.lock.unlock();
            }
        });
    }

    /** Closes a session once its node is back, which would otherwise keep the files until this process ends. */
    static void closeLater(Path socket, ByteBuffer identity) {
        repeatUntil(() -> {
            try (AdminClient client = AdminClient.open(socket)) {
                client.sendRequest(new Request(MessageType.ATTACH_SESSION, identity));
                client.sendRequest(new Request(MessageType.CLOSE_SESSION));
                return true;
            } catch (IOException e) {
                return !(e instanceof NodeUnavailableException);
            }
        });
    }

    private static void repeatUntil(BooleanSupplier attempt) {
        var unused = EXECUTOR.schedule(
                () -> {
                    if (!attempt.getAsBoolean()) {
                        repeatUntil(attempt);
                    }
                },
                INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }
}
