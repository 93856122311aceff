package io.spongepool.node.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ReceiveThresholdTest {
    private static final int MIB = 1 << 20;

    private final ReceiveThreshold threshold = new ReceiveThreshold(new EmbeddedChannel());

    @Test
    void shrinksTheBatchOnASlowPathAndRestoresIt() {
        receiveBatches(10, 1000);
        assertThat(threshold.getBatchBytes()).isEqualTo(64 << 10);

        receiveBatches(10, 10);
        assertThat(threshold.getBatchBytes()).isEqualTo(4 * MIB);
    }

    @Test
    void keepsTheBatchWhileOnlyShortPayloadsHaveTestedThePath() {
        int initialBytes = threshold.getBatchBytes();
        threshold.setBytes(16 << 10);

        threshold.recordWait(0);

        assertThat(threshold.getBatchBytes()).isEqualTo(initialBytes);
    }

    private void receiveBatches(int count, long waitMillis) {
        for (int index = 0; index < count; index++) {
            threshold.setBytes(threshold.getBatchBytes());
            threshold.recordWait(MILLISECONDS.toNanos(waitMillis));
        }
    }
}
