package io.spongepool.node.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockFileRestorerTest {
    private DiskDirectory directory;
    private Path lockFile;
    private Path segment;

    @BeforeEach
    void attachDirectory(@TempDir Path parent) throws IOException {
        directory = new DiskDirectory(Files.createDirectory(parent.resolve("disk")), new MountGuard(Map.of(), ""));
        lockFile = directory.path.resolve("node.lock");
        segment = Files.createFile(directory.getSegmentPath(1));
        directory.listSegments();
        directory.attach();
    }

    @AfterEach
    void releaseLock() {
        directory.lock.close();
    }

    @Test
    void recreatesLockFileIfNothingElseIsMissing() throws IOException {
        Files.delete(lockFile);
        directory.takeSample();
        assertThat(directory.lock.isIntact()).isTrue();
    }

    @Test
    void failsDirectoryThatHasLostSegmentToo() throws IOException {
        Files.delete(lockFile);
        Files.delete(segment);
        assertFailed();
        assertThat(lockFile).doesNotExist();
    }

    @Test
    void failsDirectoryWhoseSegmentFollowsLockFile() throws IOException {
        Files.delete(lockFile);
        directory.takeSample();
        Files.delete(segment);
        assertFailed();
    }

    @Test
    void failsReplacedDirectory() throws IOException {
        Files.move(directory.path, directory.path.resolveSibling("moved"));
        Files.createDirectory(directory.path);
        Files.createFile(segment);
        assertFailed();
    }

    private void assertFailed() {
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatIOException().isThrownBy(directory::takeSample).withMessageContaining("was removed");
        }
    }
}
