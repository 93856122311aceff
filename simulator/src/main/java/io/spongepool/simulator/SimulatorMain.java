package io.spongepool.simulator;

import io.spongepool.core.message.PeerMessage;
import java.util.Locale;
import java.util.function.IntSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores, or one large cluster. */
public final class SimulatorMain {
    private static final String USAGE =
            "Usage: SimulatorMain seeds|basic-seeds|discard-seeds|reserved-seeds|tenant-seeds FIRST_SEED SEED_COUNT | scale CLUSTER_SIZE TASK_COUNT | skew CLUSTER_SIZE TASK_COUNT"
                    + " | SCENARIO CLUSTER_SIZE hints|no-hints";
    private static final int MAX_ARGUMENT = 999_999_999;

    private SimulatorMain() {}

    public static void main(String[] arguments) {
        IntSupplier command;
        try {
            command = parseCommand(arguments);
        } catch (IllegalArgumentException e) {
            System.err.println(e.getMessage() + "\n" + USAGE);
            System.exit(2);
            return;
        }
        System.exit(command.getAsInt());
    }

    /** Validates {@code arguments}, and returns a command that yields the exit code. */
    static IntSupplier parseCommand(String... arguments) {
        if (arguments.length != 3) {
            throw new IllegalArgumentException("Expected 3 arguments, but got " + arguments.length);
        }
        return switch (arguments[0]) {
            case "seeds", "basic-seeds", "discard-seeds", "reserved-seeds", "tenant-seeds" -> {
                int firstSeed = parseNumber("FIRST_SEED", arguments[1], 0, MAX_ARGUMENT);
                int seedCount = parseNumber("SEED_COUNT", arguments[2], 1, MAX_ARGUMENT);
                LongUnaryOperator simulation = switch (arguments[0]) {
                    case "basic-seeds" -> SeededSimulation::run;
                    case "discard-seeds" -> SeededSimulation::runWithDiscards;
                    case "reserved-seeds" -> SeededSimulation::runWithReservedMemory;
                    case "tenant-seeds" -> SeededSimulation::runWithTenants;
                    default -> SeededSimulation::runExtended;
                };
                yield () -> runSeeds(simulation, firstSeed, seedCount);
            }
            case "scale", "skew" -> {
                int nodeCount = parseNumber(
                        "CLUSTER_SIZE", arguments[1], ScaleSimulation.TRACKER_COUNT + 1, PeerMessage.MAX_MEMBER_COUNT);
                int taskCount = parseNumber("TASK_COUNT", arguments[2], 1, nodeCount - 1);
                ScaleScenario scenario = arguments[0].equals("scale")
                        ? ScaleScenarios.createTrueSize(nodeCount, taskCount, 1)
                        : ScaleScenarios.createSkewed(nodeCount, taskCount);
                yield () -> runScenario(scenario);
            }
            default -> {
                if (!ScaleScenarios.NAMES.contains(arguments[0])) {
                    throw new IllegalArgumentException(
                            "Unknown command '" + arguments[0] + "'; the scenarios are " + ScaleScenarios.NAMES);
                }
                ScaleScenario scenario = ScaleScenarios.create(
                        arguments[0],
                        parseNumber(
                                "CLUSTER_SIZE",
                                arguments[1],
                                ScaleSimulation.TRACKER_COUNT + 1,
                                PeerMessage.MAX_MEMBER_COUNT));
                if (!arguments[2].matches("hints|no-hints")) {
                    throw new IllegalArgumentException("Expected hints or no-hints, but got '" + arguments[2] + "'");
                }
                yield () -> runScenario(arguments[2].equals("hints") ? scenario.withHints() : scenario);
            }
        };
    }

    private static int parseNumber(String name, String text, int min, int max) {
        int value = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
        if (value < min || value > max) {
            throw new IllegalArgumentException(
                    name + " must be an integer from " + min + " to " + max + ", but is '" + text + "'");
        }
        return value;
    }

    private static int runScenario(ScaleScenario scenario) {
        ScaleSimulation.run(scenario, Long.getLong("spongepool.seed", 1))
                .forEach((name, value) -> System.out.printf(Locale.ROOT, "%s: %.2f%n", name, value));
        return 0;
    }

    private static int runSeeds(LongUnaryOperator simulation, int firstSeed, int seedCount) {
        long failureCount = LongStream.range(firstSeed, (long) firstSeed + seedCount)
                .parallel()
                .filter(seed -> !runSeed(simulation, seed, seedCount == 1))
                .count();
        System.out.println(seedCount + " seeds, " + failureCount + " violations");
        return failureCount == 0 ? 0 : 1;
    }

    private static boolean runSeed(LongUnaryOperator simulation, long seed, boolean verbose) {
        try {
            long digest = simulation.applyAsLong(seed);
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
