package io.spongepool.systemtests.client;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;

/** Measures the hop between a client and its node. Arguments: the node's socket, its process id, a disk directory. */
public final class ClientBenchmark {
    private static final int MIB = 1 << 20;
    private static final byte[] BYTES = new byte[64 << 10];

    private ClientBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        long startNanos = System.nanoTime();
        try (SpillSession session = SpillSession.open(Path.of(arguments[0]), "benchmark")) {
            System.out.printf("cold open: %.1f ms%n", (System.nanoTime() - startNanos) / 1e6);
            new Random().nextBytes(BYTES);
            ProcessHandle node = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow();
            for (int run = 0; run < 3; run++) {
                measureStream(session, node);
            }
            for (int size : new int[] {4 << 10, 64 << 10, MIB, 16 * MIB, 64 * MIB}) {
                measureFiles(session, size, Path.of(arguments[2], "baseline"));
            }
            for (int size : new int[] {4 << 10, 2 * MIB, 8 * MIB, 32 * MIB}) {
                measureSessions(Path.of(arguments[0]), size);
            }
        }
    }

    private static void measureSessions(Path socket, int size) throws IOException {
        long[] nanos = new long[31];
        for (int index = 0; index < nanos.length; index++) {
            long startNanos = System.nanoTime();
            try (SpillSession session = SpillSession.open(socket, "benchmark")) {
                cycleFile(session, size);
            }
            nanos[index] = System.nanoTime() - startNanos;
        }
        Arrays.sort(nanos);
        System.out.printf("session with %d KiB: median %.2f ms%n", size >> 10, nanos[nanos.length / 2] / 1e6);
    }

    private static void measureStream(SpillSession session, ProcessHandle node) throws IOException {
        int gibibytes = 3;
        double clientSeconds = readCpuSeconds(ProcessHandle.current());
        double nodeSeconds = readCpuSeconds(node);
        long writeNanos = 0;
        long startNanos = System.nanoTime();
        for (int index = 0; index < 4 * gibibytes; index++) {
            writeNanos += cycleFile(session, 256 * MIB);
        }
        long readNanos = System.nanoTime() - startNanos - writeNanos;
        System.out.printf(
                "write %.1f GiB/s, read %.1f GiB/s, core-seconds per GiB: client %.2f, node %.2f%n",
                gibibytes * 1e9 / writeNanos,
                gibibytes * 1e9 / readNanos,
                (readCpuSeconds(ProcessHandle.current()) - clientSeconds) / gibibytes,
                (readCpuSeconds(node) - nodeSeconds) / gibibytes);
    }

    private static void measureFiles(SpillSession session, int size, Path baseline) throws IOException {
        int fileCount = Math.min(2000, 512 * MIB / size);
        long startNanos = System.nanoTime();
        for (int index = 0; index < fileCount; index++) {
            cycleFile(session, size);
        }
        long middleNanos = System.nanoTime();
        for (int index = 0; index < fileCount; index++) {
            writeStream(Files.newOutputStream(baseline), size);
            readStream(Files.newInputStream(baseline));
            Files.delete(baseline);
        }
        System.out.printf(
                "%d KiB: %.3f ms a file, page cache %.3f ms%n",
                size >> 10,
                (middleNanos - startNanos) / 1e6 / fileCount,
                (System.nanoTime() - middleNanos) / 1e6 / fileCount);
    }

    /** Writes, reads and deletes a file, and returns the duration of the write. */
    private static long cycleFile(SpillSession session, int size) throws IOException {
        long startNanos = System.nanoTime();
        SpillFile file = session.createFile();
        writeStream(file.openOutputStream(), size);
        long writeNanos = System.nanoTime() - startNanos;
        readStream(file.openInputStream());
        file.delete();
        return writeNanos;
    }

    private static void writeStream(OutputStream output, int size) throws IOException {
        try (output) {
            for (int position = 0; position < size; position += BYTES.length) {
                output.write(BYTES, 0, Math.min(BYTES.length, size - position));
            }
        }
    }

    private static void readStream(InputStream input) throws IOException {
        try (input) {
            while (input.read(BYTES) >= 0) {
                // The client verifies each block's checksum.
            }
        }
    }

    private static double readCpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }
}
