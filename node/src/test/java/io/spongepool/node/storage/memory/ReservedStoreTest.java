package io.spongepool.node.storage.memory;

import static io.spongepool.node.storage.StoreDriver.KIB;
import static io.spongepool.node.storage.StoreDriver.MIB;
import static io.spongepool.node.storage.StoreDriver.TIMEOUT;
import static io.spongepool.node.storage.StoreDriver.freeChunks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.core.port.DiskStore;
import io.spongepool.node.os.TestMount;
import io.spongepool.node.os.TmpfsDirectoryFactory;
import io.spongepool.node.storage.StoreDriver;
import io.spongepool.node.storage.StoreDriver.Chunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory store with slots of any multiple of 4 KiB. */
class ReservedStoreTest {
    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path directory;

    private final StoreDriver driver = new StoreDriver();
    private MemoryDirectory files;
    private MappedMemoryStore store;

    @BeforeEach
    void openEmptyStore() throws IOException {
        driver.memorySlotSize = DiskStore::getSlotBytes;
        openStore(List.of());
    }

    @AfterEach
    void closeStore() {
        driver.close();
        store.close();
    }

    @Test
    void keepsChunksIntactWhileMemoryIsReusedAndReleased() {
        store.setResidentLimit(16 * MIB);
        freeChunks(store, driver.runRandomWorkload(store, 100));
        store.setResidentLimit(0);

        await().atMost(TIMEOUT).until(() -> store.getResidentBytes() == 0);
        assertThat(directory).isEmptyDirectory();
    }

    /** Slots of a power of two would take 1 MiB each. */
    @Test
    void takesOnlyTheBlocksOfCompressedChunks() throws IOException {
        long initialBytes = TestMount.measureDiskUsage(directory);
        long expectedBytes = 200L * 520 * KIB;
        store.setResidentLimit(expectedBytes);

        List<Chunk> chunks = driver.writeChunks(store, 200, 520 * KIB - 1);

        await().atMost(TIMEOUT).until(() -> store.getResidentBytes() == expectedBytes);
        assertThat(TestMount.measureDiskUsage(directory) - initialBytes).isEqualTo(expectedBytes);
        driver.verifyChunks(store, chunks);
    }

    @Test
    void restoresChunksAfterRemovalOfFilesAndReleasesTheOthers() throws IOException {
        List<Chunk> chunks = driver.writeChunks(store, 100, 700 * KIB).subList(30, 98);
        Files.delete(directory.resolve("reserved-0"));
        files.restoreFiles();
        store.close();

        openStore(chunks);

        await().atMost(TIMEOUT).until(() -> store.getResidentBytes() == 68 * 700 * KIB);
        driver.verifyChunks(store, driver.writeChunks(store, 50, MIB));
        driver.verifyChunks(store, chunks);
    }

    @Test
    void refusesToRestoreSlotTwiceOrAcrossFiles() throws IOException {
        driver.writeChunks(store, 80, MIB);
        store.close();
        store = MappedMemoryStore.openReserved(files, driver.workers, driver.core);

        assertThat(store.restore(4 * KIB, 12 * KIB)).isTrue();
        assertThat(store.restore(12 * KIB, 8 * KIB)).isFalse();
        assertThat(store.restore(64 * MIB - 4 * KIB, 8 * KIB)).isFalse();
        assertThat(store.restore(1024L * MIB, 4 * KIB)).isFalse();
    }

    private void openStore(List<Chunk> restoredChunks) throws IOException {
        files = new MemoryDirectory(directory, List::of);
        store = MappedMemoryStore.openReserved(files, driver.workers, driver.core);
        assertThat(restoredChunks).allMatch(chunk -> store.restore(chunk.address(), chunk.capacity()));
        store.finishRestore();
    }
}
