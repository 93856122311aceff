package io.spongepool.node.memory;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Derives the pool limit from memory samples. It falls at once and rises only after a delay. Not thread-safe. */
final class PoolLimitPolicy {
    static final long RAISE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** By then a container's memory shows in the samples, or it grows slowly enough for the headroom. */
    static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(30);

    static final int MAX_RESERVATION_COUNT = 4096;
    private static final long MAX_RESERVATION_BYTES = 1L << 48;

    /** 512 MiB on a worker with 64 GiB, which keeps its disks busy. */
    private static final int UNWRITTEN_MEMORY_DIVISOR = 128;

    private record Reservation(long bytes, long expiryNanos) {}

    private final PoolSettings settings;
    private final Map<String, Reservation> reservations = new LinkedHashMap<>();
    private long limitBytes;
    private long unusedReservedBytes;
    private boolean raisePending;
    private long raiseStartNanos;
    private long raiseLimitBytes;

    PoolLimitPolicy(PoolSettings settings) {
        this.settings = settings;
        this.limitBytes = settings.maxPoolBytes();
    }

    /**
     * Unless the kernel makes a growing process wait for unwritten pages, they cannot be given back in time, and must fit in
     * the memory that is set aside for the node. See journal/design/multi-generation-lru.md.
     */
    static long computeMaxUnwrittenBytes(long machineBytes, boolean kernelWaits) {
        return kernelWaits ? Long.MAX_VALUE : machineBytes / UNWRITTEN_MEMORY_DIVISOR;
    }

    /** Adds or replaces a reservation. Beyond {@link #MAX_RESERVATION_COUNT}, the oldest one expires early. */
    void addReservation(String containerId, long bytes, long nowNanos) {
        if (bytes < 0) {
            throw new IllegalArgumentException("A reservation of " + bytes + " bytes is negative");
        }
        reservations.remove(containerId);
        reservations.put(
                containerId, new Reservation(Math.min(bytes, MAX_RESERVATION_BYTES), nowNanos + RESERVATION_NANOS));
        if (reservations.size() > MAX_RESERVATION_COUNT) {
            reservations.remove(reservations.keySet().iterator().next());
        }
    }

    void removeReservation(String containerId) {
        reservations.remove(containerId);
    }

    /** Returns the available memory above the headroom, in the tightest of {@code domains}. The pool counts as available. */
    long computeSurplusBytes(List<MemoryDomain> domains) {
        return domains.stream()
                .mapToLong(domain -> domain.availableBytes()
                        - Math.min(domain.totalBytes(), settings.getHeadroomBytes(domain.totalBytes())))
                .min()
                .orElseThrow();
    }

    /** Sets the part of {@code memory.reserved} that has no pages yet, and so still shows as available. */
    void setUnusedReservedBytes(long bytes) {
        unusedReservedBytes = bytes;
    }

    /** Returns the new limit. {@code residentBytes} is what staging occupies. */
    long updateLimit(List<MemoryDomain> domains, long residentBytes, long nowNanos) {
        reservations.values().removeIf(reservation -> nowNanos - reservation.expiryNanos() >= 0);
        long reservedBytes =
                reservations.values().stream().mapToLong(Reservation::bytes).sum();
        long surplusBytes = computeSurplusBytes(domains) - unusedReservedBytes;
        // The mirror of staging grows into the headroom, until the next sample shows it.
        long unusedStagingBytes = settings.stagingBytes() - residentBytes;
        long spareBytes = Math.max(0, surplusBytes - reservedBytes - unusedStagingBytes);
        long targetBytes = Math.min(settings.maxPoolBytes(), spareBytes);
        if (targetBytes <= limitBytes) {
            limitBytes = targetBytes;
            raisePending = false;
        } else if (!raisePending) {
            raisePending = true;
            raiseStartNanos = nowNanos;
            raiseLimitBytes = targetBytes;
        } else {
            raiseLimitBytes = Math.min(raiseLimitBytes, targetBytes);
            if (nowNanos - raiseStartNanos >= RAISE_DELAY_NANOS) {
                limitBytes = raiseLimitBytes;
                raisePending = false;
            }
        }
        return limitBytes;
    }
}
