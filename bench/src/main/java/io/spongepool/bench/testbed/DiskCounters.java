package io.spongepool.bench.testbed;

import java.util.stream.Stream;

/**
 * What an {@link EmulatedDisk} has served.
 *
 * @param lateNanos the time for which the disk was idle because this machine delivered a reply late
 */
public record DiskCounters(long readBytes, long writtenBytes, long seekCount, long busyNanos, long lateNanos) {
    static DiskCounters parse(String line) {
        long[] values =
                Stream.of(line.split(" ", -1)).mapToLong(Long::parseLong).toArray();
        return new DiskCounters(values[0], values[1], values[2], values[3], values[4]);
    }

    public DiskCounters subtract(DiskCounters other) {
        return new DiskCounters(
                readBytes - other.readBytes,
                writtenBytes - other.writtenBytes,
                seekCount - other.seekCount,
                busyNanos - other.busyNanos,
                lateNanos - other.lateNanos);
    }
}
