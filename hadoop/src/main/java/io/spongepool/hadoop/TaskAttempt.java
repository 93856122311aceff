package io.spongepool.hadoop;

import io.spongepool.adapter.LocalFileAllocator;
import io.spongepool.adapter.RetryPolicy;
import io.spongepool.adapter.SpillCounter;
import io.spongepool.adapter.SpillStore;
import io.spongepool.adapter.VersionRange;
import java.io.File;
import java.io.IOException;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.LocalDirAllocator;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapreduce.MRConfig;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.util.VersionInfo;
import org.jspecify.annotations.Nullable;

/** Connects an attempt's store to Hadoop's counters and local directories. Thread-safe. */
final class TaskAttempt implements SpillCounter.Sink, LocalFileAllocator {
    private final Configuration configuration;
    private final Reporter reporter;
    private final SpillStore store;

    TaskAttempt(TaskAttemptID id, Configuration configuration, Reporter reporter) {
        this.configuration = configuration;
        this.reporter = reporter;
        int maxFailureCount = configuration.getInt(
                RetryPolicy.getMapReduceProperty(id.getTaskType() == TaskType.MAP),
                RetryPolicy.DEFAULT_MAX_FAILURE_COUNT);
        this.store = new SpillStore(
                configuration.get(SpongepoolProperties.SOCKET),
                id.toString(),
                RetryPolicy.isLastMapReduceAttempt(id.getId(), maxFailureCount));
        store.getFailureRecord().setMessageFormat("Cannot %1$s spill %2$s %4$s Spongepool");
    }

    /** Returns why the adapter must stay inactive, or null if it knows the versions of Java and Hadoop. */
    static @Nullable String findVersionMismatch() {
        String javaMismatch = VersionRange.findJavaMismatch();
        return javaMismatch != null
                ? javaMismatch
                : new VersionRange("Hadoop", "2.10", "3.5").findMismatch(VersionInfo.getVersion());
    }

    /** Switches the attempt to local disk and returns false if a version is unknown. */
    boolean acceptVersions() {
        String mismatch = findVersionMismatch();
        if (mismatch != null) {
            store.switchToLocalDisk(SpillCounter.FALLBACK_UNSUPPORTED, mismatch);
        }
        return mismatch == null;
    }

    SpillStore getStore() {
        return store;
    }

    SpillFileSystem createFileSystem() {
        return new SpillFileSystem(store, configuration, this);
    }

    void updateCounters() {
        store.publishCounters(this);
    }

    void close() {
        store.close();
        updateCounters();
    }

    @Override
    public void incrementCounter(SpillCounter counter, long delta) {
        reporter.getCounter(SpillCounter.MAPREDUCE_GROUP, counter.getFileSystemName())
                .increment(delta);
    }

    /** A run's name is not unique: a rename frees it, and the attempts of a local job share the directories. */
    @Override
    public File allocateFile(String name) throws IOException {
        return new File(new LocalDirAllocator(MRConfig.LOCAL_DIR)
                .getLocalPathForWrite("spongepool-" + UUID.randomUUID() + "-" + name, configuration)
                .toUri()
                .getPath());
    }
}
