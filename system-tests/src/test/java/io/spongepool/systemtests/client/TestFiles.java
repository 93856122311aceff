package io.spongepool.systemtests.client;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Writes and verifies incompressible file contents that are a function of a seed and the position. */
public final class TestFiles {
    public static final int MIB = 1 << 20;

    /** Not a multiple of the block size. */
    private static final int STEP_BYTES = 100_003;

    private TestFiles() {}

    public static byte[] generateBytes(long seed, long position, int length) {
        int skippedBytes = (int) (position % Long.BYTES);
        ByteBuffer words = ByteBuffer.allocate(length + 2 * Long.BYTES);
        for (long wordIndex = position / Long.BYTES; words.remaining() >= Long.BYTES; wordIndex++) {
            words.putLong(new SplittableRandom((seed << 40) + wordIndex).nextLong());
        }
        return Arrays.copyOfRange(words.array(), skippedBytes, skippedBytes + length);
    }

    public static SpillFile writeFile(SpillSession session, long seed, long length) throws IOException {
        SpillFile file = session.createFile();
        try (SpillOutputStream output = file.openOutputStream()) {
            writeRange(output, seed, 0, length);
        }
        return file;
    }

    public static void writeRange(OutputStream output, long seed, long startPosition, long endPosition)
            throws IOException {
        for (long position = startPosition; position < endPosition; position += STEP_BYTES) {
            output.write(generateBytes(seed, position, (int) Math.min(STEP_BYTES, endPosition - position)));
        }
    }

    public static void verifyFile(SpillFile file, long seed, long expectedLength) throws IOException {
        try (SpillInputStream input = file.openInputStream()) {
            verifyNextBytes(input, seed, expectedLength);
            if (input.read() != -1 || file.length() != expectedLength) {
                throw new AssertionError(file + " has length " + file.length() + "; expected " + expectedLength);
            }
        }
    }

    public static void verifyNextBytes(SpillInputStream input, long seed, long count) throws IOException {
        long endPosition = input.getPosition() + count;
        for (long position = input.getPosition(); position < endPosition; position += STEP_BYTES) {
            byte[] actual = new byte[(int) Math.min(STEP_BYTES, endPosition - position)];
            if (input.read(actual) != actual.length
                    || !Arrays.equals(actual, generateBytes(seed, position, actual.length))) {
                throw new AssertionError("Wrong bytes for seed " + seed + " at position " + position);
            }
        }
    }
}
