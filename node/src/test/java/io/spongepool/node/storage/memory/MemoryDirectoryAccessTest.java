package io.spongepool.node.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.ProcessUsers;
import io.spongepool.node.os.TestMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryDirectoryAccessTest {
    private static final int OTHER_USER_ID = 61_001;

    @TempDir
    Path parent;

    @ParameterizedTest
    @ValueSource(ints = {01777, 0777, 0775})
    void refusesSharedDirectoryAndKeepsItsMode(int mode) throws IOException {
        Files.setAttribute(parent, "unix:mode", mode);
        assertRefused(parent, "other users may write");
        assertThat(FileModes.getMode(parent)).isEqualTo(mode);
    }

    @Test
    void restoresModeOfDirectoryThatTheNodeHasUsed() throws IOException {
        Files.createFile(parent.resolve("node.lock"));
        Files.setAttribute(parent, "unix:mode", 0777);
        MemoryDirectoryAccess.claimDirectory(parent);
        assertThat(FileModes.getMode(parent)).isEqualTo(0711);
    }

    @Test
    void takesTmpfsOfItsOwnUnlessAnotherProgramUsesIt() throws IOException {
        try (TestMount mount = TestMount.mountTmpfs(parent, 1 << 20)) {
            Path foreignFile = Files.createFile(parent.resolve("sem.other"));
            assertRefused(mount.getPath(), "other users may write");
            Files.delete(foreignFile);
            MemoryDirectoryAccess.claimDirectory(mount.getPath());
            assertThat(FileModes.getMode(parent)).isEqualTo(0711);
        }
    }

    @Test
    void keepsDirectoryListable() throws IOException {
        Files.setAttribute(parent, "unix:mode", 0755);
        MemoryDirectoryAccess.restoreMode(parent);
        assertThat(FileModes.getMode(parent)).isEqualTo(0755);
    }

    @Test
    void refusesDirectoryAncestorOrLinkOfOtherUser() throws IOException {
        Path foreignDirectory = giveToOtherUser(Files.createDirectory(parent.resolve("foreign")));
        assertRefused(foreignDirectory, "belongs to user " + OTHER_USER_ID);

        Files.setAttribute(parent, "unix:mode", 01777);
        assertRefused(foreignDirectory.resolve("memory"), "belongs to user " + OTHER_USER_ID);
        assertThat(foreignDirectory).isEmptyDirectory();
        Path ownDirectory = Files.createDirectory(parent.resolve("own"));
        assertRefused(
                giveToOtherUser(Files.createSymbolicLink(parent.resolve("link"), ownDirectory)),
                "belongs to user " + OTHER_USER_ID);
    }

    @Test
    void restoresNoFileInDirectoryThatOtherUserHasRecreated() throws IOException {
        Path path = parent.resolve("memory");
        MemoryDirectory directory = new MemoryDirectory(path, List::of);
        try (MappedFile unused = directory.createFile(path.resolve("segment-0"), 4096, true)) {
            Files.delete(path.resolve("segment-0"));
            giveToOtherUser(path);
            assertThatIOException().isThrownBy(directory::restoreFiles).withMessageContaining("belongs to user");
            assertThat(path).isEmptyDirectory();
        }
    }

    private static Path giveToOtherUser(Path path) throws IOException {
        assumeTrue(ProcessUsers.OWN_USER_ID == 0, "Changing the owner requires root");
        return Files.setAttribute(path, "unix:uid", OTHER_USER_ID, LinkOption.NOFOLLOW_LINKS);
    }

    private static void assertRefused(Path directory, String cause) {
        assertThatIOException()
                .isThrownBy(() -> MemoryDirectoryAccess.claimDirectory(directory))
                .withMessageContainingAll("memory.directory", cause);
    }
}
