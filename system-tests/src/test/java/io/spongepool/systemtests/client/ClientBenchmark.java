package io.spongepool.systemtests.client;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillSession;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Measures the hop between a client and its node. It also compiles for Java 8. Arguments: the node's socket, its process
 * id, a directory for local files, and any number of workloads.
 *
 * <p>A workload {@code FILES:BYTES:CALL_BYTES:OPEN_WRITERS:OPEN_READERS:THREADS:PASSES} has each thread write its files,
 * read them and delete them. With the prefix {@code local:} it uses local files.
 */
public final class ClientBenchmark {
    private static final double GIB = 1 << 30;

    private final SpillSession session;
    private final Path directory;
    private final boolean local;
    private final int fileCount;
    private final int fileBytes;
    private final int callBytes;
    private final SpillFile[] files;

    private ClientBenchmark(SpillSession session, Path directory, boolean local, int[] values) {
        this.session = session;
        this.directory = directory;
        this.local = local;
        fileCount = values[0];
        fileBytes = values[1];
        callBytes = values[2];
        files = new SpillFile[fileCount * values[5]];
    }

    private interface ThreadTask {
        void run(int firstFile) throws IOException;
    }

    public static void main(String[] arguments) throws IOException {
        long startNanos = System.nanoTime();
        try (SpillSession session = SpillSession.open(Paths.get(arguments[0]), "benchmark")) {
            double openMillis = (System.nanoTime() - startNanos) / 1e6;
            System.out.printf("first open: %.1f ms%n", openMillis);
            for (String workload : Arrays.copyOfRange(arguments, 3, arguments.length)) {
                int[] values = Arrays.stream(workload.replace("local:", "").split(":", -1))
                        .mapToInt(Integer::parseInt)
                        .toArray();
                ClientBenchmark benchmark =
                        new ClientBenchmark(session, Paths.get(arguments[2]), workload.startsWith("local:"), values);
                for (int pass = 0; pass < values[6]; pass++) {
                    System.out.println(workload + " " + benchmark.measurePass(values[3], values[4], arguments[1]));
                }
            }
        }
    }

    private String measurePass(int writerCount, int readerCount, String nodeProcess) throws IOException {
        double clientSeconds = readCpuSeconds("self");
        double nodeSeconds = readCpuSeconds(nodeProcess);
        double writeMillis = timeThreads(firstFile -> writeFiles(firstFile, writerCount));
        double readMillis = timeThreads(firstFile -> readFiles(firstFile, readerCount));
        double deleteMillis = timeThreads(this::deleteFiles);
        double gibibytes = files.length / GIB * fileBytes;
        return String.format(
                "ms: write %.1f, read %.1f, delete %.1f; core-seconds per GiB: client %.2f, node %.2f",
                writeMillis,
                readMillis,
                deleteMillis,
                (readCpuSeconds("self") - clientSeconds) / gibibytes,
                (readCpuSeconds(nodeProcess) - nodeSeconds) / gibibytes);
    }

    private double timeThreads(ThreadTask task) {
        long startNanos = System.nanoTime();
        IntStream.range(0, files.length / fileCount).parallel().forEach(thread -> {
            try {
                task.run(thread * fileCount);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private void writeFiles(int firstFile, int openCount) throws IOException {
        byte[] bytes = new byte[callBytes];
        new Random().nextBytes(bytes);
        OutputStream[] outputs = new OutputStream[openCount];
        for (int file = firstFile; file < firstFile + fileCount; file += openCount) {
            for (int index = 0; index < openCount; index++) {
                files[file + index] = local ? null : session.createFile();
                outputs[index] =
                        local ? new FileOutputStream(getPath(file + index)) : files[file + index].openOutputStream();
            }
            for (int position = 0; position < fileBytes; position += callBytes) {
                for (OutputStream output : outputs) {
                    output.write(bytes, 0, Math.min(callBytes, fileBytes - position));
                }
            }
            for (OutputStream output : outputs) {
                output.close();
            }
        }
    }

    private void readFiles(int firstFile, int openCount) throws IOException {
        byte[] bytes = new byte[callBytes];
        InputStream[] inputs = new InputStream[openCount];
        for (int file = firstFile; file < firstFile + fileCount; file += openCount) {
            for (int index = 0; index < openCount; index++) {
                inputs[index] =
                        local ? new FileInputStream(getPath(file + index)) : files[file + index].openInputStream();
            }
            for (int position = 0; position < fileBytes; position += callBytes) {
                for (InputStream input : inputs) {
                    if (input.read(bytes) != Math.min(callBytes, fileBytes - position)) {
                        throw new IOException("A read at position " + position + " is short");
                    }
                }
            }
            for (InputStream input : inputs) {
                input.close();
            }
        }
    }

    private void deleteFiles(int firstFile) throws IOException {
        for (int file = firstFile; file < firstFile + fileCount; file++) {
            if (local) {
                Files.delete(Paths.get(getPath(file)));
            } else {
                files[file].delete();
            }
        }
    }

    private String getPath(int file) {
        return directory.resolve(Integer.toString(file)).toString();
    }

    /** Returns utime and stime of proc_pid_stat(5), which count in hundredths of a second. */
    private static double readCpuSeconds(String process) throws IOException {
        String text = new String(Files.readAllBytes(Paths.get("/proc", process, "stat")), StandardCharsets.ISO_8859_1);
        String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
        return (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / 100.0;
    }
}
