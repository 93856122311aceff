package io.spongepool.bench.report;

import io.spongepool.bench.scenario.Store;
import io.spongepool.node.config.Units;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a report for a terminal. */
public final class ReportTable {
    private static final int MAX_PRINTED_ERRORS = 10;
    private static final String DISK_GROUP_PREFIX = "disk_seeks.";
    private static final String CPU_GROUP_PREFIX = "node_cpu_seconds.";

    /** The measurements that only faults and other jobs produce. */
    private static final Pattern PRINTED_MEASUREMENTS =
            Pattern.compile("disk_(job|late)_[^.]*|(evicted|own_task|reclaim|repair|writer_job)_.*");

    private final StringBuilder text = new StringBuilder();

    private ReportTable() {}

    /** Returns the time table of each variant's run on Spongepool, or of its only run. Sweeps have none. */
    public static String formatTimeTables(Report report) {
        StringBuilder tables = new StringBuilder();
        report.variants()
                .forEach((name, variant) -> variant.stores().forEach((store, run) -> {
                    boolean selected = variant.stores().size() == 1 || store.equals(Store.SPONGEPOOL.toString());
                    if (selected && run.timeTable() != null && run.groups().isEmpty()) {
                        tables.append(new TimeTableText(run, run.timeTable()).formatText(name + " on " + store));
                    }
                }));
        return tables.toString();
    }

    public static String formatReport(Report report) {
        ReportTable table = new ReportTable();
        table.appendLine(
                "%-16s %-12s %9s %9s %7s %9s %12s %11s %8s %8s",
                "variant",
                "store",
                "slowest s",
                "mean s",
                "MiB/s",
                "CPU s/GiB",
                "network/byte",
                "max call ms",
                "speedup",
                "of mean");
        report.variants()
                .forEach((name, variant) ->
                        variant.stores().forEach((store, run) -> table.appendRun(name, variant, store, run)));
        report.variants().forEach(table::appendSweep);
        if (report.variants().size() > 1 && report.worstTaskSpeedup() != null) {
            table.appendLine("Worst task of all variants: %s", formatRatio(report.worstTaskSpeedup()));
        }
        report.unenforcedLimits().forEach(limit -> table.appendLine("Not enforced: %s", limit));
        return table.text.toString() + report.errors() + " errors, " + report.mismatches() + " mismatches";
    }

    private void appendRun(String variantName, Report.Variant variant, String store, RunSummary run) {
        boolean spongepool = store.equals(Store.SPONGEPOOL.toString());
        appendLine(
                "%-16s %-12s %9.3f %9.3f %7.0f %9.2f %12.2f %11.0f %8s %8s",
                variantName,
                store,
                run.spillSeconds(),
                run.meanSpillSeconds(),
                run.mebibytesPerSecond(),
                run.cpuSecondsPerGibibyte(),
                run.networkBytesPerSpilledByte(),
                run.callMillis().getOrDefault("p100", 0.0),
                formatRatio(spongepool ? variant.speedup() : null),
                formatRatio(spongepool ? variant.meanSpeedup() : null));
        if (spongepool) {
            appendPlacement(run);
            appendCpuTime(run);
        }
        Report.TaskComparison worst = variant.worstTask();
        if (spongepool && worst != null && run.tasks().size() > 1) {
            appendLine(
                    "  worst task: %s, %s, %.2f s against %.2f s, %s",
                    worst.name(),
                    Units.formatSize(worst.bytes()),
                    worst.spongepoolSeconds(),
                    worst.baselineSeconds(),
                    formatRatio(worst.getSpeedup()));
        }
        appendMeasurements(run.measurements());
        run.errors().stream().limit(MAX_PRINTED_ERRORS).forEach(error -> appendLine("  error: %s", error));
    }

    private void appendSweep(String variantName, Report.Variant variant) {
        Map<String, GroupSummary> firstGroups =
                variant.stores().values().iterator().next().groups();
        if (!firstGroups.isEmpty()) {
            appendLine(
                    "%n%-28s %-12s %11s %9s %12s %8s",
                    variantName, "store", "spill ms", "CPU s/GiB", "fetched/byte", "speedup");
        }
        firstGroups.forEach((group, first) -> variant.stores().forEach((store, run) -> {
            GroupSummary summary = run.groups().get(group);
            if (summary != null) {
                boolean compared = variant.speedup() != null && !summary.equals(first);
                appendLine(
                        "%-28s %-12s %11.1f %9.2f %12.2f %8s",
                        group,
                        store,
                        1e3 * summary.spillSeconds(),
                        summary.cpuSecondsPerGibibyte(),
                        summary.fetchedBytesPerSpilledByte(),
                        formatRatio(compared ? RunSummary.divide(first.spillSeconds(), summary.spillSeconds()) : null));
            }
        }));
    }

    private void appendPlacement(RunSummary run) {
        appendLine(
                "  placed: %s; at most %s lent",
                run.tierBytes().entrySet().stream()
                        .map(tier -> tier.getKey().replace('_', ' ') + " " + Units.formatSize(tier.getValue()))
                        .collect(Collectors.joining(", ")),
                formatBytes(run.measurements(), "peak_lent_bytes"));
    }

    private void appendCpuTime(RunSummary run) {
        double gibibytes =
                (double) run.tasks().stream().mapToLong(RunSummary.Task::bytes).sum() / (1 << 30);
        double taskSeconds = run.cpuSecondsPerGibibyte();
        StringBuilder groups = new StringBuilder();
        for (Map.Entry<String, Double> entry : run.measurements().entrySet()) {
            if (entry.getKey().startsWith(CPU_GROUP_PREFIX)) {
                double seconds = RunSummary.divide(entry.getValue(), gibibytes);
                taskSeconds -= seconds;
                groups.append(String.format(
                        Locale.ROOT,
                        ", nodes of %s %.2f",
                        entry.getKey().substring(CPU_GROUP_PREFIX.length()),
                        seconds));
            }
        }
        appendLine("  CPU s/GiB: tasks %.2f%s", taskSeconds, groups);
    }

    private void appendMeasurements(Map<String, Double> measurements) {
        measurements.forEach((key, value) -> {
            if (PRINTED_MEASUREMENTS.matcher(key).matches()) {
                appendLine(
                        "  %s: %s",
                        key,
                        key.endsWith("_bytes")
                                ? formatBytes(measurements, key)
                                : String.format(Locale.ROOT, "%.3f", value));
            } else if (key.startsWith(DISK_GROUP_PREFIX) && value > 0) {
                String group = key.substring(DISK_GROUP_PREFIX.length());
                appendLine(
                        "  disks of %s: wrote %s, read %s, %.0f seeks, busy for %.1f s",
                        group,
                        formatBytes(measurements, "disk_written_bytes." + group),
                        formatBytes(measurements, "disk_read_bytes." + group),
                        value,
                        measurements.getOrDefault("disk_busy_seconds." + group, 0.0));
            }
        });
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
    private void appendLine(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments).stripTrailing())
                .append('\n');
    }

    private static String formatBytes(Map<String, Double> measurements, String key) {
        return Units.formatSize(measurements.getOrDefault(key, 0.0).longValue());
    }

    private static String formatRatio(@Nullable Double ratio) {
        return ratio == null ? "" : String.format(Locale.ROOT, "%.2fx", ratio);
    }
}
