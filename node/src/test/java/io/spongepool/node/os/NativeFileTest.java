package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NativeFileTest {
    @TempDir
    Path directory;

    /** ext4 accepts O_DIRECT, and then rejects a length that is not a multiple of the device's block size. */
    @ParameterizedTest
    @CsvSource({"8192, 0", "8191, 8191"})
    void leavesNoDirtyPagesWhetherOrNotDirectWriteIsAccepted(int length, int expectedCachedBytes) throws IOException {
        try (TestMount mount =
                        TestMount.mountImage(directory.resolve("root"), "ext4", directory.resolve("image"), 64 << 20);
                NativeFile file = NativeFile.create(mount.getPath().resolve("file"))) {
            byte[] expected = writeRandomBytesDirectly(file, length);

            assertThat(file.countCachedBytes(0, length)).isEqualTo(expectedCachedBytes);
            // The kernel drops no dirty page.
            file.dropRange(0, length);
            assertThat(file.countCachedBytes(0, length)).isZero();
            assertThat(Files.readAllBytes(file.path)).isEqualTo(expected);
        }
    }

    @Test
    void writesToFileSystemWithoutDirectIo() throws IOException {
        try (TestMount mount = TestMount.mountRamfs(directory);
                NativeFile file = NativeFile.create(mount.getPath().resolve("file"))) {
            byte[] expected = writeRandomBytesDirectly(file, NativeFile.BLOCK_BYTES);

            assertThat(Files.readAllBytes(file.path)).isEqualTo(expected);
        }
    }

    private static byte[] writeRandomBytesDirectly(NativeFile file, int length) throws IOException {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        ByteBuffer buffer =
                ByteBuffer.allocateDirect(length + 2 * NativeFile.BLOCK_BYTES).alignedSlice(NativeFile.BLOCK_BYTES);
        file.writeDirectly(List.of(buffer.put(bytes).flip()), 0);
        return bytes;
    }
}
