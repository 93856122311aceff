package io.spongepool.pig;

import io.spongepool.agent.ReadFailureType;
import io.spongepool.agent.RedirectedFile;
import io.spongepool.agent.SpillStore;
import java.io.File;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Called by the classes that {@link PigAgent} rewrites. The JVM has one session: a MapReduce task attempt has its own
 * JVM, and Pig also spills from a memory notification thread that belongs to no task.
 */
public final class PigHooks {
    /** The bag methods that keep their tuples until the file is closed. Others, such as add and preMerge, do not. */
    private static final Set<String> RECOVERING_METHODS = Set.of("spill", "proactive_spill");
    /** In local mode, the failures of the JVM's earlier tasks must not fail later ones. */
    private static final ThreadLocal<Long> INITIAL_FAILURE_COUNT = ThreadLocal.withInitial(() -> 0L);

    private static @Nullable String socket;
    private static @Nullable SpillStore store;

    private PigHooks() {}

    /** A user's own bag class keeps its files on disk, because its code that reads them is not rewritten. */
    public static File createSpillFile(String prefix, @Nullable String suffix, Object bag) throws IOException {
        Optional<RedirectedFile> file = PigAgent.hasRewrittenIterator(bag.getClass())
                ? getStore().createFile(new File(System.getProperty("java.io.tmpdir"), prefix + UUID.randomUUID()))
                : Optional.empty();
        if (file.isEmpty()) {
            return File.createTempFile(prefix, suffix);
        }
        // The first two frames are this hook and DefaultAbstractBag.getSpillFile.
        String writerMethod = StackWalker.getInstance()
                .walk(frames -> frames.skip(2).findFirst())
                .orElseThrow()
                .getMethodName();
        file.get().setRecoverable(RECOVERING_METHODS.contains(writerMethod));
        return file.get();
    }

    public static synchronized void beginTask() {
        if (store != null) {
            INITIAL_FAILURE_COUNT.set(store.getFailureCount());
        }
    }

    /** Fails the attempt before it commits if spilled data was lost since its start, which a UDF may have ignored. */
    public static synchronized void checkTask() {
        if (store != null && store.getFailureCount() > INITIAL_FAILURE_COUNT.get()) {
            store.checkFailure();
        }
    }

    static synchronized void setSocket(@Nullable String path) {
        socket = path;
    }

    private static synchronized SpillStore getStore() {
        if (store == null) {
            String processName = "process " + ProcessHandle.current().pid();
            // Many UDFs, including Pig's own COV and COR, return null after any exception.
            SpillStore newStore = new SpillStore(
                    socket,
                    "Pig " + System.getenv().getOrDefault("CONTAINER_ID", processName),
                    ReadFailureType.IO_ERROR);
            // Hadoop shuts its logging down before shutdown hooks run.
            Runtime.getRuntime()
                    .addShutdownHook(
                            new Thread(() -> newStore.closeAndReport(System.err::println), "spongepool-close"));
            store = newStore;
        }
        return store;
    }
}
