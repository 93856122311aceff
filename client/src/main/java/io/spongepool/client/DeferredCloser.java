package io.spongepool.client;

import io.spongepool.protocol.MessageType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Delivers the closes of sessions whose node was down, on daemon threads that end when they are idle. */
final class DeferredCloser {
    private static final long INTERVAL_SECONDS = 1;

    /** One for each socket, because a close blocks until its timeout while the node is frozen. */
    private static final Map<Path, ScheduledExecutorService> CLOSE_EXECUTORS = new ConcurrentHashMap<>();

    private DeferredCloser() {}

    /** Closes a session once its node is back, which would otherwise keep the files until this process ends. */
    static void closeLater(Path socket, ByteBuffer identity) {
        ScheduledExecutorService executor =
                CLOSE_EXECUTORS.computeIfAbsent(socket, unused -> createExecutor("spongepool-session-close"));
        repeatUntil(executor, () -> {
            try (AdminClient client = AdminClient.open(socket)) {
                client.sendRequest(new Request(MessageType.ATTACH_SESSION, identity));
                client.sendRequest(new Request(MessageType.CLOSE_SESSION));
                return true;
            } catch (IOException e) {
                return !(e instanceof NodeUnavailableException);
            }
        });
    }

    private static void repeatUntil(ScheduledExecutorService executor, BooleanSupplier attempt) {
        Object unused = executor.schedule(
                () -> {
                    if (!attempt.getAsBoolean()) {
                        repeatUntil(executor, attempt);
                    }
                },
                INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    /** Returns an executor with one daemon thread, which ends when it is idle. */
    static ScheduledExecutorService createExecutor(String threadName) {
        ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(1, task -> {
            Thread thread = new Thread(task, threadName);
            thread.setDaemon(true);
            return thread;
        });
        executor.setKeepAliveTime(2 * INTERVAL_SECONDS, TimeUnit.SECONDS);
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
