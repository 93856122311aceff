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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Combines logs into a report, in which each job counts once. Thread-safe. */
public final class ReportBuilder {
    private record CountedJob(JobRow row, JobLog log, String key, List<TaskRow> largestTasks) {}

    private record ParsedLog(CountedJob job, List<TaskRow> tasks, Timeline timeline, List<Warning> warnings) {}

    /** The tasks that are kept for each job and each host, so that the page's filter finds some. */
    private static final int TASKS_PER_GROUP = 10;

    private static final Comparator<TaskRow> LARGEST_FIRST = Comparator.comparingLong(
                    (TaskRow task) -> -task.spill().spilledBytes())
            .thenComparing(TaskRow::jobId)
            .thenComparing(TaskRow::id);

    private final int taskLimit;
    private final GainModel gainModel;
    private final Map<String, TopList<TaskRow>> largestTasksByHost = new HashMap<>();
    private final Predicate<Instant> startFilter;
    private final Map<String, CountedJob> jobsById = new HashMap<>();
    private final TopList<TaskRow> largestTasks;
    private final Timeline timeline = new Timeline();
    private final List<Warning> warnings = new ArrayList<>();

    /** These wait for {@link #build}, because another log may describe the same job more completely. */
    private final List<ParsedLog> partialLogs = new ArrayList<>();

    /** Only jobs whose start time matches {@code startFilter} count. */
    public ReportBuilder(int taskLimit, GainModel gainModel, Predicate<Instant> startFilter) {
        this.gainModel = gainModel;
        this.taskLimit = taskLimit;
        this.startFilter = startFilter;
        this.largestTasks = new TopList<>(taskLimit, LARGEST_FIRST);
    }

    public synchronized void addWarning(Warning warning) {
        warnings.add(warning);
    }

    public void readLog(JobLog log) {
        Map<String, JobSummary> summaries = new HashMap<>();
        Function<String, JobSummary> getSummary =
                key -> summaries.computeIfAbsent(key, unused -> new JobSummary(taskLimit, gainModel));
        LogReader.Result result =
                LogReader.readLog(log, (key, task) -> getSummary.apply(key).addTask(task));
        if (result.jobsByKey().isEmpty()) {
            addWarnings(result.warnings(), "skipped");
        }
        List<Warning> unreportedWarnings = result.warnings();
        for (Map.Entry<String, Job> entry : result.jobsByKey().entrySet()) {
            Job job = entry.getValue();
            if (!startFilter.test(job.start())) {
                continue;
            }
            JobSummary summary = getSummary.apply(entry.getKey());
            List<TaskRow> tasks = summary.createTaskRows(job);
            CountedJob counted = new CountedJob(
                    summary.createJobRow(job, log, tasks),
                    log,
                    entry.getKey(),
                    tasks.stream().limit(TASKS_PER_GROUP).toList());
            addJob(
                    new ParsedLog(counted, tasks, summary.getTimeline(), unreportedWarnings),
                    result.warnings().isEmpty() && log.hasAllFiles());
            unreportedWarnings = List.of();
        }
    }

    private synchronized void addJob(ParsedLog parsed, boolean complete) {
        if (complete) {
            countJob(parsed);
        } else {
            partialLogs.add(parsed);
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
                jobs.stream().map(JobRow::spill).reduce(Spill.NONE, Spill::plus),
                jobs.stream().mapToLong(JobRow::estimatedSavedMillis).sum());
        List<TaskRow> tasks = largestTasks.toSortedList();
        Set<TaskRow> otherTasks = new TreeSet<>(LARGEST_FIRST);
        jobsById.values().forEach(job -> otherTasks.addAll(job.largestTasks));
        largestTasksByHost.values().forEach(hostTasks -> otherTasks.addAll(hostTasks.toSortedList()));
        tasks.forEach(otherTasks::remove);
        return new Report(
                totals,
                timeline.summarize(),
                jobs,
                tasks,
                List.copyOf(otherTasks),
                gainModel,
                warnings.stream()
                        .sorted(Comparator.comparing(Warning::kind).thenComparing(Warning::file))
                        .toList());
    }

    /** Returns the job ids by log and key of the counted jobs that ran during {@code interval}. Call {@link #build} first. */
    public synchronized Map<JobLog, Map<String, String>> findJobIds(Timeline.Interval interval) {
        return jobsById.values().stream()
                .filter(entry -> !entry.row.job().end().isBefore(interval.start())
                        && entry.row.job().start().isBefore(interval.end()))
                .collect(Collectors.groupingBy(
                        CountedJob::log,
                        Collectors.toMap(
                                CountedJob::key, entry -> entry.row.job().id())));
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
            for (TaskRow task : parsed.tasks) {
                largestTasks.add(task);
                largestTasksByHost
                        .computeIfAbsent(task.host(), host -> new TopList<>(TASKS_PER_GROUP, LARGEST_FIRST))
                        .add(task);
            }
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
