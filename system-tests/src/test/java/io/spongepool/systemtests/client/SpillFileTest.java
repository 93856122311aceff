package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static io.spongepool.systemtests.client.TestFiles.generateBytes;
import static io.spongepool.systemtests.client.TestFiles.verifyFile;
import static io.spongepool.systemtests.client.TestFiles.verifyNextBytes;
import static io.spongepool.systemtests.client.TestFiles.writeFile;
import static io.spongepool.systemtests.client.TestFiles.writeRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

// One test counts the descriptors of the whole JVM, which concurrent test classes also open.
@Isolated
class SpillFileTest extends SharedClusterTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4091, 4092, 4093, 4096, 64 * 4092, 256 * 4092, 256 * 4092 + 1, 80 * MIB + 7})
    void readsEachLengthRepeatedly(int length) throws IOException {
        SpillFile file = writeFile(session, 1, length);
        verifyFile(file, 1, length);
        verifyFile(file, 1, length);
        session.close();
        assertThat(session.getStatistics().writtenBytes().getTotal()).isEqualTo(length);
        assertThat(session.getStatistics().readBytes()).isEqualTo(2L * length);
    }

    @Test
    @Tag("long")
    void readsFileOverFourGibibytes() throws IOException {
        long length = (4L << 30) + 3 * MIB + 1;
        SpillFile file = writeFile(session, 2, length);
        verifyFile(file, 2, length);
        try (SpillInputStream input = file.openInputStream()) {
            input.seek((4L << 30) - 10);
            verifyNextBytes(input, 2, 20);
        }
    }

    @Test
    void acknowledgesOneByteAppends() throws IOException {
        byte[] expected = generateBytes(3, 0, 9000);
        SpillFile file = session.createFile();
        try (SpillOutputStream output = file.openOutputStream()) {
            for (byte value : expected) {
                output.write(value);
                output.sync();
            }
        }
        try (SpillInputStream input = file.openInputStream()) {
            for (byte value : expected) {
                assertThat(input.read()).isEqualTo(Byte.toUnsignedInt(value));
            }
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    @Test
    void writesHeapDirectAndReadOnlyBuffers() throws IOException {
        int length = MIB + 11;
        SpillFile file = session.createFile();
        try (SpillOutputStream output = file.openOutputStream()) {
            for (ByteBuffer source : List.of(
                    ByteBuffer.wrap(generateBytes(4, 0, length)),
                    ByteBuffer.allocateDirect(length)
                            .put(generateBytes(4, length, length))
                            .flip(),
                    ByteBuffer.wrap(generateBytes(4, 2L * length, length)).asReadOnlyBuffer())) {
                assertThat(output.write(source)).isEqualTo(length);
                assertThat(source.position()).isEqualTo(length);
                output.sync();
            }
        }
        verifyFile(file, 4, 3L * length);
    }

    @Test
    void seeksAndSkips() throws IOException {
        int length = 96 * MIB + 5;
        SplittableRandom random = new SplittableRandom(5);
        try (SpillInputStream input = writeFile(session, 5, length).openInputStream()) {
            for (int index = 0; index < 500; index++) {
                int count = random.nextInt(1 << random.nextInt(21));
                input.seek(random.nextInt(length - 2 * count));
                assertThat(input.skip(count)).isEqualTo(count);
                verifyNextBytes(input, 5, count);
            }
            assertThatThrownBy(() -> input.seek(length + 1L)).isInstanceOf(EOFException.class);
            assertThatThrownBy(() -> input.seek(-1)).isInstanceOf(EOFException.class);
            input.seek(length - 3L);
            assertThat(input.transferTo(OutputStream.nullOutputStream())).isEqualTo(3);
        }
    }

    @Test
    void mergesFiveThousandRunsWithSmallHeapAndDescriptorLimit() throws IOException {
        Process task = startTask(List.of("bash", "-c", "ulimit -n 256 && exec \"$@\"", "bash"), "merge");
        assertThat(TaskProcess.finishTask(task)).isEqualTo("succeeded");
    }

    @Test
    void servesMoreStreamsThanBuffers() throws IOException {
        // The client has 16,384 pages.
        int streamCount = 18_000;
        List<SpillFile> files = new ArrayList<>();
        List<SpillOutputStream> outputs = new ArrayList<>();
        List<SpillInputStream> inputs = new ArrayList<>();
        for (int seed = 0; seed < streamCount; seed++) {
            files.add(session.createFile());
            outputs.add(files.get(seed).openOutputStream());
            writeRange(outputs.get(seed), seed, 0, 10);
        }
        for (int seed = 0; seed < streamCount; seed++) {
            writeRange(outputs.get(seed), seed, 10, 20);
            outputs.get(seed).close();
            inputs.add(files.get(seed).openInputStream());
            verifyNextBytes(inputs.get(seed), seed, 5);
        }
        for (int seed = 0; seed < streamCount; seed++) {
            verifyNextBytes(inputs.get(seed), seed, 15);
        }
    }

    @Test
    void preservesInterruptStatus() throws IOException {
        Thread.currentThread().interrupt();
        try (SpillSession interruptedSession = SpillSession.open(owner.getSocket(), "interrupted")) {
            verifyFile(writeFile(interruptedSession, 6, 24 * MIB), 6, 24 * MIB);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void sharesSessionAmongInterruptedThreads() throws Exception {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        ExecutorService executor = Executors.newFixedThreadPool(12);
        List<Future<Integer>> results = IntStream.range(0, 240)
                .mapToObj(seed -> executor.submit(() -> {
                    threads.add(Thread.currentThread());
                    int length = new SplittableRandom(seed).nextInt(1 << (seed % 24));
                    SpillFile file = writeFile(session, seed, length);
                    verifyFile(file, seed, length);
                    file.delete();
                    return length;
                }))
                .toList();
        executor.shutdown();
        while (!executor.awaitTermination(1, TimeUnit.MILLISECONDS)) {
            threads.forEach(Thread::interrupt);
        }
        long expectedBytes = 0;
        for (Future<Integer> result : results) {
            expectedBytes += result.get();
        }
        assertThat(session.getStatistics().readBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void rejectsMisuseAndKeepsOtherFiles() throws IOException {
        SpillFile otherFile = writeFile(session, 7, MIB);
        SpillFile file = session.createFile();
        SpillOutputStream output = file.openOutputStream();
        writeRange(output, 8, 0, MIB);
        assertThatThrownBy(file::openOutputStream).hasMessageContaining("already opened");
        assertThatThrownBy(file::openInputStream).hasMessageContaining("not sealed");
        output.close();
        output.close();
        assertThatThrownBy(() -> output.write(1))
                .isInstanceOf(ClosedChannelException.class)
                .hasMessageContaining("is closed");
        SpillInputStream input = file.openInputStream();
        verifyNextBytes(input, 8, 1);
        file.delete();
        file.delete();
        assertThatThrownBy(input::read).hasMessageContaining("deleted");
        assertThatThrownBy(file::openInputStream).hasMessageContaining("deleted");
        assertThatThrownBy(() -> SpillSession.open(owner.getSocket(), "x".repeat(1025)))
                .hasMessageContaining("taskName has 1025 bytes");
        verifyFile(otherFile, 7, MIB);

        SpillInputStream otherInput = otherFile.openInputStream();
        verifyNextBytes(otherInput, 7, 1);
        session.close();
        assertThatThrownBy(otherInput::read).hasMessageContaining("session is closed");
        assertThatThrownBy(session::createFile).hasMessageContaining("session is closed");
        otherInput.close();
        otherFile.delete();
    }

    @Test
    void deletesFilesWithAppendsInFlight() throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            SpillFile file = session.createFile();
            try (SpillOutputStream output = file.openOutputStream()) {
                writeRange(output, seed, 0, 2 * MIB);
                file.delete();
                assertThatThrownBy(() -> output.write(1)).hasMessageContaining("deleted");
            }
        }
        await().atMost(Duration.ofSeconds(60)).until(() -> owner.getMetric("STAGING_BYTES") == 0);
    }

    /** A session of this size connects to its node even with the short circuit, and disconnects in the background. */
    @Test
    void releasesDescriptorsOfConnectedSessions() throws IOException {
        int descriptorCount = Path.of("/proc/self/fd").toFile().list().length;
        for (int seed = 0; seed < 100; seed++) {
            try (SpillSession shortSession = SpillSession.open(owner.getSocket(), "task " + seed)) {
                verifyFile(writeFile(shortSession, seed, 2 * MIB), seed, 2 * MIB);
            }
        }
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() ->
                        assertThat(Path.of("/proc/self/fd").toFile().list()).hasSizeLessThan(descriptorCount + 20));
    }

    @Test
    void releasesDescriptorsAndMappingsOnClose() throws IOException {
        int descriptorCount = Path.of("/proc/self/fd").toFile().list().length;
        for (int seed = 0; seed < 300; seed++) {
            try (SpillSession shortSession = SpillSession.open(owner.getSocket(), "task " + seed)) {
                int length = seed % 100 == 0 ? 24 * MIB : 100;
                verifyFile(writeFile(shortSession, seed, length), seed, length);
            }
        }
        assertThat(Path.of("/proc/self/fd").toFile().list()).hasSizeLessThan(descriptorCount + 50);
        assertThat(Files.readString(Path.of("/proc/self/maps")))
                .doesNotContain(owner.getMemoryDirectory().toString());
    }
}
