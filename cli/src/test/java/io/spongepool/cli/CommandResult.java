package io.spongepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.node.cluster.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The outcome of one run of {@code bin/spongepool}. */
record CommandResult(int exitCode, String output, String errorOutput) {
    static CommandResult runCommand(Object... arguments) throws Exception {
        List<String> command = Stream.concat(Stream.of(Launcher.getScript()), Stream.of(arguments))
                .map(Object::toString)
                .toList();
        Path outputFile = Files.createTempFile("stdout", null);
        Path errorFile = Files.createTempFile("stderr", null);
        Process process = Launcher.configureEnvironment(new ProcessBuilder(command))
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(180, TimeUnit.SECONDS))
                    .as("%s exits", command)
                    .isTrue();
            return new CommandResult(process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
        } finally {
            process.destroyForcibly();
            Files.delete(outputFile);
            Files.delete(errorFile);
        }
    }

    /** Returns the standard output of a command that must succeed. */
    static String readOutput(Object... arguments) throws Exception {
        CommandResult result = runCommand(arguments);
        assertThat(result.exitCode).as(result.errorOutput).isZero();
        return result.output;
    }

    void assertFailure(String... expectedMessages) {
        assertThat(exitCode).as(output).isIn(1, 2);
        assertThat(errorOutput).contains(expectedMessages).doesNotContain("\tat ");
    }
}
