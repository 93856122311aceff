package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResidencySamplerTest {
    private static final int MIB = 1 << 20;
    private static final int FILE_BYTES = 8 * MIB;

    @Test
    void reportsOnlyTheSamplesOfMissingPages(@TempDir Path directory) throws IOException {
        // The last samples restart at a lower offset, as those of slots in another order do.
        int[] offsets = IntStream.range(0, 160)
                .map(index -> index * (64 << 10) % FILE_BYTES)
                .toArray();
        try (NativeFile file = NativeFile.open(Files.write(directory.resolve("file"), new byte[FILE_BYTES]))) {
            assertThat(ResidencySampler.findResidentPages(file, offsets, FILE_BYTES))
                    .hasSize(offsets.length)
                    .containsOnly(true);

            file.punchHole(MIB, 2 * MIB);

            boolean[] resident = ResidencySampler.findResidentPages(file, offsets, FILE_BYTES);
            assertThat(resident).contains(true, false).isEqualTo(file.findCachedPages(offsets, FILE_BYTES));
        }
    }
}
