package io.spongepool.core.common;

import io.spongepool.core.port.Scheduler;
import io.spongepool.core.status.Problem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Collects the problems of this node from all its parts. */
public final class Problems {
    private static final int MAX_COUNT_PER_TITLE = 128;
    private static final int MAX_EVENT_COUNT = 256;
    private static final long EVENT_RETENTION_NANOS = 3600 * Durations.SECOND;
    private static final String PROVISIONAL_PREFIX = "provisional ";

    /** An event as it is kept across a restart. */
    public record StoredEvent(String subject, Problem problem, long ageMillis) {}

    private record Event(Problem problem, long nanos) {}

    private final Scheduler scheduler;
    private final List<Supplier<List<Problem>>> sources = new ArrayList<>();
    private final Map<List<String>, Event> events = new LinkedHashMap<>();

    private Map<String, Problem> provisionalEvents = new LinkedHashMap<>();
    private Consumer<List<StoredEvent>> storage = unused -> {};

    Problems(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Adds a source of current problems. It is called for every report, so it must only read cached state. */
    public void addSource(Supplier<List<Problem>> source) {
        sources.add(source);
    }

    /** Lists {@code problem} for an hour. It replaces an earlier event with the same title and {@code subject}. */
    public void recordEvent(String subject, Problem problem) {
        recordEvent(subject, problem, scheduler.getNanos());
    }

    /** Records an event of the earlier time {@code nanos}. */
    public void recordEvent(String subject, Problem problem, long nanos) {
        addEvent(subject, problem, nanos);
        storeEvents();
    }

    public void removeEvents(Predicate<String> subjectFilter) {
        if (events.keySet().removeIf(key -> subjectFilter.test(key.get(1)))) {
            storeEvents();
        }
    }

    /** Returns the problems, by subject, that are kept across a restart but not listed. */
    public Map<String, Problem> getProvisionalEvents() {
        return Collections.unmodifiableMap(provisionalEvents);
    }

    public void setProvisionalEvents(Map<String, Problem> problemsBySubject) {
        if (!provisionalEvents.equals(problemsBySubject)) {
            provisionalEvents = new LinkedHashMap<>(problemsBySubject);
            storeEvents();
        }
    }

    /** Adds the previous process's {@code stored} events, and passes all events to {@code output} after each change. */
    public void restoreEvents(List<StoredEvent> stored, Consumer<List<StoredEvent>> output) {
        for (StoredEvent event : stored) {
            if (event.subject().startsWith(PROVISIONAL_PREFIX)) {
                provisionalEvents.put(event.subject().substring(PROVISIONAL_PREFIX.length()), event.problem());
            } else {
                addEvent(
                        event.subject(),
                        event.problem(),
                        scheduler.getNanos() - event.ageMillis() * Durations.MILLISECOND);
            }
        }
        storage = output;
    }

    private void storeEvents() {
        List<StoredEvent> stored = new ArrayList<>();
        provisionalEvents.forEach(
                (subject, problem) -> stored.add(new StoredEvent(PROVISIONAL_PREFIX + subject, problem, 0)));
        events.forEach((key, event) -> stored.add(new StoredEvent(
                key.get(1), event.problem(), (scheduler.getNanos() - event.nanos()) / Durations.MILLISECOND)));
        storage.accept(stored);
    }

    private void addEvent(String subject, Problem problem, long nanos) {
        List<String> key = List.of(problem.title(), subject);
        events.remove(key);
        events.put(key, new Event(problem, nanos));
        if (events.size() > MAX_EVENT_COUNT) {
            events.remove(events.keySet().iterator().next());
        }
    }

    /** Returns the problems, critical ones first, with a bounded count for each title. */
    public List<Problem> listProblems() {
        Map<String, List<Problem>> problemsByTitle = Stream.concat(
                        sources.stream().flatMap(source -> source.get().stream()),
                        events.values().stream()
                                .filter(event -> scheduler.getNanos() - event.nanos() < EVENT_RETENTION_NANOS)
                                .sorted(Comparator.comparingLong(Event::nanos).reversed())
                                .map(Event::problem))
                .sorted(Comparator.comparing(Problem::critical).reversed())
                .collect(Collectors.groupingBy(Problem::title, LinkedHashMap::new, Collectors.toList()));
        List<Problem> result = new ArrayList<>();
        problemsByTitle.forEach((title, problems) -> {
            int omittedCount = problems.size() - MAX_COUNT_PER_TITLE;
            problems.stream().limit(MAX_COUNT_PER_TITLE).forEach(result::add);
            if (omittedCount > 0) {
                result.add(new Problem(problems.get(0).critical(), title, omittedCount + " more of this kind"));
            }
        });
        return result;
    }
}
