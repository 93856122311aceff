package io.spongepool.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.adapter.SpillStore;
import io.spongepool.agent.Payloads;
import io.spongepool.agent.ReadFailureType;
import io.spongepool.agent.RedirectedFile;
import io.spongepool.agent.StreamHooks;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class Spark4Test extends AbstractSparkTest {
    Spark4Test() {
        super("target/classpath", "2.13");
    }

    /** Calls the hook directly: a job cannot force a spill after its last record. */
    @Test
    void copiesSingleSpillToMapOutput() throws IOException {
        Path mapOutput = createJobDirectory().resolve("map-output");
        byte[] payload = Payloads.generatePayload(1);
        try (SpillStore store = new SpillStore(getOwner().getSocket().toString(), "map task", 0)) {
            File spill = RedirectedFile.tryCreate(
                            store, mapOutput.resolveSibling("spill").toFile(), ReadFailureType.IO_EXCEPTION)
                    .orElseThrow();
            try (OutputStream output = StreamHooks.openOutputStream(spill)) {
                output.write(payload);
            }
            SparkHooks.transferSingleSpill(
                    (file, lengths, checksums) -> Files.move(file.toPath(), mapOutput),
                    spill,
                    new long[] {payload.length},
                    new long[0]);
            assertThat(spill.exists()).isFalse();
        }
        assertThat(mapOutput).hasBinaryContent(payload);
    }
}
