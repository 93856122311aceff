package io.spongepool.adapter;

import static io.spongepool.adapter.SpillCounter.FALLBACK_TASKS;
import static io.spongepool.adapter.SpillCounter.SPILLED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.management.UnixOperatingSystemMXBean;
import io.spongepool.client.AdminClient;
import io.spongepool.node.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs against one real node, which refuses writes beyond about 48 MiB. */
class SpillStoreTest {
    private static final byte[] CONTENT = new byte[96 << 20];
    private static LocalCluster cluster;

    private final Map<SpillCounter, Long> counters = new EnumMap<>(SpillCounter.class);
    private final SplittableRandom random = new SplittableRandom(2);

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) throws IOException {
        new SplittableRandom(1).nextBytes(CONTENT);
        cluster = LocalCluster.builder(clusterDirectory.resolve("cluster"))
                .nodeCount(1)
                .memoryBytes(16L << 20)
                .diskBytes(16L << 20)
                .setting("staging.size", "16m")
                .start();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, true", "3, false", "4, false", "1001, true", "1003, false"})
    void usesLocalDiskOnlyInAttemptsThatMayBeTheLast(int attemptNumber, boolean expectsPool) throws IOException {
        try (SpillStore store = createStore(attemptNumber)) {
            assertThat(publishCounters(store)).isEmpty();
            StoredFile file = writeFile(store, "run", 300_000);
            verifyContent(file, 300_000);
            assertThat(file.getLocalBytes()).isEqualTo(expectsPool ? 0 : 300_000);
            publishCounters(store);
            assertThat(publishCounters(store))
                    .containsEntry(expectsPool ? SPILLED_BYTES : FALLBACK_TASKS, expectsPool ? 300_000L : 1L)
                    .doesNotContainKey(expectsPool ? FALLBACK_TASKS : SPILLED_BYTES);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void treatsOnlyAttemptAsLast() {
        assertThat(RetryPolicy.isLastAttempt(0, 1)).isTrue();
        assertThat(RetryPolicy.isLastAttempt(0, 2)).isFalse();
    }

    @Test
    void continuesRefusedFileAndLaterFilesOnLocalDisk() throws IOException {
        try (SpillStore store = createStore(0)) {
            StoredFile refused = writeFile(store, "refused", CONTENT.length);
            StoredFile later = writeFile(store, "later", 2 << 20);
            assertThat(refused.getLocalBytes()).isBetween(1L, CONTENT.length - 1L);
            assertThat(later.getLocalBytes()).isEqualTo(2 << 20);
            assertThat(store.tryCreateFile("stock", this::allocateFile)).isEmpty();
            verifyContent(refused, CONTENT.length);
            verifyContent(later, 2 << 20);
            assertThat(publishCounters(store))
                    .containsEntry(FALLBACK_TASKS, 1L)
                    .containsEntry(SPILLED_BYTES, CONTENT.length - refused.getLocalBytes());
            assertThat(store.getFailureRecord().hasFailed()).isFalse();
        }
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 10, 0", "300, 3, 10, 1000", "300, 3, 0, 300"})
    void extrapolatesShuffleSize(long fetchedBytes, long fetchedCount, long inputCount, long expectedBytes) {
        assertThat(SpillStore.estimateShuffleBytes(fetchedBytes, fetchedCount, inputCount))
                .isEqualTo(expectedBytes);
    }

    @Test
    void usesPoolIfSizeEstimatorThrows() throws IOException {
        try (SpillStore store = createStore(0)) {
            store.setSizeEstimator(() -> {
                throw new IllegalStateException("Too many counters");
            });
            assertThat(writeFile(store, "run", 1000).getLocalBytes()).isZero();
        }
    }

    @Test
    void usesDefaultForMalformedAttemptLimit() {
        assertThat(RetryPolicy.readMaxFailureCount("limit", (name, defaultValue) -> Integer.parseInt("${unset}")))
                .isEqualTo(RetryPolicy.DEFAULT_MAX_FAILURE_COUNT);
    }

    @Test
    void rejectsNegativeReadLength() throws IOException {
        try (SpillStore store = createStore(3);
                StoredInputStream input = writeFile(store, "run", 100).openInputStream()) {
            input.seek(50);
            assertThatThrownBy(() -> input.read(new byte[10], 0, -1)).isInstanceOf(IndexOutOfBoundsException.class);
            verifyNextRange(input, 100);
            assertThat(input.getPosition()).isGreaterThan(50);
        }
    }

    /** As Spark's partition files are. The client takes one stream's buffers while another is being written. */
    @ParameterizedTest
    @ValueSource(ints = {3, 40, 300})
    void continuesInterleavedFilesAfterRefusal(int fileCount) throws IOException {
        int length = CONTENT.length / fileCount;
        try (SpillStore store = createStore(0)) {
            List<StoredFile> files = IntStream.range(0, fileCount)
                    .mapToObj(index -> store.createFile("run" + index, this::allocateFile))
                    .toList();
            while (files.stream().anyMatch(file -> file.getLength() < length)) {
                for (StoredFile file : files) {
                    appendRandomRange(file, file.getOutputStream(), length);
                }
            }
            for (StoredFile file : files) {
                file.getOutputStream().close();
                verifyContent(file, length);
            }
            assertThat(publishCounters(store)).containsEntry(FALLBACK_TASKS, 1L);
        }
    }

    @Test
    void usesLocalDiskWhileAnotherTaskFillsThePool() throws IOException {
        try (SpillStore other = createStore(0);
                SpillStore store = createStore(0)) {
            writeFile(other, "other", CONTENT.length);
            for (int length : new int[] {0, 1, 100_000, 500_000, 9 << 20}) {
                verifyContent(writeFile(store, "run" + length, length), length);
            }
            assertThat(store.getFailureRecord().hasFailed()).isFalse();
        }
    }

    @Test
    void recordsFailureIfTheLocalDiskAlsoRefuses() {
        try (SpillStore store = createStore(0)) {
            assertThatThrownBy(() -> writeFile(store, "absent/run", CONTENT.length))
                    .hasMessageContaining("could not write spill file absent/run");
            assertThat(store.getFailureRecord().hasFailed()).isTrue();
        }
    }

    @Test
    void needsHungNodeOnlyBeyondTheInitialGrant() throws IOException {
        try (LocalCluster hungCluster = LocalCluster.builder(directory.resolve("hung"))
                .nodeCount(1)
                .memoryBytes(64L << 20)
                .enableShortCircuit()
                .start()) {
            hungCluster.getNode(0).pause();
            try (SpillStore store =
                    new SpillStore(hungCluster.getNode(0).getSocket().toString(), "test task", false)) {
                writeFile(store, "deleted", 2 << 20).delete();
                verifyContent(writeFile(store, "empty", 0), 0);
                StoredFile small = writeFile(store, "kept", 2 << 20);
                Map<SpillCounter, Long> published = new HashMap<>(publishCounters(store));
                // A call on the task's own files counts from 4 ms on. No time may be charged to anything else.
                assertThat(published.remove(SpillCounter.BLOCKED_MILLIS))
                        .isEqualTo(published.remove(SpillCounter.BLOCKED_LOCAL_DISK_MILLIS));
                assertThat(published)
                        .isEqualTo(Map.of(SPILLED_BYTES, 4L << 20, SpillCounter.LOCAL_MEMORY_BYTES, 4L << 20));

                StoredFile large = writeFile(store, "large", 16 << 20);
                verifyContent(small, 2 << 20);
                verifyContent(large, 16 << 20);
                assertThat(large.getLocalBytes()).isBetween(10L << 20, 12L << 20);
                assertThat(publishCounters(store)).containsEntry(SpillCounter.FALLBACK_NO_NODE, 1L);
            }
        }
    }

    @Test
    void usesLocalDiskIfOpenListenerFails() {
        try (SpillStore store = createStore(0)) {
            store.setOpenListener(() -> {
                throw new NoSuchFieldException("injected");
            });
            assertThat(store.tryOpen()).isFalse();
            assertThat(store.tryCreateFile("run", this::allocateFile)).isEmpty();
            assertThat(publishCounters(store))
                    .containsEntry(FALLBACK_TASKS, 1L)
                    .containsEntry(SpillCounter.FALLBACK_UNSUPPORTED, 1L)
                    .doesNotContainKey(SPILLED_BYTES);
        }
    }

    @Test
    void migratesSealedOpenAndUnsealedFiles() throws IOException {
        try (SpillStore store = createStore(0)) {
            StoredFile empty = writeFile(store, "empty", 0);
            StoredFile unsealed = store.createFile("unsealed", this::allocateFile);
            unsealed.getOutputStream().write(CONTENT, 0, 100_000);
            StoredFile sealed = writeFile(store, "sealed", 3 << 20);
            try (StoredInputStream input = sealed.openInputStream()) {
                verifyNextRange(input, 3 << 20);

                store.migrateToLocalDisk("the test asks for it");
                store.closeSessionIfMigrated();
                unsealed.getOutputStream().close();
                store.closeSessionIfMigrated();

                await().atMost(Duration.ofSeconds(60))
                        .until(() -> cluster.getNode(0).getMetric("SESSIONS") == 0);
                while (input.available() > 0) {
                    verifyNextRange(input, 3 << 20);
                }
            }
            verifyContent(empty, 0);
            verifyContent(unsealed, 100_000);
            verifyContent(sealed, 3 << 20);
            assertThat(store.tryCreateFile("later", this::allocateFile)).isEmpty();
            assertThat(publishCounters(store)).containsEntry(SpillCounter.FALLBACK_UNSUPPORTED, 1L);
            List.of(empty, unsealed, sealed).forEach(StoredFile::delete);
            assertThat(store.hasFiles()).isFalse();
            assertThat(directory).isEmptyDirectory();
        }
    }

    /** The node has no room for both files. The first is read as a map reads its partitions. */
    @Test
    void freesReadOnceFileWhileItIsRead() throws IOException {
        int length = 24 << 20;
        try (SpillStore store = createStore(0)) {
            StoredFile file = writeFile(store, "run", length);
            file.markReadOnce();
            for (long position = 0; position < length - (1 << 20); ) {
                try (StoredInputStream input = file.openInputStream()) {
                    input.seek(position);
                    verifyNextRange(input, length);
                    position = input.getPosition();
                }
            }
            StoredFile output = writeFile(store, "output", length);

            assertThat(output.getLocalBytes()).isZero();
            assertThat(store.getFailureRecord().hasFailed()).isFalse();
            try (StoredInputStream input = file.openInputStream()) {
                assertThatThrownBy(input::read)
                        .isInstanceOf(IOException.class)
                        .hasMessageContaining("read and discarded");
            }
            assertThat(store.getFailureRecord().hasFailed()).isTrue();
        }
    }

    /** Flink's agent closes the store to end the writes of a canceled task. */
    @Test
    void countsNoFallbackForWriteAfterClose() throws IOException {
        SpillStore store = createStore(0);
        StoredFile file =
                store.createFile("run", name -> directory.resolve(name).toFile());
        store.close();

        assertThatThrownBy(() -> file.getOutputStream().write(CONTENT)).isInstanceOf(IOException.class);
        store.publishCounters((counter, delta) -> assertThat(counter.name()).doesNotStartWith("FALLBACK"));
        assertThat(store.getFailureRecord().hasFailed()).isFalse();
    }

    @Test
    void migratesRestOfReadOnceFiles() throws IOException {
        int length = 5 << 20;
        try (SpillStore store = createStore(0)) {
            StoredFile consumed = writeFile(store, "consumed", 1000);
            StoredFile file = writeFile(store, "run", length);
            consumed.markReadOnce();
            file.markReadOnce();
            assertThat(consumed.openInputStream()).hasBinaryContent(Arrays.copyOf(CONTENT, 1000));
            try (StoredInputStream input = file.openInputStream()) {
                while (input.getPosition() < 3 << 20) {
                    verifyNextRange(input, length);
                }
                store.migrateToLocalDisk("the test asks for it");
                assertThat(directory.resolve("run.head").toFile().length()).isBetween(1L << 20, 3L << 20);
                while (input.available() > 0) {
                    verifyNextRange(input, length);
                }
            }
            assertThat(store.getFailureRecord().hasFailed()).isFalse();
        }
    }

    @Test
    void migratesHeadOfRefusedFile() throws IOException {
        try (SpillStore store = createStore(0)) {
            StoredFile refused = writeFile(store, "refused", CONTENT.length);
            store.migrateToLocalDisk("the test asks for it");
            verifyContent(refused, CONTENT.length);
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void keepsFileInPoolIfItsCopyFails() throws IOException {
        try (SpillStore store = createStore(0)) {
            StoredFile file = writeFile(store, "absent/run", 300_000);
            assertThatThrownBy(() -> store.migrateToLocalDisk("the test asks for it"))
                    .hasMessageContaining("absent");
            verifyContent(file, 300_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsLossOfIdleFileOnlyIfItIsRead(boolean isIdle) throws IOException {
        try (SpillStore store = createStore(0);
                AdminClient admin = AdminClient.open(cluster.getNode(0).getSocket())) {
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> cluster.getNode(0).getMetric("SESSIONS") == 0);
            StoredFile file = writeFile(store, "run", 24 << 20);
            admin.endSession(admin.getStatus("sessions").replaceFirst("(?s).*?\"id\":\"([0-9a-f]{32}).*", "$1"));
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> cluster.getNode(0).getMetric("SESSIONS") == 0);

            assertThatThrownBy(isIdle ? () -> store.migrateIdleFiles("idle") : () -> store.migrateToLocalDisk("in use"))
                    .hasMessageContaining("could not read");
            assertThat(store.getFailureRecord().hasFailed()).isEqualTo(!isIdle);
            assertThatThrownBy(() -> file.openInputStream().readAllBytes()).hasMessageContaining("spill file run");
            assertThat(store.getFailureRecord().hasFailed()).isTrue();
        }
    }

    @Test
    void holdsNoDescriptorAfterStreamIsClosed() throws IOException {
        try (SpillStore store = createStore(3)) {
            UnixOperatingSystemMXBean system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
            long startCount = system.getOpenFileDescriptorCount();
            for (int index = 0; index < 500; index++) {
                try (StoredInputStream input =
                        writeFile(store, "run" + index, 100).openInputStream()) {
                    assertThat((byte) input.read()).isEqualTo(CONTENT[0]);
                }
            }
            assertThat(system.getOpenFileDescriptorCount()).isLessThan(startCount + 250);
        }
    }

    @Test
    void movesContentToThePathOfItsOwnTail() throws IOException {
        try (SpillStore store = createStore(3)) {
            writeFile(store, "run", 300_000).moveToLocalFile(allocateFile("run"));
        }
        assertThat(directory.toFile().list()).containsExactly("run");
        assertThat(directory.resolve("run")).hasBinaryContent(Arrays.copyOf(CONTENT, 300_000));
    }

    @Test
    void failsLaterOperationsAndOutputAfterFailedRead() throws IOException {
        try (SpillStore store = createStore(3)) {
            StoredFile lost = writeFile(store, "lost", 100_000);
            StoredFile intact = writeFile(store, "intact", 100_000);
            Files.write(directory.resolve("lost"), new byte[10]);
            assertThatThrownBy(() -> lost.openInputStream().read(new byte[100_000]))
                    .isExactlyInstanceOf(IOException.class)
                    .hasNoCause()
                    .hasMessageStartingWith("Spongepool could not read spill file lost of test task");
            assertThatThrownBy(intact::openInputStream).hasMessageContaining("spill file lost");
            assertThatThrownBy(() -> writeFile(store, "later", 1)).hasMessageContaining("spill file lost");
            assertThatThrownBy(store.getFailureRecord()::checkOutput).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(store.getFailureRecord()::checkRow).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void recordsRecoverableWriteFailureOnlyIfTheFileIsRead() {
        try (SpillStore store = createStore(3)) {
            StoredFile file = store.createFile("run", name -> {
                throw new OutOfMemoryError("injected");
            });
            file.setRecoverable(true);
            assertThatThrownBy(() -> file.getOutputStream().write(CONTENT)).hasMessageContaining("injected");
            assertThatThrownBy(file.getOutputStream()::close).hasMessageContaining("injected");
            assertThat(store.getFailureRecord().hasFailed()).isFalse();
            assertThatThrownBy(file::openInputStream).hasMessageContaining("could not write");
            assertThat(store.getFailureRecord().hasFailed()).isTrue();
        }
    }

    @Test
    void recordsUncheckedWriteFailure() {
        try (SpillStore store = createStore(0)) {
            OutputStream output = store.createFile("run", this::allocateFile).getOutputStream();
            assertThatThrownBy(() -> output.write(new byte[1], 0, 100_000)).hasMessageContaining("could not write");
            assertThatThrownBy(store.getFailureRecord()::checkOutput).hasMessageContaining("IndexOutOfBounds");
        }
    }

    @Test
    void recordsNoFailureForReadOfDeletedFile() throws IOException {
        try (SpillStore store = createStore(0)) {
            StoredFile file = writeFile(store, "run", 300_000);
            StoredInputStream input = file.openInputStream();
            file.delete();
            assertThatThrownBy(input::read).isInstanceOf(IOException.class);
            assertThat(store.getFailureRecord().hasFailed()).isFalse();
        }
    }

    @Test
    void recordsNoFailureForOpenOrWriteOfDeletedFile() throws IOException {
        try (SpillStore store = createStore(0)) {
            StoredFile sealed = writeFile(store, "sealed", 300_000);
            sealed.delete();
            assertThatThrownBy(sealed::openInputStream).hasMessageContaining("it is deleted");
            StoredFile unsealed = store.createFile("unsealed", this::allocateFile);
            unsealed.delete();
            assertThatThrownBy(() -> unsealed.getOutputStream().write(CONTENT)).isInstanceOf(IOException.class);
            assertThat(store.getFailureRecord().hasFailed()).isFalse();
        }
    }

    private SpillStore createStore(int attemptNumber) {
        return new SpillStore(
                " " + cluster.getNode(0).getSocket(),
                "test task",
                RetryPolicy.isLastMapReduceAttempt(attemptNumber, 4));
    }

    private File allocateFile(String name) {
        return directory.resolve(name).toFile();
    }

    private Map<SpillCounter, Long> publishCounters(SpillStore store) {
        store.publishCounters((counter, delta) -> counters.merge(counter, delta, Long::sum));
        return counters;
    }

    private StoredFile writeFile(SpillStore store, String name, int length) throws IOException {
        StoredFile file = store.createFile(name, this::allocateFile);
        try (OutputStream output = file.getOutputStream()) {
            while (file.getLength() < length) {
                appendRandomRange(file, output, length);
            }
        }
        return file;
    }

    private void appendRandomRange(StoredFile file, OutputStream output, int maxLength) throws IOException {
        int offset = (int) file.getLength();
        int count = Math.min(maxLength - offset, chooseTransferBytes());
        if (count == 1) {
            output.write(CONTENT[offset]);
        } else {
            output.write(CONTENT, offset, count);
        }
    }

    /** Reads the whole file in order, and then ranges at random positions through reopened streams. */
    private void verifyContent(StoredFile file, int length) throws IOException {
        assertThat(file.getLength()).isEqualTo(length);
        try (StoredInputStream input = file.openInputStream()) {
            while (input.getPosition() < length) {
                verifyNextRange(input, length);
            }
            assertThat(input.read()).isEqualTo(-1);
        }
        for (int index = 0; index < Math.min(20, length); index++) {
            try (StoredInputStream input = file.openInputStream()) {
                input.seek(random.nextInt(Math.max(1, length - 1)));
                verifyNextRange(input, length);
            }
        }
    }

    private void verifyNextRange(StoredInputStream input, int length) throws IOException {
        int offset = (int) input.getPosition();
        byte[] bytes = new byte[chooseTransferBytes()];
        int count = Math.min(bytes.length, length - offset);
        if (bytes.length == 1) {
            bytes[0] = (byte) input.read();
        } else {
            assertThat(input.read(bytes)).isEqualTo(count);
        }
        assertThat(Arrays.mismatch(bytes, 0, count, CONTENT, offset, offset + count))
                .isEqualTo(-1);
    }

    private int chooseTransferBytes() {
        return 1 + random.nextInt(1 << random.nextInt(19));
    }
}
