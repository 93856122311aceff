package io.spongepool.bench.run;

import io.spongepool.bench.scenario.Scenario;
import io.spongepool.bench.task.TaskResult;
import io.spongepool.bench.testbed.Cleanup;
import io.spongepool.node.cluster.Launcher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs a real engine's job as a shell command, and compares its output digest between the runs of a benchmark. */
public final class EngineJob {
    private final Cleanup cleanup;
    private final Map<String, Path> inputDirectories = new HashMap<>();
    private final Map<Scenario.Job, String> digests = new HashMap<>();

    public EngineJob(Cleanup cleanup) {
        this.cleanup = cleanup;
    }

    /** Creates the job's input once, on tmpfs, so that only spills use the limited disk. */
    void prepareInput(Scenario.Job job) throws IOException, InterruptedException {
        if (!job.command().isEmpty() && !inputDirectories.containsKey(job.prepareCommand())) {
            inputDirectories.put(job.prepareCommand(), cleanup.createDirectory(BenchRun.TMPFS));
            runCommand(job, List.of(), job.prepareCommand(), Map.of());
        }
    }

    TaskResult run(Scenario.Job job, List<String> commandPrefix, Map<String, String> environment)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        String digest = runCommand(job, commandPrefix, job.command(), environment);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        boolean matches = !digest.isEmpty()
                && digests.computeIfAbsent(job, unused -> digest).equals(digest);
        return new TaskResult("job", 0, 0, seconds, 0, 0, seconds, 0, matches ? 0 : 1, "", false, Map.of());
    }

    /** Returns the last line of the command's standard output. */
    private String runCommand(Scenario.Job job, List<String> prefix, String script, Map<String, String> environment)
            throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(prefix.stream(), Stream.of("bash", "-ec", script))
                        .toList())
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().putAll(environment);
        builder.environment()
                .put(
                        "SPONGEPOOL_HOME",
                        Launcher.getScript().resolveSibling("..").normalize().toString());
        builder.environment().put("INPUT_DIRECTORY", String.valueOf(inputDirectories.get(job.prepareCommand())));
        Process process = cleanup.startProcess(builder);
        String lastLine = process.inputReader(StandardCharsets.UTF_8).lines().reduce("", (previous, line) -> line);
        if (process.waitFor() != 0) {
            throw new IOException("'" + script + "' exited with code " + process.exitValue());
        }
        return lastLine;
    }
}
