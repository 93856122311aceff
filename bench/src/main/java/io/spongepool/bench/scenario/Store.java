package io.spongepool.bench.scenario;

import java.util.Locale;

/** What a run spills to. */
public enum Store {
    DISK,
    RAM_DISK,
    HDFS,
    VALKEY,
    SPONGEPOOL;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
