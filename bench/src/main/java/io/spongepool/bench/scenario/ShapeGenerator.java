package io.spongepool.bench.scenario;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Draws the keys of a small cluster and its tasks, on top of the scenario {@code scaled}. A seed always gives the same
 * keys, and the baseline's slowest task takes about 20 s.
 */
final class ShapeGenerator {
    private static final int BASELINE_SECONDS = 20;
    private static final int MAX_TASK_MEBIBYTES = 400;

    private final SplittableRandom random;
    private final Map<String, String> keys = new TreeMap<>();

    private ShapeGenerator(long seed) {
        random = new SplittableRandom(seed);
    }

    static Map<String, String> generateKeys(long seed) {
        ShapeGenerator generator = new ShapeGenerator(seed);
        int ownerCount = generator.random.nextInt(1, 7);
        int diskMebibytesPerSecond = generator.drawCluster(ownerCount);
        generator.drawTasks(ownerCount, diskMebibytesPerSecond);
        return generator.keys;
    }

    /** Returns the rate of the slowest owner's disks together, in MiB/s. */
    private int drawCluster(int ownerCount) {
        int diskCount = drawChoice(List.of(1, 1, 2, 4));
        int slowestRate = drawChoice(List.of(8, 15, 15, 30, 100));
        keys.put("nodes.owners.count", String.valueOf(ownerCount));
        keys.put("nodes.owners.memory", drawChoice(List.of("0", "0", "64 MiB", "256 MiB")));
        keys.put("nodes.owners.disks", String.valueOf(diskCount));
        keys.put(
                "nodes.owners.disk-rate",
                slowestRate + " MiB/s.." + slowestRate * drawChoice(List.of(1, 1, 3)) + " MiB/s");
        keys.put("nodes.owners.disk-job", drawChoice(List.of("false", "false", "false", "true")));
        keys.put("nodes.lenders.count", String.valueOf(random.nextInt(2, 11)));
        keys.put("nodes.lenders.memory", drawChoice(List.of("0..40 MiB", "40 MiB..200 MiB", "400 MiB")));
        keys.put("nodes.lenders.disk-rate", drawChoice(List.of("15 MiB/s", "2 MiB/s..30 MiB/s")));
        keys.put("nodes.lenders.disk-job", drawChoice(List.of("false", "false", "true")));
        keys.put("nodes.link-rate", drawChoice(List.of("100 Mbit/s", "250 Mbit/s", "1 Gbit/s", "1 Gbit/s")));
        keys.put("nodes.seek-time", slowestRate == 100 ? "0ms" : "8ms");
        return diskCount * slowestRate;
    }

    private void drawTasks(int ownerCount, int diskMebibytesPerSecond) {
        int tasksPerOwner = drawChoice(List.of(1, 1, 2));
        int fanIn = drawChoice(List.of(3, 10, 5000, 5000));
        int passCount = fanIn < 10 ? 2 : 1;
        int mebibytes =
                Math.min(MAX_TASK_MEBIBYTES, diskMebibytesPerSecond * BASELINE_SECONDS / 2 / tasksPerOwner / passCount);
        keys.put("tasks.large.count", String.valueOf(ownerCount * tasksPerOwner));
        keys.put("tasks.large.size", mebibytes + " MiB.." + mebibytes / drawChoice(List.of(1, 2, 4)) + " MiB");
        keys.put("tasks.large.pattern", drawChoice(List.of("merge", "merge", "merge", "partition")));
        keys.put("tasks.large.run-size", drawChoice(List.of("2 MiB..6 MiB", "8 MiB..16 MiB", "20 MiB..60 MiB")));
        keys.put("tasks.large.read-size", drawChoice(List.of("4099", "64 KiB")));
        keys.put("tasks.large.fan-in", String.valueOf(fanIn));
        keys.put("tasks.large.compute-rate", drawChoice(List.of("0", "0", "20 MiB/s", "80 MiB/s")));
        keys.put("tasks.large.start", drawChoice(List.of("0s", "0s..8s")));
        keys.put("tasks.large.warm-up", "2s");
        if (random.nextBoolean()) {
            keys.put("tasks.small.count", String.valueOf(2 * ownerCount));
            keys.put("tasks.small.size", "16 MiB..32 MiB");
            keys.put("tasks.small.run-size", "2 MiB..8 MiB");
            keys.put("tasks.small.start", "1s..10s");
            keys.put("tasks.small.warm-up", "2s");
        }
    }

    private <T> T drawChoice(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
