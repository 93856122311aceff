package io.spongepool.report;

import static io.spongepool.report.ReportRun.runReport;
import static io.spongepool.report.TestLogs.SPARK;
import static io.spongepool.report.TestLogs.SPARK_PLAIN;
import static io.spongepool.report.TestLogs.SPARK_ROLLED;
import static io.spongepool.report.TestLogs.SPARK_SORT_BYTES;
import static io.spongepool.report.TestLogs.findJobHistory;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DamagedLogsTest {
    private static final String APPLICATION = "local-1799418535330";
    private static final Path INTACT_LOG = SPARK.resolve("eventlog_v2_local-1799418559341");

    @TempDir
    Path directory;

    static List<Path> listFormats() throws IOException {
        return List.of(
                findJobHistory("plain-spongepool"),
                findJobHistory("compressed-spongepool"),
                SPARK_PLAIN,
                SPARK.resolve("local-1799418498841.lz4"),
                SPARK.resolve("local-1799418536011.lzf"),
                SPARK.resolve("local-1799418570249.snappy"),
                SPARK.resolve("local-1799418601050.zstd"));
    }

    @ParameterizedTest
    @MethodSource("listFormats")
    void namesTruncatedFileAndReadsTheRest(Path log) throws IOException {
        byte[] content = Files.readAllBytes(log);
        long fullBytes = runReport("--json", log).getTotal("spilled_bytes");
        for (int length : List.of(0, 3, 20, content.length / 3, content.length * 9 / 10, content.length - 40)) {
            Path copy = Files.write(directory.resolve(log.getFileName()), Arrays.copyOf(content, length));
            ReportRun run = runReport("--json", copy, INTACT_LOG);

            assertThat(run.exitCode()).as("exit code at length %d", length).isEqualTo(1);
            assertThat(run.errorOutput()).contains("spongepool report: " + copy + " ");
            assertThat(run.getTotal("spilled_bytes") - SPARK_SORT_BYTES).isBetween(0L, fullBytes);
        }
    }

    @ParameterizedTest
    @MethodSource("listFormats")
    void acceptsTruncatedFileThatIsInProgress(Path log) throws IOException {
        byte[] content = Files.readAllBytes(log);
        for (int length : List.of(0, 20, content.length / 3, content.length - 40)) {
            Path copy =
                    Files.write(directory.resolve(log.getFileName() + ".inprogress"), Arrays.copyOf(content, length));
            ReportRun run = runReport(copy, INTACT_LOG);

            assertThat(run.exitCode()).as(run.errorOutput()).isZero();
            assertThat(run.errorOutput()).contains(copy + " is in progress");
        }
    }

    /** A log without checksums can be corrupt and still valid, so only the other log's figures are certain. */
    @ParameterizedTest
    @MethodSource("listFormats")
    void survivesRandomCorruption(Path log) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        int detectedCount = 0;
        for (int round = 0; round < 40; round++) {
            byte[] content = Files.readAllBytes(log);
            int offset = random.nextInt(content.length);
            for (int index = offset; index < Math.min(content.length, offset + 64); index++) {
                content[index] = (byte) random.nextInt();
            }
            Path copy = Files.write(directory.resolve(log.getFileName()), content);
            ReportRun run = runReport("--json", copy, INTACT_LOG);

            assertThat(run.errorOutput()).doesNotContain("\tat ");
            assertThat(run.getTotal("spilled_bytes")).isGreaterThanOrEqualTo(SPARK_SORT_BYTES);
            assertThat(run.exitCode()).isEqualTo(run.errorOutput().contains(copy + " ") ? 1 : 0);
            detectedCount += run.exitCode();
        }
        assertThat(detectedCount).isPositive();
    }

    @Test
    void countsEventsAfterInvalidLines() throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(SPARK_PLAIN));
        lines.addAll(7, List.of("{\"Event\":\"SparkListenerTaskEnd\",\"Stage ID\":", "\0\0\0"));
        Path copy = Files.write(directory.resolve("copy"), lines);
        ReportRun run = runReport(copy);

        assertThat(run.output()).isEqualTo(runReport(SPARK_PLAIN).output());
        assertThat(run.errorOutput())
                .contains(copy + " has an invalid event in line 8 (")
                .contains("and in 1 more lines; its readable tasks are counted");
    }

    @Test
    void detectsCorruptNewlineBeforeTaskEvent() throws IOException {
        String content = Files.readString(SPARK_PLAIN).replaceFirst("\n(\\{\"Event\":\"SparkListenerTaskEnd)", "\0$1");
        Path copy = Files.writeString(directory.resolve("copy"), content);

        assertThat(runReport(copy).errorOutput()).contains(copy + " has an invalid event in line ");
    }

    @Test
    void rejectsTimestampInSeconds() throws IOException {
        String content = Files.readString(SPARK_PLAIN).replaceAll("(\"Launch Time\":\\d{10})\\d{3}", "$1");

        assertThat(runReport(Files.writeString(directory.resolve("copy"), content))
                        .errorOutput())
                .contains("is not in milliseconds");
    }

    @Test
    void rejectsImpossibleValues() throws IOException {
        String content = Files.readString(SPARK_PLAIN);
        Path copy = Files.writeString(
                directory.resolve("copy"), content.replaceFirst("(\"Disk Bytes Spilled\":)5", "$1-5"));
        ReportRun run = runReport("--json", copy);

        assertThat(run.getTotal("spilled_bytes")).isEqualTo(SPARK_SORT_BYTES);
        assertThat(run.errorOutput()).contains("Disk Bytes Spilled -52705958 is out of range");
    }

    @Test
    void namesForeignFilesAndSkipsTheEnginesOtherFiles() throws IOException {
        for (String name : List.of("notes.txt", "job_1_0001_conf.xml", "job_1_0001.summary", ".log.crc")) {
            Files.writeString(directory.resolve(name), "text");
        }
        Path link = Files.createSymbolicLink(directory.resolve("broken-link"), Path.of("absent"));
        Files.createSymbolicLink(directory.resolve("loop"), directory);
        ReportRun run = runReport(directory, SPARK_PLAIN);

        assertThat(run.output()).isEqualTo(runReport(SPARK_PLAIN).output());
        assertThat(run.errorOutput().lines())
                .containsExactly(
                        "spongepool report: " + link + " cannot be read (no such file or directory); skipped",
                        "spongepool report: " + directory.resolve("notes.txt")
                                + " is not a log of MapReduce, Tez or Spark; skipped");
    }

    @Test
    void namesMissingFileOfRolledLog() throws IOException {
        copyRolledFile(1, "events_1_" + APPLICATION + ".zstd");
        copyRolledFile(2, "events_10_" + APPLICATION + ".zstd");
        ReportRun run = runReport("--json", directory);

        assertThat(run.getTotal("spilled_bytes")).isEqualTo(2 * SPARK_SORT_BYTES);
        assertThat(run.errorOutput()).contains("events_2_" + APPLICATION + " is missing from its rolled log");
        assertThat(run.exitCode()).isEqualTo(1);
    }

    @Test
    void skipsFilesThatCompactionHasReplaced() throws IOException {
        copyRolledFile(1, "events_1_" + APPLICATION + ".zstd");
        copyRolledFile(1, "events_2_" + APPLICATION + ".zstd");
        copyRolledFile(1, "events_2_" + APPLICATION + ".zstd.compact");
        copyRolledFile(2, "events_3_" + APPLICATION + ".zstd");
        ReportRun run = runReport("--json", directory);

        assertThat(run.getTotal("spilled_bytes")).isEqualTo(2 * SPARK_SORT_BYTES);
        assertThat(run.errorOutput()).contains(".zstd.compact is compacted");
        assertThat(run.exitCode()).isZero();
    }

    private void copyRolledFile(int index, String name) throws IOException {
        Files.copy(SPARK_ROLLED.resolve("events_" + index + "_" + APPLICATION + ".zstd"), directory.resolve(name));
    }
}
