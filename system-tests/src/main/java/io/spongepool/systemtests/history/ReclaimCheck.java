package io.spongepool.systemtests.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks the deadlines of P3 against a lender's samples. */
final class ReclaimCheck {
    private static final long START_LIMIT_MILLIS = 2_000;
    static final Duration FINISH_LIMIT = Duration.ofMinutes(2);
    /** The heap, compiled code and transfer buffers can grow during the reclaim. */
    private static final long PROCESS_GROWTH_BYTES = 96L << 20;

    private ReclaimCheck() {}

    static void checkReclaim(History history, Interval reclaim, Report report) {
        long startMillis = reclaim.getStartMillis();
        long keepBytes = reclaim.begin().extent().length();
        List<Sample> earlierSamples = history.listSamples(reclaim.getNodeIndex(), 0, startMillis);
        List<Sample> samples = history.listSamples(reclaim.getNodeIndex(), startMillis + 1, reclaim.getEndMillis());
        if (earlierSamples.isEmpty() || samples.isEmpty()) {
            report.addViolation(Report.Rule.EVIDENCE, reclaim + " needs a sample before and after its start");
            return;
        }
        Sample initial = earlierSamples.get(earlierSamples.size() - 1);
        checkProgress(reclaim, initial, samples, report);

        Optional<Sample> finished = samples.stream()
                .filter(sample -> listExcess(initial, keepBytes, sample).isEmpty())
                .findFirst();
        Sample last = finished.orElse(samples.get(samples.size() - 1));
        long durationMillis = last.timeMillis() - startMillis;
        report.updateMaximum("max_reclaim_millis", durationMillis);
        report.addCount("reclaimed_bytes", Math.max(0, initial.getValue("LENT_BYTES") - last.getValue("LENT_BYTES")));
        if (durationMillis > FINISH_LIMIT.toMillis() || finished.isEmpty()) {
            report.addViolation(
                    durationMillis > FINISH_LIMIT.toMillis() ? Report.Rule.P3 : Report.Rule.EVIDENCE,
                    reclaim + " was unfinished for " + durationMillis + " ms: " + listExcess(initial, keepBytes, last));
        }
    }

    /** Lists the values of {@code sample} that show unreturned memory; {@code initial} precedes the reclaim. */
    static List<String> listExcess(Sample initial, long keepBytes, Sample sample) {
        long residentLimitBytes =
                getResidentBytes(initial) - initial.getValue("LENT_BYTES") + keepBytes + PROCESS_GROWTH_BYTES;
        List<String> excess = new ArrayList<>(sample.listValuesAbove(Map.of("LENT_RESIDENT_BYTES", keepBytes)));
        if (getResidentBytes(sample) > residentLimitBytes) {
            excess.add("resident bytes=" + getResidentBytes(sample) + " (limit " + residentLimitBytes + ")");
        }
        return excess;
    }

    /** Returns the node's anonymous memory and page cache, without its own tasks' chunks. */
    private static long getResidentBytes(Sample sample) {
        return sample.getValue(Sample.ANONYMOUS_BYTES)
                + sample.getValue(Sample.CACHED_BYTES)
                - sample.getValue("LOCAL_MEMORY_BYTES");
    }

    /** From 2 s on, the lent byte count must be below its peak and never rise while it is above the limit. */
    private static void checkProgress(Interval reclaim, Sample initial, List<Sample> samples, Report report) {
        long limitBytes = initial.getValue("LENT_BYTES") - 1;
        for (Sample sample : samples) {
            long elapsedMillis = sample.timeMillis() - reclaim.getStartMillis();
            long lentBytes = sample.getValue("LENT_BYTES");
            if (elapsedMillis <= START_LIMIT_MILLIS) {
                limitBytes = Math.max(limitBytes, lentBytes - 1);
            } else if (lentBytes > Math.max(limitBytes, reclaim.begin().extent().length())) {
                report.addViolation(
                        Report.Rule.P3,
                        "%s is admitting or not evicting: LENT_BYTES=%d after %d ms"
                                .formatted(reclaim, lentBytes, elapsedMillis));
                return;
            } else {
                limitBytes = lentBytes;
            }
        }
    }
}
