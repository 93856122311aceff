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
 * {@code mapreduce.job.reduce.shuffle.consumer.plugin.class} to this class.
 */
public final class SpongepoolShuffle<K, V> extends Shuffle<K, V> {
    private @Nullable AttemptSession session;
    private @Nullable SessionReaper reaper;

    @Override
    @SuppressWarnings({"rawtypes", "unchecked"}) // The overridden method takes the raw type.
    protected MergeManager<K, V> createMergeManager(ShuffleConsumerPlugin.Context context) {
        session = new AttemptSession(context.getReduceId(), context.getJobConf(), context.getReporter());
        if (!session.tryOpen()) {
            return super.createMergeManager(context);
        }
        reaper = SessionReaper.watchCurrentThread(session);
        SpillFileSystem fileSystem = new SpillFileSystem(session, context.getJobConf());
        LocalFileSystem localFileSystem = new LocalFileSystem(fileSystem);
        localFileSystem.setConf(context.getJobConf());
        return new MergeManagerImpl<K, V>(
                context.getReduceId(),
                new MergeConfiguration(context.getJobConf(), fileSystem),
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
        if (reaper != null) {
            reaper.closeSession();
        }
        super.close();
        if (session != null) {
            session.checkReadFailure();
        }
    }
}
