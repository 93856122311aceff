package io.spongepool.core.holder;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.Capacity;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.DiskStore;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.core.status.Metric;

/** The state transitions of held copies, with their storage, accounting and log records. */
final class HeldCopyStore {
    final ByteCounter ownerBackedBytes = new ByteCounter("owner-backed memory");
    final ByteCounter diskBytes = new ByteCounter("held disk space");

    /** Some disk copies may be unreadable. {@link DiskScrubber} clears this. */
    boolean diskSuspect;

    /** The bytes that owners have requested so far. */
    long servedBytes;

    private final NodeContext context;
    private final Capacity capacity;
    private final MemoryStore memory;
    private final DiskStore disk;

    HeldCopyStore(NodeContext context, Capacity capacity) {
        this.context = context;
        this.capacity = capacity;
        this.memory = context.environment.lentMemory();
        this.disk = context.environment.disk();
    }

    /** Stores a new copy in memory. When {@code onComplete} runs, it is IN_MEMORY or FREED. */
    void writeToMemory(HeldCopy copy, Payload data, Runnable onComplete) {
        chargeMemory(copy, copy.getSlotBytes());
        memory.write(
                data,
                copy.getSlotBytes(),
                Callback.of(
                        address -> {
                            copy.address = address;
                            if (copy.state == HeldCopy.State.FREED) {
                                freeMemory(copy);
                            } else {
                                markInMemory(copy);
                            }
                            onComplete.run();
                        },
                        failure -> {
                            capacity.recordMemoryFailure();
                            chargeMemory(copy, -copy.getSlotBytes());
                            free(copy);
                            onComplete.run();
                        }));
    }

    /** Stores a new or an evicting copy on disk. After a failure a new one is FREED and an evicting one IN_MEMORY. */
    void writeToDisk(HeldCopy copy, Payload data, Runnable onComplete) {
        disk.write(
                data,
                copy.state == HeldCopy.State.EVICTING,
                Callback.of(
                        address -> {
                            if (copy.state == HeldCopy.State.FREED) {
                                disk.free(address, copy.getSlotBytes());
                            } else {
                                if (copy.isInMemory()) {
                                    freeMemory(copy);
                                    context.metrics.add(Metric.EVICTED_BYTES_TOTAL, copy.length);
                                }
                                copy.address = address;
                                copy.state = HeldCopy.State.ON_DISK;
                                diskBytes.add(copy.getSlotBytes());
                                context.appendRecord(copy.toRecord());
                            }
                            onComplete.run();
                        },
                        failure -> {
                            capacity.recordDiskFailure();
                            if (copy.isInMemory()) {
                                markInMemory(copy);
                            } else {
                                free(copy);
                            }
                            onComplete.run();
                        }));
    }

    /** Moves a copy from memory to this node's disk, which does not change its location for the owner. */
    void evict(HeldCopy copy, Runnable onComplete) {
        copy.lease.getMemoryCopies(copy.ownerBacked).remove(copy.address);
        copy.lease.requestedMoves.remove(copy);
        copy.state = HeldCopy.State.EVICTING;
        readVerified(copy, Callback.of(data -> writeToDisk(copy, data, onComplete), failure -> {
            if (copy.isInMemory()) {
                markInMemory(copy);
            }
            onComplete.run();
        }));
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
                            copy.state = HeldCopy.State.ON_DISK;
                            Payload range = data.slice(offset, length);
                            data.release();
                            callback.onSuccess(range);
                        },
                        callback::onFailure));
    }

    /** Claims the disk slot of a replayed copy, and returns false if it no longer exists. */
    boolean restore(HeldCopy copy) {
        if (!disk.restore(copy.address, copy.getSlotBytes())) {
            return false;
        }
        copy.state = HeldCopy.State.UNVERIFIED;
        diskSuspect = true;
        diskBytes.add(copy.getSlotBytes());
        return true;
    }

    void free(HeldCopy copy) {
        boolean inMemory = copy.isInMemory();
        boolean onDisk = copy.isOnDisk();
        copy.state = HeldCopy.State.FREED;
        copy.lease.copies.remove(copy.sequence, copy);
        copy.lease.requestedMoves.remove(copy);
        if (inMemory) {
            copy.lease.getMemoryCopies(copy.ownerBacked).remove(copy.address);
            freeMemory(copy);
        } else if (onDisk) {
            context.appendRecord(new LogRecord.CopyFreed(copy.lease.ownerId, copy.sequence));
            disk.free(copy.address, copy.getSlotBytes());
            diskBytes.subtract(copy.getSlotBytes());
        }
    }

    private void readSlot(HeldCopy copy, int offset, int length, Callback<Payload> callback) {
        if (copy.isInMemory()) {
            memory.read(copy.address, offset, length, callback);
        } else if (copy.isOnDisk()) {
            disk.read(
                    copy.address,
                    offset,
                    length,
                    Callback.of(
                            data -> {
                                copy.timedOut = false;
                                callback.onSuccess(data);
                            },
                            failure -> {
                                diskSuspect |= !copy.timedOut;
                                copy.timedOut = failure.kind() == Failure.Kind.TIMEOUT;
                                callback.onFailure(failure);
                            }));
        } else {
            callback.onFailure(createMissingFailure(copy));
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
                                context.metrics.increment(Metric.CORRUPT_CHUNKS_TOTAL);
                                free(copy);
                            }
                            if (copy.state == HeldCopy.State.FREED) {
                                data.release();
                                callback.onFailure(createMissingFailure(copy));
                            } else {
                                callback.onSuccess(data);
                            }
                        }),
                        callback::onFailure));
    }

    private static Failure createMissingFailure(HeldCopy copy) {
        return new Failure(Failure.Kind.UNAVAILABLE, "Copy " + copy.sequence + " is " + copy.state);
    }

    private static void markInMemory(HeldCopy copy) {
        copy.state = HeldCopy.State.IN_MEMORY;
        copy.lease.getMemoryCopies(copy.ownerBacked).put(copy.address, copy);
    }

    private void freeMemory(HeldCopy copy) {
        memory.free(copy.address, copy.getSlotBytes());
        chargeMemory(copy, -copy.getSlotBytes());
    }

    private void chargeMemory(HeldCopy copy, int delta) {
        capacity.lentMemory.add(delta);
        (copy.ownerBacked ? ownerBackedBytes : capacity.backing).add(delta);
    }
}
