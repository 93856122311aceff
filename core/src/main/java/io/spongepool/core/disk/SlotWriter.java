package io.spongepool.core.disk;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.Trigger;
import io.spongepool.core.message.PutBatches;
import io.spongepool.core.port.ChunkFiles.Range;
import io.spongepool.core.port.DiskStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Assigns slots to directories and copies them to the page cache. The kernel serializes buffered writes to one file, so
 * each chunk file has one queue, whose slots share calls. Direct writes have chunk files of their own, and wait for turns.
 */
final class SlotWriter {
    /** A smaller chunk file is more likely to be deleted whole, which unlike a hole never makes the kernel write it. */
    private static final int MAX_CHUNK_FILE_BYTES = 64 << 20;

    private static final int MIN_CHUNK_FILE_BYTES = 1 << 20;
    private static final int MAX_BATCH_BYTES = PutBatches.MAX_BYTES;
    private static final long CHUNK_FILE_IDLE_NANOS = 10 * Durations.SECOND;

    /** Bounds the wait for freed space, whose directory may hang. */
    private static final long MAX_RELEASE_WAIT_NANOS = Durations.SECOND;

    enum Mode {
        BUFFERED,
        DIRECT,
        /** Direct and outside the turns, in which a throttled write-back can take many seconds. */
        URGENT
    }

    private record Request(Payload data, long streamId, Mode mode, int failureCount, Callback<Long> callback) {
        int getSlotBytes() {
            return DiskStore.getSlotBytes(data.length());
        }
    }

    private record Attempt(Request request, Range slot, long startNanos) {}

    private record StreamKey(Volume volume, long streamId, Mode mode) {}

    /** A chunk file that takes appends or has unfinished ones. */
    private final class Appender implements Turn {
        final ChunkFile chunkFile;
        final StreamKey key;
        final Queue<Attempt> attempts = new ArrayDeque<>();
        boolean copying;
        boolean sealed;

        Appender(ChunkFile chunkFile, StreamKey key) {
            this.chunkFile = chunkFile;
            this.key = key;
        }

        @Override
        public Kind getKind() {
            return Kind.WRITE;
        }

        @Override
        public int submitPiece(int maxBytes, IntConsumer onComplete) {
            return appendersWaitingForTurn.remove(this) ? submitBatch(this, true, maxBytes, onComplete) : 0;
        }
    }

    private final DiskContext context;
    private final RandomGenerator random;
    private final Map<StreamKey, Appender> appendersByStream = new LinkedHashMap<>();
    private final Map<ChunkFile, Appender> appendersByChunkFile = new HashMap<>();
    private final Set<Appender> appendersWithNewSlots = new LinkedHashSet<>();
    private final Trigger copyStart;
    private final Set<Appender> appendersWaitingForSpace = new LinkedHashSet<>();
    private final Set<Appender> appendersWaitingForTurn = new LinkedHashSet<>();

    /** The writes for which only a later sample can show whether a directory has room. */
    private final List<Request> deferredRequests = new ArrayList<>();

    private long deferredBytes;
    private int maxSlotBytes;
    private int lastVolumeIndex;
    private long externalBytes;
    private long mirrorBytes;
    private long copyingBytes;
    private long unsealedBytes;

    SlotWriter(DiskContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        this.copyStart = new Trigger(context.scheduler, this::startNewCopies);
    }

    void submitWrite(Payload data, long streamId, Mode mode, Callback<Long> callback) {
        submitRequest(new Request(data, streamId, mode, 0, callback));
    }

    /** Returns the direct write that has waited longest for {@code device}. */
    @Nullable
    Turn findDirectTurn(DeviceScheduler device) {
        for (Appender appender : appendersWaitingForTurn) {
            Attempt first = appender.attempts.element();
            if (appender.chunkFile.volume.device.equals(device)
                    && device.isWorthTurn(
                            appender.chunkFile.appendOffset - first.slot().offset(),
                            context.getNanos() - first.startNanos())) {
                return appender;
            }
        }
        return null;
    }

    long getCopyingBytes() {
        return copyingBytes;
    }

    long getDeferredBytes() {
        return deferredBytes;
    }

    /** Returns the length of the longest slot so far. */
    int getMaxSlotBytes() {
        return maxSlotBytes;
    }

    void setExternalBytes(long bytes) {
        externalBytes = bytes;
    }

    void setMirrorBytes(long bytes) {
        mirrorBytes = bytes;
    }

    /** Returns the part of the size cap that no slot has. */
    long getUnallocatedBytes() {
        long bytes = getMaxChunkFileBytes();
        for (Volume volume : context.volumes) {
            bytes -= volume.slotBytes + volume.unlocatedBytes;
        }
        return Math.max(0, bytes);
    }

