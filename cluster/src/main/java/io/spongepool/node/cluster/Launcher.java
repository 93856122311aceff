package io.spongepool.node.cluster;

import java.nio.file.Path;

/** Locates the checkout or installation that this code runs from. */
public final class Launcher {
    private static final String HOME_PROPERTY = "spongepool.home";
    private static final String SCRIPT = "bin/spongepool";

    private Launcher() {}

    /** Returns the system property {@code spongepool.home}, which the script and the Maven build both set. */
    public static Path getHome() {
        String home = System.getProperty(HOME_PROPERTY);
        if (home == null) {
            throw new IllegalStateException(
                    "Set the system property " + HOME_PROPERTY + " to the directory that has " + SCRIPT);
        }
        return Path.of(home).toAbsolutePath().normalize();
    }

    /** Makes the script use this JVM's JDK and the build output that this JVM runs from. */
    public static ProcessBuilder configureEnvironment(ProcessBuilder builder) {
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("SPONGEPOOL_BUILD", "never");
        return builder;
    }

    public static Path getScript() {
        return getHome().resolve(SCRIPT);
    }
}
