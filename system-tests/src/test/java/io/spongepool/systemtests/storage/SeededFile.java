package io.spongepool.systemtests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/** A sealed spill file of reproducible, incompressible bytes. */
record SeededFile(SpillFile file, long lengthMib, long seed) {
    static final int MIB = 1 << 20;

    static SeededFile writeFile(SpillSession session, long lengthMib) throws IOException {
        SpillFile file = session.createFile();
        long seed = ThreadLocalRandom.current().nextLong();
        try (OutputStream output = file.openOutputStream()) {
            for (long index = 0; index < lengthMib; index++) {
                output.write(createBlock(seed + index));
            }
        }
        return new SeededFile(file, lengthMib, seed);
    }

    void verifyContents() throws IOException {
        try (InputStream input = file.openInputStream()) {
            for (long index = 0; index < lengthMib; index++) {
                assertThat(Arrays.mismatch(input.readNBytes(MIB), createBlock(seed + index)))
                        .as("first mismatch in MiB %d", index)
                        .isEqualTo(-1);
            }
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    private static byte[] createBlock(long blockSeed) {
        byte[] block = new byte[MIB];
        new SplittableRandom(blockSeed).nextBytes(block);
        return block;
    }
}
