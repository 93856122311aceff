package io.spongepool.simulator;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.ReadMode;
import io.spongepool.core.common.Durations;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.Violation;
import java.util.ArrayList;
import java.util.List;

/** A task that appends, reads and deletes at random, in pipelined bursts, and finally reads all that it has left. */
final class RandomTask {
    private static final int MAX_FILE_COUNT = 12;
    private static final int MAX_BURST_REQUESTS = 24;

    private static final class TaskFile {
        final long id;
        long acknowledgedLength;
        long discardedLength;
        boolean sealed;

        TaskFile(long id) {
            this.id = id;
        }
    }

    private final SimulatedNode node;
    private final EventQueue queue;
    private final PromiseChecker checker;
    private final SimulatedClient client;
    private final long startNanos;
    private final long maxIdleNanos;
    private final boolean discards;
    private final List<TaskFile> files = new ArrayList<>();
    private long nextFileId;
    private int remainingBursts;
    private boolean finalReadsStarted;
    private boolean finished;
    private boolean retainsFiles;

    /** With {@code retainsFiles}, the task waits for {@link #skipRemainingBursts}, so that its files pass through every fault. */
    RandomTask(SimulatedNode node, long processId, PromiseChecker checker, boolean retainsFiles, boolean discards) {
        this.discards = discards;
        this.retainsFiles = retainsFiles;
        this.node = node;
        this.queue = node.queue;
        this.checker = checker;
        this.startNanos = queue.getNanos();
        this.maxIdleNanos = queue.drawLogUniform(50 * Durations.MILLISECOND, 10 * Durations.SECOND);
        this.remainingBursts = (int) queue.drawLogUniform(4, 60);
        this.client = new SimulatedClient(node, processId, this::onFailure);

        queue.schedule(0, this::runNextBurst);
    }

    boolean isFinished() {
        return finished;
    }

    /** Assigns the session to one of {@code tenants}, and to another at random intervals. */
    void assignRandomTenants(List<String> tenants) {
        if (!finished) {
            client.assignTenant(queue.drawElement(tenants));
            queue.schedule(
                    queue.drawLogUniform(Durations.SECOND, 600 * Durations.SECOND), () -> assignRandomTenants(tenants));
        }
    }

    /** Proceeds to the final reads, and repeats them if they have already started. */
    void skipRemainingBursts() {
        remainingBursts = 0;
        retainsFiles = false;
        finalReadsStarted = false;
    }

    private void runNextBurst() {
        if (finished) {
            return;
        }
        boolean busy = client.hasPendingRequests();
        if (!busy && remainingBursts > 0) {
            remainingBursts--;
            startBurst();
        } else if (!busy) {
            verifyAndExit();
        }
        queue.schedule(
                1
                        + queue.random.nextLong(
                                busy || (remainingBursts == 0 && !finalReadsStarted)
                                        ? 100 * Durations.MILLISECOND
                                        : maxIdleNanos),
                this::runNextBurst);
    }

    private void startBurst() {
        if (node.taskDirectory.enabled && queue.drawBoolean(0.6)) {
            client.ownFiles.writeBytes(queue.drawLogUniform(4096, 64L * node.settings.getChunkBytes()));
        } else if (node.taskDirectory.enabled && queue.drawBoolean(0.3)) {
            client.ownFiles.deleteFraction(queue.random.nextDouble());
        }
        if (files.isEmpty() || (files.size() < MAX_FILE_COUNT && queue.drawBoolean(0.35))) {
            files.add(0, new TaskFile(nextFileId++));
        }
        TaskFile file = queue.drawBoolean(0.4) ? files.get(0) : queue.drawElement(files);
        int requestCount = 1 + queue.random.nextInt(MAX_BURST_REQUESTS);
        if (file.sealed) {
            readRange(
                    file,
                    queue.drawBoolean(0.5) ? file.discardedLength : queue.random.nextLong(file.acknowledgedLength + 1),
                    requestCount);
        } else {
            appendBurst(file, requestCount);
        }
        if (discards) {
            files.stream()
                    .filter(other -> other.sealed && queue.drawBoolean(0.3))
                    .forEach(this::scheduleDiscard);
        }
        if (queue.drawBoolean(0.1)) {
            files.remove(file);
            // The delete races with the burst, and with the moves that it causes.
            queue.schedule(queue.drawLogUniform(1000, Durations.SECOND), () -> {
                client.delete(file.id);
                checker.expectCleanup(node, client.getSource(file.id));
            });
        } else if (queue.drawBoolean(0.005)) {
            queue.schedule(queue.drawLogUniform(1000, Durations.SECOND), () -> endTask(queue.drawBoolean(0.3)));
        }
    }

