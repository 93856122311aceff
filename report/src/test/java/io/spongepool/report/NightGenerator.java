package io.spongepool.report;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/**
 * Writes the logs of a synthetic night on 500 workers. The events are those of real logs, with other ids, times and
 * counters. Arguments: {@code DIRECTORY JOB_COUNT MIN_TASK_COUNT MAX_TASK_COUNT}.
 */
final class NightGenerator {
    private static final long START_MILLIS =
            Instant.parse("2026-03-14T20:00:00Z").toEpochMilli();
    private static final List<String> NAMES = List.of(
            "sessionize-clicks", "join-orders", "build-index", "dedupe-events", "rank-sellers", "export-ledger");
    private static final List<String> USERS = List.of("etl", "search", "ads", "finance");
    private static final List<String> POOL_COUNTERS = List.of(
            "SPILLED_BYTES",
            "LOCAL_MEMORY_BYTES",
            "REMOTE_MEMORY_BYTES",
            "LOCAL_DISK_BYTES",
            "REMOTE_DISK_BYTES",
            "BLOCKED_MILLIS");

    record PlannedTask(
            boolean isMap, String host, long startMillis, long endMillis, long inputBytes, long spillBytes) {}

    private record PlannedJob(int index, String name, String user, boolean usesPool, List<PlannedTask> tasks) {
        long getStartMillis() {
            return tasks.stream().mapToLong(PlannedTask::startMillis).min().orElseThrow() - 5000;
        }

        long getEndMillis() {
            return tasks.stream().mapToLong(PlannedTask::endMillis).max().orElseThrow() + 1000;
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, GenericRecord> historyEvents = new HashMap<>();
    private final List<String> sparkEvents = Files.readAllLines(TestLogs.SPARK_PLAIN);
    private final Schema schema;

    NightGenerator() throws IOException {
        byte[] content = Files.readAllBytes(TestLogs.findJobHistory("uber-spongepool"));
        String[] parts = new String(content, ISO_8859_1).split("\n", 3);
        schema = new Schema.Parser().parse(parts[1]);
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(parts[2].getBytes(ISO_8859_1), null);
        while (!decoder.isEnd()) {
            GenericRecord event = new GenericDatumReader<GenericRecord>(schema).read(null, decoder);
            historyEvents.putIfAbsent(event.get("type").toString(), event);
        }
    }

    public static void main(String[] arguments) throws IOException {
        List<PlannedTask> tasks = new NightGenerator()
                .writeLogs(
                        Files.createDirectories(Path.of(arguments[0])),
                        Integer.parseInt(arguments[1]),
                        Integer.parseInt(arguments[2]),
                        Integer.parseInt(arguments[3]));
        System.out.println(tasks.size() + " tasks spilled "
                + tasks.stream().mapToLong(PlannedTask::spillBytes).sum() + " bytes");
    }

    /** Of ten jobs, three are Spark's, with zstd; one is MapReduce's in JSON; and six are MapReduce's in binary. */
    List<PlannedTask> writeLogs(Path directory, int jobCount, int minTaskCount, int maxTaskCount) throws IOException {
        List<PlannedTask> tasks = new ArrayList<>();
        for (int index = 0; index < jobCount; index++) {
            PlannedJob job = planJob(index, (int) drawLogUniform(minTaskCount, maxTaskCount + 1));
            boolean isSpark = index % 10 >= 7;
            Path file = directory.resolve(isSpark ? "application_1_" + index + ".zstd" : "job_1_" + index + ".jhist");
            OutputStream stream = Files.newOutputStream(file);
            try (OutputStream output = new BufferedOutputStream(isSpark ? new ZstdOutputStream(stream, 1) : stream)) {
                if (isSpark) {
                    writeEventLog(job, output);
                } else {
                    writeJobHistory(job, index % 10 == 6, output);
                }
            }
            tasks.addAll(job.tasks);
        }
        return tasks;
    }

    private PlannedJob planJob(int index, int taskCount) {
        double startHours = random.nextInt(3) == 0 ? 5 + random.nextGaussian() * 0.4 : random.nextDouble(10);
        long startMillis = START_MILLIS + (long) (startHours * 3600e3);
        int reducerCount = Math.max(1, taskCount / 5);
        double reducerBytes = drawLogUniform(2e7, 2e9);
        double hotKeyBytes = random.nextInt(4) == 0 ? drawLogUniform(2e9, 8e10) : 0;
        boolean mapsSpill = random.nextInt(8) == 0;
        List<PlannedTask> tasks = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
            boolean isMap = taskIndex >= reducerCount;
            long inputBytes = (long) (random.nextDouble(0.7, 1.3)
                    * (isMap ? 2.5e8 : reducerBytes + hotKeyBytes / Math.pow(taskIndex + 1, 2)));
            long taskStartMillis = startMillis + (isMap ? 0 : 150_000) + random.nextInt(120_000);
            tasks.add(new PlannedTask(
                    isMap,
                    String.format("worker-%03d.example.com", random.nextInt(500)),
                    taskStartMillis,
                    taskStartMillis + random.nextInt(5000, 20_000) + inputBytes / 25_000,
                    inputBytes,
                    (isMap ? mapsSpill : inputBytes > 2e8) ? inputBytes : 0));
        }
        return new PlannedJob(
                index,
                NAMES.get(random.nextInt(NAMES.size())) + "-" + index,
                USERS.get(random.nextInt(USERS.size())),
                random.nextInt(3) == 0,
                tasks);
    }

