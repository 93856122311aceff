package io.spongepool.bench.scenario;

import java.util.Locale;

/** What a run spills to. */
public enum Store {
    DISK,
    DISK_LZ4,
    RAM_DISK,
    HDFS,
    VALKEY,
    SPONGEPOOL;

    /** Returns whether the store keeps its data in the workers' limited memory and on their disks. */
    public boolean usesWorkerDisks() {
        return this == DISK || this == DISK_LZ4 || this == SPONGEPOOL;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
