package io.spongepool.core.port;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Payload;

/** Slots in all disk directories of a node. */
public interface DiskStore extends ChunkStore {
    /**
     * Stores {@code data} in a slot of {@code getSlotBytes(data.length())}. The result is the address. It fails only if
     * no directory can store it. An {@code urgent} write overtakes the others.
     */
    void write(Payload data, boolean urgent, Callback<Long> callback);

    /** Returns the usable space in healthy directories. It reflects a write or a free as soon as that call returns. */
    long getAvailableBytes();

    /** Returns the positive rate that the healthy directories together sustain beside other jobs. */
    long getWriteBytesPerSecond();

    /** Returns the number of directories that are skipped after an I/O error. */
    int countFailedDirectories();

    /** Returns whether other jobs are using the disks, so that optional writes would slow them. */
    boolean isContended();
}
