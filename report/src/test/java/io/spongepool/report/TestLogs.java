package io.spongepool.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The logs that src/test/logs/README.md describes. */
final class TestLogs {
    static final Path ROOT = Path.of(System.getProperty("spongepool.home", "."), "report/src/test/logs")
            .normalize();
    static final Path SPARK = ROOT.resolve("spark");

    /** Uncompressed. The task that spills fails once, so it spills twice. */
    static final Path SPARK_PLAIN = SPARK.resolve("local-1799418498651");

    /** Two files, each with one sort. */
    static final Path SPARK_ROLLED = SPARK.resolve("eventlog_v2_local-1799418535330");

    static final long SPARK_SORT_BYTES = 52_705_958;

    private TestLogs() {}

    static Path findJobHistory(String jobName) throws IOException {
        String infix = "-root-" + jobName.replace("-", "%2D") + "-";
        try (Stream<Path> files = Files.list(ROOT.resolve("mapreduce"))) {
            return files.filter(file -> file.getFileName().toString().contains(infix))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
