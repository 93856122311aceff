package io.spongepool.node.metadata;

import static io.spongepool.node.storage.StoreDriver.KIB;
import static io.spongepool.node.storage.StoreDriver.MIB;
import static io.spongepool.node.storage.StoreDriver.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.MetadataLog;
import io.spongepool.core.port.Scheduler;
import io.spongepool.node.os.TmpfsDirectoryFactory;
import io.spongepool.node.storage.StoreDriver;
import io.spongepool.node.storage.memory.MappedMemoryStore;
import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test's thread is the core executor, and each pass advances its clock by the interval between scans. */
class DiskMirrorWriterTest {
    private final StoreDriver driver = new StoreDriver();
    private final List<Runnable> timers = new ArrayList<>();
    private long nowNanos;
    private long freedBytes;
    private long minFreeBytes;
    private boolean hasBacklog;
    private long capBytes = Long.MAX_VALUE;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path memory;

    @TempDir
    Path disk;

    private MappedMetadataLog log;
    private MappedMemoryStore staging;
    private DiskMirrorWriter writer;
    private DiskMirror mirror;

    @BeforeEach
    void openStores() throws IOException {
        MemoryDirectory directory = new MemoryDirectory(memory, List::of);
        log = MappedMetadataLog.open(directory, 0);
        staging = MappedMemoryStore.openLocal(directory, driver.workers, driver.core);
        staging.finishRestore();
        DiskMirrorWriter.DiskAccounting accounting = new DiskMirrorWriter.DiskAccounting() {
            @Override
            public long chargeLog(long logBytes) {
                return capBytes - logBytes;
            }

            @Override
            public void expectFreedBytes(long bytes) {
                freedBytes += bytes;
            }
        };
        writer = new DiskMirrorWriter(
                log, staging, new SessionActivity(128 * MIB, sessionId -> hasBacklog), accounting, new Scheduler() {
                    @Override
                    public long getNanos() {
                        return nowNanos;
                    }

                    @Override
                    public void schedule(long delayNanos, Runnable task) {
                        timers.add(task);
                    }
                });
        log.replay(record -> {});
        log.compact(List.of(new LogRecord.Started(5, 3), createSession(1), createSession(2))::forEach);
    }

    @AfterEach
    void closeStores() {
        log.close();
        staging.close();
        driver.close();
    }

    @Test
    void copiesChunksOfFastWriterOnlyOnceItIsIdle() throws IOException {
        startMirror();
        List<StoreDriver.Chunk> chunks = new ArrayList<>();
        StoreDriver.Chunk slowChunk = stageChunk(2, 0, 64 * KIB);
        hasBacklog = true;
        for (int index = 0; index < 6; index++) {
            chunks.add(stageChunk(1, index, MIB));
            runPass();
        }
        assertThat(listCopies()).hasSize(1);
        verifyCopy(2, 0, slowChunk);

        runAllPasses();

        for (int index = 0; index < chunks.size(); index++) {
            verifyCopy(1, index, chunks.get(index));
        }
        log.append(new LogRecord.FileDeleted(1, 0));
        runAllPasses();
        assertThat(listCopies()).hasSize(1);
    }

    @Test
    void copiesOldChunksWhileTheirWriterGoesOn() throws IOException {
        startMirror();
        for (int index = 0; index < 12; index++) {
            stageChunk(1, index, MIB);
            runPass();
            assertThat(listCopies()).hasSize(Math.max(0, index - 3));
        }
    }

    @Test
    void leavesOutLargeBurstUntilItsWriterIsIdle() throws IOException {
        startMirror();
        for (int index = 0; index < 9; index++) {
            stageChunk(1, index, MIB);
        }

        for (int count = 0; count < 3; count++) {
            runPass();
            assertThat(listCopies()).isEmpty();
        }
        runPass();
        assertThat(listCopies()).isNotEmpty();
        runAllPasses();

        assertThat(listCopies()).hasSize(9);
    }

    @Test
    void leavesOutLargeBacklogUntilItStalls() throws IOException {
        hasBacklog = true;
        startMirror();
        for (int index = 0; index < 9; index++) {
            stageChunk(1, index, MIB);
        }

        for (int count = 0; count < 20; count++) {
            runPass();
        }
        assertThat(listCopies()).isEmpty();
        runAllPasses();

        assertThat(listCopies()).hasSize(9);
    }

    @Test
    void copiesLogThatWasCompactedWhileIdle() throws IOException {
        startMirror();
        log.append(SampleRecords.createCopyStored(0));
        runAllPasses();
        log.compact(List.<LogRecord>of(new LogRecord.Started(5, 3))::forEach);

        writer.checkMirror();
        runAllPasses();

        assertThat(countMirroredHeldChunks()).isZero();
    }

    @Test
    void copiesLogBetweenScans() throws IOException {
        startMirror();
        log.append(SampleRecords.createCopyStored(0));

        runTimers(DiskMirrorWriter.LOG_INTERVAL_NANOS);
        waitUntilMirrorIsIdle();

        assertThat(countMirroredHeldChunks()).isOne();
    }

    @Test
    void copiesChunksThatWereStagedBeforeItsStart() throws IOException {
        StoreDriver.Chunk chunk = stageChunk(1, 0, MIB);

        startMirror();
        runAllPasses();

        verifyCopy(1, 0, chunk);
    }

