package io.spongepool.mount.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.os.ProcessUsers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FileContentTest {
    private static final int MIB = 1 << 20;

    private final ByteBuffer buffer = ByteBuffer.allocateDirect(MIB);
    private @TempDir Path directory;

    @ParameterizedTest
    @CsvSource({"none, 0", "none, auto", "6m, 0"})
    void randomOperationsMatchAnArray(String quota, String shortCircuitSize) throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(directory.resolve("pool"))
                        .nodeCount(1)
                        .setting("quota.session-total", quota)
                        .setting("short-circuit.size", shortCircuitSize)
                        .start();
                LocalDisk disk = new LocalDisk(directory)) {
            Storage storage = new Storage(cluster.getNode(0).getSocket(), List.of(disk), new MetadataBudget(64 * MIB));
            JobStorage job = new JobStorage(storage, ProcessUsers.OWN_USER_ID, "test", () -> 0);
            FileContent content = new FileContent(job);
            byte[] expected = new byte[16 * MIB];
            long maxStoredBytes = 0;
            Random random = new Random(1);
            for (int step = 0; step < 10_000; step++) {
                int length = 1 + random.nextInt(1 << random.nextInt(21));
                int offset = random.nextInt(expected.length - length);
                // Long phases without reads fill whole segments.
                int operation = random.nextInt(step / 2000 % 2 == 0 ? 1000 : 700);
                if (operation < 700) {
                    byte[] bytes = new byte[length];
                    random.nextBytes(bytes);
                    System.arraycopy(bytes, 0, expected, offset, length);
                    content.writeBytes(offset, buffer.clear().put(bytes).flip());
                } else if (operation < 703) {
                    Arrays.fill(expected, offset, expected.length, (byte) 0);
                    content.truncateContent(offset);
                } else if (operation < 710) {
                    content.releaseBuffers();
                } else {
                    assertThat(readRange(content, offset, length)).isEqualTo(ByteBuffer.wrap(expected, offset, length));
                }
                content.compactContent();
                maxStoredBytes = Math.max(maxStoredBytes, storage.getStoredBytes());
            }
            content.truncateContent(0);

            assertThat(storage.getStoredBytes()).isZero();
            assertThat(job.account.getAvailableBytes()).isEqualTo(32 * MIB);
            assertThat(maxStoredBytes)
                    .isBetween((long) expected.length, 2L * expected.length + FileContent.DEAD_BYTES_ALLOWANCE);
            assertThat(cluster.getNode(0)
                            .getMetric(
                                    shortCircuitSize.equals("0")
                                            ? "APPENDED_BYTES_TOTAL"
                                            : "SHORT_CIRCUIT_BYTES_TOTAL"))
                    .isPositive();
            await().atMost(Duration.ofMinutes(1)).until(() -> cluster.getNode(0).getMetric("SESSIONS") == 0);
        }
    }

    @Test
    void fragmentedFileStaysWithinTheMetadataLimit() throws IOException {
        try (LocalDisk disk = new LocalDisk(directory)) {
            // The limit allows about 1,000 extents.
            Storage storage =
                    new Storage(directory.resolve("missing.sock"), List.of(disk), new MetadataBudget(220_000));
            FileContent content = new FileContent(new JobStorage(storage, 1, "test", () -> 0));
            byte[] expected = new byte[32 * MIB];
            byte[] page = new byte[4096];
            Random random = new Random(1);
            for (int step = 0; step < 10_000; step++) {
                int offset = random.nextInt(expected.length / page.length) * page.length;
                random.nextBytes(page);
                System.arraycopy(page, 0, expected, offset, page.length);
                content.writeBytes(offset, buffer.clear().put(page).flip());
                content.compactContent();
            }

            for (int offset = 0; offset < expected.length; offset += MIB) {
                assertThat(readRange(content, offset, MIB)).isEqualTo(ByteBuffer.wrap(expected, offset, MIB));
            }
        }
    }

    @Test
    void failedWriteHidesOlderBytesAndSparesOtherUsers() throws IOException {
        try (LocalDisk disk = new LocalDisk(directory)) {
            Storage storage =
                    new Storage(directory.resolve("missing.sock"), List.of(disk), new MetadataBudget(100_000));
            FileContent content = new FileContent(new JobStorage(storage, 1, "test", () -> 0));
            content.writeBytes(0, buffer.clear());

            assertThatThrownBy(() -> {
                        for (int offset = MIB / 2; offset < MIB; offset += 100) {
                            content.writeBytes(offset, buffer.clear().limit(1));
                        }
                    })
                    .hasMessageContaining("the metadata of user id 1 has reached its limit");
            assertThatThrownBy(() -> readRange(content, 0, MIB)).hasMessageContaining("has failed");
            assertThatThrownBy(content::syncContent).hasMessageContaining("has reached its limit");
            assertThat(readRange(content, 0, MIB / 2).remaining()).isEqualTo(MIB / 2);
            new FileContent(new JobStorage(storage, 2, "other", () -> 0)).writeBytes(0, buffer.clear());
            content.truncateContent(MIB / 2);
            content.writeBytes(MIB / 2, buffer.clear());
            content.syncContent();
        }
    }

    private ByteBuffer readRange(FileContent content, long offset, int length) throws IOException {
        content.readBytes(offset, buffer.clear().limit(length));
        return buffer.flip();
    }
}
