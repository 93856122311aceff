package io.spongepool.node.storage.memory;

import static io.spongepool.node.storage.StoreDriver.KIB;
import static io.spongepool.node.storage.StoreDriver.MIB;
import static io.spongepool.node.storage.StoreDriver.TIMEOUT;
import static io.spongepool.node.storage.StoreDriver.freeChunks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.spongepool.core.api.Payload;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.os.TestMount;
import io.spongepool.node.os.TmpfsDirectoryFactory;
import io.spongepool.node.storage.StoreDriver;
import io.spongepool.node.storage.StoreDriver.Chunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedMemoryStoreTest {
    private static final Duration NEVER_IDLE = Duration.ofHours(1);

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path directory;

    private final StoreDriver driver = new StoreDriver();
    private MappedMemoryStore store;

    @AfterEach
    void closeStore() {
        driver.close();
        if (store != null) {
            store.close();
        }
    }

    @Test
    void keepsChunksIntactWhileMemoryIsReusedAndReleased() throws IOException {
        openStore(Duration.ofMillis(5));
        freeChunks(store, driver.runRandomWorkload(store, 100));

        await().atMost(TIMEOUT).until(() -> store.getResidentBytes() == 0);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void returnsFragmentedMemoryDownToResidentLimit() throws IOException {
        long initialBytes = TestMount.measureDiskUsage(directory);
        openStore(NEVER_IDLE);
        List<Chunk> chunks = new ArrayList<>(driver.writeChunks(store, 3000, 4 * KIB));
        chunks.addAll(driver.writeChunks(store, 40, MIB));
        Collections.shuffle(chunks, new Random(1));
        List<Chunk> remaining = chunks.subList(0, 500);
        long remainingBytes = remaining.stream().mapToLong(Chunk::capacity).sum();
        freeChunks(store, chunks.subList(500, chunks.size()));

        store.setResidentLimit(remainingBytes);

        await().atMost(TIMEOUT).until(() -> store.getResidentBytes() == remainingBytes);
        assertThat(TestMount.measureDiskUsage(directory) - initialBytes).isEqualTo(remainingBytes);
        driver.verifyChunks(store, remaining);
        freeChunks(store, remaining);
    }

    @Test
    void reusesFreedSlotOnlyAfterItsLastViewIsReleased() throws IOException {
        openStore(NEVER_IDLE);
        Chunk chunk = driver.writeChunk(store, 2 * MIB);
        Payload view = driver.readRange(store, chunk, 0, chunk.length());
        Payload slice = view.share();
        view.release();
        freeChunks(store, List.of(chunk));

        assertThat(driver.writeChunk(store, 2 * MIB).address()).isNotEqualTo(chunk.address());
        store.setResidentLimit(4 * MIB);
        await().atMost(TIMEOUT).until(() -> store.getResidentBytes() == 4 * MIB);
        assertThat(StoreDriver.consumePayload(slice)).isEqualTo(StoreDriver.createBytes(chunk.length(), chunk.seed()));
        assertThat(driver.writeChunk(store, 2 * MIB).address()).isEqualTo(chunk.address());
    }

    @Test
    void appendsSmallAndLargePayloads() throws IOException {
        openStore(NEVER_IDLE);
        Payload data = driver.createPayload(StoreDriver.createBytes(MIB, 5));
        long address = driver.<Long>startCall(callback -> store.write(data.slice(0, 1), MIB, callback))
                .join();
        driver.startCall(callback -> store.append(address, 1, data.slice(1, 99), () -> callback.onSuccess(true)))
                .join();
        driver.startCall(callback ->
                        store.append(address, 100, data.slice(100, MIB - 100), () -> callback.onSuccess(true)))
                .join();
        data.release();

        driver.verifyChunks(store, List.of(new Chunk(address, MIB, MIB, 5)));
    }

    @Test
    void prefaultsOnlyWhileGrowingAndWithinResidentLimit() throws IOException {
        openStore(NEVER_IDLE);
        store.setResidentLimit(40 * MIB);
        driver.writeChunk(store, 100);
        assertThat(store.getResidentBytes()).isEqualTo(2 * MIB);

        IntStream.range(0, 33).forEach(index -> driver.writeChunk(store, MIB));

        await().atMost(TIMEOUT).during(Duration.ofMillis(200)).until(() -> store.getResidentBytes() == 40 * MIB);
    }

    @Test
    void keepsReservedMemoryResidentAndUsesItFirst() throws IOException {
        long initialBytes = TestMount.measureDiskUsage(directory);
        openStore(Duration.ofMillis(5));
        store.tryReserveMemory(8 * MIB);
        freeChunks(store, driver.runRandomWorkload(store, 100));
        await().atMost(TIMEOUT).during(Duration.ofMillis(200)).until(() -> store.getResidentBytes() == 4 * MIB);
        store.setResidentLimit(4 * MIB);

        driver.verifyChunks(store, driver.writeChunks(store, 4, MIB));

        assertThat(TestMount.measureDiskUsage(directory) - initialBytes).isEqualTo(4 * MIB);
    }

    @Test
    void rejectsDoubleFree() throws IOException {
        openStore(NEVER_IDLE);
        List<Chunk> chunks = driver.writeChunks(store, 1, 100);
        freeChunks(store, chunks);

        assertThatThrownBy(() -> freeChunks(store, chunks)).hasMessageContaining("already free");
    }

    @Test
    void restoresClaimedSlotsAndReleasesTheRest() throws IOException {
        openStore(NEVER_IDLE);
        List<Chunk> chunks = driver.runRandomWorkload(store, 10);
        List<Chunk> restored = chunks.subList(0, 30);
        store.close();

        store = MappedMemoryStore.openLocal(new MemoryDirectory(directory, List::of), driver.workers, driver.core);
        assertThat(restored).allMatch(chunk -> store.restore(chunk.address(), chunk.capacity()));
        assertThat(restored).noneMatch(chunk -> store.restore(chunk.address(), chunk.capacity()));
        assertThat(store.restore(1L << 40, MIB)).isFalse();
        store.finishRestore();

        assertThat(TestMount.measureDiskUsage(directory))
                .isEqualTo(store.getResidentBytes())
                .isEqualTo(restored.stream().mapToLong(Chunk::capacity).sum());
        assertThat(Files.getPosixFilePermissions(directory.resolve("segment-0")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        driver.verifyChunks(store, driver.writeChunks(store, 80, MIB));
        driver.verifyChunks(store, restored);
    }

    @Test
    void mirrorsEachWriteAndReleasesMemoryOfMirror(@TempDir(factory = TmpfsDirectoryFactory.class) Path mirror)
            throws IOException {
        openMirroredStore(mirror);
        List<Chunk> chunks = driver.runRandomWorkload(store, 20);
        store.setResidentLimit(0);
        long allocatedBytes = chunks.stream().mapToLong(Chunk::capacity).sum();
        await().atMost(TIMEOUT).until(() -> TestMount.measureDiskUsage(mirror) == allocatedBytes);

        verifyMirror(mirror, chunks);
    }

    @Test
    void deletesMirrorOfEmptyStagingFile(@TempDir(factory = TmpfsDirectoryFactory.class) Path mirror)
            throws IOException {
        openMirroredStore(mirror);
        List<Chunk> chunks = driver.writeChunks(store, 4, MIB);
        assertThat(mirror.resolve("segment-0")).exists();

        freeChunks(store, chunks);
        store.setResidentLimit(0);

        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(mirror).isEmptyDirectory());
    }

    @Test
    void writesWithoutMirrorOnFullTmpfsAndRecreatesIt(@TempDir(factory = TmpfsDirectoryFactory.class) Path mirror)
            throws IOException {
        try (TestMount mount = TestMount.mountTmpfs(mirror, 128 * MIB)) {
            MemoryDirectory files = openMirroredStore(mirror);
            List<Chunk> chunks = new ArrayList<>(driver.writeChunks(store, 2, MIB));
            Path filler = mount.fillFreeSpace();

            chunks.addAll(driver.writeChunks(store, 16, MIB));

            assertThat(mirror.resolve("segment-0")).doesNotExist();
            assertThat(files.findMirrorFailure()).isPresent();
            Files.delete(filler);
            files.restoreMirrors();
            chunks.addAll(driver.writeChunks(store, 4, MIB));
            verifyMirror(mirror, chunks);
            store.close();
            store = null;
        }
    }

    private MemoryDirectory openMirroredStore(Path mirror) throws IOException {
        MemoryDirectory files = new MemoryDirectory(directory, List::of, 0, new MirrorDirectory(mirror, 0));
        store = MappedMemoryStore.openLocal(files, driver.workers, driver.core);
        return files;
    }

    private void verifyMirror(Path mirror, List<Chunk> chunks) throws IOException {
        store.close();
        store = MappedMemoryStore.openLocal(new MemoryDirectory(mirror, List::of), driver.workers, driver.core);
        assertThat(chunks).isNotEmpty().allMatch(chunk -> store.restore(chunk.address(), chunk.capacity()));
        driver.verifyChunks(store, chunks);
    }

    @Test
    void answersNoSpaceOnFullTmpfsAndRecoversAfterFrees() throws IOException {
        try (TestMount mount = TestMount.mountTmpfs(directory, 16 * MIB)) {
            openStore(NEVER_IDLE);
            List<Chunk> chunks = driver.fillStore(store, 64 * KIB);
            assertThat(mount.getUsedBytes()).isEqualTo(15 * MIB).isEqualTo(chunks.size() * 64L * KIB);

            // No two freed slots are adjacent, so a larger chunk fits only if their pages move.
            List<Chunk> alternating = chunks.stream()
                    .filter(chunk -> chunk.address() % (128 * KIB) == 0)
                    .toList();
            freeChunks(store, alternating);
            chunks.removeAll(alternating);

            assertThat(driver.fillStore(store, MIB)).hasSize(7);
            driver.verifyChunks(store, chunks);
        }
    }

    @Test
    void takesOnlyMinimumOfDiskReserveOnFullTmpfs(@TempDir Path disk) throws IOException {
        try (TestMount mount = TestMount.mountTmpfs(directory, 16 * MIB)) {
            long reserveBytes = disk.toFile().getTotalSpace();
            StagingFileTable stagingFiles = new StagingFileTable(new TmpfsStagingFileSource(
                    new MemoryDirectory(directory, () -> List.of(disk), reserveBytes, null)));
            mount.fillFreeSpace();
            try {
                stagingFiles.populateBlock(0, 4 * MIB);

                assertThatThrownBy(() -> stagingFiles.populateBlock(4 * MIB, MIB))
                        .hasMessageContaining("disk.reserve");

                stagingFiles.releaseBlock(0, MIB);
                stagingFiles.populateBlock(4 * MIB, MIB);
                assertThat(TestMount.measureDiskUsage(disk)).isBetween(4L * MIB, 5L * MIB - 1);
            } finally {
                stagingFiles.unmapStagingFiles();
            }
        }
    }

    @Test
    void reportsPageFaultFailureAsException() throws IOException {
        StagingFileSource.StagingFile stagingFile =
                new TmpfsStagingFileSource(new MemoryDirectory(directory, List::of)).createStagingFile(0);
        // A fault beyond the end of the file fails in the same way as one that loses the race for the last free page.
        try (NativeFile file = NativeFile.open(directory.resolve("segment-0"))) {
            file.setLength(MIB);
        }

        assertThatThrownBy(() -> stagingFile.populateRange(0, 2 * MIB))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("supplied no pages");
        stagingFile.getMapping().close();
    }

    private void openStore(Duration idleInterval) throws IOException {
        StagingFileSource source = new TmpfsStagingFileSource(new MemoryDirectory(directory, List::of));
        store = new MappedMemoryStore(source, idleInterval, driver.workers, driver.core);
        store.finishRestore();
    }
}
