package io.spongepool.core.common;

import io.spongepool.core.port.Scheduler;
import java.util.function.BooleanSupplier;

/** Runs the state machines' periodic work, less often on an idle node, and advances the clock that excludes pauses. */
public final class Ticker {
    private static final long MAX_TICK_GAP_NANOS = Durations.SECOND;

    /** Covers the frequent reports after a start, and the deletes and rate updates after the last session. */
    private static final long IDLE_DELAY_NANOS = 10 * Durations.SECOND;

    private final Scheduler scheduler;
    private final long idleIntervalNanos;
    private BooleanSupplier tickHandler = () -> false;
    private long lastTickNanos;
    private long runningNanos;
    private long lastActiveNanos;
    private boolean idle;

    /** Identifies the only valid timer, since a timer cannot be cancelled. */
    private long timerSequence;

    public Ticker(Scheduler scheduler, long reportIntervalNanos) {
        this.scheduler = scheduler;
        this.idleIntervalNanos = Math.max(NodeContext.TICK_NANOS, Math.min(reportIntervalNanos, MAX_TICK_GAP_NANOS));
        this.lastTickNanos = scheduler.getNanos();
    }

    /** {@code handler} runs one tick, and returns whether the node has a session or a lease. */
    public void start(BooleanSupplier handler) {
        tickHandler = handler;
        scheduleTick(0);
    }

    /** Returns an idle node to the interval {@link NodeContext#TICK_NANOS}. */
    public void markActive() {
        if (idle) {
            idle = false;
            // Otherwise the next tick would charge the idle interval to timeouts that start now.
            advanceClock();
            scheduleTick(NodeContext.TICK_NANOS);
        }
        lastActiveNanos = runningNanos;
    }

    long getRunningNanos() {
        return runningNanos;
    }

    private void advanceClock() {
        long nowNanos = scheduler.getNanos();
        runningNanos += Math.min(nowNanos - lastTickNanos, MAX_TICK_GAP_NANOS);
        lastTickNanos = nowNanos;
    }

    private void scheduleTick(long delayNanos) {
        long sequence = ++timerSequence;
        scheduler.schedule(delayNanos, () -> {
            if (sequence == timerSequence) {
                runTick();
            }
        });
    }

    private void runTick() {
        idle = false;
        advanceClock();
        if (tickHandler.getAsBoolean()) {
            markActive();
        }
        idle = runningNanos - lastActiveNanos >= IDLE_DELAY_NANOS;
        scheduleTick(idle ? idleIntervalNanos : NodeContext.TICK_NANOS);
    }
}
