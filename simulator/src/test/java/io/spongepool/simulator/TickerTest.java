package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.common.Ticker;
import io.spongepool.core.port.Scheduler;
import io.spongepool.simulator.model.EventQueue;
import org.junit.jupiter.api.Test;

class TickerTest {
    private final EventQueue queue = new EventQueue(1);
    private boolean active;
    private int tickCount;

    @Test
    void slowsDownWhileIdleAndResumesOnActivity() {
        Ticker ticker = startIdleTicker(SECOND);
        assertThat(countTicks(10 * SECOND)).isEqualTo(10);

        active = true;
        ticker.markActive();
        assertThat(countTicks(150 * MILLISECOND)).isEqualTo(1);
        assertThat(countTicks(20 * SECOND)).isEqualTo(200);

        active = false;
        assertThat(countTicks(20 * SECOND)).isEqualTo(110);
    }

    @Test
    void keepsShortReportIntervalWhileIdle() {
        startIdleTicker(200 * MILLISECOND);
        assertThat(countTicks(10 * SECOND)).isEqualTo(50);
    }

    private Ticker startIdleTicker(long reportIntervalNanos) {
        Scheduler scheduler = new Scheduler() {
            @Override
            public long getNanos() {
                return queue.getNanos();
            }

            @Override
            public void schedule(long delayNanos, Runnable task) {
                queue.schedule(delayNanos, task);
            }
        };
        Ticker ticker = new Ticker(scheduler, reportIntervalNanos);
        ticker.start(() -> {
            tickCount++;
            return active;
        });
        queue.runFor(15_050 * MILLISECOND);
        return ticker;
    }

    private int countTicks(long durationNanos) {
        tickCount = 0;
        queue.runFor(durationNanos);
        return tickCount;
    }
}
