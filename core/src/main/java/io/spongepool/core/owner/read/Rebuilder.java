package io.spongepool.core.owner.read;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteSemaphore;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.PayloadCollector;
import io.spongepool.core.log.Location;
import io.spongepool.core.owner.ledger.CopyLedger;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.port.PayloadProcessor;
import io.spongepool.core.status.Metric;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reconstructs a range of a chunk from the other members of its stripe. */
public final class Rebuilder {
    public static final Failure CORRUPT_SIBLING =
            new Failure(Failure.Kind.UNAVAILABLE, "another member of the stripe is corrupt");

    /** The consecutive transfers that must mismatch to mark a remote copy, since the path may have changed one. */
    static final int MIN_CONSECUTIVE_MISMATCH_COUNT = 3;

    private static final Failure CORRUPT_TRANSFER =
            new Failure(Failure.Kind.UNAVAILABLE, "the transfer of another member of the stripe was corrupt");

    private static final int SLOW_FACTOR = 4;

    private final NodeContext context;
    private final HolderTable holders;
    private final CopyLedger ledger;
    private final CopyReader copyReader;
    private final ChunkVerifier verifier;
    private final SiblingCache cache;
    private final ByteSemaphore buffers;

    public Rebuilder(
            NodeContext context,
            HolderTable holders,
            CopyLedger ledger,
            CopyReader copyReader,
            ChunkVerifier verifier) {
        this.context = context;
        this.holders = holders;
        this.ledger = ledger;
        this.copyReader = copyReader;
        this.verifier = verifier;
        this.cache = new SiblingCache(context.settings.getReadBufferBytes() / 4);
        this.buffers = new ByteSemaphore("rebuild buffers", context.settings.getReadBufferBytes() / 2);
    }

    /** Returns the other members of the chunk's committed stripe, or an empty list. */
    public static List<Chunk> listSiblings(Chunk chunk) {
        List<Chunk> siblings = new ArrayList<>();
        if (chunk.getStripe() != null && !(chunk.getLocation() instanceof Location.Staged)) {
            siblings.addAll(chunk.getStripe().getMembers());
            siblings.remove(chunk);
        }
        return siblings;
    }

    /** Returns whether a read of the chunk's own copy is expected to be slow or to fail. */
    public boolean isSuspect(Chunk chunk) {
        return chunk.isDamaged()
                || (chunk.getLocation() instanceof Location.Remote remote
                        && holders.getOrCreate(remote.holder()).isSlowToRead(context.getNanos()));
    }

    /** Returns whether a task's read of {@code chunk} starts with a rebuild, so that its parity should be announced instead. */
    boolean isRebuildPlanned(Chunk chunk) {
        boolean avoided = isSuspect(chunk)
                || (isOnReclaimedHolder(chunk) && listSiblings(chunk).stream().noneMatch(this::isOnReclaimedHolder));
        return avoided && hasHealthySiblings(chunk);
    }

    private boolean isOnReclaimedHolder(Chunk chunk) {
        return chunk.getLocation() instanceof Location.Remote remote
                && holders.getOrCreate(remote.holder()).isReclaimed();
    }

    /**
     * Returns whether the chunk's source is much slower than the sources of all its siblings. Disks that are equally
     * busy never are, so a rebuild does not add to their load. See journal/design/slow-holders.md.
     */
    boolean isSlowerThanSiblings(Chunk chunk) {
        ReadSource source = copyReader.findSource(chunk);
        long excessNanos = source == null
                ? 0
                : source.getExpectedLatencyNanos() - holders.getHedgeDelayNanos() - getPauseRebuildNanos(chunk, source);
        if (excessNanos <= 0 || !hasHealthySiblings(chunk)) {
            return false;
        }
        return listSiblings(chunk).stream()
                .map(copyReader::findSource)
                .allMatch(sibling -> sibling == null || SLOW_FACTOR * sibling.getPeakLatencyNanos() < excessNanos);
    }

