package io.spongepool.core.pool;

import static io.spongepool.core.disk.ScriptedFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.disk.StoreTestBase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class WriteQueueTest extends StoreTestBase {
    @Test
    void reportsThrottledCopyWhileDirectWritesComplete() {
        startStore(disk);
        disk.startForeignReader(MIB);
        clock.runForMillis(3000);
        ReleaseBudget budget = new ReleaseBudget(List::of, store);
        budget.setDirtyLimit(1000 * MIB);
        WriteQueue queue = new WriteQueue(clock, store, budget);
        List<Long> addresses = new ArrayList<>();
        Callback<Long> callback = Callback.of(addresses::add, failure -> Assertions.fail(failure.message()));
        disk.blockCalls("write");
        queue.submitWrite(WriteQueue.Kind.HELD_MEMORY, disk.createPayload(MIB), 1, callback);
        assertThat(queue.getBurstBytes(true)).isPositive();
        clock.runForMillis(200);

        queue.submitWrite(WriteQueue.Kind.OWN_DISK, disk.createPayload(MIB), 2, callback);
        measureMillisUntil(() -> addresses.size() == 1);

        assertThat(queue.getBurstBytes(true)).isEqualTo(-MIB);
        disk.unblockCalls("write");
        assertThat(addresses).hasSize(2);
        assertThat(queue.getBurstBytes(true)).isPositive();
    }
}