    private double drawLogUniform(double min, double max) {
        return min * Math.pow(max / min, random.nextDouble());
    }

    private Map<String, Long> createPoolCounters(long bytes) {
        long localMemoryBytes = Math.min(bytes, random.nextLong(4L << 30));
        long remoteMemoryBytes = (long) ((bytes - localMemoryBytes) * random.nextDouble(0.6, 1));
        long diskBytes = bytes - localMemoryBytes - remoteMemoryBytes;
        return Map.of(
                "SPILLED_BYTES",
                bytes,
                "LOCAL_MEMORY_BYTES",
                localMemoryBytes,
                "REMOTE_MEMORY_BYTES",
                remoteMemoryBytes,
                "LOCAL_DISK_BYTES",
                diskBytes / 3,
                "REMOTE_DISK_BYTES",
                diskBytes - diskBytes / 3,
                "BLOCKED_MILLIS",
                bytes / 500_000);
    }

    private void writeJobHistory(PlannedJob job, boolean json, OutputStream output) throws IOException {
        output.write(((json ? "Avro-Json\n" : "Avro-Binary\n") + schema + "\n").getBytes(UTF_8));
        Encoder encoder = json
                ? EncoderFactory.get().jsonEncoder(schema, output)
                : EncoderFactory.get().binaryEncoder(output, null);
        String jobId = String.format("1773500000000_%04d", job.index);
        writeEvent(
                encoder,
                "JOB_SUBMITTED",
                Map.of(
                        "jobid",
                        "job_" + jobId,
                        "jobName",
                        job.name,
                        "userName",
                        job.user,
                        "submitTime",
                        job.getStartMillis()));
        for (int index = 0; index < job.tasks.size(); index++) {
            PlannedTask task = job.tasks.get(index);
            String prefix = task.isMap ? "MAP_ATTEMPT_" : "REDUCE_ATTEMPT_";
            String id = String.format("attempt_%s_%s_%06d_0", jobId, task.isMap ? "m" : "r", index);
            long localBytes = job.usesPool ? 0 : task.spillBytes;
            Map<String, Long> values = new HashMap<>(createPoolCounters(task.spillBytes));
            values.putAll(Map.of(
                    "FILE_BYTES_READ",
                    localBytes,
                    "FILE_BYTES_WRITTEN",
                    300_000 + localBytes + (task.isMap ? task.inputBytes : 0),
                    "MAP_OUTPUT_BYTES",
                    task.inputBytes,
                    "MAP_OUTPUT_MATERIALIZED_BYTES",
                    task.inputBytes,
                    "REDUCE_SHUFFLE_BYTES",
                    task.inputBytes,
                    "MAP_OUTPUT_RECORDS",
                    task.inputBytes / 100,
                    "SPILLED_RECORDS",
                    (task.spillBytes + (task.isMap ? task.inputBytes : 0)) / 100));
            GenericRecord counters =
                    (GenericRecord) getPayload(prefix + "FINISHED").get("counters");
            setCounters(counters, values, job.usesPool && task.spillBytes > 0);
            writeEvent(encoder, "TASK_STARTED", Map.of());
            writeEvent(encoder, prefix + "STARTED", Map.of("attemptId", id, "startTime", task.startMillis));
            writeEvent(
                    encoder,
                    prefix + "FINISHED",
                    Map.of("attemptId", id, "taskid", id, "hostname", task.host, "finishTime", task.endMillis));
            writeEvent(encoder, "TASK_FINISHED", Map.of("counters", counters));
        }
        writeEvent(encoder, "JOB_FINISHED", Map.of("finishTime", job.getEndMillis()));
        encoder.flush();
    }

