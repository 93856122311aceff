package io.spongepool.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThreadPoolsTest {
    @Test
    void runsScheduledTaskAfterThreadShortage() throws InterruptedException {
        AtomicInteger attemptCount = new AtomicInteger();
        Executor pool = task -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            task.run();
        };
        CountDownLatch completion = new CountDownLatch(1);
        ThreadPools.scheduleTask(pool, Duration.ZERO, completion::countDown);
        assertThat(completion.await(60, TimeUnit.SECONDS)).isTrue();
    }
}
