package io.spongepool.node.storage.disk;

import static io.spongepool.node.storage.disk.IoWatchdog.TIMEOUT_CHECK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class IoWatchdogTest {
    private final Queue<Runnable> scheduledChecks = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();
    private final IoWatchdog watchdog = new IoWatchdog(scheduledChecks::add, () -> events.add("stall"));

    @Test
    void timesOutAllOperationsAndRecoversOnCompletion() {
        IoWatchdog.Operation first = watchdog.startOperation(() -> events.add("first"));
        runChecks(TIMEOUT_CHECK_COUNT);
        watchdog.startOperation(() -> events.add("second"));
        assertThat(events).isEmpty();

        runChecks(1);

        assertThat(events).containsExactly("stall", "first", "second");
        assertThat(watchdog.isStalled()).isTrue();
        assertThat(first.complete()).isFalse();
        assertThat(watchdog.isStalled()).isFalse();
    }

    @Test
    void keepsOperationPendingWhileOthersCompleteAndStopsCheckingWhenIdle() {
        IoWatchdog.Operation queued = watchdog.startOperation(() -> events.add("queued"));
        for (int round = 0; round < 10; round++) {
            IoWatchdog.Operation running = watchdog.startOperation(() -> events.add("running"));
            runChecks(TIMEOUT_CHECK_COUNT);
            assertThat(running.complete()).isTrue();
        }

        assertThat(queued.complete()).isTrue();
        runChecks(1);
        assertThat(events).isEmpty();
        assertThat(scheduledChecks).isEmpty();
    }

    private void runChecks(int checkCount) {
        for (int index = 0; index < checkCount; index++) {
            scheduledChecks.remove().run();
        }
    }
}
