package io.spongepool.node.os;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuShareTest {
    private static final long SECOND = SECONDS.toNanos(1);

    private final CpuShare share = new CpuShare();

    @Test
    void followsTheLastMinutes() {
        for (int second = 0; second < 30; second++) {
            share.addSample(SECOND, SECOND, 2 * SECOND);
        }
        assertThat(share.get()).isCloseTo(1.0 / 3, within(0.01));

        for (int second = 0; second < 240; second++) {
            share.addSample(SECOND, SECOND, 0);
        }
        assertThat(share.get()).isGreaterThan(0.98);
    }

    @Test
    void ignoresTheWakeUpsOfAnIdleNode() {
        share.addSample(10 * SECOND, MILLISECONDS.toNanos(2), MILLISECONDS.toNanos(10));

        assertThat(share.get()).isGreaterThan(0.95);
    }

    @Test
    void readsBusyAndStolenTime(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("stat"), "cpu  100 20 30 9000 500 40 10 300 7 0\ncpu0 1\n");

        assertThat(MachineCpuTimes.read(file)).isEqualTo(new MachineCpuTimes(2 * SECOND, 3 * SECOND));
        assertThat(MachineCpuTimes.read(Path.of("/proc/stat")).busyNanos()).isPositive();
        assertThatIOException().isThrownBy(() -> MachineCpuTimes.read(Files.writeString(file, "")));
    }
}