    /** Returns the part of the size cap that the files do not occupy. */
    long getUnoccupiedBytes() {
        long bytes = getMaxChunkFileBytes() - copyingBytes;
        for (Volume volume : context.volumes) {
            bytes -= volume.occupiedBytes;
        }
        return bytes;
    }

    /** Returns the part of the size cap that other files leave to all chunk files. */
    private long getMaxChunkFileBytes() {
        return context.settings.maxBytes() - externalBytes - mirrorBytes;
    }

    void onTick() {
        List<Request> requests = List.copyOf(deferredRequests);
        deferredRequests.clear();
        deferredBytes = 0;
        requests.forEach(this::submitRequest);
        sealChunkFiles(chunkFile ->
                context.getNanos() - chunkFile.lastAppendNanos >= CHUNK_FILE_IDLE_NANOS || isSpaceScarce(chunkFile));
        resumeWrites();
        List.copyOf(appendersWaitingForTurn).forEach(this::startCopy);
    }

    void sealChunkFiles(Predicate<ChunkFile> condition) {
        appendersByStream.values().stream()
                .filter(appender -> condition.test(appender.chunkFile))
                .toList()
                .forEach(this::sealAppender);
    }

    void sealChunkFile(ChunkFile chunkFile) {
        Appender appender = appendersByChunkFile.get(chunkFile);
        if (appender != null) {
            sealAppender(appender);
        }
    }

    /** Returns whether {@code chunkFile} takes appends or has unfinished ones. */
    boolean hasAppender(ChunkFile chunkFile) {
        return appendersByChunkFile.containsKey(chunkFile);
    }

    /** Ends the appends to a chunk file that is about to be deleted. */
    void forgetChunkFile(ChunkFile chunkFile) {
        Appender appender = appendersByChunkFile.remove(chunkFile);
        if (appender != null) {
            endAppends(appender);
        }
    }

    void resumeWrites() {
        if (!appendersWaitingForSpace.isEmpty()) {
            List<Appender> appenders = List.copyOf(appendersWaitingForSpace);
            appendersWaitingForSpace.clear();
            appenders.forEach(this::startCopy);
        }
    }

    private void submitRequest(Request request) {
        int length = request.getSlotBytes();
        maxSlotBytes = Math.max(maxSlotBytes, length);
        boolean permitted = request.failureCount() <= context.volumes.size() && getUnallocatedBytes() >= length;
        Volume volume = permitted ? selectVolume(length) : null;
        if (volume == null && permitted && mayHaveRoom(length)) {
            deferredRequests.add(request);
            deferredBytes += length;
            return;
        }
        if (volume == null) {
            rejectRequest(request);
            return;
        }
        Appender appender = getAppender(new StreamKey(volume, request.streamId(), request.mode()), length);
        ChunkFile chunkFile = appender.chunkFile;
        Range slot = new Range(chunkFile.appendOffset, length);
        chunkFile.appendOffset += length;
        chunkFile.lastAppendNanos = context.getNanos();
        chunkFile.allocateSlot(slot);
        chunkFile.pooledRanges.add(slot);
        volume.writeBack.addUnwrittenBytes(length);
        appender.attempts.add(new Attempt(request, slot, context.getNanos()));
        unsealedBytes += length;
        if (isSpaceScarce(chunkFile)) {
            sealAppender(appender);
        }
        appendersWithNewSlots.add(appender);
        copyStart.request();
    }

    /** Runs after the task that has added the slots, so that those of one batch of puts share a call. */
    private void startNewCopies() {
        List<Appender> appenders = List.copyOf(appendersWithNewSlots);
        appendersWithNewSlots.clear();
        for (Appender appender : appenders) {
            if (!appendersWaitingForSpace.contains(appender)) {
                startCopy(appender);
            }
            appender.chunkFile.volume.updateSpace();
        }
    }

    private boolean mayHaveRoom(int length) {
        return context.volumes.stream()
                .anyMatch(volume -> volume.isHealthy() && volume.space.getMaxAvailableBytes() >= length);
    }

    /**
     * Returns the directory whose backlog is written soonest. One that the slot would make too full to lend goes later,
     * and one that is too full already goes last: admission adds up the remainders of the others.
     */
    private @Nullable Volume selectVolume(int length) {
        Volume best = null;
        double bestSeconds = Double.MAX_VALUE;
        lastVolumeIndex++;
        for (int step = 0; step < context.volumes.size(); step++) {
            Volume volume = context.volumes.get(Math.floorMod(lastVolumeIndex + step, context.volumes.size()));
            double seconds =
                    (double) (volume.writeBack.getUnwrittenBytes() + length) / volume.device.getWriteBytesPerSecond()
                            + (volume.space.getLendableBytes() < length ? Integer.MAX_VALUE : 0)
                            + (volume.space.getLendableBytes() == 0 ? Integer.MAX_VALUE : 0);
            if (volume.isHealthy() && volume.space.getAvailableBytes() >= length && seconds < bestSeconds) {
                best = volume;
                bestSeconds = seconds;
            }
        }
        return best;
    }

