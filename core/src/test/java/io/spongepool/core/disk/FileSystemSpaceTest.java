package io.spongepool.core.disk;

import static io.spongepool.core.disk.ScriptedFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The free space of disks of 1,000 MiB, while samples lag behind tasks' files and deletes. */
class FileSystemSpaceTest extends StoreTestBase {
    @BeforeEach
    void setDiskSizes() {
        disk.sizeBytes = 1000 * MIB;
        otherDisk.sizeBytes = 1000 * MIB;
    }

    @Test
    void subtractsGrowthOfTasksFilesBeforeNextSample() {
        startStore(disk);

        writeTaskBytes(disk, 300 * MIB);

        assertThat(store.getAvailableBytes()).isEqualTo(700 * MIB);
        clock.runForMillis(2000);
        assertThat(store.getAvailableBytes()).isEqualTo(700 * MIB);
        assertThat(store.getMaxAvailableBytes()).isEqualTo(700 * MIB);
    }

    @Test
    void samplesBetweenTicksWhileSlotsFillDiskWithTasksFiles() {
        startStore(disk);
        writeTaskBytes(disk, MIB);
        // The task has not reported these bytes.
        disk.sizeBytes -= 500 * MIB;

        int slotCount = 0;
        while (store.getAvailableBytes() >= MIB) {
            slotCount += writeSlots(1, MIB, 1).size();
        }

        assertThat(slotCount).isEqualTo(499);
    }

    @Test
    void expectsSpaceOfTasksDeletedFilesOnlyForLimitedTime() {
        startStore(disk);
        writeTaskBytes(disk, 1000 * MIB);
        clock.runForMillis(2000);

        store.setExternalBytes(960 * MIB);
        clock.runForMillis(2000);

        assertThat(store.getAvailableBytes()).isZero();
        assertThat(store.getMaxAvailableBytes()).isEqualTo(40 * MIB);
        clock.runForMillis(3000);
        assertThat(store.getMaxAvailableBytes()).isZero();
    }

    @Test
    void commitsLaggingFileSystemToFindFreedSpace() {
        disk.spaceLags = true;
        startStore(disk);
        List<Long> addresses = writeSlots(800, MIB, 1);
        disk.uncommittedBytes = 0;
        clock.runForMillis(1000);
        freeSlots(addresses);
        clock.runForMillis(100);
        disk.uncommittedBytes = -800 * MIB;
        clock.runForMillis(5000);
        assertThat(disk.syncCount).isZero();

        List<Long> newAddresses = writeSlots(800, MIB, 1);
        clock.runForMillis(3000);

        assertThat(failures).isEmpty();
        assertThat(newAddresses).hasSize(800);
    }

    @Test
    void chargesTasksFilesOnceWhenLaggingFileSystemsSeemFull() {
        disk.spaceLags = true;
        otherDisk.spaceLags = true;
        startStore(disk, otherDisk);
        writeTaskBytes(disk, 1000 * MIB);
        disk.uncommittedBytes = 1000 * MIB;

        clock.runForMillis(5000);

        assertThat(store.getAvailableBytes()).isEqualTo(1000 * MIB);
        assertThat(store.getMaxAvailableBytes()).isEqualTo(1000 * MIB);
    }

    @Test
    void keepsTasksFilesOffDiskWithMuchLessRoom() {
        otherDisk.sizeBytes = 100 * MIB;
        startStore(disk, otherDisk);

        assertThat(store.selectTaskDirectories(Set.of("first", "second"))).containsExactly("first");
        assertThat(store.selectTaskDirectories(Set.of("second"))).containsExactly("second");
        assertThat(store.getFileSystemBytes()).isEqualTo(1000 * MIB);
    }

    @Test
    void acceptsAllSlotsThatFitAvailableBytesOfSeveralDisks() {
        disk.sizeBytes = 10 * MIB + 3 * MIB / 4;
        otherDisk.sizeBytes = disk.sizeBytes;
        startStore(disk, otherDisk);
        writeSlots(1, MIB, 1);

        while (store.getAvailableBytes() >= MIB) {
            int slotCount = (int) (store.getAvailableBytes() / MIB);
            assertThat(writeSlots(slotCount, MIB, 1)).hasSize(slotCount);
        }

        assertThat(store.getAvailableBytes()).isEqualTo(3 * MIB / 4);
        assertThat(store.getMaxAvailableBytes()).isEqualTo(3 * MIB / 4);
    }

    private void writeTaskBytes(ScriptedFiles files, long bytes) {
        files.sizeBytes -= bytes;
        store.setExternalBytes(bytes);
    }
}
