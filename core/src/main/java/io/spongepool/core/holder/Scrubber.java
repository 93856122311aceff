package io.spongepool.core.holder;

import io.spongepool.core.api.Callback;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.VerificationSchedule;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.status.Metric;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Verifies held copies, one at a time: all of them after a restart or a disk error and for a health check, and
 * long-held ones periodically. No task reads parity, so nothing else finds its loss before a rebuild needs it. A read error is no evidence of a loss:
 * the copy leaves the inventory, and stays until it is readable again or its owner has repaired it. See
 * journal/design/storage-faults.md.
 */
final class Scrubber {
    private static final long RETRY_INTERVAL_NANOS = 5 * Durations.SECOND;
    private static final long MIN_PASS_INTERVAL_NANOS = 600 * Durations.SECOND;

    /** The extra delay of periodic reads on a busy node. */
    private static final long BUSY_DELAY_NANOS = 2 * Durations.SECOND;

    /** Limits the periodic reads to 5% of the disk's time. Suspect copies get half of it. */
    private static final int DELAY_TO_READ_TIME_RATIO = 19;

    private final NodeContext context;
    private final Capacity capacity;
    private final HeldCopyStore store;
    private final LeaseTable leases;
    private final Queue<HeldCopy> suspectCopies = new ArrayDeque<>();
    private final Queue<HeldCopy> unreadableCopies = new ArrayDeque<>();
    private final Queue<HeldCopy> longHeldCopies = new ArrayDeque<>();
    private final VerificationSchedule schedule = new VerificationSchedule();
    private boolean reading;
    private int failedDirectoryCount;
    private long retryNanos;
    private long nextPassNanos;
    private long nextPeriodicReadNanos;
    private long previousTrafficBytes;

    Scrubber(NodeContext context, Capacity capacity, HeldCopyStore store, LeaseTable leases) {
        this.context = context;
        this.capacity = capacity;
        this.store = store;
        this.leases = leases;
    }

    void onTick() {
        int previousCount = failedDirectoryCount;
        failedDirectoryCount = context.environment.disk().countFailedDirectories();
        if (failedDirectoryCount > previousCount) {
            store.diskSuspect = true;
            // Their repair must not wait for the reads of the other directories' copies.
            listStoredCopies().forEach(copy -> copy.unreadable |= store.isInFailedDirectory(copy));
        }
        boolean busy = updateTraffic();
        if (reading) {
            return;
        }
        if (store.diskSuspect) {
            store.diskSuspect = false;
            schedule.startPass(context.getNanos());
            suspectCopies.addAll(listStoredCopies());
            unreadableCopies.clear();
        } else if (context.getNanos() >= retryNanos) {
            suspectCopies.addAll(unreadableCopies);
            unreadableCopies.clear();
        }
        verifyNextSuspectCopy();
        if (!reading) {
            verifyNextLongHeldCopy(busy);
        }
    }

    /** Verifies all copies, unless that is in progress or recent. */
    void requestVerification() {
        store.diskSuspect |= leases.countCopies() > 0 && schedule.isPassDue(context.getNanos());
    }

    /** Returns an upper bound on the copies that have not been read since the last restart, disk error or request. */
    int countPendingCopies() {
        return store.diskSuspect ? (int) leases.countCopies() : suspectCopies.size();
    }

    private void verifyNextSuspectCopy() {
        reading = skipFreedCopies(suspectCopies);
        if (reading) {
            long startNanos = context.getNanos();
            verifyCopy(suspectCopies.element(), () -> {
                suspectCopies.remove();
                // The pause after the last read must not extend the result's validity.
                if (suspectCopies.isEmpty()) {
                    schedule.finishPass(context.getNanos());
                }
                context.schedule(
                        Math.min(context.getNanos() - startNanos, Durations.SECOND), this::verifyNextSuspectCopy);
            });
        } else {
            schedule.finishPass(context.getNanos());
        }
    }

    private void verifyNextLongHeldCopy(boolean nodeBusy) {
        long startNanos = context.getNanos();
        if (longHeldCopies.isEmpty() && startNanos >= nextPassNanos) {
            nextPassNanos = startNanos + MIN_PASS_INTERVAL_NANOS;
            // Most spills are deleted before their second pass.
            for (HeldCopy copy : listStoredCopies()) {
                if (copy.seenByScrubber) {
                    longHeldCopies.add(copy);
                }
                copy.seenByScrubber = true;
            }
        }
        if (!skipFreedCopies(longHeldCopies)) {
            return;
        }
        boolean busy = nodeBusy
                || (longHeldCopies.element().isOnlyOnDisk()
                        && (capacity.isDiskBusy() || context.environment.disk().isContended()));
        reading = startNanos >= nextPeriodicReadNanos + (busy ? BUSY_DELAY_NANOS : 0);
        if (reading) {
            verifyCopy(longHeldCopies.remove(), () -> {
                reading = false;
                long delayNanos = DELAY_TO_READ_TIME_RATIO * (context.getNanos() - startNanos);
                nextPeriodicReadNanos = context.getNanos() + Math.min(delayNanos, MIN_PASS_INTERVAL_NANOS);
            });
        }
    }

    private void verifyCopy(HeldCopy copy, Runnable onComplete) {
        boolean cached = !copy.reserved && context.environment.disk().isKeptInCache(copy.address);
        store.readVerified(
                copy,
                Callback.of(
                        data -> {
                            // The bytes may have come from the page cache, which the kernel can drop at any time.
                            copy.writeBackFailed |= store.isInFailedDirectory(copy);
                            data.release();
                            if (copy.writeBackFailed || !(cached || copy.deviceCopyFaulty)) {
                                onComplete.run();
                                return;
                            }
                            store.verifyDeviceCopy(copy, () -> {
                                if (copy.deviceCopyFaulty) {
                                    scheduleRetry(copy);
                                }
                                onComplete.run();
                            });
                        },
                        failure -> {
                            scheduleRetry(copy);
                            onComplete.run();
                        }));
    }

    private void scheduleRetry(HeldCopy copy) {
        unreadableCopies.add(copy);
        retryNanos = context.getNanos() + RETRY_INTERVAL_NANOS;
    }

    /** Returns whether a stored copy is at the head of {@code queue} afterwards. */
    private static boolean skipFreedCopies(Queue<HeldCopy> queue) {
        while (!queue.isEmpty() && !queue.element().isStored()) {
            queue.remove();
        }
        return !queue.isEmpty();
    }

    private List<HeldCopy> listStoredCopies() {
        return leases.getLeases().stream()
                .flatMap(lease -> lease.copies.values().stream())
                .filter(HeldCopy::isStored)
                .toList();
    }

    /** Returns whether the node has moved bytes since the previous call. */
    private boolean updateTraffic() {
        long previousBytes = previousTrafficBytes;
        previousTrafficBytes = store.servedBytes
                + context.metrics.get(Metric.ADMITTED_BYTES_TOTAL)
                + context.metrics.get(Metric.EVICTED_BYTES_TOTAL)
                + context.metrics.get(Metric.APPENDED_BYTES_TOTAL)
                + context.metrics.get(Metric.READ_BYTES_TOTAL);
        return previousTrafficBytes != previousBytes;
    }
}
