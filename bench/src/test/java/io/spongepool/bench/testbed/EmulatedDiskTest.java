package io.spongepool.bench.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spongepool.bench.scenario.Scenario;
import io.spongepool.bench.scenario.Store;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Durations have only lower bounds, which hold on a loaded machine too. */
@Timeout(120)
class EmulatedDiskTest {
    private static final int MEBIBYTE = 1 << 20;

    private final Cleanup cleanup = Cleanup.createRoot();

    @TempDir
    Path directory;

    @AfterEach
    void removeTestbed() {
        cleanup.close();
    }

    @Test
    void sharesItsRateBetweenReadsAndWrites() throws Exception {
        EmulatedDisk disk = createDisk("30s");
        Path file = disk.getDirectory().resolve("read");
        writeDirectly(file, 16);
        DiskCounters initialCounters = disk.readCounters();
        long startNanos = System.nanoTime();

        Concurrency.runConcurrently(List.of(true, false), reads -> {
            if (reads) {
                Commands.runCommand("dd", "if=" + file, "of=/dev/null", "bs=1M", "iflag=direct");
            } else {
                writeDirectly(disk.getDirectory().resolve("written"), 16);
            }
        });

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
        DiskCounters counters = disk.readCounters().subtract(initialCounters);
        assertThat(List.of(counters.readBytes(), counters.writtenBytes()))
                .allSatisfy(bytes -> assertThat(bytes).isBetween(16L * MEBIBYTE, 17L * MEBIBYTE));
    }

    @Test
    void seeksOnlyForRequestThatDoesNotContinueThePreviousOne() throws Exception {
        EmulatedDisk disk = createDisk("30s");
        Path file = disk.getDirectory().resolve("file");
        writeDirectly(file, 1);
        DiskCounters initialCounters = disk.readCounters();

        Commands.runCommand("dd", "if=" + file, "of=/dev/null", "bs=4k", "iflag=direct");
        DiskCounters sequentialCounters = disk.readCounters();
        long startNanos = System.nanoTime();
        Commands.runCommand(
                "sh", "-ec", "for i in $(seq 50); do dd if=\"$0\" of=/dev/null bs=4k count=1 iflag=direct; done", file);

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(50 * 8));
        assertThat(sequentialCounters.subtract(initialCounters).seekCount()).isLessThan(20);
        assertThat(disk.readCounters().subtract(sequentialCounters).seekCount()).isGreaterThanOrEqualTo(50);
    }

    @Test
    void blocksWriterAtDirtyLimit() throws Exception {
        EmulatedDisk disk = createDisk("1h");

        Commands.runCommand("dd", "if=/dev/zero", "of=" + disk.getDirectory().resolve("file"), "bs=64k", "count=1024");

        // A fifth of the headroom is 16 MiB; the kernel checks the limit after batches of pages.
        assertThat(disk.readCounters().writtenBytes()).isGreaterThan(32L * MEBIBYTE);
    }

    @Test
    void writesBackFileAfterWritebackDelay() throws Exception {
        EmulatedDisk disk = createDisk("500ms");

        Files.write(disk.getDirectory().resolve("file"), new byte[2 * MEBIBYTE]);

        // The kernel's own default is 30 s.
        await().atMost(Duration.ofSeconds(20)).until(() -> disk.readCounters().writtenBytes() >= 2 * MEBIBYTE);
    }

    /** Returns a disk of 32 MiB/s on a worker with 82 MiB of headroom. */
    private EmulatedDisk createDisk(String writebackDelay) throws IOException, InterruptedException {
        Map<String, String> overrides = Map.of(
                "nodes.owners.count", "1",
                "nodes.link-rate", "0",
                "nodes.disk-rate", "32 MiB/s",
                "writeback-delay", writebackDelay);
        Scenario scenario = Scenario.parseAll(Scenario.loadVariants("herd", overrides, List.of(), List.of()))
                .get(0);
        HostShare share = new HostShare(List.of(), 0, 0, directory, Instant.EPOCH, Duration.ZERO);
        Testbed testbed = new Testbed(scenario, Store.DISK, share, directory, cleanup);
        assumeTrue(
                testbed.unenforcedLimits.stream().noneMatch(limit -> limit.contains("(need")),
                testbed.unenforcedLimits.toString());
        return testbed.listEmulatedDisks().get(0);
    }

    private static void writeDirectly(Path file, int mebibytes) throws IOException {
        Commands.runCommand("dd", "if=/dev/zero", "of=" + file, "bs=1M", "count=" + mebibytes, "oflag=direct");
    }
}
