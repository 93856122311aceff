package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachedPageReaderTest {
    private static final int FILE_BYTES = 256 << 10;

    @Test
    void readsCachedPagesAndNeverLoadsMissingOnes(@TempDir Path directory) throws IOException {
        byte[] expected = new byte[FILE_BYTES];
        new Random(1).nextBytes(expected);
        ByteBuffer target = ByteBuffer.allocateDirect(FILE_BYTES);
        long targetAddress = PlatformDependent.directBufferAddress(target);
        try (NativeFile file = NativeFile.open(Files.write(directory.resolve("file"), expected))) {
            CachedPageReader reader = new CachedPageReader(file);
            assumeTrue(reader.tryReadRange(0, 1, targetAddress), "The kernel or the file system lacks support");
            assertThat(reader.tryReadRange(4095, 70_000, targetAddress)).isTrue();
            assertThat(target.slice(0, 70_000)).isEqualTo(ByteBuffer.wrap(expected, 4095, 70_000));
            assertThat(reader.tryReadRange(FILE_BYTES - 1, 2, targetAddress)).isFalse();

            file.syncData();
            file.dropRange(0, FILE_BYTES);
            assumeTrue(file.countCachedBytes(0, FILE_BYTES) == 0, "The file system keeps dropped pages");
            assertThat(reader.tryReadRange(0, FILE_BYTES, targetAddress)).isFalse();
            assertThat(file.countCachedBytes(0, FILE_BYTES)).isZero();

            file.readFully(target.clear(), 0);
            assertThat(reader.tryReadRange(0, FILE_BYTES, targetAddress)).isTrue();
        }
    }
}
