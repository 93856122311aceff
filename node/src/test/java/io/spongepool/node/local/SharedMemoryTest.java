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
    void leavesSpaceForMetadataLogAndStaging(@TempDir Path mountPoint) throws IOException {
        try (TestMount mount = TestMount.mountTmpfs(mountPoint, 32 << 20)) {
            Path directory = SharedMemory.prepareDirectory(mount.getPath());
            try (SharedMemory memory = new SharedMemory(directory, 16 << 20)) {
                assertThatThrownBy(() -> new SharedMemory(directory, 16 << 20).close())
                        .hasMessageContaining("is full");
                assertThat(memory.copyToReadArea(List.of(), 12 << 20, 0)).isTrue();
                assertThat(memory.copyToReadArea(List.of(), 13 << 20, 0)).isFalse();
            }
        }
    }

    @Test
    void reportsFullTmpfsAndFreesAllSpace(@TempDir Path mountPoint) throws IOException {
        List<Payload> parts = List.of(new BufferPayload(Unpooled.wrappedBuffer(new byte[] {7})));
        try (TestMount mount = TestMount.mountTmpfs(mountPoint, 8 << 20)) {
            Path directory = SharedMemory.prepareDirectory(mount.getPath());
            try (SharedMemory memory = new SharedMemory(directory, 4 << 20)) {
                Path filler = mount.fillFreeSpace();
                assertThatThrownBy(() -> new SharedMemory(directory, 4 << 20)).hasMessageContaining("is full");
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
