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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/** Reads one job's log in constant memory. Defects become warnings, and the readable events still count. */
public final class LogReader {
    /** {@code job} is null if the log has no readable start event; the caller must then discard the tasks. */
    public record Result(@Nullable Job job, List<Warning> warnings) {}

    private final JobLog log;
    private final Consumer<Task> taskConsumer;
    private final List<Warning> warnings = new ArrayList<>();
    private @Nullable EventParser parser;

    private LogReader(JobLog log, Consumer<Task> taskConsumer) {
        this.log = log;
        this.taskConsumer = taskConsumer;
    }

    public static Result readLog(JobLog log, Consumer<Task> taskConsumer) {
        return new LogReader(log, taskConsumer).readFiles();
    }

    /** Returns whether {@code file} exists and starts like a log. */
    public static boolean isLog(Path file) {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (InputStream source = Codecs.openFile(file)) {
            return createParser(new LineInput(source).peekHead(), task -> {}) != null;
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
        Job job = parser == null ? null : parser.getJob();
        if (warnings.isEmpty() && (job == null || job.status() == Job.Status.INCOMPLETE)) {
            addEarlyEnd(log.getLastFile(), "has no event for the job's " + (job == null ? "start" : "end"), true);
        }
        return new Result(job, warnings);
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
            } else if (!head.isEmpty()) {
                addError(
                        file,
                        "is neither a MapReduce job history file nor a Spark event log, or lacks its codec's extension");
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

    private static @Nullable EventParser createParser(String head, Consumer<Task> taskConsumer) {
        if (head.startsWith("Avro-")) {
            return new JobHistoryParser(taskConsumer);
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
