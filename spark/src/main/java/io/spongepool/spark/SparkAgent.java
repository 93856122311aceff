package io.spongepool.spark;

import static io.spongepool.agent.CallSite.Kind.FILTER_RESULT;
import static io.spongepool.agent.CallSite.Kind.METHOD_ENTRY;
import static io.spongepool.agent.CallSite.Kind.REPLACE;
import static io.spongepool.agent.CallSite.Kind.REPLACE_CONSTRUCTOR;
import static io.spongepool.agent.CallSite.Kind.REPLACE_WITH_CALLER_FLAG;
import static io.spongepool.agent.CallSite.OPEN_APPENDING_OUTPUT;
import static io.spongepool.agent.CallSite.OPEN_INPUT;
import static io.spongepool.agent.CallSite.SYNC_DESCRIPTOR;
import static java.util.Map.entry;

import io.spongepool.agent.CallSite;
import io.spongepool.agent.RewritePlan;
import io.spongepool.agent.SpillTransformer;
import java.lang.instrument.Instrumentation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entry point of {@code -javaagent:spongepool-spark.jar[=SOCKET]}. It must not load a Spark class. */
public final class SparkAgent {
    private static final String HOOKS = "io/spongepool/spark/SparkHooks.";
    private static final String SPARK = "org/apache/spark/";
    private static final String COLLECTION = SPARK + "util/collection/";
    private static final String BLOCK_MANAGER = SPARK + "storage/DiskBlockManager";
    private static final String TASK_CONTEXT = SPARK + "TaskContext";
    private static final String ITERATOR = "Lscala/collection/Iterator;";
    private static final String COMPUTE_DESCRIPTOR = "(L" + SPARK + "Partition;L" + TASK_CONTEXT + ";)" + ITERATOR;
    private static final String CHECK_ROWS = HOOKS + "checkRows(" + ITERATOR + ")" + ITERATOR;
    private static final String STATE = SPARK + "sql/execution/streaming/state/";
    private static final String SINGLE_SPILL_WRITER = SPARK + "shuffle/api/SingleSpillShuffleMapOutputWriter";

    private static final CallSite BEGIN_TASK = new CallSite(
            REPLACE,
            TASK_CONTEXT + "$.setTaskContext(L" + TASK_CONTEXT + ";)V",
            HOOKS + "beginTask(L" + TASK_CONTEXT + "$;L" + TASK_CONTEXT + ";)V");
    private static final CallSite END_TASK =
            new CallSite(REPLACE, TASK_CONTEXT + "$.unset()V", HOOKS + "endTask(L" + TASK_CONTEXT + "$;)V");
    private static final CallSite COMPUTE_ACTION_INPUT =
            new CallSite(FILTER_RESULT, SPARK + "rdd/RDD.iterator" + COMPUTE_DESCRIPTOR, CHECK_ROWS);
    private static final CallSite WRITE_SHUFFLE = new CallSite(
            REPLACE,
            SPARK + "shuffle/ShuffleWriter.write(" + ITERATOR + ")V",
            HOOKS + "writeShuffle(L" + SPARK + "shuffle/ShuffleWriter;" + ITERATOR + ")V");
    private static final CallSite COMPUTE_CACHED_BLOCK = new CallSite(
            FILTER_RESULT, SPARK + "rdd/RDD.computeOrReadCheckpoint" + COMPUTE_DESCRIPTOR, CHECK_ROWS, "getOrCompute");
    private static final CallSite CREATE_LOCAL_BLOCK = new CallSite(
            REPLACE,
            BLOCK_MANAGER + ".createTempLocalBlock()Lscala/Tuple2;",
            HOOKS + "createLocalBlock(L" + BLOCK_MANAGER + ";)Lscala/Tuple2;");
    private static final CallSite CREATE_SHUFFLE_BLOCK = new CallSite(
            REPLACE,
            BLOCK_MANAGER + ".createTempShuffleBlock()Lscala/Tuple2;",
            HOOKS + "createShuffleBlock(L" + BLOCK_MANAGER + ";)Lscala/Tuple2;");
    private static final CallSite CREATE_SHUFFLE_BLOCK_UNLESS_FINAL = new CallSite(
            REPLACE_WITH_CALLER_FLAG,
            CREATE_SHUFFLE_BLOCK.target(),
            HOOKS + "createShuffleBlock(L" + BLOCK_MANAGER + ";Z)Lscala/Tuple2;");
    private static final CallSite CREATE_PARTITION_BLOCK = new CallSite(
            REPLACE,
            CREATE_SHUFFLE_BLOCK.target(),
            HOOKS + "createPartitionBlock(L" + BLOCK_MANAGER + ";)Lscala/Tuple2;");
    private static final CallSite OPEN_BUFFERED_INPUT = new CallSite(
            REPLACE_CONSTRUCTOR,
            SPARK + "io/NioBufferedFileInputStream.<init>(Ljava/io/File;I)V",
            HOOKS + "openBufferedInputStream(Ljava/io/File;I)Ljava/io/InputStream;");
    private static final CallSite TRANSFER_SINGLE_SPILL = new CallSite(
            REPLACE,
            SINGLE_SPILL_WRITER + ".transferMapSpillFile(Ljava/io/File;[J[J)V",
            HOOKS + "transferSingleSpill(L" + SINGLE_SPILL_WRITER + ";Ljava/io/File;[J[J)V");

