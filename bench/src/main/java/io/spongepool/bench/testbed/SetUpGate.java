package io.spongepool.bench.testbed;

import java.io.InterruptedIOException;

/** Orders set-up steps before the final cleanup, which would miss a resource still being created. Thread-safe. */
final class SetUpGate {
    private int activeStepCount;
    private boolean closed;

    synchronized void beginStep() throws InterruptedIOException {
        if (closed) {
            throw new InterruptedIOException("Terminated by a signal");
        }
        activeStepCount++;
    }

    synchronized void endStep() {
        activeStepCount--;
        notifyAll();
    }

    /** Refuses new steps, and blocks until the active ones have ended. */
    synchronized void close() throws InterruptedException {
        closed = true;
        while (activeStepCount > 0) {
            wait();
        }
    }
}
