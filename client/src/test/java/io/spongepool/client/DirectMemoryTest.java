package io.spongepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectMemoryTest {
    @Test
    void mapsWithoutLeakWhileInterrupted(@TempDir Path directory) throws Exception {
        Path file = Files.write(directory.resolve("area"), new byte[4096]);
        FutureTask<Void> task = new FutureTask<>(() -> {
            for (int iteration = 0; iteration < 1000; iteration++) {
                DirectMemory.freeBuffer(DirectMemory.mapFile(file, FileChannel.MapMode.READ_ONLY, 4096));
            }
            return null;
        });
        Thread thread = new Thread(task);
        thread.start();
        while (!task.isDone()) {
            thread.interrupt();
            LockSupport.parkNanos(20_000);
        }

        task.get();
        assertThat(Files.readAllLines(Path.of("/proc/self/maps"))).noneMatch(line -> line.contains(file.toString()));
    }
}
