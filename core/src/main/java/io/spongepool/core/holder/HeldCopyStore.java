package io.spongepool.core.holder;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.DeviceCopyVerifier;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.pool.CachedSlots;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.WriteQueue;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.core.status.Metric;
import java.util.function.Consumer;

/** The state transitions of held copies, with their storage, accounting and log records. */
final class HeldCopyStore {
    /** The copies that are only on disk. */
    final ByteCounter diskBytes = new ByteCounter("held disk space");

    /** Some disk copies may be unreadable. {@link Scrubber} clears this. */
    boolean diskSuspect;

    /** The bytes that owners have requested so far. */
    long servedBytes;

    private final NodeContext context;
    private final Capacity capacity;
    private final CachedSlots memory;
    private final DiskStore disk;
    private final MemoryStore reservedStore;

    HeldCopyStore(NodeContext context, Capacity capacity) {
        this.context = context;
        this.capacity = capacity;
        this.memory = capacity.getLentMemory();
        this.disk = context.environment.disk();
        this.reservedStore = context.environment.reservedMemory();
    }

    /** Stores a new copy. When {@code onComplete} runs, it is STORED or FREED. */
    void write(HeldCopy copy, boolean inMemory, long streamId, Payload data, Runnable onComplete) {
        copy.inMemory = inMemory;
        chargeCopy(copy, 1);
        capacity.getWriteQueue()
                .submitWrite(
                        WriteQueue.Kind.of(false, inMemory),
                        data,
                        streamId,
                        createWriteCallback(copy, capacity::recordDiskFailure, onComplete));
    }

    /** Like {@link #write}, in reserved memory. */
    void writeReserved(HeldCopy copy, Payload data, Runnable onComplete) {
        copy.inMemory = true;
        copy.reserved = true;
        chargeCopy(copy, 1);
        reservedStore.write(
                data,
                copy.getSlotBytes(),
                createWriteCallback(copy, capacity.getReservedMemory()::recordFailure, onComplete));
    }

    private Callback<Long> createWriteCallback(HeldCopy copy, Runnable onFailure, Runnable onComplete) {
        return Callback.of(
                address -> {
                    copy.address = copy.reserved ? ~address : address;
                    if (copy.state == HeldCopy.State.FREED) {
                        freeSlot(copy);
                    } else {
                        copy.state = HeldCopy.State.STORED;
                        context.appendRecord(copy.toRecord());
                        registerSlot(copy);
                    }
                    onComplete.run();
                },
                failure -> {
                    onFailure.run();
                    chargeCopy(copy, -1);
                    free(copy);
                    onComplete.run();
                });
    }

    void read(HeldCopy copy, int offset, int length, Callback<Payload> callback) {
        servedBytes += length;
        if (copy.state != HeldCopy.State.UNVERIFIED) {
            readSlot(copy, offset, length, callback);
            return;
        }
        readVerified(
                copy,
                Callback.of(
                        data -> {
                            Payload range = data.slice(offset, length);
                            data.release();
                            callback.onSuccess(range);
                        },
                        callback::onFailure));
    }

    boolean isAnnounced(HeldCopy copy) {
        return copy.isInDiskStore() && disk.isAnnounced(copy.address);
    }

    boolean isInFailedDirectory(HeldCopy copy) {
        return copy.isInDiskStore() && disk.isInFailedDirectory(copy.address);
    }

    /** Runs {@code waiter} once a read of {@code copy} would not wait for its announced load, which may be at once. */
    void waitForAnnouncedLoad(HeldCopy copy, Runnable waiter) {
        if (copy.isInDiskStore()) {
            disk.waitForAnnouncedLoad(copy.address, waiter);
        } else {
            waiter.run();
        }
    }

    /** Claims the slot of a replayed copy, and returns false if it no longer exists. */
    boolean restore(HeldCopy copy) {
        copy.reserved = copy.address < 0;
        if (!(copy.reserved
                ? reservedStore.restore(~copy.address, copy.getSlotBytes())
                : disk.restore(copy.address, copy.getSlotBytes()))) {
            return false;
        }
        copy.state = HeldCopy.State.UNVERIFIED;
        copy.inMemory = copy.reserved || disk.isCached(copy.address);
        diskSuspect = true;
        chargeCopy(copy, 1);
        registerSlot(copy);
        return true;
    }

    /**
     * Moves a stored copy to a new slot of the disk tier, with a direct write of its verified bytes {@code data}. The
     * result is false if the disks have refused them.
     */
    void rewrite(HeldCopy copy, long streamId, Payload data, Consumer<Boolean> callback) {
        Consumer<Long> commit = address -> {
            if (copy.isStored()) {
                long previousAddress = copy.address;
                disk.evict(address, false, () -> {});
                copy.address = address;
                context.appendRecord(new LogRecord.CopyMoved(copy.lease.ownerId, copy.sequence, address));
                releaseSlot(copy, previousAddress);
                copy.evacuating = false;
                copy.writeBackFailed = false;
                if (copy.inMemory) {
                    markEvicted(copy);
                }
            } else {
                disk.free(address, copy.getSlotBytes());
            }
            callback.accept(true);
        };
        disk.writeUrgently(data, streamId, Callback.of(commit, failure -> callback.accept(false)));
    }

