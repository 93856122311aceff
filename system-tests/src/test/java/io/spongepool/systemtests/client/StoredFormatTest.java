package io.spongepool.systemtests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Polling;
import io.spongepool.protocol.MessageType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts nodes on the files that each release stored, and reads every byte. {@link StoredFormatFixture} wrote them. */
class StoredFormatTest {
    @ParameterizedTest
    @CsvSource({"1869e75, false", "cb174c9, true"})
    void readsFilesOfRelease(String release, boolean hasMemberList, @TempDir Path directory) throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "The stored session belongs to root");
        try (LocalCluster cluster = StoredFormatFixture.createBuilder(directory).start()) {
            for (LocalNode node : cluster.getNodes()) {
                node.kill();
            }
            StoredFormatFixture.extractArchive(release, cluster);
            LocalNode owner = cluster.getNode(0);
            owner.start();
            try (RawConnection connection = StoredFormatFixture.connectToSession(owner, MessageType.ATTACH_SESSION)) {
                if (hasMemberList) {
                    // The other nodes have not started, so only the stored list can name them.
                    String machineId = cluster.getNode(3).getSetting("machine.id");
                    Polling.waitUntil(
                            "the status lists " + machineId,
                            Duration.ofSeconds(60),
                            () -> owner.getStatusJson().contains(machineId));
                }
                for (LocalNode holder : cluster.getNodes().subList(1, StoredFormatFixture.NODE_COUNT)) {
                    holder.start();
                    assertThat(holder.getMetric("HELD_CHUNKS")).isPositive();
                }
                verifyFiles(connection);
                assertThat(owner.getMetric("CORRUPT_CHUNKS_TOTAL")).isZero();
                // The owner's disk is full, so the chunks on tmpfs must go to the holders.
                Polling.waitUntil(
                        "the chunks have left tmpfs",
                        Duration.ofSeconds(60),
                        () -> owner.getMetric("STAGING_BYTES") == 0
                                && owner.getMetric("STORED_LOCAL_MEMORY_BYTES")
                                        <= owner.getMetric("LOCAL_MEMORY_BYTES"));
            }
            // The restart reads the log in the current format, and the lost holder's chunks need the stored parity.
            cluster.getNode(1).kill();
            owner.restart();
            try (RawConnection connection = StoredFormatFixture.connectToSession(owner, MessageType.ATTACH_SESSION)) {
                verifyFiles(connection);
            }
        }
    }

    private static void verifyFiles(RawConnection connection) throws IOException {
        StoredFormatFixture.appendBytes(connection, StoredFormatFixture.OPEN_FILE_ID, true);
        for (int fileId = 1; fileId <= StoredFormatFixture.OPEN_FILE_ID; fileId++) {
            assertThat(StoredFormatFixture.readBytes(connection, fileId))
                    .as("file %d", fileId)
                    .isEqualTo(StoredFormatFixture.createContent(fileId));
        }
    }
}
