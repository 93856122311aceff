package io.spongepool.report;

import static io.spongepool.report.ReportRun.runReport;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TezLogsTest {
    private static final Path LOGS = TestLogs.ROOT.resolve("tez");
    private static final String PREFIX = "dag_1799439177239_";

    @Test
    void estimatesStockSpillsOfEachDagInBothFormats() throws IOException {
        ReportRun run = runReport("--json", LOGS);
        Map<String, JsonNode> jobs = run.getRows("jobs").stream()
                .collect(Collectors.toMap(job -> job.get("id").asText().replace(PREFIX, ""), job -> job));

        assertThat(run.errorOutput()).isEmpty();
        assertThat(jobs).hasSize(7);
        Map.of("0002_1", "0001_1", "0002_2", "0001_2", "0002_3", "0001_3", "0003_1", "0001_1")
                .forEach((stock, pool) -> assertThat(
                                jobs.get(stock).get("estimated_bytes").asLong())
                        .as(stock)
                        .isPositive()
                        .isCloseTo(
                                jobs.get(pool).at("/spongepool/spilled_bytes").asLong(), withinPercentage(1)));
        assertThat(jobs.get("0001_1").get("estimated_bytes").asLong()).isZero();
        for (String id : new String[] {"0002_1", "0003_1"}) {
            assertThat(jobs.get(id).toString())
                    .contains(
                            "\"name\":\"OrderedWordCount\",\"user\":\"root\",\"engine\":\"tez\",\"status\":\"finished\"")
                    .contains("\"task_count\":9", "\"hosts\":[\"localhost\"]");
        }
    }

    @Test
    void countsEndedTasksOfRunningDag(@TempDir Path directory) throws IOException {
        Path log = LOGS.resolve("proto/dag_data/date=2027-01-08/" + PREFIX + "0003_1_1");
        byte[] content = Files.readAllBytes(log);
        Files.write(directory.resolve(log.getFileName()), Arrays.copyOf(content, content.length / 2));
        ReportRun run = runReport("--json", directory);

        assertThat(run.exitCode()).isZero();
        assertThat(run.getOnlyJob().get("status").asText()).isEqualTo("incomplete");
        assertThat(run.getTotal("task_count")).isBetween(1L, 8L);
    }
}
