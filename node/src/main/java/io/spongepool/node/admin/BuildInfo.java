package io.spongepool.node.admin;

import io.spongepool.core.status.Build;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Reads the release and the commit that the build recorded. */
public final class BuildInfo {
    private BuildInfo() {}

    public static Build readBuild() {
        Properties properties = new Properties();
        try (InputStream input = BuildInfo.class.getResourceAsStream("build.properties")) {
            properties.load(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Build(properties.getProperty("version"), properties.getProperty("commit"));
    }
}
