package io.spongepool.core.common;

import io.spongepool.core.port.Scheduler;

/** Runs an action once after the current task, however often it is requested. */
public final class Trigger {
    private final Scheduler scheduler;
    private final Runnable task;
    private boolean scheduled;

    public Trigger(Scheduler scheduler, Runnable action) {
        this.scheduler = scheduler;
        this.task = () -> {
            scheduled = false;
            action.run();
        };
    }

    public void request() {
        if (!scheduled) {
            scheduled = true;
            scheduler.schedule(0, task);
        }
    }
}