    private Appender getAppender(StreamKey key, int length) {
        Appender appender = appendersByStream.get(key);
        if (appender != null && appender.chunkFile.appendOffset + length <= MAX_CHUNK_FILE_BYTES) {
            return appender;
        }
        if (appender != null) {
            sealAppender(appender);
        }
        ChunkFile chunkFile;
        do {
            chunkFile = new ChunkFile(key.volume(), random.nextLong(DiskAddress.CHUNK_FILE_ID_BOUND));
        } while (context.chunkFilesById.putIfAbsent(chunkFile.id, chunkFile) != null);
        appender = new Appender(chunkFile, key);
        appendersByStream.put(key, appender);
        appendersByChunkFile.put(chunkFile, appender);
        return appender;
    }

    /** XFS allocates up to twice a file's length ahead until the file is sealed, which must not exceed a limit. */
    private boolean isSpaceScarce(ChunkFile chunkFile) {
        FileSystemSpace space = chunkFile.volume.space;
        long freeBytes = space.getLendableBytes() > 0 ? space.getLendableBytes() : space.getAvailableBytes();
        return 2 * unsealedBytes > Math.min(freeBytes, getUnallocatedBytes())
                && chunkFile.appendOffset >= Math.max(MIN_CHUNK_FILE_BYTES, unsealedBytes / appendersByStream.size());
    }

    private void endAppends(Appender appender) {
        appender.sealed = true;
        if (appendersByStream.remove(appender.key, appender)) {
            unsealedBytes -= appender.chunkFile.appendOffset;
        }
    }

    private void sealAppender(Appender appender) {
        endAppends(appender);
        if (!appender.copying
                && appender.attempts.isEmpty()
                && appendersByChunkFile.remove(appender.chunkFile) != null) {
            appender.chunkFile.volume.files.seal(appender.chunkFile.id);
        }
    }

    private void startCopy(Appender appender) {
        if (appender.copying) {
            return;
        }
        if (appender.attempts.isEmpty()) {
            if (appender.sealed) {
                sealAppender(appender);
            }
        } else if (appender.key.mode() == Mode.URGENT) {
            appender.copying = true;
            context.scheduler.schedule(0, () -> submitUrgentBatch(appender));
        } else if (appender.key.mode() == Mode.DIRECT && appender.chunkFile.volume.isHealthy()) {
            appendersWaitingForTurn.add(appender);
            appender.chunkFile.volume.device.requestDispatch();
        } else {
            appendersWaitingForTurn.remove(appender);
            submitBatch(appender, false, MAX_BATCH_BYTES, bytes -> {});
        }
    }

    private void submitUrgentBatch(Appender appender) {
        DeviceMonitor monitor = appender.chunkFile.volume.device.monitor;
        appender.copying = false;
        submitBatch(appender, true, MAX_CHUNK_FILE_BYTES, monitor::recordUrgentWrite);
    }

    /** Returns the submitted bytes, which {@code onComplete} receives later, or 0 if the batch waits for space. */
    private int submitBatch(Appender appender, boolean direct, int maxBytes, IntConsumer onComplete) {
        Attempt first = appender.attempts.element();
        ChunkFile chunkFile = appender.chunkFile;
        List<Attempt> batch = new ArrayList<>();
        int length = 0;
        for (Attempt attempt : appender.attempts) {
            if (length > 0 && length + attempt.slot().length() > maxBytes) {
                break;
            }
            length += attempt.slot().length();
            batch.add(attempt);
        }
        if (context.getNanos() - first.startNanos() < MAX_RELEASE_WAIT_NANOS && tryReleaseSpace(chunkFile, length)) {
            appendersWaitingForSpace.add(appender);
            return 0;
        }
        batch.forEach(unused -> appender.attempts.remove());
        appender.copying = true;
        copyingBytes += length;
        Range range = new Range(first.slot().offset(), length);
        chunkFile.volume.copies.<Boolean>runCall(
                callback -> {
                    List<Payload> slots = batch.stream()
                            .map(attempt -> attempt.request().data().share())
                            .toList();
                    if (direct) {
                        chunkFile.volume.files.writeDirectly(chunkFile.id, range.offset(), slots, callback);
                    } else {
                        chunkFile.volume.files.write(chunkFile.id, range.offset(), slots, callback);
                    }
                },
                Callback.of(
                        unused -> {
                            finishCopy(appender, range);
                            batch.forEach(attempt -> finishAttempt(chunkFile, attempt, direct));
                            startCopy(appender);
                            onComplete.accept(range.length());
                        },
                        failure -> {
                            failCopy(appender, batch, range, failure);
                            onComplete.accept(range.length());
                        }),
                unused -> chunkFile.volume.releaser.freeRange(chunkFile, range));
        return range.length();
    }

