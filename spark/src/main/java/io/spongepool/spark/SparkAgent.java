package io.spongepool.spark;

import io.spongepool.agent.SpillTransformer;
import java.lang.instrument.Instrumentation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entry point of {@code -javaagent:spongepool-spark.jar[=SOCKET]}. It must not load a Spark class. */
public final class SparkAgent {
    private static volatile @Nullable String socket;
    private static volatile @Nullable Instrumentation jvmInstrumentation;

    private SparkAgent() {}

    public static void premain(@Nullable String argument, Instrumentation instrumentation) {
        socket = argument;
        jvmInstrumentation = instrumentation;
        SpillTransformer.installPlan(new SparkRewritePlan(), instrumentation);
    }

    static @Nullable String getSocket() {
        return socket;
    }

    static Instrumentation getInstrumentation() {
        return Objects.requireNonNull(jvmInstrumentation);
    }
}
