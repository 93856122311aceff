package io.spongepool.hadoop;

import java.io.IOException;
import org.apache.hadoop.mapred.MapOutputCollector;
import org.apache.hadoop.mapred.MapTask.MapOutputBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Hadoop's map-side sort with the runs in Spongepool. Enable it by setting
 * {@code mapreduce.job.map.output.collector.class} to this class. A map whose output fits its sort buffer opens no
 * session.
 */
public final class SpongepoolMapOutputCollector<K, V> extends MapOutputBuffer<K, V> {
    private @Nullable AttemptSession session;
    private @Nullable MapBufferRedirector redirector;

    @Override
    public void init(MapOutputCollector.Context context) throws IOException, ClassNotFoundException {
        super.init(context);
        session = new AttemptSession(context.getMapTask().getTaskID(), context.getJobConf(), context.getReporter());
        try {
            redirector = new MapBufferRedirector(this, context, session);
            redirector.redirectPaths();
        } catch (NoSuchFieldException e) {
            session.recordFallback(e);
        }
    }

    @Override
    public void flush() throws IOException, ClassNotFoundException, InterruptedException {
        try {
            if (redirector != null) {
                redirector.startFlush();
            }
            super.flush();
            if (session != null) {
                session.checkFailure();
            }
        } finally {
            // Hadoop does not call close() after a failed flush().
            close();
        }
    }

    @Override
    public void close() {
        if (session != null) {
            session.close();
        }
        super.close();
    }
}
