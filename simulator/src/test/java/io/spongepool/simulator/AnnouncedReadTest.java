package io.spongepool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.message.PeerMessage;
import io.spongepool.protocol.TierBytes;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Checks which of a merge's gets its holders know in advance. */
class AnnouncedReadTest extends MergeTestBase {
    private final Set<Long> announcedSequences = new HashSet<>();
    private final Set<Long> fetchedSequences = new HashSet<>();

    @Test
    void announcesToHoldersWhileTheOwnerHasNoMemoryForItsOwnLoads() {
        Merge merge = createMergeOnDisks(128 * MIB, 40);
        TierBytes placedBytes = nodes.get(0).getStatus().placedBytes();
        assertThat(placedBytes.localDisk()).isGreaterThan(placedBytes.getTotal() / 10);

        merge.start(CHUNK_BYTES, 0).awaitEnd();

        assertThat(fetchedSequences).isNotEmpty().isSubsetOf(announcedSequences);
    }

    /** No node has a pool. The holders have page cache for their loads, and the owner has none. */
    private Merge createMergeOnDisks(long ownerDiskBytes, int runCount) {
        List<Hardware> hardware = new ArrayList<>(List.of(new Hardware(0, 0, ownerDiskBytes, DISK_RATE)));
        hardware.addAll(Collections.nCopies(6, new Hardware(0, 256 * MIB, 1L << 36, DISK_RATE)));
        startCluster(hardware);
        network.interceptor = (receiver, message, delivery) -> {
            if (message instanceof PeerMessage.AnnounceReads announcement) {
                announcedSequences.addAll(announcement.sequences());
            } else if (message instanceof PeerMessage.Get get) {
                fetchedSequences.add(get.sequence());
            }
            delivery.run();
        };
        return createMerge(runCount, 400 * MIB);
    }
}
