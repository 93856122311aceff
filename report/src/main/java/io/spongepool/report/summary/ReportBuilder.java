package io.spongepool.report.summary;

import io.spongepool.report.log.Job;
import io.spongepool.report.log.JobLog;
import io.spongepool.report.log.LogReader;
import io.spongepool.report.log.Spill;
import io.spongepool.report.log.Warning;
import io.spongepool.report.summary.Report.JobRow;
import io.spongepool.report.summary.Report.TaskRow;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Combines logs into a report, in which each job counts once. Thread-safe. */
public final class ReportBuilder {
    private record CountedJob(JobRow row, JobLog log) {}

    private record ParsedLog(CountedJob job, List<TaskRow> tasks, Timeline timeline, List<Warning> warnings) {}

    private final int taskLimit;
    private final Predicate<Instant> startFilter;
    private final Map<String, CountedJob> jobsById = new HashMap<>();
    private final TopList<TaskRow> largestTasks;
    private final Timeline timeline = new Timeline();
    private final List<Warning> warnings = new ArrayList<>();

    /** These wait for {@link #build}, because another log may describe the same job more completely. */
    private final List<ParsedLog> partialLogs = new ArrayList<>();

    /** Only jobs whose start time matches {@code startFilter} count. */
    public ReportBuilder(int taskLimit, Predicate<Instant> startFilter) {
        this.taskLimit = taskLimit;
        this.startFilter = startFilter;
        this.largestTasks = new TopList<>(
                taskLimit,
                Comparator.comparingLong((TaskRow task) -> -task.spill().spilledBytes())
                        .thenComparing(TaskRow::jobId)
                        .thenComparing(TaskRow::id));
    }

    public synchronized void addWarning(Warning warning) {
        warnings.add(warning);
    }

    public void readLog(JobLog log) {
        JobSummary summary = new JobSummary(taskLimit);
        LogReader.Result result = LogReader.readLog(log, summary::addTask);
        Job job = result.job();
        if (job != null && !startFilter.test(job.start())) {
            return;
        }
        if (job == null) {
            addWarnings(result.warnings(), "skipped");
            return;
        }
        List<TaskRow> tasks = summary.createTaskRows(job);
        ParsedLog parsed = new ParsedLog(
                new CountedJob(summary.createJobRow(job, log, tasks), log),
                tasks,
                summary.getTimeline(),
                result.warnings());
        synchronized (this) {
            if (result.warnings().isEmpty() && log.hasAllFiles()) {
                countJob(parsed);
            } else {
                partialLogs.add(parsed);
            }
        }
    }

    public synchronized Report build() {
        partialLogs.sort(Comparator.comparingLong((ParsedLog parsed) -> -parsed.job.row.taskCount())
                .thenComparing(parsed -> parsed.job.row.file()));
        partialLogs.forEach(this::countJob);
        partialLogs.clear();
        List<JobRow> jobs = jobsById.values().stream()
                .map(CountedJob::row)
                .sorted(Comparator.comparingLong((JobRow row) -> -row.spill().spilledBytes())
                        .thenComparing(row -> row.job().id()))
                .toList();
        Report.Totals totals = new Report.Totals(
                jobs.size(),
                jobs.stream().filter(row -> row.spillingTaskCount() > 0).count(),
                jobs.stream().filter(row -> row.spill().spongepool() != null).count(),
                jobs.stream().mapToLong(JobRow::taskCount).sum(),
                jobs.stream().mapToLong(JobRow::spillingTaskCount).sum(),
                jobs.stream().map(JobRow::spill).reduce(Spill.NONE, Spill::plus));
        return new Report(
                totals,
                timeline.summarize(),
                jobs,
                largestTasks.toSortedList(),
                warnings.stream()
                        .sorted(Comparator.comparing(Warning::kind).thenComparing(Warning::file))
                        .toList());
    }

    /** Returns the job ids by log of the counted jobs that ran during {@code interval}. Call {@link #build} first. */
    public synchronized Map<JobLog, String> findJobIds(Timeline.Interval interval) {
        return jobsById.values().stream()
                .filter(entry -> !entry.row.job().end().isBefore(interval.start())
                        && entry.row.job().start().isBefore(interval.end()))
                .collect(Collectors.toMap(
                        CountedJob::log, entry -> entry.row.job().id()));
    }

    private void addWarnings(List<Warning> logWarnings, String consequence) {
        logWarnings.forEach(warning ->
                addWarning(new Warning(warning.file(), warning.kind(), warning.message() + "; " + consequence)));
    }

    private void countJob(ParsedLog parsed) {
        JobRow row = parsed.job.row;
        CountedJob previous = jobsById.putIfAbsent(row.job().id(), parsed.job);
        if (previous == null) {
            timeline.addAll(parsed.timeline);
            parsed.tasks.forEach(largestTasks::add);
            addWarnings(parsed.warnings, "its readable tasks are counted");
        } else {
            addWarnings(parsed.warnings, "skipped");
            warnings.add(new Warning(
                    row.file(),
                    Warning.Kind.DUPLICATE,
                    "describes the same job as " + previous.row.file() + "; skipped"));
        }
    }
}
