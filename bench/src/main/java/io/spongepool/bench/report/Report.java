package io.spongepool.bench.report;

import io.spongepool.bench.run.RunResult;
import io.spongepool.bench.scenario.Store;
import io.spongepool.node.config.Units;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outcome of a benchmark. {@code speedup} is the lowest of its headline variants, or null without a comparison. */
public record Report(
        @Nullable Double speedup,
        long errors,
        long mismatches,
        List<String> unenforcedLimits,
        Map<String, Variant> variants) {
    private static final int MAX_PRINTED_ERRORS = 10;

    /** Prefixes of the measurements that only faults and other jobs produce. */
    private static final Pattern TABLE_MEASUREMENTS = Pattern.compile("disk_job_|own_task_|reclaim_|repair_");

    /** {@code speedup} compares Spongepool with the fastest other store except the RAM disk, which is the limit. */
    public record Variant(@Nullable Double speedup, boolean headline, Map<String, RunSummary> stores) {}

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
                summaries.stream().mapToLong(summary -> summary.errors().size()).sum(),
                summaries.stream().mapToLong(RunSummary::mismatches).sum(),
                results.stream()
                        .flatMap(result -> result.unenforcedLimits().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                variants);
    }

    public String formatTable() {
        StringBuilder table = new StringBuilder(String.format(
                "%-16s %-11s %9s %9s %9s %11s %11s %8s%n",
                "variant", "store", "spill s", "MiB/s", "CPU s/GiB", "network/byte", "max call ms", "speedup"));
        variants.forEach((name, variant) -> variant.stores().forEach((store, run) -> {
            String ratio = store.equals(Store.SPONGEPOOL.toString()) && variant.speedup() != null
                    ? String.format(Locale.ROOT, "%.2fx", variant.speedup())
                    : "";
            table.append(String.format(
                    Locale.ROOT,
                    "%-16s %-11s %9.2f %9.0f %9.2f %12.2f %11.0f %8s%n",
                    name,
                    store,
                    run.spillSeconds(),
                    run.mebibytesPerSecond(),
                    run.cpuSecondsPerGibibyte(),
                    run.networkBytesPerSpilledByte(),
                    run.callMillis().get("p100"),
                    ratio));
            run.measurements().forEach((key, value) -> {
                if (TABLE_MEASUREMENTS.matcher(key).lookingAt()) {
                    table.append(String.format(
                            Locale.ROOT,
                            "  %s: %s%n",
                            key,
                            key.endsWith("_bytes")
                                    ? Units.formatSize(value.longValue())
                                    : String.format(Locale.ROOT, "%.3f", value)));
                }
            });
            run.errors().stream()
                    .limit(MAX_PRINTED_ERRORS)
                    .forEach(error -> table.append("  error: ").append(error).append('\n'));
        }));
        unenforcedLimits.forEach(
                limit -> table.append("Not enforced: ").append(limit).append('\n'));
        return table.append(errors)
                .append(" errors, ")
                .append(mismatches)
                .append(" mismatches")
                .toString();
    }

    private static Variant createVariant(List<RunResult> results) {
        Map<String, RunSummary> stores = new LinkedHashMap<>();
        List<Double> competitorSeconds = new ArrayList<>();
        groupResults(results, RunResult::store).forEach((store, runs) -> {
            RunSummary summary = RunSummary.summarize(runs);
            stores.put(store.toString(), summary);
            if (store != Store.SPONGEPOOL && store != Store.RAM_DISK) {
                competitorSeconds.add(summary.spillSeconds());
            }
        });
        RunSummary spongepool = stores.get(Store.SPONGEPOOL.toString());
        return new Variant(
                spongepool == null
                                || competitorSeconds.isEmpty()
                                || !stores.values().stream().allMatch(RunSummary::isValid)
                        ? null
                        : RunSummary.divide(Collections.min(competitorSeconds), spongepool.spillSeconds()),
                results.get(0).headline(),
                stores);
    }

    private static <K> Map<K, List<RunResult>> groupResults(List<RunResult> results, Function<RunResult, K> key) {
        return results.stream().collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    }
}
