package io.spongepool.simulator;

import java.util.Locale;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores, or one cluster at true size. */
public final class SimulatorMain {
    private SimulatorMain() {}

    public static void main(String[] arguments) {
        if (arguments.length != 3 || !String.join(" ", arguments).matches("(seeds|scale) \\d{1,9} \\d{1,9}")) {
            System.err.println("Usage: SimulatorMain seeds FIRST_SEED SEED_COUNT | scale MACHINE_COUNT TASK_COUNT");
            System.exit(2);
        }
        int first = Integer.parseInt(arguments[1]);
        int second = Integer.parseInt(arguments[2]);
        if (arguments[0].equals("scale")) {
            ScaleSimulation.run(first, second, 1)
                    .forEach((name, value) -> System.out.printf(Locale.ROOT, "%s: %.2f%n", name, value));
            return;
        }
        long failureCount = LongStream.range(first, (long) first + second)
                .parallel()
                .filter(seed -> !runSeed(seed, second == 1))
                .count();
        System.out.println(second + " seeds, " + failureCount + " violations");
        System.exit(failureCount == 0 ? 0 : 1);
    }

    private static boolean runSeed(long seed, boolean verbose) {
        try {
            long digest = SeededSimulation.run(seed);
            if (verbose) {
                System.out.println("Event digest: " + digest);
            }
            return true;
        } catch (RuntimeException e) {
            if (verbose) {
                throw e;
            }
            System.out.println("Seed " + seed + ": " + e);
            return false;
        }
    }
}
