package io.spongepool.report.log;

import io.spongepool.node.admin.DisplayText;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/** Reads one log in constant memory. Defects become warnings, and the readable events still count. */
public final class LogReader {
    /** The caller must discard the tasks whose key is not in {@code jobsByKey}, because their job has no readable start. */
    public record Result(Map<String, Job> jobsByKey, List<Warning> warnings) {}

    private static final String NOT_A_LOG = "is not a log of MapReduce, Tez or Spark";

    private final JobLog log;
    private final BiConsumer<String, Task> taskConsumer;
    private final List<Warning> warnings = new ArrayList<>();
    private @Nullable EventParser parser;

    private LogReader(JobLog log, BiConsumer<String, Task> taskConsumer) {
        this.log = log;
        this.taskConsumer = taskConsumer;
    }

    /** {@code taskConsumer} also receives the key of the task's job.  */
    public static Result readLog(JobLog log, BiConsumer<String, Task> taskConsumer) {
        return new LogReader(log, taskConsumer).readFiles();
    }

    /** Returns whether {@code file} exists and starts like a log. */
    public static boolean isLog(Path file) {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (InputStream source = Codecs.openFile(file)) {
            return createParser(new LineInput(source).peekHead(), (key, task) -> {}) != null;
        } catch (IOException | RuntimeException | SnappyError e) {
            return false;
        }
    }

    private Result readFiles() {
        for (Path file : log.files()) {
            try (InputStream source = Codecs.openFile(file)) {
                parseFile(file, new LineInput(source));
            } catch (FileSystemException e) {
                warnings.add(describeFileError(file, e));
            } catch (IOException | RuntimeException | SnappyError e) {
                addEarlyEnd(
                        file,
                        "cannot be read (" + EventParser.describeCause(e) + ")",
                        file.toFile().length() == 0);
            }
        }
        Map<String, Job> jobs = parser == null ? Map.of() : parser.getJobs();
        if (warnings.isEmpty() && jobs.isEmpty() && (parser == null || parser.requiresJob())) {
            addEarlyEnd(log.getLastFile(), "has no event for the job's start", true);
        } else if (warnings.isEmpty()
                && jobs.values().stream().anyMatch(job -> job.status() == Job.Status.INCOMPLETE)) {
            addEarlyEnd(log.getLastFile(), "has no event for the job's end", true);
        }
        return new Result(jobs, warnings);
    }

    private void parseFile(Path file, LineInput input) {
        String head = input.peekHead();
        if (parser == null) {
            parser = createParser(head, taskConsumer);
        }
        String earlyEnd = head.isEmpty() ? "is empty" : null;
        try {
            if (parser != null) {
                parser.parseFile(input);
            } else if (!log.expected()) {
                warnings.add(new Warning(file.toString(), Warning.Kind.IGNORED, NOT_A_LOG));
                return;
            } else if (!head.isEmpty()) {
                addError(file, NOT_A_LOG);
                return;
            }
        } catch (EOFException e) {
            earlyEnd = e.getMessage();
        } catch (IOException e) {
            addError(file, EventParser.describeCause(e));
        }
        Throwable failure = input.getFailure();
        if (failure != null) {
            earlyEnd = "cannot be read to its end (" + EventParser.describeCause(failure) + ")";
        }
        if (earlyEnd != null) {
            addEarlyEnd(file, earlyEnd, file.equals(log.getLastFile()));
        }
    }

    private static @Nullable EventParser createParser(String head, BiConsumer<String, Task> taskConsumer) {
        if (head.startsWith("Avro-")) {
            return new JobHistoryParser(taskConsumer);
        }
        if (head.startsWith("SEQ") && head.contains(TezProtoParser.VALUE_CLASS)) {
            return new TezProtoParser(taskConsumer);
        }
        if (head.matches("(?s)\\W*\"entity\".*")) {
            return new TezJsonParser(taskConsumer);
        }
        return head.matches("(?s)\\W*\"Event\".*") ? new SparkEventParser(taskConsumer) : null;
    }

    /** {@code possibleInProgress} is whether an engine that has not closed the log can leave this defect. */
    private void addEarlyEnd(Path file, String message, boolean possibleInProgress) {
        if (log.inProgress() && possibleInProgress) {
            warnings.add(new Warning(file.toString(), Warning.Kind.INCOMPLETE, "is in progress and " + message));
        } else {
            addError(file, message);
        }
    }

    private void addError(Path file, String message) {
        warnings.add(new Warning(file.toString(), Warning.Kind.ERROR, message));
    }

    static Warning describeFileError(Path file, IOException error) {
        String cause = DisplayText.describeError(error).replace(file + ": ", "");
        return new Warning(file.toString(), Warning.Kind.ERROR, "cannot be read (" + cause + ")");
    }
}