    void free(HeldCopy copy) {
        boolean stored = copy.isStored();
        copy.state = HeldCopy.State.FREED;
        copy.lease.copies.remove(copy.sequence, copy);
        copy.lease.requestedMoves.remove(copy);
        if (stored) {
            context.appendRecord(new LogRecord.CopyFreed(copy.lease.ownerId, copy.sequence));
            freeSlot(copy);
        }
    }

    private void readSlot(HeldCopy copy, int offset, int length, Callback<Payload> callback) {
        if (!copy.isStored()) {
            callback.onFailure(createMissingFailure(copy));
            return;
        }
        Callback<Payload> completion = Callback.of(
                data -> {
                    // In a failed directory, only the page cache can have had the bytes.
                    copy.unreadable = isInFailedDirectory(copy);
                    callback.onSuccess(data);
                },
                failure -> {
                    diskSuspect |= !copy.unreadable;
                    copy.unreadable = true;
                    callback.onFailure(failure);
                });
        if (copy.reserved) {
            reservedStore.read(~copy.address, offset, length, completion);
        } else if (copy.inMemory) {
            disk.readCached(copy.address, offset, length, completion);
        } else {
            disk.read(copy.address, offset, length, completion);
        }
    }

    /** Reads a whole copy, and frees it if it is corrupt, so that its owner repairs it after the next renewal. */
    void readVerified(HeldCopy copy, Callback<Payload> callback) {
        readSlot(
                copy,
                0,
                copy.length,
                Callback.of(
                        data -> context.environment.processor().computeChecksum(data.share(), checksum -> {
                            if (checksum != copy.checksum && copy.state != HeldCopy.State.FREED) {
                                countCorruption(copy);
                                free(copy);
                            }
                            if (copy.state == HeldCopy.State.FREED) {
                                data.release();
                                callback.onFailure(createMissingFailure(copy));
                            } else {
                                copy.state = HeldCopy.State.STORED;
                                callback.onSuccess(data);
                            }
                        }),
                        callback::onFailure));
    }

    /** Updates {@link HeldCopy#deviceCopyFaulty}. The copy is not freed, because its cached bytes can serve the repair. */
    void verifyDeviceCopy(HeldCopy copy, Runnable onComplete) {
        DeviceCopyVerifier.verifySlot(context, copy.address, copy.length, copy.checksum, result -> {
            if (copy.isStored()) {
                if (result == DeviceCopyVerifier.Result.CORRUPT) {
                    countCorruption(copy);
                }
                copy.deviceCopyFaulty = result != DeviceCopyVerifier.Result.NO_FAULT;
            }
            onComplete.run();
        });
    }

    private void countCorruption(HeldCopy copy) {
        if (!copy.deviceCopyFaulty) {
            context.metrics.increment(Metric.CORRUPT_CHUNKS_TOTAL);
        }
    }

    private static Failure createMissingFailure(HeldCopy copy) {
        return new Failure(Failure.Kind.UNAVAILABLE, "Copy " + copy.sequence + " is " + copy.state);
    }

    private void registerSlot(HeldCopy copy) {
        if (copy.reserved) {
            copy.lease.reservedCopies.put(copy.sequence, copy);
        } else if (copy.inMemory) {
            memory.addSlot(copy.address, copy.getSlotBytes(), () -> markEvicted(copy));
        }
    }

    private void markEvicted(HeldCopy copy) {
        chargeCopy(copy, -1);
        copy.inMemory = false;
        copy.reserved = false;
        chargeCopy(copy, 1);
        context.metrics.add(Metric.EVICTED_BYTES_TOTAL, copy.length);
    }

    private void freeSlot(HeldCopy copy) {
        releaseSlot(copy, copy.address);
        chargeCopy(copy, -1);
    }

    private void releaseSlot(HeldCopy copy, long address) {
        if (copy.reserved) {
            copy.lease.reservedCopies.remove(copy.sequence, copy);
            reservedStore.free(~address, copy.getSlotBytes());
            return;
        }
        if (copy.evacuating) {
            disk.deferHoles(address);
        }
        memory.removeSlot(address);
        disk.freeLentSlot(address, copy.getSlotBytes());
    }

    private void chargeCopy(HeldCopy copy, int sign) {
        context.metadata.chargeHeldChunks(sign, copy.inMemory);
        if (copy.reserved) {
            capacity.getReservedMemory().chargeBytes((long) sign * copy.getSlotBytes());
        } else if (copy.inMemory) {
            memory.chargeBytes((long) sign * copy.getSlotBytes());
        } else {
            diskBytes.add((long) sign * copy.getSlotBytes());
        }
    }
}
