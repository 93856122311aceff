package io.spongepool.core.owner.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Stripe;
import io.spongepool.core.owner.session.TestFiles;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StripeScanTest {
    private static final int CHUNK_BYTES = 4096;

    @Test
    void countsEachStripeOnce() {
        OwnedFile file = TestFiles.createFile(TestFiles.createSession(1), 9, CHUNK_BYTES);
        List<Chunk> chunks = file.getChunks();
        for (int index = 0; index < 9; index += 3) {
            Stripe.join(chunks.subList(index, index + 3));
        }
        // The stripes have two missing members, one missing and one colocated member, and two colocated members.
        List<Chunk> missing = List.of(chunks.get(2), chunks.get(0), chunks.get(4));
        List<Chunk> colocated = List.of(chunks.get(3), chunks.get(7), chunks.get(8));
        StripeScan scan = new StripeScan(chunks.stream()
                .filter(chunk -> missing.contains(chunk) || colocated.contains(chunk))
                .toList());
        assertThat(scan.runStep(missing::contains, colocated::contains, chunk -> false))
                .isTrue();
        assertThat(scan.getDegradedStripeCount()).isEqualTo(3);
        assertThat(scan.getRepairableBytes()).isEqualTo(CHUNK_BYTES);
        assertThat(scan.getUnreadableBytesByFile()).isEqualTo(Map.of(file, 2L * CHUNK_BYTES));
    }

    @Test
    void examinesBoundedNumberOfChunksInEachStep() {
        int chunkCount = 3 * StripeScan.STEP_CHUNK_COUNT;
        List<Chunk> chunks = TestFiles.createFile(TestFiles.createSession(1), chunkCount, CHUNK_BYTES)
                .getChunks();
        StripeScan scan = new StripeScan(chunks);
        for (int step = 1; step <= 3; step++) {
            Set<Chunk> examined = new HashSet<>();
            boolean finished = scan.runStep(
                    chunk -> {
                        examined.add(chunk);
                        return true;
                    },
                    chunk -> false,
                    chunk -> false);
            assertThat(examined).hasSize(StripeScan.STEP_CHUNK_COUNT);
            assertThat(finished).isEqualTo(step == 3);
        }
        assertThat(scan.getDegradedStripeCount()).isEqualTo(chunkCount);
    }
}
