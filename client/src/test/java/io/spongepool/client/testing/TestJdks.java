package io.spongepool.client.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the JDKs on which tests run tasks. .ci/install-jdks.sh installs them. */
public final class TestJdks {
    private static final Path DIRECTORY = Path.of("/opt/jdks");

    private TestJdks() {}

    /** Returns the home of Java {@code version}, such as 8 or 21, or skips the test if it is not installed. */
    public static Path getHome(int version) {
        if (version == Runtime.version().feature()) {
            return Path.of(System.getProperty("java.home"));
        }
        Path home = DIRECTORY.resolve(Integer.toString(version));
        assumeTrue(Files.isExecutable(home.resolve("bin/java")), "Java " + version + " is not installed in " + home);
        return home;
    }

    /** Returns the {@code java} command of {@link #getHome}. */
    public static String getJavaCommand(int version) {
        return getHome(version).resolve("bin/java").toString();
    }
}
