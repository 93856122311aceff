package io.spongepool.demo.retail;

import io.spongepool.adapter.SpillCounter;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Properties;

/** The result file of a successful {@link RetailJob}: its counters by name, run time and output digest. */
public final class JobResult {
    static final String ELAPSED_NANOS = "elapsed.nanos";
    static final String OUTPUT_DIGEST = "output.sha256";

    private final Properties values = new Properties();

    public JobResult(Path resultFile) throws IOException {
        try (Reader reader = Files.newBufferedReader(resultFile)) {
            values.load(reader);
        }
    }

    public long getCounter(Enum<?> counter) {
        return Long.parseLong(values.getProperty(counter.name(), "0"));
    }

    public long getCounter(SpillCounter counter) {
        return Long.parseLong(values.getProperty(counter.getFileSystemName(), "0"));
    }

    /** Returns the time from submission to completion. */
    public double getElapsedSeconds() {
        return Long.parseLong(getValue(ELAPSED_NANOS)) / 1e9;
    }

    public String getOutputDigest() {
        return getValue(OUTPUT_DIGEST);
    }

    private String getValue(String key) {
        return Objects.requireNonNull(values.getProperty(key), key);
    }
}
