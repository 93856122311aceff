package io.spongepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;

/** A spill file of reproducible random bytes. */
record RandomFile(SpillFile file, long seed, int mebibytes) {
    static RandomFile create(SpillSession session, long seed, int mebibytes) throws IOException {
        RandomFile result = new RandomFile(session.createFile(), seed, mebibytes);
        try (OutputStream output = result.file.openOutputStream()) {
            for (int index = 0; index < mebibytes; index++) {
                output.write(result.generateBlock(index));
            }
        }
        return result;
    }

    void verifyContents() throws IOException {
        try (InputStream input = file.openInputStream()) {
            for (int index = 0; index < mebibytes; index++) {
                assertThat(Arrays.mismatch(input.readNBytes(1 << 20), generateBlock(index)))
                        .as("mismatch offset in block %d", index)
                        .isEqualTo(-1);
            }
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    private byte[] generateBlock(int index) {
        byte[] block = new byte[1 << 20];
        new SplittableRandom((seed << 32) + index).nextBytes(block);
        return block;
    }
}
