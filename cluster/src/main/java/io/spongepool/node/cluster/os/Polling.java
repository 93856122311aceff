package io.spongepool.node.cluster.os;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a state change of another process. */
public final class Polling {
    private static final long INTERVAL_MILLIS = 20;

    /** A state that is polled. */
    public interface Condition {
        boolean isMet() throws IOException;
    }

    private Polling() {}

    public static void waitUntil(String description, Duration timeout, Condition condition) throws IOException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IOException("Timed out after " + timeout.toSeconds() + " s waiting until " + description);
            }
            try {
                Thread.sleep(INTERVAL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting until " + description);
            }
        }
    }
}
