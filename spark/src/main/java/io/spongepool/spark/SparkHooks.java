package io.spongepool.spark;

import io.spongepool.agent.ReadFailureType;
import io.spongepool.agent.RedirectedFile;
import io.spongepool.agent.SpillStore;
import io.spongepool.agent.StreamHooks;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.io.NioBufferedFileInputStream;
import org.apache.spark.shuffle.ShuffleWriter;
import org.apache.spark.shuffle.api.SingleSpillShuffleMapOutputWriter;
import org.apache.spark.storage.DiskBlockManager;
import org.apache.spark.storage.TempLocalBlockId;
import org.apache.spark.storage.TempShuffleBlockId;
import org.jspecify.annotations.Nullable;
import scala.Product2;
import scala.Tuple2;
import scala.collection.Iterator;

/** Called by the classes that {@link SparkAgent} rewrites. It uses only methods that Spark 3.5 and 4 share. */
public final class SparkHooks {
    /** Keyed by context and not by thread, because a task's helper threads spill under the same context. */
    private static final Map<TaskContext, SpillStore> STORES = new ConcurrentHashMap<>();
    /** Task code can replace Spark's own thread-local context before the task ends. */
    private static final ThreadLocal<TaskContext> RUNNING_TASK = new ThreadLocal<>();

    private static final CheckedIteratorFactory ITERATOR_FACTORY = new CheckedIteratorFactory();

    private SparkHooks() {}

    public static void beginTask(TaskContext$ contexts, TaskContext context) {
        contexts.setTaskContext(context);
        String taskName = SparkEnv.get().conf().get("spark.app.id", "spark") + " stage " + context.stageId() + "."
                + context.stageAttemptNumber() + " partition " + context.partitionId() + " TID "
                + context.taskAttemptId();
        RUNNING_TASK.set(context);
        // An Error in Spark's read-ahead thread would terminate the executor.
        STORES.put(context, new SpillStore(SparkAgent.getSocket(), taskName, ReadFailureType.IO_EXCEPTION));
    }

    /** Runs after all completion listeners, which may still read spills, whether the task succeeded or not. */
    public static void endTask(TaskContext$ contexts) {
        contexts.unset();
        TaskContext context = RUNNING_TASK.get();
        RUNNING_TASK.remove();
        SpillStore store = context == null ? null : STORES.remove(context);
        if (store != null) {
            store.close();
            // The action's function and the listeners are downstream of every other check.
            store.checkFailure();
        }
    }

    public static <K, V> void writeShuffle(ShuffleWriter<K, V> writer, Iterator<Product2<K, V>> rows)
            throws IOException {
        writer.write(checkRows(rows));
    }

    public static <T> Iterator<T> checkRows(Iterator<T> rows) {
        SpillStore store = findStore();
        return store == null ? rows : ITERATOR_FACTORY.wrapIterator(rows, store);
    }

    public static void checkFailure() {
        SpillStore store = findStore();
        if (store != null) {
            store.checkFailure();
        }
    }

    public static Tuple2<TempLocalBlockId, File> createLocalBlock(DiskBlockManager manager) {
        return redirectBlock(manager.createTempLocalBlock());
    }

    public static Tuple2<TempShuffleBlockId, File> createShuffleBlock(DiskBlockManager manager) {
        return redirectBlock(manager.createTempShuffleBlock());
    }

    /** A final file is not a spill: Spark renames it to the map output, which must outlive the task. */
    public static Tuple2<TempShuffleBlockId, File> createShuffleBlock(DiskBlockManager manager, boolean isFinalFile) {
        return isFinalFile ? manager.createTempShuffleBlock() : createShuffleBlock(manager);
    }

    /** Most partition files are small, and are deleted before the page cache writes them to disk. */
    public static Tuple2<TempShuffleBlockId, File> createPartitionBlock(DiskBlockManager manager) {
        Tuple2<TempShuffleBlockId, File> block = manager.createTempShuffleBlock();
        SpillStore store = findStore();
        return store == null ? block : new Tuple2<>(block._1(), store.createDeferredFile(block._2()));
    }

    public static InputStream openBufferedInputStream(File file, int bufferBytes) throws IOException {
        return file instanceof RedirectedFile
                ? StreamHooks.openInputStream(file)
                : new NioBufferedFileInputStream(file, bufferBytes);
    }

    /** Spark also renames a map task's only spill if no record follows it, so that spill is copied to disk first. */
    public static void transferSingleSpill(
            SingleSpillShuffleMapOutputWriter writer, File file, long[] partitionLengths, long[] checksums)
            throws IOException {
        File localFile = new File(file.getPath());
        if (file instanceof RedirectedFile) {
            try (InputStream input = StreamHooks.openInputStream(file);
                    OutputStream output = new FileOutputStream(localFile)) {
                input.transferTo(output);
            }
        }
        writer.transferMapSpillFile(localFile, partitionLengths, checksums);
    }

    private static @Nullable SpillStore findStore() {
        TaskContext context = TaskContext.get();
        return context == null ? null : STORES.get(context);
    }

    private static <T> Tuple2<T, File> redirectBlock(Tuple2<T, File> block) {
        SpillStore store = findStore();
        File file = store == null ? null : store.createFile(block._2()).orElse(null);
        return file == null ? block : new Tuple2<>(block._1(), file);
    }
}