    /**
     * Returns the time of this node's link for the rebuilds of all pending reads, if the chunk's holder is paused. They would
     * all finish when it resumes, whereas the backlog of a slow link or disk takes longer than any rebuild.
     */
    private long getPauseRebuildNanos(Chunk chunk, ReadSource source) {
        return chunk.getLocation() instanceof Location.Remote remote
                        && !holders.getOrCreate(remote.holder()).isAnswering()
                ? Durations.getTransferNanos(
                        source.getPendingBytes() * listSiblings(chunk).size(), context.settings.getLinkBytesPerSecond())
                : 0;
    }

    public boolean hasHealthySiblings(Chunk chunk) {
        List<Chunk> siblings = listSiblings(chunk);
        return !siblings.isEmpty() && siblings.stream().noneMatch(this::isSuspect);
    }

    /** Returns whether one more rebuild of a whole chunk leaves the buffers for that of a task's read. */
    public boolean hasSpareBuffers() {
        return buffers.getFreeBytes() >= 2L * context.settings.getStripeWidth() * context.settings.getChunkBytes();
    }

    /** Keeps the borrowed {@code data} of a task's read if the rebuild of a sibling is expected to need it. */
    void offerRange(StoredRange range, Payload data) {
        Stripe stripe = range.chunk().getStripe();
        if (stripe == null || !range.isWholeChunk()) {
            return;
        }
        for (Chunk member : stripe.getMembers()) {
            if (member != range.chunk()
                    && !member.isParity()
                    && (isRebuildPlanned(member) || isSlowerThanSiblings(member))) {
                cache.offerChunk(range.chunk(), data, context.getNanos());
                return;
            }
        }
    }

    /** Returns {@code range} if a rebuild has just fetched its chunk, or null. */
    @Nullable
    Payload takeRange(StoredRange range) {
        Payload data = cache.takeChunk(range.chunk());
        return data == null ? null : range.extractFrom(data);
    }

    void onTick() {
        cache.evictEntries(context.getNanos());
    }

    /**
     * Rebuilds {@code range}, unless {@code isNeeded} has become false by the time buffers are free.
     *
     * @param forTask whether a task reads the range, and probably the other members too. Otherwise the range is a
     *     whole chunk, which is rebuilt from committed copies and verified
     */
    void rebuildRange(StoredRange range, boolean forTask, BooleanSupplier isNeeded, Callback<Payload> callback) {
        List<StoredRange> inputs = new ArrayList<>();
        for (Chunk sibling : listSiblings(range.chunk())) {
            if (sibling.getStoredLength() > range.offset()) {
                inputs.add(new StoredRange(
                        sibling, range.offset(), Math.min(range.length(), sibling.getStoredLength() - range.offset())));
            }
        }
        if (inputs.isEmpty()) {
            callback.onFailure(new Failure(Failure.Kind.UNAVAILABLE, "chunks on the task's own node have no parity"));
            return;
        }
        long bytes = (long) inputs.size() * range.length();
        Callback<Payload> completion = Callback.of(
                data -> {
                    buffers.release(bytes);
                    callback.onSuccess(data);
                },
                failure -> {
                    buffers.release(bytes);
                    callback.onFailure(failure);
                });
        buffers.acquire(bytes, () -> {
            if (isNeeded.getAsBoolean()) {
                readInputs(range, inputs, forTask, isNeeded, null, completion);
            } else {
                completion.onFailure(new Failure(Failure.Kind.UNAVAILABLE, "the rebuild was canceled"));
            }
        });
    }

