package io.spongepool.node.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.node.os.Mount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MountGuardTest {
    private Path root;
    private Path mountPoint;

    @BeforeEach
    void createMountPoint(@TempDir Path directory) throws IOException {
        root = directory.toRealPath();
        mountPoint = Files.createDirectories(root.resolve("var/data-1"));
        Files.createDirectory(root.resolve("etc"));
    }

    @Test
    void followsDanglingLinksIntoRecordedMountPoint() throws IOException {
        Path link = Files.createSymbolicLink(root.resolve("etc/link"), Path.of("../var/data-1/spill"));

        for (Path directory : List.of(link, link.resolve("node"))) {
            assertThatThrownBy(() -> new MountGuard(Map.of(directory, mountPoint), "", root).checkMounted(directory))
                    .hasMessageStartingWith(mountPoint + " is not mounted");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"nofail", "noauto,x-systemd.automount"})
    void resolvesLinksInFstab(String options) throws IOException {
        Path link = Files.createSymbolicLink(root.resolve("mnt"), root.resolve("var"));
        Files.writeString(root.resolve("etc/fstab"), "LABEL=data " + link + "/data-1 ext4 " + options + " 0 0\n");

        assertThatThrownBy(() -> checkMounted(mountPoint.resolve("spill")))
                .hasMessageContainingAll(mountPoint + " is not mounted", "fstab");
        assertThat(checkMounted(root.resolve("var/other"))).isEqualTo(checkMounted(root));
    }

    @ParameterizedTest
    @ValueSource(strings = {"etc/systemd/system/local-fs.target.wants", "run/systemd/system/node.service.requires"})
    void expectsEnabledMountUnitUnlessItIsMasked(String dependencyPath) throws IOException {
        String name = mountPoint.toString().substring(1).replace("-", "\\x2d").replace('/', '-') + ".mount";
        Path dependencies = Files.createDirectories(root.resolve(dependencyPath));
        Files.createSymbolicLink(dependencies.resolve(name), Path.of("..", name));

        assertThatThrownBy(() -> checkMounted(mountPoint))
                .hasMessageContainingAll(mountPoint + " is not mounted", "systemd");
        Files.createSymbolicLink(dependencies.resolveSibling(name), Path.of("/dev/null"));
        assertThat(checkMounted(mountPoint)).isEqualTo(checkMounted(root));
    }

    @Test
    void expectsOnlyAutomaticMountPointThatContainsDirectory() throws IOException {
        Files.writeString(root.resolve("etc/fstab"), """
                /dev/sda1 / ext4 defaults 0 1
                LABEL=data1 %1$s/data/1/ xfs nofail 0 2
                /dev/sdc %1$s/data/2 ext4 noauto 0 0
                """.formatted(root));

        assertThatThrownBy(() -> checkMounted(root.resolve("data/1/spill")))
                .hasMessageStartingWith(root.resolve("data/1") + " is not mounted");
        for (String path : List.of("data", "data/10/spill", "data/2/spill")) {
            assertThat(checkMounted(root.resolve(path))).isEqualTo(checkMounted(root));
        }
    }

    @Test
    void rejectsAutofsTrigger() {
        List<Mount> mounts = List.of(new Mount(mountPoint, "0:50", "autofs", "systemd-1", "/"));

        assertThatThrownBy(() -> new MountGuard(Map.of(), "", root).checkMounted(mountPoint, mountPoint, mounts))
                .hasMessageContaining("automount of " + mountPoint);
    }

    @Test
    void rejectsEmptyBindMountFromAnotherFileSystem() throws IOException {
        MountGuard guard = new MountGuard(Map.of(), "", root);
        checkBindMount(guard, "8:17", "/spill");

        assertThatThrownBy(() -> checkBindMount(guard, "8:1", "/data/spill"))
                .hasMessageContainingAll("/data/spill", "8:17");
        // A replaced disk, and then a directory that was moved with its files.
        checkBindMount(guard, "8:33", "/spill");
        Files.createFile(mountPoint.resolve("node.lock"));
        checkBindMount(guard, "8:1", "/data/spill");
    }

    @Test
    void acceptsDiskThatWasMountedOverBoundDirectory() throws IOException {
        MountGuard guard = new MountGuard(Map.of(), "", root);
        checkBindMount(guard, "8:1", "/data/spill");
        checkBindMount(guard, "8:17", "/spill");

        assertThat(guard.getOrigins().values())
                .extracting(MountGuard.Origin::deviceNumber)
                .containsExactly("8:17");
    }

    @Test
    void rejectsBindMountWithLockFileOfEarlierStart() throws IOException {
        MountGuard guard = new MountGuard(Map.of(), "", root);
        checkBindMount(guard, "8:17", "/spill");
        Files.setLastModifiedTime(
                Files.createFile(mountPoint.resolve("node.lock")),
                FileTime.from(Instant.now().minusSeconds(60)));

        assertThatThrownBy(() -> checkBindMount(guard, "8:1", "/data/spill")).hasMessageContaining("bind mount");
    }

    private void checkBindMount(MountGuard guard, String deviceNumber, String mountRoot) throws IOException {
        guard.checkMounted(mountPoint, mountPoint, List.of(new Mount(mountPoint, deviceNumber, "ext4", "", mountRoot)));
    }

    private Mount checkMounted(Path directory) throws IOException {
        return new MountGuard(Map.of(), "", root).checkMounted(directory);
    }
}
