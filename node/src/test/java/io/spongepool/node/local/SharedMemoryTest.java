package io.spongepool.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.spongepool.core.api.Payload;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.os.TestMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedMemoryTest {
    @Test
    void reportsFullTmpfsAndFreesAllSpace(@TempDir Path mountPoint) throws IOException {
        List<Payload> parts = List.of(new BufferPayload(Unpooled.wrappedBuffer(new byte[] {7})));
        try (TestMount mount = TestMount.mountTmpfs(mountPoint, 8 << 20)) {
            Path directory = SharedMemory.prepareDirectory(mount.getPath());
            try (SharedMemory memory = new SharedMemory(directory)) {
                Path filler = mount.fillFreeSpace();
                assertThatThrownBy(() -> new SharedMemory(directory)).hasMessageContaining("fallocate failed");
                assertThat(memory.copyToReadArea(parts, 0, 1)).isFalse();
                Files.delete(filler);
                assertThat(memory.copyToReadArea(parts, 0, 1)).isTrue();
                assertThat(Files.readAllBytes(Path.of(memory.getPathPrefix() + ".read"))[0])
                        .isEqualTo((byte) 7);
            }
            assertThat(directory).isEmptyDirectory();
            assertThat(mount.getUsedBytes()).isZero();
        }
    }
}
