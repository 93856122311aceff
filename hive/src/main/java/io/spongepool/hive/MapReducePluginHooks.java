package io.spongepool.hive;

import io.spongepool.hadoop.SpongepoolMapOutputCollector;
import io.spongepool.hadoop.SpongepoolProperties;
import io.spongepool.hadoop.SpongepoolShuffle;
import java.util.Arrays;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.MapTask.MapOutputBuffer;
import org.apache.hadoop.mapreduce.task.reduce.Shuffle;

/**
 * Replaces Hadoop's stock sort and shuffle with the plugins. A query that named the plugins itself would fail in every JVM
 * without the agent, such as that of an uber job or a local job.
 */
public final class MapReducePluginHooks {
    private MapReducePluginHooks() {}

    public static Class<?>[] selectCollectors(JobConf job, String property, Class<?>[] defaultClasses) {
        applySocket(job);
        return Arrays.stream(job.getClasses(property, defaultClasses))
                .map(type -> type == MapOutputBuffer.class ? SpongepoolMapOutputCollector.class : type)
                .toArray(Class<?>[]::new);
    }

    public static <T> Class<?> selectShuffle(
            JobConf job, String property, Class<? extends T> defaultClass, Class<T> pluginInterface) {
        applySocket(job);
        Class<?> type = job.getClass(property, defaultClass, pluginInterface);
        return type == Shuffle.class ? SpongepoolShuffle.class : type;
    }

    private static void applySocket(JobConf job) {
        String socket = HiveAgent.getSocket();
        if (socket != null) {
            job.setIfUnset(SpongepoolProperties.SOCKET, socket);
        }
    }
}
