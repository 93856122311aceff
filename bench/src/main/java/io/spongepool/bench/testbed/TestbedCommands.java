package io.spongepool.bench.testbed;

import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.util.stream.Stream;

/** Runs set-up and cleanup commands in their own session, so that Ctrl-C cannot stop one halfway. */
final class TestbedCommands {
    private TestbedCommands() {}

    /** Returns whether the shell script exits with code 0. */
    static boolean tryScript(String script) {
        try {
            runCommand("sh -c", script);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** {@code words} is split at spaces; {@code arguments} are not. */
    static String runCommand(String words, Object... arguments) throws IOException {
        return Commands.runCommand(
                Stream.concat(Stream.of(("setsid --wait " + words).split(" ", -1)), Stream.of(arguments))
                        .toArray());
    }
}
