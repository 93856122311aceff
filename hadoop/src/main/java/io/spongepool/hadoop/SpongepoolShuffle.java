package io.spongepool.hadoop;

import java.io.IOException;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.mapred.RawKeyValueIterator;
import org.apache.hadoop.mapred.ShuffleConsumerPlugin;
import org.apache.hadoop.mapreduce.task.reduce.MergeManager;
import org.apache.hadoop.mapreduce.task.reduce.MergeManagerImpl;
import org.apache.hadoop.mapreduce.task.reduce.Shuffle;
import org.jspecify.annotations.Nullable;

/**
 * Hadoop's shuffle and merge with the runs in Spongepool. Enable it by setting
 * {@code mapreduce.job.reduce.shuffle.consumer.plugin.class} to this class. A reducer that does not spill opens no
 * session.
 */
public final class SpongepoolShuffle<K, V> extends Shuffle<K, V> {
    private @Nullable AttemptSession session;
    private @Nullable SessionReaper reaper;

    @Override
    @SuppressWarnings({"rawtypes", "unchecked"}) // The overridden method takes the raw type.
    protected MergeManager<K, V> createMergeManager(ShuffleConsumerPlugin.Context context) {
        session = new AttemptSession(context.getReduceId(), context.getJobConf(), context.getReporter());
        MergeFactorFields factorFields;
        try {
            factorFields = new MergeFactorFields();
        } catch (NoSuchFieldException e) {
            session.recordFallback(e);
            return super.createMergeManager(context);
        }
        reaper = SessionReaper.watchCurrentThread(session);
        SpillFileSystem fileSystem = new SpillFileSystem(session, context.getJobConf());
        LocalFileSystem localFileSystem = new LocalFileSystem(fileSystem);
        localFileSystem.setConf(context.getJobConf());
        int mergeFactor = MergeFactor.chooseFactor(
                context.getJobConf(), Runtime.getRuntime().maxMemory());
        MergeConfiguration configuration = new MergeConfiguration(context.getJobConf(), fileSystem, mergeFactor);
        MergeManagerImpl<K, V> manager = new MergeManagerImpl<K, V>(
                context.getReduceId(),
                configuration,
                localFileSystem,
                new SpillPathAllocator(context.getLocalDirAllocator()),
                context.getReporter(),
                context.getCodec(),
                context.getCombinerClass(),
                context.getCombineCollector(),
                context.getSpilledRecordsCounter(),
                context.getReduceCombineInputCounter(),
                context.getMergedMapOutputsCounter(),
                this,
                context.getMergePhase(),
                new SpillPaths(context.getMapOutputFile(), session, fileSystem));
        session.setOpenListener(() -> factorFields.setFactor(manager, mergeFactor));
        return manager;
    }

    @Override
    public RawKeyValueIterator run() throws IOException, InterruptedException {
        RawKeyValueIterator records = super.run();
        if (session != null) {
            session.updateCounters();
        }
        return records;
    }

    @Override
    public void close() {
        try {
            if (session != null) {
                session.checkFailure();
            }
        } finally {
            if (reaper != null) {
                reaper.closeSession();
            }
            super.close();
        }
    }
}
