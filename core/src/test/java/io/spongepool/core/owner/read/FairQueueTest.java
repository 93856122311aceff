package io.spongepool.core.owner.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.TestFiles;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue queue = new FairQueue("test", () -> 100);
    private final Session first = TestFiles.createSession(1);
    private final Session second = TestFiles.createSession(2);

    @Test
    void givesWaitingSessionsEqualBytes() {
        queue.acquireBytes(first, 1000, () -> {});
        List<Integer> startedLengths = new ArrayList<>();
        for (int length : new int[] {100, 100, 100, 30, 30, 30, 30, 30}) {
            queue.acquireBytes(length == 100 ? first : second, length, () -> {
                startedLengths.add(length);
                queue.releaseBytes(length);
            });
        }
        assertThat(startedLengths).isEmpty();
        queue.releaseBytes(1000);
        assertThat(startedLengths).containsExactly(30, 30, 30, 100, 30, 30, 100, 100);
    }

    @Test
    void startsALongQueueWithoutRecursion() {
        queue.acquireBytes(first, 100, () -> {});
        int[] startedCount = {0};
        for (int index = 0; index < 200_000; index++) {
            queue.acquireBytes(first, 100, () -> {
                startedCount[0]++;
                queue.releaseBytes(100);
            });
        }
        queue.releaseBytes(100);
        assertThat(startedCount[0]).isEqualTo(200_000);
        assertThat(queue.getAcquiredBytes()).isZero();
    }
}
