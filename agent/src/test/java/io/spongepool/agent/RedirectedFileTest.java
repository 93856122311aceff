package io.spongepool.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.node.cluster.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RedirectedFileTest {
    private static final byte[] PAYLOAD = Payloads.generatePayload(1);

    private LocalCluster cluster;

    @TempDir
    private Path directory;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = LocalCluster.builder(directory.resolve("cluster"))
                .nodeCount(1)
                .memoryBytes(16L << 20)
                .diskBytes(16L << 20)
                .setting("staging.size", "16m")
                .start();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void readsFromStartAfterEarlierStreamWasClosedMidFile() throws IOException {
        try (SpillStore store = createStore()) {
            File file = store.createFile(getLocalFile()).orElseThrow();
            writePayloads(file, 1);
            try (FileInputStream input = StreamHooks.openInputStream(file)) {
                input.getChannel().position(100);
                assertThat(input.readNBytes(10)).isEqualTo(Arrays.copyOfRange(PAYLOAD, 100, 110));
            }
            try (FileInputStream input = StreamHooks.openInputStream(file)) {
                ByteArrayOutputStream copy = new ByteArrayOutputStream();
                assertThat(input.transferTo(copy)).isEqualTo(PAYLOAD.length);
                assertThat(copy.toByteArray()).isEqualTo(PAYLOAD);
                assertThat(input.read()).isEqualTo(-1);
            }
        }
    }

    @Test
    void rejectsReadOfIncompleteFileAndSwitchesToLocalDisk() {
        try (SpillStore store = createStore()) {
            File file = store.createFile(getLocalFile()).orElseThrow();

            assertThatThrownBy(() -> writePayloads(file, 200_000)).hasMessageContaining("CapacityExceededException");
            assertThatThrownBy(() -> StreamHooks.openInputStream(file))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("Spongepool could not write spill file");
            assertThat(file.exists()).isFalse();
            assertThat(store.createFile(getLocalFile())).isEmpty();
        }
    }

    private SpillStore createStore() {
        return new SpillStore(cluster.getNode(0).getSocket().toString(), "test task", ReadFailureType.IO_EXCEPTION);
    }

    private File getLocalFile() {
        return directory.resolve("spill").toFile();
    }

    private static void writePayloads(File file, int payloadCount) throws IOException {
        try (OutputStream output = StreamHooks.openOutputStream(file)) {
            for (int index = 0; index < payloadCount; index++) {
                output.write(PAYLOAD);
            }
        }
    }
}
