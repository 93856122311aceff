package io.spongepool.hadoop;

import java.io.IOException;
import java.lang.reflect.Field;
import org.apache.hadoop.mapred.JobConf;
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
    private @Nullable SpillPaths paths;

    @Override
    public void init(MapOutputCollector.Context context) throws IOException, ClassNotFoundException {
        super.init(context);
        JobConf job = context.getJobConf();
        session = new AttemptSession(context.getMapTask().getTaskID(), job, context.getReporter());
        SpillFileSystem fileSystem = new SpillFileSystem(session, job);
        paths = new SpillPaths(context.getMapTask().getMapOutputFile(), session, fileSystem);
        try {
            // Only the last assignment redirects anything, so a missing field leaves stock behavior.
            setBufferField("job", new MergeConfiguration(job, fileSystem));
            setBufferField("rfs", fileSystem);
            setBufferField("mapOutputFile", paths);
        } catch (ReflectiveOperationException e) {
            session.recordFallback(e);
        }
    }

    @Override
    public void flush() throws IOException, ClassNotFoundException, InterruptedException {
        try {
            if (paths != null) {
                paths.startFlush();
            }
            super.flush();
            if (session != null) {
                session.checkReadFailure();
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

    /** MapOutputBuffer has no extension point for its file system or its paths. */
    private void setBufferField(String name, Object value) throws ReflectiveOperationException {
        Field field = MapOutputBuffer.class.getDeclaredField(name);
        field.setAccessible(true);
        field.set(this, value);
    }
}
