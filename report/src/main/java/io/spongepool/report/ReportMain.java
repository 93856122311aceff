package io.spongepool.report;

import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.config.Units;
import io.spongepool.report.log.JobLog;
import io.spongepool.report.log.LogFinder;
import io.spongepool.report.log.LogReader;
import io.spongepool.report.log.Warning;
import io.spongepool.report.output.HtmlFormat;
import io.spongepool.report.output.JsonFormat;
import io.spongepool.report.output.TextFormat;
import io.spongepool.report.scenario.ScenarioBuilder;
import io.spongepool.report.summary.GainModel;
import io.spongepool.report.summary.Report;
import io.spongepool.report.summary.ReportBuilder;
import io.spongepool.report.summary.Timeline;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code spongepool report} command. */
@Command(
        name = "spongepool report",
        description =
                "Summarizes the spills in the logs of MapReduce, Tez and Spark, and estimates the time that Spongepool saves. It needs no cluster.",
        sortOptions = false)
public final class ReportMain implements Callable<Integer> {
    /** The task rows in JSON and HTML, unless {@code --top} is larger. */
    private static final int TASK_LIMIT = 1000;

    private static final int MAX_DEFAULT_THREAD_COUNT = 8;

    @Parameters(arity = "1..*", paramLabel = "PATH", description = "Logs, or directories to search recursively.")
    List<Path> roots = new ArrayList<>();

    @Option(names = "--json", description = "Print one JSON object instead of tables.")
    boolean json;

    @Option(names = "--html", paramLabel = "FILE", description = "Also write a page with charts.")
    @Nullable
    Path htmlFile;

    @Option(
            names = "--scenario",
            paramLabel = "FILE",
            description = "Also write the worst hour for 'spongepool bench'.")
    @Nullable
    Path scenarioFile;

    @Option(
            names = "--scenario-tasks",
            paramLabel = "N",
            description = "Tasks that the scenario replays individually, each in a JVM (default: ${DEFAULT-VALUE}).")
    int scenarioTaskLimit = 48;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Count only jobs that started at or after this time, such as '2026-03-14 20:00'.")
    Instant since = Instant.MIN;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Count only jobs that started before this time.")
    Instant until = Instant.MAX;

    @Option(
            names = "--disk-rate",
            paramLabel = "RATE",
            defaultValue = "150 MiB/s",
            converter = RateConverter.class,
            description = "What a worker's disks give one task (default: ${DEFAULT-VALUE}).")
    long diskRate;

    @Option(
            names = "--link-rate",
            paramLabel = "RATE",
            defaultValue = "10 Gbit/s",
            converter = RateConverter.class,
            description = "A worker's network link (default: ${DEFAULT-VALUE}).")
    long linkRate;

    @Option(
            names = "--page-cache",
            paramLabel = "SIZE",
            defaultValue = "1600 MiB",
            converter = SizeConverter.class,
            description = "How much of a task's spill never waits for a disk (default: ${DEFAULT-VALUE}).")
    long cacheBytes;

    @Option(names = "--top", paramLabel = "N", description = "Rows in each table (default: ${DEFAULT-VALUE}).")
    int rowLimit = 10;

