package io.spongepool.systemtests.history;

import static org.junit.jupiter.api.Assumptions.abort;

import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;

/** Skips fault tests on machines without their tools or privileges, which root in a container may also lack. */
public final class Prerequisites {
    private Prerequisites() {}

    public static void assumeScriptSucceeds(String script) {
        try {
            Commands.runCommand("sh", "-ec", script);
        } catch (IOException e) {
            abort("A prerequisite is missing: " + e.getMessage());
        }
    }
}
