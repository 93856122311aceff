package io.spongepool.bench.testbed;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Runs external programs and concurrent steps. */
public final class Commands {
    /** A step that can fail. */
    public interface Step<T> {
        void run(T input) throws IOException, InterruptedException;
    }

    private Commands() {}

    /** Runs a program without a shell and returns its output. {@code words} is split at spaces; arguments are not. */
    public static String run(String words, Object... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(words.split(" ", -1)));
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
        return output;
    }

    /** Runs {@code step} for each input on its own thread, waits for all, and throws the first failure. */
    public static <T> void runConcurrently(Collection<T> inputs, Step<T> step)
            throws IOException, InterruptedException {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<T> future : executor.invokeAll(inputs.stream()
                    .<Callable<T>>map(input -> () -> {
                        step.run(input);
                        return input;
                    })
                    .toList())) {
                future.get();
            }
        } catch (ExecutionException e) {
            throw new IOException(String.valueOf(e.getCause()), e);
        } finally {
            executor.shutdownNow();
        }
    }
}
