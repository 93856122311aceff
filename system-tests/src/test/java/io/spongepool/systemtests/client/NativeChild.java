package io.spongepool.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.awaitility.core.ThrowingRunnable;

/** Drives a task whose child, which native code has started, has inherited its descriptors. */
final class NativeChild {
    private NativeChild() {}

    /** Kills the task "fork" once {@code before} has passed, and waits until {@code after} passes while its child lives. */
    static void killParent(Process task, ThrowingRunnable before, ThrowingRunnable after) throws IOException {
        BufferedReader output = task.inputReader(StandardCharsets.UTF_8);
        ProcessHandle child =
                ProcessHandle.of(Long.parseLong(output.readLine())).orElseThrow();
        try {
            assertThat(output.readLine()).startsWith("holding");
            await().untilAsserted(before);
            task.toHandle().destroyForcibly();
            await().atMost(Duration.ofSeconds(60)).untilAsserted(after);
            assertThat(child.isAlive()).isTrue();
        } finally {
            task.destroyForcibly();
            child.destroyForcibly();
        }
    }
}