    /** Runs a second time after a corrupt result, whose checksum is then {@code previousChecksum}. */
    private void readInputs(
            StoredRange range,
            List<StoredRange> inputs,
            boolean forTask,
            BooleanSupplier isNeeded,
            @Nullable Integer previousChecksum,
            Callback<Payload> callback) {
        List<Location> locations =
                inputs.stream().map(input -> input.chunk().getLocation()).toList();
        Consumer<PayloadProcessor.Parity> onCorrupt = result -> {
            List<Chunk> suspects = listMismatchedInputs(inputs, result);
            if (!suspects.isEmpty()) {
                verifySuspects(
                        suspects.iterator(),
                        () -> callback.onFailure(
                                suspects.stream().anyMatch(Chunk::isDamaged) ? CORRUPT_SIBLING : CORRUPT_TRANSFER));
            } else if (previousChecksum == null) {
                readInputs(range, inputs, forTask, isNeeded, result.checksum(), callback);
            } else {
                List<Chunk> siblings = inputs.stream().map(StoredRange::chunk).toList();
                verifySiblings(
                        siblings,
                        locations,
                        previousChecksum == result.checksum(),
                        0,
                        () -> callback.onFailure(CORRUPT_SIBLING));
            }
        };
        PayloadCollector collector = new PayloadCollector(
                inputs.size(),
                Callback.of(
                        payloads -> context.environment
                                .processor()
                                .computeParity(
                                        payloads, result -> finishRebuild(range, forTask, result, onCorrupt, callback)),
                        callback::onFailure));
        // A second missing member fails the rebuild, so the others are fetched only after its read has succeeded.
        int firstIndex = IntStream.range(0, inputs.size())
                .filter(index -> isMissing(inputs.get(index).chunk()))
                .findFirst()
                .orElse(-1);
        Runnable readOthers = () -> {
            for (int index = 0; index < inputs.size(); index++) {
                if (index != firstIndex) {
                    readInput(range, inputs.get(index), forTask, isNeeded, collector.createCallback(index));
                }
            }
        };
        if (firstIndex < 0) {
            readOthers.run();
            return;
        }
        Callback<Payload> first = collector.createCallback(firstIndex);
        Consumer<Payload> onFirstRead = data -> {
            first.onSuccess(data);
            readOthers.run();
        };
        readInput(range, inputs.get(firstIndex), forTask, isNeeded, Callback.of(onFirstRead, first::onFailure));
    }

    private boolean isMissing(Chunk member) {
        return member.isDamaged()
                || (member.getLocation() instanceof Location.Remote remote
                        && holders.getOrCreate(remote.holder()).isUnreachableFor(0, context));
    }

    private void readInput(
            StoredRange range,
            StoredRange input,
            boolean forTask,
            BooleanSupplier isNeeded,
            Callback<Payload> callback) {
        if (!forTask) {
            copyReader.discardCleanCopy(input.chunk());
        }
        if (forTask && range.isWholeChunk() && !input.chunk().isParity()) {
            readSharedInput(input, isNeeded, callback);
        } else {
            copyReader.readRange(input, forTask, isNeeded, callback);
        }
    }

    /** Reads the whole sibling, even if it is longer than the rebuilt chunk, so that its own read shares the transfer. */
    private void readSharedInput(StoredRange input, BooleanSupplier isNeeded, Callback<Payload> callback) {
        Payload cached = takeRange(input);
        if (cached != null) {
            callback.onSuccess(cached);
            return;
        }
        copyReader.readRange(
                StoredRange.ofWholeChunk(input.chunk()),
                true,
                isNeeded,
                Callback.of(
                        data -> {
                            cache.offerChunk(input.chunk(), data, context.getNanos());
                            callback.onSuccess(input.extractFrom(data));
                        },
                        callback::onFailure));
    }

    private void finishRebuild(
            StoredRange range,
            boolean forTask,
            PayloadProcessor.Parity result,
            Consumer<PayloadProcessor.Parity> onCorrupt,
            Callback<Payload> callback) {
        Consumer<Boolean> onVerified = intact -> {
            if (intact) {
                context.metrics.add(Metric.REBUILT_BYTES_TOTAL, range.length());
                callback.onSuccess(result.data());
            } else {
                result.data().release();
                onCorrupt.accept(result);
            }
        };
        if (forTask || result.checksum() != range.chunk().getChecksum()) {
            onVerified.accept(forTask);
        } else {
            verifier.authenticateChunk(range.chunk(), result.data().share(), onVerified);
        }
    }