    @Option(names = "--threads", paramLabel = "N", description = "Logs to read at once (default: ${DEFAULT-VALUE}).")
    int threadCount = Math.min(MAX_DEFAULT_THREAD_COUNT, Runtime.getRuntime().availableProcessors());

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    /** Parses a date with an optional time and offset. The default offset is that of the system's time zone. */
    static final class TimeConverter implements CommandLine.ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            String isoText = text.strip().replaceFirst("\\s+", "T");
            try {
                return DateTimeFormatter.ISO_DATE_TIME
                        .withZone(ZoneId.systemDefault())
                        .parse(isoText.contains("T") ? isoText : isoText + "T00:00", Instant::from);
            } catch (DateTimeParseException e) {
                throw new CommandLine.TypeConversionException(
                        "'" + text + "' is not a time such as 2026-03-14, '2026-03-14 20:00' or 2026-03-14T20:00Z");
            }
        }
    }

    static final class RateConverter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return convertUnits(text, Units::parseRate);
        }
    }

    static final class SizeConverter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return convertUnits(text, Units::parseSize);
        }
    }

    private final PrintWriter output;
    private final PrintWriter errorOutput;

    private ReportMain(PrintWriter output, PrintWriter errorOutput) {
        this.output = output;
        this.errorOutput = errorOutput;
    }

    public static void main(String[] arguments) {
        System.exit(runCommand(
                new PrintWriter(System.out, true, StandardCharsets.UTF_8),
                new PrintWriter(System.err, true, StandardCharsets.UTF_8),
                arguments));
    }

    static int runCommand(PrintWriter output, PrintWriter errorOutput, String... arguments) {
        ReportMain command = new ReportMain(output, errorOutput);
        return new CommandLine(command)
                .setExpandAtFiles(false)
                .setOut(output)
                .setErr(errorOutput)
                .setExecutionExceptionHandler((error, commandLine, parseResult) -> {
                    if (!(error instanceof IOException || error instanceof IllegalArgumentException)) {
                        throw error;
                    }
                    command.printMessage(DisplayText.describeError(error));
                    return 2;
                })
                .execute(arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArguments();
        ReportBuilder builder = new ReportBuilder(
                Math.max(TASK_LIMIT, rowLimit),
                new GainModel(diskRate, linkRate, cacheBytes),
                start -> !start.isBefore(since) && start.isBefore(until));
        List<JobLog> logs = LogFinder.findLogs(roots, builder::addWarning);
        ParallelReader reader = new ParallelReader(threadCount, errorOutput);
        reader.readLogs(logs, "logs", builder::readLog);
        Report report = builder.build();
        report.warnings().forEach(warning -> printMessage(warning.file() + " " + warning.message()));
        if (report.jobs().isEmpty()) {
            boolean filtered = !since.equals(Instant.MIN) || !until.equals(Instant.MAX);
            throw new IllegalArgumentException(
                    "found no readable job" + (filtered ? " within --since and --until" : ""));
        }
        ZoneId zone = ZoneId.systemDefault();
        output.println(json ? JsonFormat.formatReport(report) : TextFormat.formatReport(report, zone, rowLimit));
        if (output.checkError()) {
            throw new IOException("cannot write to standard output");
        }
        if (htmlFile != null) {
            writeFile(htmlFile, HtmlFormat.formatReport(report, zone));
        }
        if (scenarioFile != null) {
            writeFile(scenarioFile, createScenario(report, builder, reader));
        }
        return report.warnings().stream().anyMatch(warning -> warning.kind() == Warning.Kind.ERROR) ? 1 : 0;
    }

    /** Reads the worst hour's logs again, since the first pass does not retain their tasks. */
    private String createScenario(Report report, ReportBuilder builder, ParallelReader reader)
            throws InterruptedException {
        Timeline.Summary timeline = report.timeline();
        if (timeline == null) {
            throw new IllegalArgumentException("cannot write --scenario, because no task spilled");
        }
        ScenarioBuilder scenario = new ScenarioBuilder(timeline.worstHour(), scenarioTaskLimit, report.gainModel());
        Map<JobLog, Map<String, String>> jobIds = builder.findJobIds(timeline.worstHour());
        reader.readLogs(jobIds.keySet(), "logs of the worst hour", log -> {
            Map<String, String> idsByKey = Objects.requireNonNull(jobIds.get(log));
            LogReader.readLog(log, (key, task) -> {
                String jobId = idsByKey.get(key);
                if (jobId != null) {
                    scenario.addTask(jobId, task);
                }
            });
        });
        if (!scenario.hasMeasurableSpill()) {
            printMessage("no spill of the worst hour exceeds --page-cache, so the scenario has no speedup to measure");
        }
        return scenario.formatScenario();
    }

    private void checkArguments() {
        checkPositive("--top", rowLimit);
        checkPositive("--disk-rate", diskRate);
        checkPositive("--link-rate", linkRate);
        checkPositive("--threads", threadCount);
        checkPositive("--scenario-tasks", scenarioTaskLimit);
        for (Path root : roots) {
            if (Files.notExists(root)) {
                throw new IllegalArgumentException(root + ": no such file or directory"
                        + (root.toString().matches("\\w+:/.*")
                                ? "; copy remote logs first, as with hdfs dfs -get"
                                : ""));
            }
        }
        checkOutputFile("--html", htmlFile);
        checkOutputFile("--scenario", scenarioFile);
    }

    private static long convertUnits(String text, ToLongFunction<String> parser) {
        try {
            return parser.applyAsLong(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException("'" + text + "': " + e.getMessage());
        }
    }

    private static void checkPositive(String option, long value) {
        if (value < 1) {
            throw new IllegalArgumentException(option + " must be at least 1, but is " + value);
        }
    }

    private static void checkOutputFile(String option, @Nullable Path file) {
        if (file == null) {
            return;
        }
        // With '--html logs/*', the shell makes the first log the option's value.
        if (LogReader.isLog(file)) {
            throw new IllegalArgumentException(option + " " + file + " would overwrite a log");
        }
        Path directory = file.toAbsolutePath().getParent();
        if (directory == null
                || Files.isDirectory(file)
                || !Files.isDirectory(directory)
                || !Files.isWritable(Files.exists(file) ? file : directory)) {
            throw new IllegalArgumentException(option + " " + file + " is not a writable file");
        }
    }

    /** Unlike {@code Files.writeString}, this accepts the unpaired surrogates that a job's name may contain. */
    private static void writeFile(Path file, String text) throws IOException {
        Files.write(file, text.getBytes(StandardCharsets.UTF_8));
    }

    private void printMessage(String message) {
        errorOutput.println("spongepool report: " + DisplayText.escapeControlCharacters(message));
    }
}
