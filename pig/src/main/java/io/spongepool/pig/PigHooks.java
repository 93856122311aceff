package io.spongepool.pig;

import io.spongepool.agent.ReadFailureType;
import io.spongepool.agent.SpillStore;
import java.io.File;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Called by the classes that {@link PigAgent} rewrites. The JVM has one session: a MapReduce task attempt has its own
 * JVM, and Pig also spills from a memory notification thread that belongs to no task.
 */
public final class PigHooks {
    private static @Nullable String socket;
    private static @Nullable SpillStore store;

    private PigHooks() {}

    /** A user's own bag class keeps its files on disk, because its code that reads them is not rewritten. */
    public static File createSpillFile(String prefix, @Nullable String suffix, Object bag) throws IOException {
        Optional<File> file = PigAgent.hasRewrittenIterator(bag.getClass())
                ? getStore().createFile(new File(System.getProperty("java.io.tmpdir"), prefix + UUID.randomUUID()))
                : Optional.empty();
        return file.isPresent() ? file.get() : File.createTempFile(prefix, suffix);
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
