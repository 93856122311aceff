package io.spongepool.spark;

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
    private static final String SINGLE_SPILL_WRITER = SPARK + "shuffle/api/SingleSpillShuffleMapOutputWriter";

    private static final CallSite BEGIN_TASK = new CallSite(
            REPLACE,
            TASK_CONTEXT + "$.setTaskContext(L" + TASK_CONTEXT + ";)V",
            HOOKS + "beginTask(L" + TASK_CONTEXT + "$;L" + TASK_CONTEXT + ";)V");
    private static final CallSite END_TASK =
            new CallSite(REPLACE, TASK_CONTEXT + "$.unset()V", HOOKS + "endTask(L" + TASK_CONTEXT + "$;)V");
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

    static final RewritePlan PLAN = new RewritePlan(
            "Spark",
            Map.ofEntries(
                    entry(SPARK + "scheduler/Task", List.of(BEGIN_TASK, END_TASK)),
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
                    entry(
                            SPARK + "shuffle/sort/BypassMergeSortShuffleWriter",
                            List.of(CREATE_PARTITION_BLOCK, OPEN_INPUT)),
                    // Serialized shuffle writes
                    entry(SPARK + "shuffle/sort/ShuffleExternalSorter", List.of(CREATE_SHUFFLE_BLOCK_UNLESS_FINAL)),
                    entry(
                            SPARK + "shuffle/sort/UnsafeShuffleWriter",
                            List.of(OPEN_INPUT, OPEN_BUFFERED_INPUT, TRANSFER_SINGLE_SPILL))),
            Set.of(
                    SPARK + "storage/BlockManager.getDiskWriter",
                    SPARK + "storage/FileSegment.<init>",
                    SPARK + "shuffle/sort/SpillInfo.<init>",
                    COLLECTION + "ExternalSorter$SpilledFile.<init>",
                    // Deletes the file of a failed spill, which the end of the task also frees.
                    "java/io/File.toPath"));

    private static volatile @Nullable String socket;

    private SparkAgent() {}

    public static void premain(@Nullable String argument, Instrumentation instrumentation) {
        socket = argument;
        SpillTransformer.installPlan(PLAN, instrumentation);
    }

    static @Nullable String getSocket() {
        return socket;
    }
}
