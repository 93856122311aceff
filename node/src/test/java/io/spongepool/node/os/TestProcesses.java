package io.spongepool.node.os;

import java.io.IOException;
import java.nio.file.Path;

/** Child processes of tests. */
public final class TestProcesses {
    private TestProcesses() {}

    /** Starts a JVM on this one's class path. Its standard error is merged into its output. */
    public static Process startJava(Class<?> mainClass, String argument) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), mainClass.getName(), argument)
                .redirectErrorStream(true)
                .start();
    }
}