    /** Freed slots count as available at once, so a write near a limit must first return their space. */
    private boolean tryReleaseSpace(ChunkFile chunkFile, int length) {
        boolean aboveCap = getUnoccupiedBytes() < length;
        if (!aboveCap && chunkFile.volume.space.getUnoccupiedBytes() - copyingBytes >= length) {
            return false;
        }
        boolean releasing = false;
        for (Volume volume : aboveCap ? context.volumes : chunkFile.volume.space.volumes) {
            if (volume.getState() != Volume.State.FAILED && volume.releaser.isMakingProgress()) {
                volume.releaser.releaseSpace(true);
                releasing = true;
            }
        }
        return releasing;
    }

    private void finishCopy(Appender appender, Range range) {
        appender.copying = false;
        appender.chunkFile.addOccupiedBytes(range.length());
        appender.chunkFile.volume.space.recordWrite(range.length());
        copyingBytes -= range.length();
    }

    private void failCopy(Appender appender, List<Attempt> batch, Range range, Failure failure) {
        ChunkFile chunkFile = appender.chunkFile;
        List<Attempt> queuedAttempts = List.copyOf(appender.attempts);
        appender.attempts.clear();
        finishCopy(appender, range);
        sealAppender(appender);
        chunkFile.volume.recordFailure(failure);
        // A blocked call keeps its range until it returns.
        if (failure.kind() != Failure.Kind.TIMEOUT) {
            chunkFile.volume.releaser.freeRange(chunkFile, range);
        }
        for (Attempt attempt : queuedAttempts) {
            // The release subtracts the range from the occupied bytes, although it was never written.
            chunkFile.addOccupiedBytes(attempt.slot().length());
            chunkFile.volume.releaser.freeRange(chunkFile, attempt.slot());
        }
        for (List<Attempt> attempts : List.of(batch, queuedAttempts)) {
            for (Attempt attempt : attempts) {
                chunkFile.volume.writeBack.addUnwrittenBytes(-attempt.slot().length());
                retryRequest(chunkFile, attempt.request());
            }
        }
    }

    private void finishAttempt(ChunkFile chunkFile, Attempt attempt, boolean direct) {
        Request request = attempt.request();
        Volume volume = chunkFile.volume;
        Consumer<Boolean> onComplete = stored -> {
            if (stored) {
                request.data().release();
                request.callback().onSuccess(chunkFile.getAddress(attempt.slot()));
            } else {
                volume.releaser.freeRange(chunkFile, attempt.slot());
                retryRequest(chunkFile, request);
            }
        };
        // The error of an earlier write-back may have covered these pages too.
        if (chunkFile.writeBackFailed || !chunkFile.located || volume.getState() == Volume.State.FAILED) {
            volume.writeBack.addUnwrittenBytes(-attempt.slot().length());
            onComplete.accept(false);
        } else if (direct) {
            volume.writeBack.addUnwrittenBytes(-attempt.slot().length());
            volume.recordWriteBack(attempt.slot().length());
            chunkFile.removeUnconfirmedRange(attempt.slot());
            onComplete.accept(true);
        } else if (volume.isWriteThrough()) {
            volume.writeBack.addSlot(chunkFile, attempt.slot());
            volume.writeBack.waitForSlot(chunkFile, attempt.slot(), false, onComplete);
        } else {
            volume.writeBack.addSlot(chunkFile, attempt.slot());
            onComplete.accept(true);
        }
    }

    private void retryRequest(ChunkFile failedChunkFile, Request request) {
        failedChunkFile.addSlotBytes(-request.getSlotBytes());
        submitRequest(new Request(
                request.data(), request.streamId(), request.mode(), request.failureCount() + 1, request.callback()));
    }

    private void rejectRequest(Request request) {
        long failedCount = context.volumes.stream()
                .filter(volume -> volume.getState() == Volume.State.FAILED)
                .count();
        Failure failure = new Failure(
                failedCount > 0 && failedCount == context.volumes.size()
                        ? Failure.Kind.UNAVAILABLE
                        : Failure.Kind.NO_SPACE,
                "No disk directory can store " + request.getSlotBytes() + " bytes (" + failedCount + " of "
                        + context.volumes.size() + " have failed)");
        request.data().release();
        context.scheduler.schedule(0, () -> request.callback().onFailure(failure));
    }
}
