package io.spongepool.systemtests.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The violations and measurements that the checks found. Thread-safe. */
final class Report {
    private static final int MAX_PRINTED_VIOLATIONS_PER_RULE = 20;

    /** {@code EVIDENCE} means that the history is too incomplete or inconsistent to judge. */
    enum Rule {
        P1,
        P2,
        P3,
        P4,
        P5,
        P6,
        P7,
        P8,
        TENANT,
        LIVENESS,
        EVIDENCE
    }

    record Violation(Rule rule, String message) {}

    private final List<Violation> violations = new ArrayList<>();
    private final Map<String, Long> measurements = new TreeMap<>();

    synchronized void addViolation(Rule rule, String message) {
        violations.add(new Violation(rule, message));
    }

    synchronized void addCount(String name, long value) {
        measurements.merge(name, value, Long::sum);
    }

    synchronized void updateMaximum(String name, long value) {
        measurements.merge(name, value, Math::max);
    }

    synchronized List<Violation> getViolations() {
        return List.copyOf(violations);
    }

    synchronized long getMeasurement(String name) {
        return measurements.getOrDefault(name, 0L);
    }

    @Override
    public synchronized String toString() {
        return (violations.isEmpty() ? "PASS " : "FAIL: " + violations.size() + " violations ")
                + measurements
                + Stream.of(Rule.values())
                        .flatMap(rule -> violations.stream()
                                .filter(violation -> violation.rule() == rule)
                                .limit(MAX_PRINTED_VIOLATIONS_PER_RULE))
                        .map(violation -> "\n  " + violation.rule() + ": " + violation.message())
                        .collect(Collectors.joining());
    }
}