    private static final Map<String, List<CallSite>> SPILL_SITES = Map.ofEntries(
            entry(SPARK + "storage/DiskBlockObjectWriter", List.of(OPEN_APPENDING_OUTPUT, SYNC_DESCRIPTOR)),
            // SQL operators
            entry(COLLECTION + "unsafe/sort/UnsafeSorterSpillWriter", List.of(CREATE_LOCAL_BLOCK)),
            entry(COLLECTION + "unsafe/sort/UnsafeSorterSpillReader", List.of(OPEN_BUFFERED_INPUT)),
            entry(COLLECTION + "unsafe/sort/UnsafeExternalSorter", List.of()),
            entry(SPARK + "unsafe/map/BytesToBytesMap", List.of()),
            entry(SPARK + "unsafe/map/BytesToBytesMap$MapIterator", List.of()),
            // RDD operators
            entry(COLLECTION + "ExternalSorter", List.of(CREATE_SHUFFLE_BLOCK)),
            entry(COLLECTION + "ExternalSorter$SpillReader", List.of(OPEN_INPUT)),
            entry(COLLECTION + "ExternalAppendOnlyMap", List.of(CREATE_LOCAL_BLOCK)),
            entry(COLLECTION + "ExternalAppendOnlyMap$DiskMapIterator", List.of(OPEN_INPUT)),
            // Shuffle writes with one temporary file for each partition
            entry(SPARK + "shuffle/sort/BypassMergeSortShuffleWriter", List.of(CREATE_PARTITION_BLOCK, OPEN_INPUT)),
            // Serialized shuffle writes
            entry(SPARK + "shuffle/sort/ShuffleExternalSorter", List.of(CREATE_SHUFFLE_BLOCK_UNLESS_FINAL)),
            entry(
                    SPARK + "shuffle/sort/UnsafeShuffleWriter",
                    List.of(OPEN_INPUT, OPEN_BUFFERED_INPUT, TRANSFER_SINGLE_SPILL)));
    private static final Set<String> ALLOWED_FILE_CALLS = Set.of(
            SPARK + "storage/BlockManager.getDiskWriter",
            SPARK + "storage/FileSegment.<init>",
            SPARK + "shuffle/sort/SpillInfo.<init>",
            COLLECTION + "ExternalSorter$SpilledFile.<init>",
            // Deletes the file of a failed spill, which the end of the task also frees.
            "java/io/File.toPath");

    private static volatile @Nullable String socket;

    private SparkAgent() {}

    public static void premain(@Nullable String argument, Instrumentation instrumentation) {
        socket = argument;
        SpillTransformer.installPlan(
                new RewritePlan("Spark", SPILL_SITES, ALLOWED_FILE_CALLS, listTaskSites()), instrumentation);
    }

    static @Nullable String getSocket() {
        return socket;
    }

    /** Besides the task's start and end, every route by which its output can outlive a failed attempt. */
    private static Map<String, List<CallSite>> listTaskSites() {
        Map<String, List<CallSite>> sites = new HashMap<>();
        sites.put(SPARK + "scheduler/Task", List.of(BEGIN_TASK, END_TASK));
        sites.put(SPARK + "scheduler/ResultTask", List.of(COMPUTE_ACTION_INPUT));
        sites.put(SPARK + "shuffle/ShuffleWriteProcessor", List.of(WRITE_SHUFFLE));
        sites.put(SPARK + "rdd/RDD", List.of(COMPUTE_CACHED_BLOCK));
        // File writes and state stores commit in the middle of a task's chain of iterators.
        addCommitSite(
                sites,
                SPARK + "mapred/SparkHadoopMapRedUtil$",
                "commitTask(Lorg/apache/hadoop/mapreduce/OutputCommitter;Lorg/apache/hadoop/mapreduce/TaskAttemptContext;II)V");
        // An application that embeds Spark may omit spark-sql.
        if (ClassLoader.getSystemResource(SPARK + "sql/execution/SparkPlan.class") != null) {
            addCommitSite(sites, STATE + "HDFSBackedStateStoreProvider$HDFSBackedStateStore", "commit()J");
            addCommitSite(sites, STATE + "RocksDBStateStoreProvider$RocksDBStateStore", "commit()J");
        }
        return sites;
    }

    private static void addCommitSite(Map<String, List<CallSite>> sites, String className, String method) {
        sites.put(className, List.of(new CallSite(METHOD_ENTRY, className + "." + method, HOOKS + "checkFailure()V")));
    }
}
