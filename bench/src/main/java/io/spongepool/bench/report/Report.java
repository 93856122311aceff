package io.spongepool.bench.report;

import io.spongepool.bench.run.RunResult;
import io.spongepool.bench.scenario.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outcome of a benchmark. {@code speedup} is the lowest of its headline variants, or null without a comparison. */
public record Report(
        @Nullable Double speedup,
        @Nullable Double worstTaskSpeedup,
        long errors,
        long mismatches,
        List<String> unenforcedLimits,
        Map<String, Variant> variants) {
    /** Smaller tasks do not count as the worst, since a few milliseconds decide their ratio. */
    private static final long MIN_COMPARED_TASK_BYTES = 16 << 20;

    /** {@code speedup} compares Spongepool with the fastest other store except the RAM disk, which is the limit. */
    public record Variant(
            @Nullable Double speedup,
            @Nullable Double meanSpeedup,
            @Nullable TaskComparison worstTask,
            boolean headline,
            Map<String, RunSummary> stores) {}

    /** The spill time of one task on the other store and on Spongepool. */
    public record TaskComparison(String name, long bytes, double baselineSeconds, double spongepoolSeconds) {
        public double getSpeedup() {
            return RunSummary.divide(baselineSeconds, spongepoolSeconds);
        }
    }

    public static Report create(List<RunResult> results) {
        Map<String, Variant> variants = new LinkedHashMap<>();
        groupResults(results, RunResult::variant).forEach((name, runs) -> variants.put(name, createVariant(runs)));
        List<RunSummary> summaries = variants.values().stream()
                .flatMap(variant -> variant.stores().values().stream())
                .toList();
        // A task that fails early has a short spill time.
        boolean valid = summaries.stream().allMatch(RunSummary::isValid);
        return new Report(
                variants.values().stream()
                        .filter(variant -> valid && variant.headline())
                        .flatMap(variant -> Stream.ofNullable(variant.speedup()))
                        .min(Double::compare)
                        .orElse(null),
                variants.values().stream()
                        .filter(variant -> valid)
                        .flatMap(variant -> Stream.ofNullable(variant.worstTask()))
                        .map(TaskComparison::getSpeedup)
                        .min(Double::compare)
                        .orElse(null),
                summaries.stream().mapToLong(summary -> summary.errors().size()).sum(),
                summaries.stream().mapToLong(RunSummary::mismatches).sum(),
                results.stream()
                        .flatMap(result -> result.unenforcedLimits().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                variants);
    }

    private static Variant createVariant(List<RunResult> results) {
        Map<String, RunSummary> stores = new LinkedHashMap<>();
        List<RunSummary> competitors = new ArrayList<>();
        groupResults(results, RunResult::store).forEach((store, runs) -> {
            RunSummary summary = RunSummary.summarize(runs);
            stores.put(store.toString(), summary);
            if (store != Store.SPONGEPOOL && store != Store.RAM_DISK) {
                competitors.add(summary);
            }
        });
        boolean headline = results.get(0).headline();
        RunSummary spongepool = stores.get(Store.SPONGEPOOL.toString());
        RunSummary baseline = competitors.stream()
                .min(Comparator.comparingDouble(RunSummary::spillSeconds))
                .orElse(null);
        if (spongepool == null || baseline == null || !stores.values().stream().allMatch(RunSummary::isValid)) {
            return new Variant(null, null, null, headline, stores);
        }
        return new Variant(
                RunSummary.divide(baseline.spillSeconds(), spongepool.spillSeconds()),
                RunSummary.divide(baseline.meanSpillSeconds(), spongepool.meanSpillSeconds()),
                findWorstTask(baseline, spongepool),
                headline,
                stores);
    }

    private static @Nullable TaskComparison findWorstTask(RunSummary baseline, RunSummary spongepool) {
        Map<String, Double> baselineSeconds = averageAttempts(baseline);
        Map<String, Double> spongepoolSeconds = averageAttempts(spongepool);
        return spongepool.tasks().stream()
                .filter(task -> !task.killed() && task.bytes() >= MIN_COMPARED_TASK_BYTES)
                .filter(task -> baselineSeconds.containsKey(task.name()))
                .map(task -> new TaskComparison(
                        task.name(),
                        task.bytes(),
                        baselineSeconds.getOrDefault(task.name(), 0.0),
                        spongepoolSeconds.getOrDefault(task.name(), 0.0)))
                .min(Comparator.comparingDouble(TaskComparison::getSpeedup))
                .orElse(null);
    }

    private static Map<String, Double> averageAttempts(RunSummary summary) {
        return summary.tasks().stream()
                .filter(task -> !task.killed())
                .collect(Collectors.groupingBy(
                        RunSummary.Task::name, Collectors.averagingDouble(RunSummary.Task::spillSeconds)));
    }

    private static <K> Map<K, List<RunResult>> groupResults(List<RunResult> results, Function<RunResult, K> key) {
        return results.stream().collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    }
}
