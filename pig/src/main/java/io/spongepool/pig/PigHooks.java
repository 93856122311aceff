package io.spongepool.pig;

import io.spongepool.adapter.RetryPolicy;
import io.spongepool.adapter.SpillCounter;
import io.spongepool.adapter.SpillStore;
import io.spongepool.agent.ReadFailureType;
import io.spongepool.agent.RedirectedFile;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskType;
import org.jspecify.annotations.Nullable;

/**
 * Called by the classes that {@link PigAgent} rewrites. Tasks share the JVM's current store: a MapReduce task attempt
 * has its own JVM, and Pig also spills from a memory notification thread that belongs to no task.
 */
public final class PigHooks {
    /** The bag methods that keep their tuples until the file is closed. Others, such as add and preMerge, do not. */
    private static final List<String> RECOVERING_METHODS = Arrays.asList("spill", "proactive_spill");

    /** In local mode, the failures of the JVM's earlier tasks must not fail later ones. */
    private static final ThreadLocal<List<SpillStore>> EARLIER_FAILED_STORES = new ThreadLocal<>();

    private static final List<SpillStore> STORES = new ArrayList<>();
    private static @Nullable SpillStore currentStore;
    private static @Nullable String socket;
    private static int attemptNumber;
    private static boolean isLastAttempt;

    private PigHooks() {}

    /** A user's own bag class keeps its files on disk, because its code that reads them is not rewritten. */
    public static File createSpillFile(String prefix, @Nullable String suffix, Object bag) throws IOException {
        File localFile = new File(System.getProperty("java.io.tmpdir"), prefix + UUID.randomUUID());
        // Many UDFs, including Pig's own COV and COR, return null after any exception.
        Optional<RedirectedFile> file = PigAgent.hasRewrittenIterator(bag.getClass())
                ? RedirectedFile.tryCreate(getOrCreateStore(), localFile, ReadFailureType.IO_ERROR)
                : Optional.empty();
        if (!file.isPresent()) {
            return File.createTempFile(prefix, suffix);
        }
        // The first two frames are this hook and DefaultAbstractBag.getSpillFile.
        StackTraceElement[] frames = new Throwable().getStackTrace();
        file.get()
                .getContent()
                .setRecoverable(frames.length > 2 && RECOVERING_METHODS.contains(frames[2].getMethodName()));
        return file.get();
    }

    public static synchronized void beginFetch() {
        discardFailedStores();
    }

    public static synchronized void beginTask(TaskAttemptContext context) {
        discardFailedStores();
        if (attemptNumber != context.getTaskAttemptID().getId()) {
            currentStore = null;
            attemptNumber = context.getTaskAttemptID().getId();
        }
        String property =
                RetryPolicy.getMapReduceProperty(context.getTaskAttemptID().getTaskType() == TaskType.MAP);
        isLastAttempt = RetryPolicy.isLastMapReduceAttempt(
                attemptNumber, context.getConfiguration().getInt(property, RetryPolicy.DEFAULT_MAX_FAILURE_COUNT));
    }

    public static synchronized void checkTask(TaskAttemptContext context) {
        checkOutput();
        for (SpillStore store : listRelevantStores()) {
            store.publishCounters((name, delta) -> incrementCounter(context, name, delta));
        }
    }

    /** Throws if spilled data was lost since the start of this thread's task or fetch, which a UDF may have ignored. */
    public static synchronized void checkOutput() {
        for (SpillStore store : listRelevantStores()) {
            store.getFailureRecord().checkOutput();
        }
    }

    static synchronized void setSocket(@Nullable String path) {
        socket = path;
    }

    private static void discardFailedStores() {
        List<SpillStore> failedStores = new ArrayList<>();
        for (SpillStore store : STORES) {
            if (store.getFailureRecord().hasFailed()) {
                failedStores.add(store);
                closeStore(store);
            }
        }
        EARLIER_FAILED_STORES.set(failedStores);
        if (failedStores.contains(currentStore)) {
            currentStore = null;
        }
    }

    private static List<SpillStore> listRelevantStores() {
        List<SpillStore> stores = new ArrayList<>(STORES);
        List<SpillStore> ignoredStores = EARLIER_FAILED_STORES.get();
        if (ignoredStores != null) {
            stores.removeAll(ignoredStores);
        }
        return stores;
    }

    private static void incrementCounter(TaskAttemptContext context, SpillCounter name, long delta) {
        Counter counter = context.getCounter(SpillCounter.MAPREDUCE_GROUP, name.getFileSystemName());
        // The Hadoop plugins may already have counted this task's fallback.
        if (counter != null && (!name.name().startsWith("FALLBACK_") || counter.getValue() == 0)) {
            counter.increment(delta);
        }
    }

    private static synchronized SpillStore getOrCreateStore() throws IOException {
        if (currentStore == null) {
            String processName =
                    "process " + new File("/proc/self").getCanonicalFile().getName();
            SpillStore store = new SpillStore(
                    socket, "Pig " + System.getenv().getOrDefault("CONTAINER_ID", processName), isLastAttempt);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> closeStore(store), "spongepool-close"));
            STORES.add(store);
            currentStore = store;
        }
        return currentStore;
    }

    /** Hadoop shuts its logging down before shutdown hooks run. */
    private static void closeStore(SpillStore store) {
        store.closeWithoutLogging().ifPresent(System.err::println);
    }
}
