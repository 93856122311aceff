package io.spongepool.core.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentionDetectorTest {
    private static final int MIB = 1 << 20;

    private final ContentionDetector detector = new ContentionDetector();
    private ContentionDetector.Sample sample = new ContentionDetector.Sample(0, 0, 0, 0, 0);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "idle, 0, 0, 0, false",
        "saturated by the node, 100, 0, 100, false",
        "the node and the file system's journal, 96, 4, 100, false",
        "a sequential reader behind a throttle, 0, 100, 5, true",
        "a reader that seeks, 0, 2, 90, true",
        "the node and another writer, 50, 50, 100, true"
    })
    void classifiesLoad(String name, int ownMibPerSecond, int foreignMibPerSecond, int busyPercent, boolean expected) {
        assertThat(runLoad(ownMibPerSecond, foreignMibPerSecond, busyPercent))
                .as(name)
                .isEqualTo(expected);
    }

    @Test
    void keepsItsStateBetweenThresholds() {
        assertThat(runLoad(0, 18, 0)).isFalse();
        assertThat(runLoad(0, 40, 0)).isTrue();
        assertThat(runLoad(0, 18, 0)).isTrue();
        assertThat(runLoad(0, 4, 0)).isFalse();
    }

    /** Applies a load for 3 s to a device of 100 MiB/s. */
    private boolean runLoad(long ownMibPerSecond, long foreignMibPerSecond, long busyPercent) {
        boolean contended = false;
        for (int step = 0; step < 6; step++) {
            long ownBytes = sample.ownCompletedBytes() + ownMibPerSecond * MIB / 2;
            sample = new ContentionDetector.Sample(
                    sample.nanos() + TimeUnit.MILLISECONDS.toNanos(500),
                    sample.deviceBytes() + (ownMibPerSecond + foreignMibPerSecond) * MIB / 2,
                    sample.busyMillis() + 5 * busyPercent,
                    ownBytes,
                    ownBytes);
            contended = detector.addSample(sample, 100 * MIB);
        }
        return contended;
    }
}
