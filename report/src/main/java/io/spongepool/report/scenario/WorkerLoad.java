package io.spongepool.report.scenario;

import io.spongepool.report.log.Task;
import io.spongepool.report.summary.TopList;
import java.util.Comparator;
import java.util.List;

/** The spilling tasks of one host in the worst hour: their count and bytes, and the largest of them. */
final class WorkerLoad {
    static final Comparator<JobTask> LARGEST_FIRST = Comparator.comparingLong((JobTask entry) -> -entry.getBytes())
            .thenComparing(JobTask::jobId)
            .thenComparing(entry -> entry.task.id());

    record JobTask(String jobId, Task task) {
        long getBytes() {
            return task.spill().spilledBytes();
        }
    }

    private final String host;
    private final TopList<JobTask> largestTasks;
    private long taskCount;
    private long spilledBytes;

    WorkerLoad(String host, int taskLimit) {
        this.host = host;
        this.largestTasks = new TopList<>(taskLimit, LARGEST_FIRST);
    }

    void addTask(JobTask task) {
        taskCount++;
        spilledBytes += task.getBytes();
        largestTasks.add(task);
    }

    String getHost() {
        return host;
    }

    List<JobTask> getLargestTasks() {
        return largestTasks.toSortedList();
    }

    long getTaskCount() {
        return taskCount;
    }

    long getSpilledBytes() {
        return spilledBytes;
    }
}
