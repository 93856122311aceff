package io.spongepool.report.log;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.EOFException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Turns the events of one log into jobs and their tasks. Subclasses implement the engines' formats. */
abstract class EventParser {
    static {
        // One event can have hundreds of MiB, and a query plan nests two levels for each operator. Avro's parser has
        // only these defaults.
        StreamReadConstraints.overrideDefaultStreamReadConstraints(StreamReadConstraints.builder()
                .maxNestingDepth(100_000)
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .build());
    }

    static final ObjectMapper JSON = new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final BiConsumer<String, Task> taskConsumer;
    private final Map<String, JobRecorder> recorders = new LinkedHashMap<>();

    interface LineParser {
        void parseLine(LineInput input) throws IOException;
    }

    EventParser(BiConsumer<String, Task> taskConsumer) {
        this.taskConsumer = taskConsumer;
    }

    /**
     * Parses all events that can be read.
     *
     * @throws EOFException if the file ends inside an event, and has no other defect
     * @throws IOException if events are invalid
     */
    abstract void parseFile(LineInput input) throws IOException;

    boolean requiresJob() {
        return true;
    }

    /** Returns the jobs whose start event has been parsed, by key. */
    final Map<String, Job> getJobs() {
        Map<String, Job> jobs = new LinkedHashMap<>();
        recorders.forEach((key, recorder) -> jobs.computeIfAbsent(key, unused -> recorder.getJob()));
        return jobs;
    }

    /** {@code key} distinguishes the jobs of one log. */
    final JobRecorder getRecorder(String key) {
        return recorders.computeIfAbsent(key, unused -> new JobRecorder(task -> taskConsumer.accept(key, task)));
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
