package io.spongepool.client.testing;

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
public record SeededFile(SpillFile file, long lengthMib, long seed) {
    public static final int MIB = 1 << 20;

    /** Writes a file with a random seed, which a failed verification reports. */
    public static SeededFile writeFile(SpillSession session, long lengthMib) throws IOException {
        return writeFile(session, lengthMib, ThreadLocalRandom.current().nextLong());
    }

    public static SeededFile writeFile(SpillSession session, long lengthMib, long seed) throws IOException {
        SpillFile file = session.createFile();
        try (OutputStream output = file.openOutputStream()) {
            for (long index = 0; index < lengthMib; index++) {
                output.write(createBlock(seed, index));
            }
        }
        return new SeededFile(file, lengthMib, seed);
    }

    public void verifyContents() throws IOException {
        try (InputStream input = file.openInputStream()) {
            for (long index = 0; index < lengthMib; index++) {
                assertThat(Arrays.mismatch(input.readNBytes(MIB), createBlock(seed, index)))
                        .as("first mismatch in MiB %d for seed %d", index, seed)
                        .isEqualTo(-1);
            }
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    private static byte[] createBlock(long seed, long index) {
        byte[] block = new byte[MIB];
        new SplittableRandom(Long.rotateLeft(seed, Integer.SIZE) + index).nextBytes(block);
        return block;
    }
}