    /** The discard races with reads, placements and moves. Some repeat an earlier one. */
    private void scheduleDiscard(TaskFile file) {
        long endOffset = queue.drawBoolean(0.1)
                ? file.acknowledgedLength
                : Math.min(
                        queue.random.nextLong(file.acknowledgedLength + 1), file.discardedLength + 24L * drawLength());
        queue.schedule(queue.drawLogUniform(1000, 10 * Durations.SECOND), () -> {
            if (finished) {
                return;
            }
            file.discardedLength = Math.max(file.discardedLength, endOffset);
            client.discardPrefix(file.id, endOffset, () -> {
                if (endOffset == file.acknowledgedLength) {
                    checker.expectDiscard(node, client.getSource(file.id));
                }
            });
        });
    }

    private void appendBurst(TaskFile file, int requestCount) {
        long offset = file.acknowledgedLength;
        int chunkBytes = node.settings.getChunkBytes();
        // The owner copies an append concurrently with the next only if it ends at a multiple of chunkBytes.
        double alignedProbability = queue.drawBoolean(0.4) ? 0.9 : 0;
        for (int index = 1; index <= requestCount; index++) {
            int length = queue.drawBoolean(alignedProbability)
                    ? chunkBytes + Math.floorMod(-offset, chunkBytes)
                    : drawLength() - 1;
            submitAppend(file, offset, length, index == requestCount && queue.drawBoolean(0.5));
            offset += length;
        }
    }

    private void submitAppend(TaskFile file, long offset, int length, boolean seal) {
        client.append(
                file.id,
                offset,
                length,
                seal,
                Callback.of(
                        fileLength -> {
                            Violation.check(
                                    fileLength >= offset + length,
                                    "P1: an append up to {0} is acknowledged at length {1}",
                                    offset + length,
                                    fileLength);
                            file.acknowledgedLength = fileLength;
                            file.sealed = seal;
                            if (discards && seal && queue.drawBoolean(0.3)) {
                                scheduleDiscard(file);
                            }
                        },
                        failure -> {
                            if (failure.kind() == Failure.Kind.NO_SPACE) {
                                checker.checkRefusal(node);
                            } else if (offset == file.acknowledgedLength && files.contains(file)) {
                                // The appends that follow a refused one are expected to fail.
                                onFailure(failure);
                            }
                        }));
    }

    private void readRange(TaskFile file, long start, int maxRequestCount) {
        ReadMode mode = queue.drawBoolean(0.8) ? ReadMode.SEQUENTIAL : ReadMode.RANDOM;
        long offset = start;
        for (int index = 0; index < maxRequestCount && offset < file.acknowledgedLength; index++) {
            int length = (int) Math.min(drawLength(), file.acknowledgedLength - offset);
            submitRead(file, offset, length, mode);
            offset += length;
        }
    }

    private void submitRead(TaskFile file, long offset, int length, ReadMode mode) {
        client.read(
                file.id,
                offset,
                length,
                mode,
                Callback.of(
                        correct -> {
                            if (!correct && mode != ReadMode.VERIFY) {

                                submitRead(file, offset, length, ReadMode.VERIFY);
                            } else {
                                // The client's checksums turn corruption of the owner's own chunks into an error.
                                Violation.check(
                                        correct || isDataLossAllowed(), "P2: a verified read returns wrong bytes");
                            }
                        },
                        failure -> {
                            boolean discarded =
                                    offset < file.discardedLength && failure.kind() == Failure.Kind.INVALID_REQUEST;
                            if (files.contains(file) && !discarded) {
                                onFailure(failure);
                            }
                        }));
    }

    private void verifyAndExit() {
        if (files.stream().anyMatch(file -> !file.sealed)) {
            files.stream()
                    .filter(file -> !file.sealed)
                    .forEach(file -> submitAppend(file, file.acknowledgedLength, 0, true));
        } else if (!finalReadsStarted) {
            finalReadsStarted = true;
            files.forEach(file -> readRange(file, file.discardedLength, Integer.MAX_VALUE));
        } else if (!retainsFiles) {
            endTask(queue.drawBoolean(0.7));
        }
    }

    private int drawLength() {
        int maxLength = node.settings.getMaxRequestBytes();
        return queue.drawBoolean(0.2) ? (int) queue.drawLogUniform(1, maxLength) : 1 + queue.random.nextInt(maxLength);
    }

    private boolean isDataLossAllowed() {
        return node.dataLossAllowedUntilNanos >= startNanos;
    }

    private void onFailure(Failure failure) {
        if (!finished) {
            checker.checkDataLoss(node, startNanos, failure, isDataLossAllowed());
            endTask(false);
        }
    }

    private void endTask(boolean closeSession) {
        finished = true;
        client.exit(closeSession);
        files.forEach(file -> checker.expectCleanup(node, client.getSource(file.id)));
    }
}
