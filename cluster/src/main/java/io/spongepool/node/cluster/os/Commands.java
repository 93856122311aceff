package io.spongepool.node.cluster.os;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds and runs operating system commands. */
public final class Commands {
    private Commands() {}

    /** Runs a program without a shell. */
    public static String runCommand(Object... arguments) throws IOException {
        return runProcess(
                new ProcessBuilder(Arrays.stream(arguments).map(String::valueOf).toList()));
    }

    /** Blocks until the exit and returns the stripped output of both streams. Throws if the exit code is not 0. */
    public static String runProcess(ProcessBuilder builder) throws IOException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(
                    String.join(" ", builder.command()) + " exited with code " + exitCode + ": " + output);
        }
        return output;
    }

    public static String getJdkTool(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }

    /** Returns a mutable command that runs {@code mainClass} with this JVM's JDK and class path. */
    public static List<String> createJavaCommand(Class<?> mainClass, String... options) {
        List<String> command = new ArrayList<>(List.of(getJdkTool("java")));
        command.addAll(List.of(options));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
        return command;
    }

    /** Uses du, because the JDK does not report the allocated blocks of a sparse file. */
    public static long measureAllocatedBytes(List<Path> directories) throws IOException {
        // A file that is deleted during the scan makes du exit with 1, but its total is valid.
        List<Object> command =
                new ArrayList<>(List.of("sh", "-c", "du -scDB1 /dev/null \"$@\" 2>/dev/null || [ $? = 1 ]", "sh"));
        command.addAll(directories);
        String output = runCommand(command.toArray());
        return Long.parseLong(output.substring(output.lastIndexOf('\n') + 1, output.lastIndexOf('\t')));
    }
}
