package io.spongepool.systemtests.history;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Runs operating system commands. */
final class Commands {
    private Commands() {}

    /** Returns the output, and throws if the exit code is not 0. */
    static String runCommand(Object... arguments) throws IOException {
        List<String> command = Arrays.stream(arguments).map(String::valueOf).toList();
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(String.join(" ", command) + " exited with code " + exitCode + ": " + output.strip());
        }
        return output;
    }

    static String getJdkTool(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }
}
