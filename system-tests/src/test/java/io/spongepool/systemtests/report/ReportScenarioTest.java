package io.spongepool.systemtests.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spongepool.node.cluster.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scenario that {@code spongepool report} writes with {@code spongepool bench}. */
class ReportScenarioTest {
    /** The log has two sorts, each of which spilled this much. */
    private static final long SORT_BYTES = 52_705_958;

    @TempDir
    Path directory;

    @Test
    void benchmarksWorstHourOfSparkLog() throws Exception {
        Path log = Path.of("../report/src/test/logs/spark/eventlog_v2_local-1799418535330");
        Path scenario = directory.resolve("worst-hour.properties");
        runCommand("report", log, "--scenario", scenario, "--scenario-tasks=1", "--page-cache=0");

        JsonObject result = JsonParser.parseString(
                        runCommand("bench", scenario, "--json", "--set=warm-up=0s", "--dir", directory))
                .getAsJsonObject();

        assertThat(result.get("speedup").getAsDouble()).isPositive();
        JsonObject stores =
                result.getAsJsonObject("variants").getAsJsonObject("default").getAsJsonObject("stores");
        for (String store : List.of("disk", "spongepool")) {
            assertThat(stores.getAsJsonObject(store).getAsJsonArray("tasks"))
                    .extracting(task -> task.getAsJsonObject().get("bytes").getAsLong())
                    .containsExactly(SORT_BYTES / 100, SORT_BYTES / 100);
        }
    }

    private String runCommand(Object... arguments) throws Exception {
        Path outputFile = directory.resolve("stdout");
        Path errorFile = directory.resolve("stderr");
        Process process = Launcher.configureEnvironment(
                        new ProcessBuilder(Stream.concat(Stream.of(Launcher.getScript()), Stream.of(arguments))
                                .map(Object::toString)
                                .toList()))
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile())
                .start();
        // SIGTERM lets the benchmark remove its testbed.
        if (!process.waitFor(5, TimeUnit.MINUTES)) {
            process.destroy();
        }
        assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
        return Files.readString(outputFile);
    }
}