    private static List<Chunk> listMismatchedInputs(List<StoredRange> inputs, PayloadProcessor.Parity result) {
        List<Chunk> mismatchedChunks = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            StoredRange input = inputs.get(index);
            if (input.isWholeChunk()
                    && result.inputChecksums().get(index) != input.chunk().getChecksum()) {
                mismatchedChunks.add(input.chunk());
            }
        }
        return mismatchedChunks;
    }

    /** Marks those of {@code suspects} that are corrupt, so that the stripe counts as degraded until their repair. */
    private void verifySuspects(Iterator<Chunk> suspects, Runnable onComplete) {
        if (suspects.hasNext()) {
            Chunk suspect = suspects.next();
            requestPathReads(suspect.getLocation());
            verifyCopy(suspect, intact -> verifySuspects(suspects, onComplete));
        } else {
            onComplete.run();
        }
    }

    /**
     * Reads {@code siblings} whole, from {@code index} on, until one is damaged. An input may have been a prefix, or have
     * changed without a change of its CRC32C. If all are intact, that leaves the parity, which has no authentication tags.
     *
     * @param repeatable whether two rebuilds had the same corrupt result. Otherwise a path may have changed an input
     */
    private void verifySiblings(
            List<Chunk> siblings, List<Location> locations, boolean repeatable, int index, Runnable onComplete) {
        Chunk sibling = siblings.get(index);
        if (siblings.stream().anyMatch(Chunk::isDamaged)) {
            onComplete.run();
        } else if (sibling.isParity() && repeatable) {
            ledger.markCorrupt(sibling, locations.get(index));
            onComplete.run();
        } else {
            verifyCopy(sibling, intact -> {
                if (intact && index + 1 < siblings.size()) {
                    verifySiblings(siblings, locations, repeatable, index + 1, onComplete);
                } else {
                    onComplete.run();
                }
            });
        }
    }

    /** Reads the committed copy of {@code member}, and marks it if it is corrupt. The result is false if it is unread. */
    void verifyCopy(Chunk member, Consumer<Boolean> callback) {
        readVerifiedCopy(
                member,
                0,
                Callback.of(
                        data -> {
                            data.release();
                            callback.accept(true);
                        },
                        failure -> callback.accept(false)));
    }

    /** The same with one transfer, whose mismatch marks the copy only if {@code onMismatch} returns true. */
    void verifyCopy(Chunk member, BooleanSupplier onMismatch, Consumer<Boolean> callback) {
        Location location = member.getLocation();
        readWholeCopy(
                member,
                Callback.of(
                        data -> verifier.verifyChunk(member, data, intact -> {
                            if (!intact && onMismatch.getAsBoolean()) {
                                ledger.markCorrupt(member, location);
                            }
                            callback.accept(intact);
                        }),
                        failure -> callback.accept(false)));
    }

    /**
     * Takes ownership of {@code data}, which is all of {@code member} as read from {@code location} after {@code
     * mismatchCount} corrupt transfers. Returns it or a repeated transfer if that is intact, and otherwise marks the copy.
     */
    void verifyTransfer(Chunk member, Location location, Payload data, int mismatchCount, Callback<Payload> callback) {
        verifier.verifyChunk(member, data.share(), intact -> {
            if (intact) {
                callback.onSuccess(data);
                return;
            }
            data.release();
            if (location instanceof Location.Remote && mismatchCount + 1 < MIN_CONSECUTIVE_MISMATCH_COUNT) {
                requestPathReads(location);
                readVerifiedCopy(member, mismatchCount + 1, callback);
            } else {
                ledger.markCorrupt(member, location);
                callback.onFailure(
                        new Failure(Failure.Kind.UNAVAILABLE, "its copy in " + location.tier() + " is corrupt"));
            }
        });
    }

    /** Tests the path from {@code location} after a mismatch, since it may corrupt other transfers too. */
    void requestPathReads(Location location) {
        if (location instanceof Location.Remote remote) {
            holders.getOrCreate(remote.holder()).getPathIntegrity().requestRecoveryReads();
        }
    }

    private void readVerifiedCopy(Chunk member, int mismatchCount, Callback<Payload> callback) {
        Location location = member.getLocation();
        readWholeCopy(
                member,
                Callback.of(
                        data -> verifyTransfer(member, location, data, mismatchCount, callback), callback::onFailure));
    }

    private void readWholeCopy(Chunk member, Callback<Payload> callback) {
        copyReader.discardCleanCopy(member);
        copyReader.readRange(StoredRange.ofWholeChunk(member), false, () -> !member.isDeleted(), callback);
    }
}
