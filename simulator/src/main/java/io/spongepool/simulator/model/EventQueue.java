package io.spongepool.simulator.model;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Virtual time, and the one random source of a simulation. */
public final class EventQueue {
    private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(sequence, other.sequence);
        }
    }

    private static final int MAX_EVENTS_AT_SAME_TIME = 5_000_000;

    public final SplittableRandom random;
    private final Queue<Event> events = new PriorityQueue<>();
    private long nanos;
    private long eventCount;
    private long digest;

    public EventQueue(long seed) {
        random = new SplittableRandom(seed);
    }

    public long getNanos() {
        return nanos;
    }

    /** Returns a hash of the times and the order of all events so far. */
    public long getDigest() {
        return digest;
    }

    public void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nanos + delayNanos, eventCount++, action));
    }

    /** Runs events until {@code condition} holds or the timeout passes, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = nanos + timeoutNanos;
        long eventsAtSameTime = 0;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().nanos() > deadlineNanos) {
                nanos = deadlineNanos;
                return false;
            }
            Event event = events.remove();
            eventsAtSameTime = event.nanos() == nanos ? eventsAtSameTime + 1 : 0;
            if (eventsAtSameTime > MAX_EVENTS_AT_SAME_TIME) {
                throw new Violation("Liveness: events repeat without time passing");
            }
            nanos = event.nanos();
            digest = (digest * 31 + nanos) * 31 + event.sequence();
            event.action().run();
        }
        return true;
    }

    public void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    public boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Draws from a log-uniform distribution, which covers small and large values alike. */
    public long drawLogUniform(long min, long max) {
        return (long) (min * StrictMath.pow((double) max / min, random.nextDouble()));
    }
}
