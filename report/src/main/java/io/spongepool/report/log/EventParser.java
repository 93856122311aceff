package io.spongepool.report.log;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.EOFException;
import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the events of one log into a job and its tasks. Subclasses implement the engines' formats. */
abstract class EventParser {
    private final Consumer<Task> taskConsumer;
    private @Nullable Job startedJob;
    private Job.Status status = Job.Status.INCOMPLETE;
    private long endMillis;

    interface LineParser {
        void parseLine(LineInput input) throws IOException;
    }

    EventParser(Consumer<Task> taskConsumer) {
        this.taskConsumer = taskConsumer;
    }

    /**
     * Parses all events that can be read.
     *
     * @throws EOFException if the file ends inside an event, and has no other defect
     * @throws IOException if events are invalid
     */
    abstract void parseFile(LineInput input) throws IOException;

    /** Returns null if the job's start event has not been parsed. */
    final @Nullable Job getJob() {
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

    final void recordStart(Job.Engine engine, String id, String name, String user, long millis) {
        Instant start = Instant.ofEpochMilli(Task.checkTime(millis));
        startedJob = new Job(id, name, user, engine, status, start, start);
    }

    final void recordTask(Task task) {
        endMillis = Math.max(endMillis, task.endMillis());
        taskConsumer.accept(task);
    }

    final void recordEnd(Job.Status finalStatus, long millis) {
        endMillis = Math.max(endMillis, Task.checkTime(millis));
        status = finalStatus;
    }

    /** Parses the remaining lines. An invalid line is reported after the others have been parsed. */
    static void parseLines(LineInput input, LineParser parser) throws IOException {
        String firstError = null;
        long errorCount = 0;
        while (input.advanceLine()) {
            try {
                parser.parseLine(input);
            } catch (IOException | RuntimeException e) {
                if (!input.skipToNewline() && firstError == null) {
                    throw new EOFException("ends inside line " + input.getLineNumber());
                }
                if (errorCount++ == 0) {
                    firstError =
                            "has an invalid event in line " + input.getLineNumber() + " (" + describeCause(e) + ")";
                }
            }
        }
        if (firstError != null) {
            throw new IOException(firstError + (errorCount > 1 ? " and in " + (errorCount - 1) + " more lines" : ""));
        }
    }

    /** Returns the start of the message, which a parser may have filled with the file's content. */
    static String describeCause(Throwable error) {
        String message = Objects.requireNonNullElse(
                error instanceof JsonProcessingException jsonError
                        ? jsonError.getOriginalMessage()
                        : error.getMessage(),
                error.getClass().getSimpleName());
        return message.length() > 200 ? message.substring(0, 200) + "..." : message;
    }
}