    @Test
    void keepsIntactLogWhileItCopiesLongSnapshot() throws IOException {
        startMirror();
        MetadataLog.Compaction compaction = log.startCompaction();
        compaction.writeRecord(new LogRecord.Started(5, 3));
        for (int sequence = 0; sequence < 200_000; sequence++) {
            compaction.writeRecord(SampleRecords.createCopyStored(sequence));
        }
        log.append(SampleRecords.createCopyStored(0));
        runAllPasses();
        compaction.commit();
        log.append(SampleRecords.createCopyStored(200_000));

        runPass();
        assertThat(countMirroredHeldChunks()).isOne();
        runAllPasses();

        assertThat(countMirroredHeldChunks()).isEqualTo(200_001);
        assertThat(mirror.getPublishedPath().toFile().list()).hasSize(1);
    }

    @Test
    void staysWithinSizeCap() throws IOException {
        capBytes = 2 * MIB;
        startMirror();
        for (int index = 0; index < 4; index++) {
            stageChunk(1, index, MIB);
        }
        for (int count = 0; count < 10; count++) {
            runPass();
        }
        assertThat(listCopies()).hasSize(2);

        capBytes = 0;
        runPass();
        assertThat(listCopies()).isEmpty();
        assertThat(freedBytes).isEqualTo(2L * MIB);
        assertThat(mirror.getFailure()).isNull();

        for (int sequence = 0; sequence < 60_000 && log.canGrow(); sequence++) {
            log.append(SampleRecords.createCopyStored(sequence));
        }
        runPass();
        assertThat(mirror.getFailure()).hasMessageContaining("disk.size");
    }

    @Test
    void copiesOnlyLogIntoReserve() throws IOException {
        minFreeBytes = Files.getFileStore(disk).getTotalSpace();
        startMirror();
        stageChunk(1, 0, MIB);
        log.append(SampleRecords.createCopyStored(0));

        for (int count = 0; count < 10; count++) {
            runPass();
        }

        assertThat(listCopies()).isEmpty();
        assertThat(countMirroredHeldChunks()).isOne();
    }

    @Test
    void neverWaitsForHungDisk() throws InterruptedException {
        CompletableFuture<Void> diskResumed = new CompletableFuture<>();
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        mirror = new DiskMirror(disk.resolve("published"), minFreeBytes, allocator, diskResumed::join);
        writer.setMirror(mirror, DiskMirrorWriter.Site.DISK_WITH_FALLBACK);

        for (int index = 0; index < 40; index++) {
            stageChunk(1, index, MIB);
            runTimers(DiskMirrorWriter.SCAN_INTERVAL_NANOS);
        }
        writer.flushMirror(Duration.ofMillis(10));

        assertThat(mirror.getLag()).isPositive();
        assertThat(allocator.metric().usedDirectMemory()).isLessThan(8L * MIB);
        mirror.stop(new IOException("the disk hangs"));
        diskResumed.complete(null);
        await().atMost(TIMEOUT).until(() -> !mirror.isBusy());
        assertThat(disk).isEmptyDirectory();
    }

    private void startMirror() {
        mirror = new DiskMirror(disk.resolve("published"), minFreeBytes, ByteBufAllocator.DEFAULT, () -> {});
        waitUntilMirrorIsIdle();
        writer.setMirror(mirror, DiskMirrorWriter.Site.DISK_WITH_FALLBACK);
        waitUntilMirrorIsIdle();
        assertThat(mirror.isPublished()).isTrue();
    }

    private StoreDriver.Chunk stageChunk(int sessionNumber, int index, int length) {
        StoreDriver.Chunk chunk = driver.writeChunk(staging, length);
        Location slot = new Location.Staged(chunk.address(), chunk.capacity());
        log.append(new LogRecord.FileUpdated(
                sessionNumber, 0, List.of(new LogRecord.ChunkState(index, length, 0, slot)), false));
        return chunk;
    }

    private void runTimers(long elapsedNanos) {
        nowNanos += elapsedNanos;
        List<Runnable> dueTimers = List.copyOf(timers);
        timers.clear();
        dueTimers.forEach(Runnable::run);
    }

    private void runPass() {
        runTimers(DiskMirrorWriter.SCAN_INTERVAL_NANOS);
        waitUntilMirrorIsIdle();
    }

    private void runAllPasses() {
        for (int count = 0; count < 20 && !timers.isEmpty(); count++) {
            runPass();
        }
        assertThat(timers).isEmpty();
    }

    private void waitUntilMirrorIsIdle() {
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(1)).until(() -> !mirror.isBusy());
    }

    private List<Path> listCopies() throws IOException {
        return StagingRestorer.listCopies(mirror.getPublishedPath());
    }

    private long countMirroredHeldChunks() throws IOException {
        return LogSummary.read(mirror.getPublishedPath()).orElseThrow().getHeldChunkCount();
    }

    private void verifyCopy(int sessionNumber, int index, StoreDriver.Chunk chunk) {
        String name = new StagedChunk(new SessionId(0, sessionNumber), 0, index, chunk.address()).formatFileName();
        assertThat(mirror.getPublishedPath().resolve(name))
                .hasBinaryContent(StoreDriver.createBytes(chunk.length(), chunk.seed()));
    }

    private static LogRecord createSession(int number) {
        SessionDescriptor descriptor =
                new SessionDescriptor(new SessionId(0, number), new SessionDescriptor.Token(3, 4), "task", "", 0, 0, 0);
        return new LogRecord.SessionOpened(number, descriptor, TierBytes.ZERO);
    }
}
