package io.spongepool.report.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** The counters of a MapReduce task attempt. Hadoop has none for spilled bytes, so this class estimates them. */
final class AttemptCounters {
    static final AttemptCounters EMPTY = new AttemptCounters(null);

    /** Every task writes and reads some local files, such as its job.xml, so a smaller estimate counts as zero. */
    private static final long MIN_ESTIMATE_BYTES = 1 << 20;

    private final Map<String, Long> hadoopValues = new HashMap<>();
    private final Map<String, Long> poolValues = new HashMap<>();

    AttemptCounters(@Nullable GenericRecord counters) {
        if (counters == null) {
            return;
        }
        for (GenericRecord group : getRecords(counters, "groups")) {
            switch (group.get("name").toString()) {
                case "org.apache.hadoop.mapreduce.TaskCounter", "org.apache.hadoop.mapreduce.FileSystemCounter" ->
                    copyValues(group, hadoopValues);
                case "Spongepool" -> copyValues(group, poolValues);
                default -> {}
            }
        }
    }

    long getInputBytes(boolean isMap) {
        return getValue(isMap ? "MAP_OUTPUT_BYTES" : "REDUCE_SHUFFLE_BYTES");
    }

    /** {@code previous} is the previous attempt in the same JVM, whose file system counters this attempt's include. */
    Spill computeSpill(boolean isMap, boolean succeeded, AttemptCounters previous) {
        long localBytes = estimateLocalBytes(isMap, succeeded, previous);
        PoolCounters pool = PoolCounters.fromValues(poolValues);
        return new Spill(localBytes + (pool == null ? 0 : pool.spilledBytes()), localBytes, pool);
    }

    private long estimateLocalBytes(boolean isMap, boolean succeeded, AttemptCounters previous) {
        long writtenBytes = getValue("FILE_BYTES_WRITTEN") - previous.getValue("FILE_BYTES_WRITTEN");
        long readBytes = getValue("FILE_BYTES_READ") - previous.getValue("FILE_BYTES_READ");
        long spilledRecords = getValue("SPILLED_RECORDS");
        if (isMap && succeeded) {
            // Hadoop counts a map's final output as a spill, although it is shuffle data that stays on local disk.
            writtenBytes -= getValue("MAP_OUTPUT_MATERIALIZED_BYTES");
            spilledRecords -= getValue("MAP_OUTPUT_RECORDS")
                    - getValue("COMBINE_INPUT_RECORDS")
                    + getValue("COMBINE_OUTPUT_RECORDS");
        }
        // A reducer counts spilled records only when it reads them, which a failed one may not have done.
        if (spilledRecords <= 0 && (isMap || succeeded)) {
            return 0;
        }
        // A successful attempt has read each spill once. The minimum excludes job input and output on file:// paths.
        // Reads of a spill that fell back from Spongepool to a local file are not counted.
        boolean readsCounted = succeeded && !poolValues.containsKey("FALLBACK_TASKS");
        long estimateBytes = readsCounted ? Math.min(writtenBytes, readBytes) : writtenBytes;
        return estimateBytes < MIN_ESTIMATE_BYTES ? 0 : estimateBytes;
    }

    private long getValue(String name) {
        long value = hadoopValues.getOrDefault(name, 0L);
        Task.checkCounter(name, value);
        return value;
    }

    private static void copyValues(GenericRecord group, Map<String, Long> values) {
        for (GenericRecord counter : getRecords(group, "counts")) {
            values.put(counter.get("name").toString(), (Long) counter.get("value"));
        }
    }

    @SuppressWarnings("unchecked")
    private static List<GenericRecord> getRecords(GenericRecord parent, String field) {
        return (List<GenericRecord>) parent.get(field);
    }
}
