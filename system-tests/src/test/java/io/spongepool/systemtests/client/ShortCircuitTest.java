package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.generateBytes;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static io.spongepool.systemtests.client.TestFiles.writeRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.AdminClient;
import io.spongepool.client.CapacityExceededException;
import io.spongepool.client.DataUnavailableException;
import io.spongepool.client.NodeUnavailableException;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.ClusterBuilder;
import io.spongepool.node.cluster.LocalCluster;
import io.spongepool.node.cluster.LocalNode;
import io.spongepool.node.cluster.os.Commands;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.InitialGrant;
import io.spongepool.protocol.PipeLayout;
import io.spongepool.protocol.WaitCause;
import io.spongepool.protocol.WaitTimes;
import io.spongepool.systemtests.history.Prerequisites;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes that tasks write to their own files. The owner's pool has 64 MiB, so the initial grant is 8 MiB. */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShortCircuitTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int POOL_BYTES = 64 * MIB;

    private @TempDir Path directory;
    private LocalCluster cluster;
    private LocalNode owner;

    @AfterEach
    void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void spillsSmallFilesWhileNodeIsHung() throws IOException {
        startCluster(builder -> builder);
        owner.pause();
        try {
            long startNanos = System.nanoTime();
            for (int sessionIndex = 0; sessionIndex < 3; sessionIndex++) {
                try (SpillSession session = openSession()) {
                    for (int length : new int[] {0, 1, 4092, 300_000, MIB, 5 * MIB}) {
                        verifyFile(writeFile(session, length, length), length, length);
                    }
                    assertNoWaitForNode(session);
                    assertThat(session.getStatistics().writtenBytes().localMemory())
                            .isEqualTo(304_093 + 6 * MIB);
                }
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(5));
            assertThat(listTaskFiles()).isEmpty();
        } finally {
            owner.resume();
        }
        await().atMost(TIMEOUT).until(() -> owner.getMetric("SESSIONS") == 0);
    }

    @Test
    void spreadsSmallSpillOverAllDisks() throws IOException {
        List<Path> disks = List.of(directory.resolve("first"), directory.resolve("second"));
        startCluster(builder -> builder.diskBytes(1024 * MIB)
                .setting(0, "memory.size", "256m")
                .setting(0, "disk.directories", disks.get(0) + "," + disks.get(1)));
        await().atMost(TIMEOUT)
                .until(() ->
                        InitialGrant.readFile(owner.getSocket()).directories().size() == 2);
        try (SpillSession session = openSession()) {
            verifyFile(writeFile(session, 1, 12 * MIB), 1, 12 * MIB);
            assertThat(disks)
                    .allSatisfy(disk -> assertThat(disk.resolve("tasks")).isNotEmptyDirectory());
        }
    }

    @Test
    void continuesInOverflowStreamIfNodeNeverAnswers() throws IOException {
        startCluster(builder -> builder);
        owner.pause();
        try (SpillSession session = openSession()) {
            ByteArrayOutputStream overflow = new ByteArrayOutputStream();
            SpillFile file = session.createFile();
            try (SpillOutputStream output = file.openOutputStream(overflow)) {
                writeRange(output, 1, 0, 10 * MIB);
            }
            assertThat(file.length()).isBetween(6L * MIB, 8L * MIB);
            verifyFile(file, 1, file.length());
            assertThat(Arrays.mismatch(
                            overflow.toByteArray(), generateBytes(1, file.length(), 10 * MIB - (int) file.length())))
                    .isEqualTo(-1);
        } finally {
            owner.resume();
        }
    }

    @Test
    void failsOpenAtOnceWithoutNodeAndSurvivesRestart() throws IOException {
        startCluster(builder -> builder);
        try (SpillSession session = openSession()) {
            SpillFile first = writeFile(session, 1, 20 * MIB);
            owner.kill();
            assertThatThrownBy(this::openSession).isInstanceOf(NodeUnavailableException.class);
            SpillFile small = writeFile(session, 2, 1000);
            verifyFile(small, 2, 1000);
            owner.start();
            SpillFile second = writeFile(session, 3, 100 * MIB);
            verifyFile(first, 1, 20 * MIB);
            verifyFile(second, 3, 100 * MIB);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(owner.getMetric("LOCAL_MEMORY_BYTES"))
                            .isBetween(sumTaskFileBytes(), (long) POOL_BYTES));
        }
    }

    @Test
    void grantsOnlyThePoolAndCountsIt() throws IOException {
        startCluster(builder -> builder.nodeCount(4).setting("placement.strict-tier-order", "true"));
        long diskBytes = owner.getMetric("DISK_AVAILABLE_BYTES");
        try (SpillSession session = openSession()) {
            SpillFile file = writeFile(session, 1, 160 * MIB);
            long ownBytes = sumTaskFileBytes();
            assertThat(ownBytes).isBetween(POOL_BYTES * 3L / 4, (long) POOL_BYTES);
            verifyFile(file, 1, 160 * MIB);
            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThat(owner.getMetric("SHORT_CIRCUIT_BYTES_TOTAL")).isEqualTo(ownBytes);
                assertThat(owner.getMetric("LOCAL_MEMORY_BYTES")).isBetween(ownBytes, (long) POOL_BYTES);
                assertThat(owner.getMetric("DISK_AVAILABLE_BYTES")).isLessThanOrEqualTo(diskBytes - ownBytes);
                assertThat(session.getStatistics().writtenBytes().remoteMemory())
                        .isGreaterThan(80L * MIB);
            });
            assertThat(session.getStatistics().writtenBytes().getTotal()).isEqualTo(160 * MIB);

            // Neither this task's small files nor another task's need the node's path.
            long appendedBytes = getNodePathBytes();
            try (SpillSession other = openSession()) {
                verifyFile(writeFile(session, 2, 1000), 2, 1000);
                verifyFile(writeFile(other, 3, 3 * MIB), 3, 3 * MIB);
            }
            assertThat(getNodePathBytes()).isEqualTo(appendedBytes);

            file.delete();
            await().atMost(TIMEOUT).until(() -> owner.getMetric("LOCAL_MEMORY_BYTES") <= 16 * MIB);
        }
        await().atMost(TIMEOUT).until(() -> owner.getMetric("LOCAL_MEMORY_BYTES") == 0);
        assertThat(listTaskFiles()).isEmpty();
    }

    @Test
    void grantsSmallSpillsWhenNoMemoryIsLeftForThePool() throws IOException {
        startCluster(builder -> builder.setting("memory.headroom", "1000t"));
        assertThat(owner.getMetric("POOL_LIMIT_BYTES")).isZero();
        try (SpillSession session = openSession()) {
            verifyFile(writeFile(session, 1, MIB), 1, MIB);
            assertNoWaitForNode(session);
            verifyFile(writeFile(session, 2, 32 * MIB), 2, 32 * MIB);
            assertThat(sumTaskFileBytes()).isBetween(6L * MIB, 8L * MIB);
        }
    }

    @Test
    void keepsInterleavedLongFilesInSeparateTaskFiles() throws IOException {
        startCluster(builder -> builder.diskBytes(4096L * MIB).setting(0, "memory.size", "256m"));
        try (SpillSession session = openSession()) {
            SpillFile firstFile = writeFile(session, 0, 16 * MIB);
            long firstBytes = sumTaskFileBytes();
            List<SpillFile> files = List.of(session.createFile(), session.createFile());
            try (SpillOutputStream firstOutput = files.get(0).openOutputStream();
                    SpillOutputStream secondOutput = files.get(1).openOutputStream()) {
                for (int offset = 0; offset < 20 * MIB; offset += MIB / 4) {
                    writeRange(firstOutput, 1, offset, offset + MIB / 4);
                    writeRange(secondOutput, 2, offset, offset + MIB / 4);
                }
            }
            verifyFile(files.get(0), 1, 20 * MIB);
            assertThat(getNodePathBytes()).isZero();

            files.get(0).delete();

            assertThat(sumTaskFileBytes() - firstBytes).isBetween(20L * MIB, 21L * MIB);
            verifyFile(files.get(1), 2, 20 * MIB);
            verifyFile(firstFile, 0, 16 * MIB);
        }
    }

    @Test
    void reusesPagesOfDeletedFiles() throws IOException {
        startCluster(builder -> builder.setting("short-circuit.size", "8m"));
        SplittableRandom random = new SplittableRandom(1);
        List<SpillFile> files = new ArrayList<>();
        List<Integer> lengths = new ArrayList<>();
        try (SpillSession session = openSession()) {
            for (int round = 0; round < 2000; round++) {
                lengths.add(random.nextInt(1 << random.nextInt(19)));
                files.add(writeFile(session, lengths.get(files.size()), lengths.get(files.size())));
                if (files.size() > 20) {
                    int index = random.nextInt(files.size());
                    int length = lengths.remove(index);
                    verifyFile(files.get(index), length, length);
                    files.remove(index).delete();
                }
            }
            assertThat(session.getStatistics().writtenBytes().getTotal()).isGreaterThan(16L * MIB);
            assertThat(getNodePathBytes()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"quota.session-total", "quota.user-total"})
    void enforcesTotalQuota(String setting) throws IOException {
        startCluster(builder -> builder.setting(setting, "40m"));
        try (SpillSession session = openSession();
                SpillSession other = openSession()) {
            SpillFile file = writeFile(session, 1, 36 * MIB);
            assertThat(sumTaskFileBytes()).isGreaterThan(30L * MIB);
            assertThatThrownBy(() -> writeFile(setting.contains("user") ? other : session, 2, 5 * MIB))
                    .isInstanceOf(CapacityExceededException.class)
                    .hasMessageContaining(setting);
            verifyFile(file, 1, 36 * MIB);
            file.delete();
            verifyFile(writeFile(session, 3, 30 * MIB), 3, 30 * MIB);
        }
    }

    @Test
    void spillsWithinInitialGrantAfterNodeHasStopped() throws IOException {
        startCluster(builder -> builder);
        try (SpillSession session = openSession()) {
            owner.stop();
            verifyFile(writeFile(session, 1, 6 * MIB), 1, 6 * MIB);
            assertNoWaitForNode(session);
        }
    }

    /** Each concurrent call of open is such a reader for a moment. */
    @Test
    void failsOpenWithoutNodeWhileListenPipeHasAnotherReader() throws Exception {
        startCluster(builder -> builder);
        owner.kill();
        Path pipe = PipeLayout.getDirectory(owner.getSocket()).resolve(PipeLayout.LISTEN_PIPE);
        RandomAccessFile reader = new RandomAccessFile(pipe.toFile(), "rw");
        try (reader) {
            assertThatThrownBy(this::openSession).isInstanceOf(NodeUnavailableException.class);
        }
    }

    /** The part of the grant that is kept for small files must neither delay the refusal nor count as used space. */
    @Test
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesWriteWhenTheDiskIsFull() throws IOException {
        startCluster(builder ->
                builder.diskBytes(288 * MIB).setting(0, "memory.size", "128m").setting("staging.size", "16m"));
        try (SpillSession session = openSession()) {
            SpillFile file = session.createFile();
            assertThatThrownBy(() -> {
                        try (SpillOutputStream output = file.openOutputStream()) {
                            writeRange(output, 1, 0, 400 * MIB);
                        }
                    })
                    .isInstanceOf(CapacityExceededException.class);
            assertThat(sumTaskFileBytes()).isGreaterThan(100L * MIB);
            assertThat(file.length()).isBetween(288L * MIB, (288L + 16) * MIB);
            try (SpillInputStream input = file.openAcknowledgedInputStream()) {
                TestFiles.verifyNextBytes(input, 1, file.length());
            }
        }
    }

    /** The session cannot report while it is paused, and the node has forgotten its grant. */
    @Test
    void countsFilesOfPausedTaskAfterRestart() throws IOException {
        startCluster(builder -> builder);
        Process task = startTask(List.of(), "hold");
        try {
            assertThat(task.inputReader(StandardCharsets.UTF_8).readLine()).startsWith("holding");
            Commands.runCommand("kill", "-STOP", task.pid());
            owner.kill();
            owner.start();

            assertThat(sumTaskFileBytes()).isGreaterThan(16L * MIB);
            assertThat(owner.getMetric("LOCAL_MEMORY_BYTES")).isGreaterThan(sumTaskFileBytes() - MIB);
        } finally {
            task.destroyForcibly();
        }
    }

    @Test
    void usesNoExpiredGrantOnFullDisk() throws IOException {
        startCluster(builder -> builder.diskBytes(160 * MIB).setting("staging.size", "16m"));
        try (SpillSession idle = openSession();
                SpillSession other = openSession()) {
            SpillFile first = writeFile(idle, 1, 4096);
            await().atMost(TIMEOUT).until(() -> owner.getStatusJson().contains("4096"));
            assertThatThrownBy(() -> writeFile(other, 2, 400 * MIB)).isInstanceOf(CapacityExceededException.class);
            await().pollDelay(Duration.ofNanos(GrantRequest.VALIDITY_NANOS).plusSeconds(1))
                    .atMost(TIMEOUT)
                    .until(() -> InitialGrant.readFile(owner.getSocket()).bytes() < MIB / 8);
            long ownBytes = sumTaskFileBytes();

            assertThatThrownBy(() -> writeFile(idle, 3, 32 * MIB)).isInstanceOf(CapacityExceededException.class);

            assertThat(sumTaskFileBytes() - ownBytes).isLessThan(MIB);
            verifyFile(first, 1, 4096);
        }
    }

    @Test
    void keepsWithinMemoryQuota() throws IOException {
        startCluster(builder -> builder.setting("quota.session-memory", "16m"));
        try (SpillSession session = openSession()) {
            verifyFile(writeFile(session, 1, 48 * MIB), 1, 48 * MIB);
            assertThat(sumTaskFileBytes()).isBetween(12L * MIB, 16L * MIB);
            await().atMost(TIMEOUT)
                    .until(() -> session.getStatistics().writtenBytes().localDisk() >= 30 * MIB);
        }
    }

    @Test
    void showsAndEndsSessionWithOnlyLocalBytes() throws IOException {
        startCluster(builder -> builder);
        try (SpillSession session = openSession();
                AdminClient admin = AdminClient.open(owner.getSocket())) {
            SpillFile file = writeFile(session, 1, 1_234_567);
            await().atMost(TIMEOUT).until(() -> owner.getStatusJson().contains("1234567"));
            String name = listTaskFiles().get(0).getName();
            admin.endSession(
                    "%16s".formatted(name.substring(0, name.indexOf('-'))).replace(' ', '0'));
            await().atMost(TIMEOUT).until(() -> listTaskFiles().isEmpty());
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(file::openInputStream)
                            .isInstanceOf(DataUnavailableException.class)
                            .hasMessageContaining("has ended"));
        }
    }

    @Test
    void reportsCorruptPageAndExposesNoneOfIt() throws IOException {
        startCluster(builder -> builder);
        try (SpillSession session = openSession()) {
            SpillFile file = writeFile(session, 1, MIB);
            try (RandomAccessFile taskFile =
                    new RandomAccessFile(listTaskFiles().get(0), "rw")) {
                taskFile.seek(500_000);
                taskFile.write(~generateBytes(1, 500_000, 1)[0]);
            }
            for (int callBytes : new int[] {100, 100_000}) {
                try (SpillInputStream input = file.openInputStream()) {
                    byte[] target = new byte[callBytes];
                    input.seek(499_712);
                    assertThatThrownBy(() -> input.read(target))
                            .isInstanceOf(DataUnavailableException.class)
                            .hasMessageContaining("Checksum mismatch at position 499712");
                    assertThat(target).containsOnly(0);
                    assertThat(input.getPosition()).isEqualTo(499_712);
                }
            }
        }
    }

    /** The limit on the size of a file makes a write fail halfway, as a full disk does. */
    @Test
    void continuesOnNodeAfterFailedWrite() throws IOException {
        startCluster(builder -> builder);
        Process task = startTask(List.of("bash", "-c", "ulimit -f 3001 && exec \"$@\"", "bash"), "hold");
        assertThat(TaskProcess.finishTask(task)).endsWith("succeeded");
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(owner.getMetric("SHORT_CIRCUIT_BYTES_TOTAL")).isBetween(2L * MIB, 3001L << 10));
    }

    @Test
    void usesTemporaryDirectoryInContainerWithoutDisks() throws IOException {
        Prerequisites.assumeScriptSucceeds("unshare --mount mount -t tmpfs tmpfs /mnt");
        startCluster(builder -> builder);
        List<String> prefix = List.of(
                "unshare",
                "--mount",
                "sh",
                "-c",
                "mount -t tmpfs tmpfs \"$0\" && exec \"$@\"",
                owner.getDiskDirectory().toString());
        assertThat(TaskProcess.finishTask(startTask(prefix, "hold"))).endsWith("succeeded");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(owner.getMetric("SHORT_CIRCUIT_BYTES_TOTAL"))
                        .isBetween(3L * MIB, InitialGrant.MAX_TEMPORARY_BYTES));
    }

    @Test
    void spillsSmallFileWhileNodeWithoutDisksIsHung() throws IOException {
        startCluster(builder -> builder.setting("disk.directories", ""));
        owner.pause();
        try (SpillSession session = openSession()) {
            verifyFile(writeFile(session, 1, MIB), 1, MIB);
            assertNoWaitForNode(session);
        } finally {
            owner.resume();
        }
    }

    @Test
    void freesTaskFilesOfKilledTaskWhoseChildHasItsDescriptors() throws IOException {
        startCluster(builder -> builder);
        List<RandomAccessFile> taskFiles = new ArrayList<>();
        NativeChild.killParent(
                startTask(List.of(), "fork"),
                () -> {
                    for (File file : listTaskFiles()) {
                        taskFiles.add(new RandomAccessFile(file, "r"));
                    }
                    assertThat(taskFiles).isNotEmpty();
                },
                () -> {
                    assertThat(listTaskFiles()).isEmpty();
                    for (RandomAccessFile taskFile : taskFiles) {
                        assertThat(taskFile.length()).isZero();
                    }
                });
        for (RandomAccessFile taskFile : taskFiles) {
            taskFile.close();
        }
    }

    @Test
    void removesFilesOfTaskThatDiedUnregistered() throws IOException {
        startCluster(builder -> builder);
        Path tasks = owner.getDiskDirectory().resolve("tasks");
        Path linkTarget = Files.writeString(directory.resolve("other-file"), "content");
        Files.write(tasks.resolve("1-2.secret-0"), new byte[MIB]);
        Files.createSymbolicLink(tasks.resolve("1-2.secret-1"), linkTarget);
        Commands.runCommand("mkfifo", tasks.resolve("1-2.secret-2"));
        await().atMost(TIMEOUT).until(() -> listTaskFiles().isEmpty());
        assertThat(linkTarget).hasContent("content");
    }

    /** A node that resumes may list a file before it reads the request that opens the file's session. */
    @Test
    void keepsOldFileOfUnknownSessionUntilSessionCouldHaveRegistered() throws IOException {
        startCluster(builder -> builder);
        owner.pause();
        Path file = Files.createFile(owner.getDiskDirectory().resolve("tasks/1-2.secret-0"));
        assertThat(file.toFile().setLastModified(System.currentTimeMillis() - 3_600_000))
                .isTrue();
        long startNanos = System.nanoTime();
        owner.resume();
        await().atMost(TIMEOUT).until(() -> listTaskFiles().isEmpty());
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(5));
    }

    private void startCluster(UnaryOperator<ClusterBuilder> configuration) throws IOException {
        cluster = configuration
                .apply(LocalCluster.builder(directory)
                        .nodeCount(1)
                        .enableShortCircuit()
                        .setting(0, "memory.size", String.valueOf(POOL_BYTES))
                        .setting("disk.write-rate", "100 MiB/s"))
                .start();
        owner = cluster.getNode(0);
    }

    private SpillSession openSession() throws IOException {
        return SpillSession.open(owner.getSocket(), "task");
    }

    private Process startTask(List<String> prefix, String taskName) throws IOException {
        return TaskProcess.startTask(prefix, System.getProperty("java.class.path"), owner.getSocket(), taskName);
    }

    private List<File> listTaskFiles() {
        return List.of(owner.getDiskDirectory().resolve("tasks").toFile().listFiles());
    }

    private long getNodePathBytes() throws IOException {
        Map<String, Long> metrics = owner.getMetrics();
        return metrics.get("APPENDED_BYTES_TOTAL") - metrics.get("SHORT_CIRCUIT_BYTES_TOTAL");
    }

    private long sumTaskFileBytes() {
        return listTaskFiles().stream().mapToLong(File::length).sum();
    }

    /** Only a slow call on the task's own files may have blocked it. */
    private static void assertNoWaitForNode(SpillSession session) {
        WaitTimes waits = session.getStatistics().waits();
        assertThat(waits.getTotal()).as("%s", waits).isEqualTo(waits.get(WaitCause.LOCAL_DISK));
    }
}
