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
    private @Nullable Runnable flushPreparation;

    @Override
    public void init(MapOutputCollector.Context context) throws IOException, ClassNotFoundException {
        super.init(context);
        JobConf job = context.getJobConf();
        session = new AttemptSession(context.getMapTask().getTaskID(), job, context.getReporter());
        SpillFileSystem fileSystem = new SpillFileSystem(session, job);
        SpillPaths paths = new SpillPaths(context.getMapTask().getMapOutputFile(), session, fileSystem);
        int mergeFactor = MergeFactor.chooseFactor(job, Runtime.getRuntime().maxMemory());
        try {
            Field jobField = getBufferField("job");
            Field fileSystemField = getBufferField("rfs");
            Field pathsField = getBufferField("mapOutputFile");
            setField(fileSystemField, fileSystem);
            setField(pathsField, paths);
            flushPreparation = () -> {
                // An earlier copy would hide the properties that the mapper sets from serializers.
                setField(jobField, new MergeConfiguration(job, fileSystem, mergeFactor));
                paths.startFlush();
            };
        } catch (NoSuchFieldException e) {
            session.recordFallback(e);
        }
    }

    @Override
    public void flush() throws IOException, ClassNotFoundException, InterruptedException {
        try {
            if (flushPreparation != null) {
                flushPreparation.run();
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

    /** MapOutputBuffer has no extension point for its file system or its paths. */
    private static Field getBufferField(String name) throws NoSuchFieldException {
        Field field = MapOutputBuffer.class.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private void setField(Field field, Object value) {
        try {
            field.set(this, value);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot set " + field, e);
        }
    }
}
