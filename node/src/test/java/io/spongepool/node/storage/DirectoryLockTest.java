package io.spongepool.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.node.os.TestProcesses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
    @TempDir
    Path root;

    /** Tries to lock the directory in {@code arguments[0]} from another process. */
    public static void main(String[] arguments) throws IOException {
        DirectoryLock.acquire(Path.of(arguments[0]), List.of()).close();
    }

    @Test
    void refusesSecondNodeInThisAndAnotherProcess() throws IOException {
        Path disk = root.resolve("disk");
        String expectedMessage = disk + " is in use by another Spongepool node (pid "
                + ProcessHandle.current().pid();
        DirectoryLock lock = DirectoryLock.acquire(root.resolve("memory"), List.of(disk));

        assertThatThrownBy(() -> DirectoryLock.acquire(root.resolve("other"), List.of(disk)))
                .isInstanceOf(DirectoryInUseException.class)
                .hasMessageContaining(expectedMessage);
        Process process = TestProcesses.startJava(DirectoryLockTest.class, disk.toString());
        assertThat(process.getInputStream()).asString(StandardCharsets.UTF_8).contains(expectedMessage);

        lock.close();
        DirectoryLock.acquire(root.resolve("other"), List.of(disk)).close();
    }

    @Test
    void skipsUnusableDiskDirectoryButNotMemoryDirectory() throws IOException {
        Path file = Files.createFile(root.resolve("file"));

        DirectoryLock.acquire(root.resolve("memory"), List.of(file)).close();
        assertThatThrownBy(() -> DirectoryLock.acquire(file, List.of())).hasMessageContaining(file.toString());
    }
}
