package io.spongepool.report.log;

import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the events of one job, and passes its tasks on. */
final class JobRecorder {
    private final Consumer<Task> taskConsumer;
    private @Nullable Job startedJob;
    private Job.Status status = Job.Status.INCOMPLETE;
    private long endMillis;

    JobRecorder(Consumer<Task> taskConsumer) {
        this.taskConsumer = taskConsumer;
    }

    /** Returns null if the job's start event has not been parsed. */
    @Nullable
    Job getJob() {
        return startedJob == null
                ? null
                : new Job(
                        startedJob.id(),
                        startedJob.name(),
                        startedJob.user(),
                        startedJob.engine(),
                        status,
                        startedJob.start(),
                        Instant.ofEpochMilli(
                                Math.max(endMillis, startedJob.start().toEpochMilli())));
    }

    void recordStart(Job.Engine engine, String id, String name, String user, long millis) {
        Instant start = Instant.ofEpochMilli(Task.checkTime(millis));
        startedJob = new Job(id, name, user, engine, status, start, start);
    }

    void recordTask(Task task) {
        endMillis = Math.max(endMillis, task.endMillis());
        taskConsumer.accept(task);
    }

    void recordEnd(Job.Status finalStatus, long millis) {
        endMillis = Math.max(endMillis, Task.checkTime(millis));
        status = finalStatus;
    }
}
