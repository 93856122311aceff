package io.spongepool.report.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.apache.avro.Schema;
import org.apache.avro.SystemLimitException;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.JsonDecoder;

/**
 * Parses a MapReduce job history file: a line with the format, a line with the Avro schema, and then events. It uses
 * the file's own schema, so it needs no class of the Hadoop version that wrote the file.
 */
final class JobHistoryParser extends EventParser {
    private static final int MAX_BINARY_STRING_BYTES = 64 << 20;
    private static final int MAX_SCHEMA_BYTES = 1 << 20;

    /** All files of one Hadoop version have the same schema. */
    private static final Map<String, Schema> SCHEMAS = new ConcurrentHashMap<>();

    static {
        // Avro allocates by the lengths in the file, and would accept a corrupt one of up to 2 GiB.
        System.setProperty(SystemLimitException.MAX_STRING_LENGTH_PROPERTY, String.valueOf(MAX_BINARY_STRING_BYTES));
        System.setProperty(SystemLimitException.MAX_COLLECTION_LENGTH_PROPERTY, String.valueOf(1 << 20));
    }

    private final Map<String, Long> startMillisByRunningAttempt = new HashMap<>();
    private boolean uberJob;
    private AttemptCounters previousCounters = new AttemptCounters();

    private final JobRecorder job = getRecorder("");

    JobHistoryParser(BiConsumer<String, Task> taskConsumer) {
        super(taskConsumer);
    }

    @Override
    void parseFile(LineInput input) throws IOException {
        String format = readHeaderLine(input);
        Schema schema = parseSchema(readHeaderLine(input));
        GenericDatumReader<GenericRecord> reader = new GenericDatumReader<>(schema);
        switch (format) {
            case "Avro-Json" -> parseJsonEvents(input, reader);
            case "Avro-Binary" -> parseBinaryEvents(input, reader);
            default -> throw new IOException("starts with neither Avro-Json nor Avro-Binary");
        }
    }

    private static String readHeaderLine(LineInput input) throws IOException {
        input.advanceLine();
        String line = new String(input.readNBytes(MAX_SCHEMA_BYTES), UTF_8).strip();
        if (!input.skipToNewline()) {
            throw new EOFException("ends inside its header");
        }
        return line;
    }

    private static Schema parseSchema(String text) throws IOException {
        try {
            // The schemas of Hadoop 2 have default values that current Avro versions reject.
            return SCHEMAS.computeIfAbsent(
                    text, key -> new Schema.Parser().setValidateDefaults(false).parse(key));
        } catch (RuntimeException e) {
            throw new IOException("has no valid Avro schema in line 2 (" + describeCause(e) + ")", e);
        }
    }

    private void parseJsonEvents(LineInput input, GenericDatumReader<GenericRecord> reader) throws IOException {
        JsonDecoder decoder = DecoderFactory.get().jsonDecoder(reader.getSchema(), "");
        parseLines(input, line -> {
            String text = new String(line.readAllBytes(), UTF_8);
            if (!text.isBlank()) {
                handleEvent(reader.read(null, decoder.configure(text)));
            }
        });
    }

    /** Binary events have no delimiter, so an invalid one ends the parsing. */
    private void parseBinaryEvents(LineInput input, GenericDatumReader<GenericRecord> reader) throws IOException {
        input.advanceLine();
        input.disableLineSplitting();
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(input, null);
        for (long eventNumber = 1; !decoder.isEnd(); eventNumber++) {
            try {
                handleEvent(reader.read(null, decoder));
            } catch (EOFException e) {
                throw new EOFException("ends inside event " + eventNumber);
            } catch (IOException | RuntimeException e) {
                throw new IOException(
                        "cannot be decoded from event " + eventNumber + " on (" + describeCause(e) + ")", e);
            }
        }
    }

    private void handleEvent(GenericRecord envelope) {
        GenericRecord event = (GenericRecord) envelope.get("event");
        String type = getText(envelope, "type");
        switch (type) {
            case "JOB_SUBMITTED" ->
                job.recordStart(
                        Job.Engine.MAPREDUCE,
                        getText(event, "jobid"),
                        getText(event, "jobName"),
                        getText(event, "userName"),
                        (Long) event.get("submitTime"));
            case "JOB_INITED" -> uberJob = (Boolean) event.get("uberized");
            case "JOB_FINISHED" -> job.recordEnd(Job.Status.FINISHED, (Long) event.get("finishTime"));
            case "JOB_FAILED", "JOB_ERROR" -> job.recordEnd(Job.Status.FAILED, (Long) event.get("finishTime"));
            case "JOB_KILLED" -> job.recordEnd(Job.Status.KILLED, (Long) event.get("finishTime"));
            case "MAP_ATTEMPT_STARTED", "REDUCE_ATTEMPT_STARTED" ->
                startMillisByRunningAttempt.put(getText(event, "attemptId"), (Long) event.get("startTime"));
            case "MAP_ATTEMPT_FINISHED", "REDUCE_ATTEMPT_FINISHED" -> handleAttemptEnd(event, true);
            case "MAP_ATTEMPT_FAILED", "MAP_ATTEMPT_KILLED", "REDUCE_ATTEMPT_FAILED", "REDUCE_ATTEMPT_KILLED" ->
                handleAttemptEnd(event, false);
            default -> {}
        }
    }

    private void handleAttemptEnd(GenericRecord event, boolean succeeded) {
        String attemptId = getText(event, "attemptId");
        Long startMillis = startMillisByRunningAttempt.remove(attemptId);
        // An attempt can end without having started, and a successful map ends again when its output is lost.
        if (startMillis == null || startMillis == 0) {
            return;
        }
        String taskType = getText(event, "taskType");
        boolean isMap = taskType.equals("MAP");
        AttemptCounters counters = new AttemptCounters();
        if (event.hasField("counters") && event.get("counters") instanceof GenericRecord groups) {
            for (GenericRecord group : getRecords(groups, "groups")) {
                for (GenericRecord counter : getRecords(group, "counts")) {
                    counters.addCounter(getText(group, "name"), getText(counter, "name"), (Long) counter.get("value"));
                }
            }
        }
        job.recordTask(new Task(
                attemptId,
                taskType,
                getText(event, "taskid"),
                getText(event, "hostname"),
                startMillis,
                (Long) event.get("finishTime"),
                succeeded,
                counters.getMapReduceInputBytes(isMap),
                counters.computeMapReduceSpill(isMap, succeeded, previousCounters)));
        if (uberJob) {
            previousCounters = counters;
        }
    }

    @SuppressWarnings("unchecked")
    private static List<GenericRecord> getRecords(GenericRecord parent, String field) {
        return (List<GenericRecord>) parent.get(field);
    }

    private static String getText(GenericRecord event, String field) {
        return event.get(field).toString();
    }
}
