package io.spongepool.node.os;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The cumulative times of all cores: running any process, and withheld by the hypervisor. */
record MachineCpuTimes(long busyNanos, long stolenNanos) {
    /** {@code USER_HZ} is 100 on all supported architectures. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Reads the first line of {@code statisticsFile}, which has the format of {@code /proc/stat}. */
    static MachineCpuTimes read(Path statisticsFile) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(statisticsFile)) {
            String line = Objects.requireNonNullElse(reader.readLine(), "");
            if (!line.matches("cpu( +\\d{1,18}){8,} *")) {
                throw new IOException(statisticsFile + " does not start with the eight times of all cores");
            }
            // user, nice, system, idle, iowait, irq, softirq and steal
            long[] ticks = Stream.of(line.split(" +"))
                    .skip(1)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return new MachineCpuTimes(
                    (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]) * TICK_NANOS, ticks[7] * TICK_NANOS);
        }
    }
}
