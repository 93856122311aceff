package io.spongepool.core.disk;

import static io.spongepool.core.disk.ScriptedFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.common.Durations;
import io.spongepool.core.port.ChunkFiles.Counters;
import org.junit.jupiter.api.Test;

class DeviceMonitorTest {
    private static final int SAMPLES_PER_SECOND = 4;

    private final DeviceMonitor monitor = new DeviceMonitor();
    private long nanos;
    private long writtenBytes;
    private long busyMillis;

    @Test
    void restoresEstimateWhenBurstOfAnotherWriterEnds() {
        runDevice(5, 16 * MIB, 0);
        long idleBytesPerSecond = monitor.getBytesPerSecond();
        runDevice(2, 0, 16 * MIB);
        assertThat(monitor.isRateOutdated()).isTrue();

        runDevice(8, MIB, 15 * MIB);
        assertThat(monitor.isRateOutdated()).isFalse();
        assertThat(monitor.getBytesPerSecond()).isLessThan(idleBytesPerSecond / 5);

        runDevice(2, 0, 0);
        assertThat(monitor.getBytesPerSecond()).isEqualTo(idleBytesPerSecond).isGreaterThan(15L * MIB);
    }

    @Test
    void attributesOnlyWritesBeyondTaskFilesToOtherJobs() {
        runDevice(5, 16 * MIB, 0);
        monitor.setTaskBytes(32 * MIB);
        runDevice(2, 0, 16 * MIB);
        assertThat(monitor.getLastForeignWriteNanos()).isEqualTo(Durations.NEVER);

        monitor.setTaskBytes(32 * MIB);
        runDevice(1, 0, 16 * MIB);
        assertThat(monitor.getLastForeignWriteNanos()).isEqualTo(nanos);
    }

    @Test
    void attributesNoWritesToDeletedTaskFiles() {
        runDevice(5, 16 * MIB, 0);
        monitor.setTaskBytes(32 * MIB);
        monitor.setTaskBytes(0);
        runDevice(1, 0, 16 * MIB);

        assertThat(monitor.getLastForeignWriteNanos()).isEqualTo(nanos);
    }

    private void runDevice(int seconds, int ownBytesPerSecond, int foreignBytesPerSecond) {
        monitor.setBusy(nanos, ownBytesPerSecond > 0);
        for (int index = 0; index < seconds * SAMPLES_PER_SECOND; index++) {
            nanos += Durations.SECOND / SAMPLES_PER_SECOND;
            writtenBytes += (ownBytesPerSecond + foreignBytesPerSecond) / SAMPLES_PER_SECOND;
            busyMillis += ownBytesPerSecond + foreignBytesPerSecond > 0 ? 1000 / SAMPLES_PER_SECOND : 0;
            monitor.recordCompletion(true, ownBytesPerSecond / SAMPLES_PER_SECOND);
            monitor.addSample(nanos, new Counters(0, writtenBytes, busyMillis), 0, monitor.getBytesPerSecond());
        }
    }
}