    private static void setCounters(GenericRecord counters, Map<String, Long> values, boolean usesPool) {
        for (Object element : (List<?>) counters.get("groups")) {
            GenericRecord group = (GenericRecord) element;
            if (group.get("displayName").toString().equals("Spongepool")) {
                group.put("name", usesPool ? "Spongepool" : "Other");
                Schema counterSchema =
                        group.getSchema().getField("counts").schema().getElementType();
                group.put(
                        "counts",
                        POOL_COUNTERS.stream()
                                .map(name -> new GenericRecordBuilder(counterSchema)
                                        .set("name", name)
                                        .set("displayName", name)
                                        .set("value", 0L)
                                        .build())
                                .toList());
            }
            for (Object counterElement : (List<?>) group.get("counts")) {
                GenericRecord counter = (GenericRecord) counterElement;
                counter.put("value", values.getOrDefault(counter.get("name").toString(), (Long) counter.get("value")));
            }
        }
    }

    private GenericRecord getPayload(String type) {
        return (GenericRecord) historyEvents.get(type).get("event");
    }

    private void writeEvent(Encoder encoder, String type, Map<String, Object> fields) throws IOException {
        fields.forEach(getPayload(type)::put);
        new GenericDatumWriter<GenericRecord>(schema).write(historyEvents.get(type), encoder);
    }

    private void writeEventLog(PlannedJob job, OutputStream output) throws IOException {
        for (String type : List.of("LogStart", "EnvironmentUpdate")) {
            writeLine(output, findSparkEvent(type), Map.of());
        }
        writeLine(
                output,
                findSparkEvent("ApplicationStart"),
                Map.of(
                        "App ID",
                        String.format("\"application_1773500000000_%04d\"", job.index),
                        "App Name",
                        '"' + job.name + '"',
                        "User",
                        '"' + job.user + '"',
                        "Timestamp",
                        job.getStartMillis()));
        String taskStart = findSparkEvent("TaskStart");
        String taskEnd = findSparkEvent("TaskEnd");
        for (int index = 0; index < job.tasks.size(); index++) {
            PlannedTask task = job.tasks.get(index);
            StringBuilder accumulables = new StringBuilder("\"Accumulables\":[");
            if (job.usesPool && task.spillBytes > 0) {
                createPoolCounters(task.spillBytes)
                        .forEach((name, value) -> accumulables.append("{\"Name\":\"spongepool." + name
                                + "\",\"Update\":\"" + value + "\",\"Value\":\"1\"},"));
            }
            writeLine(output, taskStart, Map.of("Task ID", index));
            writeLine(
                    output,
                    taskEnd.replace("\"Accumulables\":[", accumulables),
                    Map.of(
                            "Stage ID", task.isMap ? 0 : 1,
                            "Task ID", index,
                            "Host", '"' + task.host + '"',
                            "Launch Time", task.startMillis,
                            "Finish Time", task.endMillis,
                            "Remote Bytes Read", task.inputBytes,
                            "Disk Bytes Spilled", task.spillBytes));
        }
        writeLine(output, findSparkEvent("ApplicationEnd"), Map.of("Timestamp", job.getEndMillis()));
    }

    private String findSparkEvent(String type) {
        return sparkEvents.stream()
                .filter(line -> line.startsWith("{\"Event\":\"SparkListener" + type + "\""))
                .findFirst()
                .orElseThrow();
    }

    /** Replaces the first value of each of {@code fields} with JSON text. */
    private static void writeLine(OutputStream output, String template, Map<String, Object> fields) throws IOException {
        StringBuilder line = new StringBuilder(template).append('\n');
        fields.forEach((name, value) -> {
            int start = line.indexOf("\"" + name + "\":") + name.length() + 3;
            int end = start;
            while (line.charAt(end) != ',' && line.charAt(end) != '}') {
                end++;
            }
            line.replace(start, end, value.toString());
        });
        output.write(line.toString().getBytes(UTF_8));
    }
}
