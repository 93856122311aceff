package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static io.spongepool.systemtests.client.TestFiles.writeRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.client.CapacityExceededException;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.protocol.Tier;
import io.spongepool.protocol.TierBytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CapacityTest {
    private static final int NODE_COUNT = 4;
    private static final long MEMORY_BYTES = 64 * MIB;
    private static final long DISK_BYTES = 128 * MIB;
    private static final long STAGING_BYTES = 16 * MIB;

    private @TempDir Path directory;
    private LocalCluster cluster;

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void fillsAllTiersAndWritesAgainAfterDelete() throws IOException {
        try (SpillSession session = SpillSession.open(startCluster(Map.of()), "fill")) {
            SpillFile file = session.createFile();
            SpillOutputStream output = file.openOutputStream();
            writeRange(output, 1, 0, 1001);
            output.sync();
            assertThatThrownBy(() -> writeRange(output, 1, 1001, 2048L * MIB))
                    .isInstanceOf(CapacityExceededException.class);
            assertThatThrownBy(output::sync).isInstanceOf(CapacityExceededException.class);
            assertThatThrownBy(output::close).isInstanceOf(CapacityExceededException.class);
            assertThatThrownBy(file::openInputStream).hasMessageContaining("a write failed");
            // The owner's room and, even with mirrors, half of the others', less the disk backing of lent memory.
            assertThat(file.length())
                    .isGreaterThan(
                            (MEMORY_BYTES + DISK_BYTES) * (NODE_COUNT + 1) / 2 - (NODE_COUNT - 1) * MEMORY_BYTES);
            TierBytes writtenBytes = session.getStatistics().writtenBytes();
            assertThat(Tier.values()).as("%s", writtenBytes).allMatch(tier -> writtenBytes.get(tier) > 0);
            assertThat(file.length()).isEqualTo(writtenBytes.getTotal());
            TestFiles.verifyNextBytes(file.openAcknowledgedInputStream(), 1, file.length());
            file.delete();
            verifyFile(writeFile(session, 2, 256 * MIB), 2, 256 * MIB);
        }
    }

    @ParameterizedTest
    @CsvSource({"quota.session-memory, 2", "quota.user-memory, 1"})
    void sendsBytesOverQuotaToDisk(String setting, int quotaCount) throws IOException {
        long quotaBytes = 24 * MIB;
        Path socket = startCluster(Map.of(setting, Long.toString(quotaBytes)));
        try (SpillSession first = SpillSession.open(socket, "first");
                SpillSession second = SpillSession.open(socket, "second")) {
            verifyFile(writeFile(first, 1, 80 * MIB), 1, 80 * MIB);
            verifyFile(writeFile(second, 2, 80 * MIB), 2, 80 * MIB);
            TierBytes total = first.getStatistics()
                    .writtenBytes()
                    .plus(second.getStatistics().writtenBytes());
            assertThat(total.localMemory() + total.remoteMemory())
                    .isBetween(1L, quotaCount * quotaBytes + STAGING_BYTES);
        }
    }

    private Path startCluster(Map<String, String> settings) throws IOException {
        var builder = LocalCluster.builder(directory)
                .nodeCount(NODE_COUNT)
                .memoryBytes(MEMORY_BYTES)
                .diskBytes(DISK_BYTES)
                .setting("staging.size", Long.toString(STAGING_BYTES));
        settings.forEach(builder::setting);
        cluster = builder.start();
        return cluster.getNode(0).getSocket();
    }
}
