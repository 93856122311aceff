package io.spongepool.report;

import static io.spongepool.report.ReportRun.runReport;
import static io.spongepool.report.TestLogs.SPARK_PLAIN;
import static io.spongepool.report.TestLogs.findJobHistory;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spongepool.node.cluster.Launcher;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandTest {
    /** JSON text, with an escape character, a line break, an unpaired surrogate and the page's placeholders. */
    private static final String MARKUP_NAME =
            "\\u001b[2J\\n</script><!--<img src=x>&amp;\\ud800/*SCRIPT*//*REPORT*/é" + "x".repeat(500);

    @TempDir
    Path directory;

    @Test
    void marksOnlyEstimatesInTables() throws IOException {
        ReportRun run = runReport(findJobHistory("plain-stock"), findJobHistory("plain-spongepool"), SPARK_PLAIN);

        assertThat(run.output().replaceAll(" +", " "))
                .contains("Spilled: ~370.7 MiB, by 3 of 3 jobs and 14 of 21 task attempts")
                .contains("plain-stock root finished 22.5 s ~135.2 MiB ~0.0 s 6 of 7 ~69.1 MiB 6.2x 1.5x")
                .contains("plain-spongepool root finished 14.8 s 135 MiB ~0.0 s 6 of 7 69 MiB 6.2x 1.6x")
                .contains("spark3-plain root finished 15.9 s 100.5 MiB ~0.0 s 2 of 7 50.3 MiB 10.2x")
                .contains("plain-spongepool 78.4 MiB 56.5 MiB 0 B 0 B 1.0 s 0")
                .contains("~ marks an estimate");
    }

    @ParameterizedTest
    @CsvSource({"SPONGEPOOL_JAVA_OPTS,G1", "SPONGEPOOL_JAVA_OPTS,Serial", "JAVA_TOOL_OPTIONS,G1"})
    void runsWithAnotherCollector(String variable, String collector) throws IOException {
        String assignment = variable + "=-XX:+Use" + collector + "GC";
        assertThat(Commands.runCommand("env", assignment, Launcher.getScript(), "report", SPARK_PLAIN))
                .contains("spark3-plain");
    }

    @Test
    void escapesAndClipsNamesInTables() throws IOException {
        assertThat(runReport(writeLogWithMarkup()).output())
                .contains("\\u001b[2J\\u000a</script><!--<img src=x>...")
                .doesNotContain("\u001b");
    }

    @Test
    void rendersPageWithNamesAsText() throws Exception {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":", 0))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium"))),
                "chromium is not on PATH");
        Path page = directory.resolve("report.html");
        Path emptyFile = Files.createFile(directory.resolve("<img src=y>"));
        runReport("--html", page, writeLogWithMarkup(), findJobHistory("uber-spongepool"), emptyFile);
        List<String> command =
                new ArrayList<>(List.of(("chromium --headless --disable-gpu --disable-quic --no-first-run"
                                + " --disable-background-networking --disable-component-update --disable-sync --dump-dom")
                        .split(" ")));
        command.addAll(List.of(
                "--host-resolver-rules=MAP * ~NOTFOUND",
                "--user-data-dir=" + directory.resolve("profile"),
                page.toUri().toString()));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        String document = runProcess(new ProcessBuilder(command), 0);

        assertThat(document.substring(0, document.indexOf("<script")).replaceAll("title=\"[^\"]*\"", ""))
                .contains(
                        "&lt;/script&gt;&lt;!--&lt;img src=x&gt;&amp;amp;",
                        "/*SCRIPT*//*REPORT*/é",
                        "&lt;img src=y&gt;")
                .contains("<b>235.7 MiB</b>", "Remote memory: 66.7 MiB", "Files with errors: 1.")
                .contains("<rect class=\"pool\"", "<rect class=\"task-count\"")
                .doesNotContain("<img", "NaN", "undefined");
    }

    @Test
    void readsLogLargerThanHeapThroughLauncher() throws Exception {
        List<String> lines = Files.readAllLines(SPARK_PLAIN);
        byte[] taskEnd = (lines.get(lines.size() - 4) + "\n").getBytes(UTF_8);
        Path log = directory.resolve("application.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(log))) {
            Files.copy(SPARK_PLAIN, output);
            output.write(
                    "{\"Event\":\"SparkListenerSQLExecutionStart\",\"physicalPlanDescription\":\"".getBytes(UTF_8));
            output.write("x".repeat(100 << 20).getBytes(UTF_8));
            output.write("\"}\n".getBytes(UTF_8));
            for (int index = 0; index < 20_000; index++) {
                output.write(taskEnd);
            }
        }

        assertThat(runProcess(createLauncher("-Xmx32m -Xmn16m", log), 0)).contains("20,002 of 20,007 task attempts");
    }

    @Test
    void namesLogsWhoseNativeCodecCannotLoad() throws Exception {
        ProcessBuilder builder = createLauncher(
                "-Djava.io.tmpdir=" + Files.createFile(directory.resolve("not-a-directory")), TestLogs.SPARK);

        assertThat(runProcess(builder, 1)).contains("spark3-plain", "spark3-lz4", "spark3-lzf");
        assertThat(Files.readString(directory.resolve("stderr")))
                .contains(
                        ".snappy cannot be read (cannot load", ".zstd cannot be read (cannot load", "-Djava.io.tmpdir");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "absent | absent: no such file or directory",
                "hdfs://namenode/history | copy remote logs first",
                "--top=0 | --top must be at least 1",
                "--since=yesterday | is not a time such as",
                "--since=2100-01-01 | found no readable job within --since and --until",
                "--html=absent/report.html | --html absent/report.html is not a writable file"
            })
    void rejectsInvalidArgument(String argument, String expectedMessage) {
        ReportRun run = runReport(argument, SPARK_PLAIN);

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.errorOutput()).contains(expectedMessage).doesNotContain("\tat ");
        assertThat(run.output()).isEmpty();
    }

    @Test
    void keepsHostNameInsideScenarioComment() throws IOException {
        Path log = Files.writeString(
                directory.resolve("log"),
                Files.readString(SPARK_PLAIN).replace("localhost", "host\\njob.command = id\\\\"));
        Path scenario = directory.resolve("scenario");
        runReport("--scenario", scenario, log);

        assertThat(Files.readAllLines(scenario))
                .containsSequence("# host?job.command ? id?", "nodes.worker-01.count = 1");
    }

    @Test
    void refusesScenarioWithoutSpills() throws IOException {
        Path scenario = directory.resolve("scenario");

        assertThat(runReport("--scenario", scenario, findJobHistory("map-only")).errorOutput())
                .contains("because no task spilled");
        assertThat(scenario).doesNotExist();
    }

    @Test
    void doesNotOverwriteLog() throws IOException {
        Path log = Files.copy(SPARK_PLAIN, directory.resolve("log"));

        assertThat(runReport("--html", log, SPARK_PLAIN).errorOutput()).contains("would overwrite a log");
        assertThat(log).hasSameBinaryContentAs(SPARK_PLAIN);
    }

    private Path writeLogWithMarkup() throws IOException {
        return Files.writeString(
                directory.resolve("markup"), Files.readString(SPARK_PLAIN).replace("spark3-plain", MARKUP_NAME));
    }

    private static ProcessBuilder createLauncher(String javaOptions, Path log) {
        ProcessBuilder builder = Launcher.configureEnvironment(
                new ProcessBuilder(Launcher.getScript().toString(), "report", log.toString()));
        builder.environment().put("SPONGEPOOL_JAVA_OPTS", javaOptions);
        return builder;
    }

    /** Returns the standard output. */
    private String runProcess(ProcessBuilder builder, int expectedExitCode) throws Exception {
        Path outputFile = directory.resolve("stdout");
        Path errorFile = directory.resolve("stderr");
        Process process = builder.redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(180, TimeUnit.SECONDS)).isTrue();
        } finally {
            process.destroyForcibly();
        }
        assertThat(process.exitValue()).as(Files.readString(errorFile)).isEqualTo(expectedExitCode);
        return Files.readString(outputFile);
    }
}
