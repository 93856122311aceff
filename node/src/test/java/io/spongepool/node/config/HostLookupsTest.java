package io.spongepool.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.node.config.HostLookups.Query;
import io.spongepool.node.config.HostLookups.Service;
import io.spongepool.node.storage.DirectoryLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostLookupsTest {
    private static final Query FAILING_QUERY = () -> {
        throw new ConfigException("no such user");
    };

    @TempDir
    Path directory;

    @Test
    void failureStopsFirstStart() {
        assertThatThrownBy(() -> createLookups().runRequiredQuery(Service.USER, "yarn", FAILING_QUERY))
                .hasMessage("no such user");
    }

    @Test
    void failureStopsRestartWithNewSetting() throws IOException {
        runFirstStart();
        assertThatThrownBy(() -> createLookups().runRequiredQuery(Service.USER, "yran", FAILING_QUERY))
                .hasMessage("no such user");
    }

    @Test
    void restartsUsePreviousResultUntilQuerySucceeds() throws IOException {
        runFirstStart();
        for (int count = 0; count < 2; count++) {
            HostLookups lookups = createLookups();
            assertThat(lookups.runRequiredQuery(Service.USER, "yarn", FAILING_QUERY))
                    .contains("100");
            assertThat(lookups.findPreviousRack()).contains("/rack");
            finishStart(lookups);
        }
        assertThat(createLookups().runRequiredQuery(Service.USER, "yarn", () -> "200"))
                .contains("200");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void restartDoesNotWaitForBlockedQuery() throws IOException {
        runFirstStart();
        CompletableFuture<String> answer = new CompletableFuture<>();
        assertThat(createLookups().runRequiredQuery(Service.USER, "yarn", answer::join))
                .contains("100");
        answer.complete("200");
    }

    /** The file is missing after an upgrade, and a failed write can leave none. */
    @ParameterizedTest
    @ValueSource(strings = {"", "{", "{\"formatVersion\":2,\"entries\":{}}"})
    void restartsWithoutUsableFile(String content) throws IOException {
        runFirstStart();
        Files.delete(directory.resolve("lookups"));
        if (!content.isEmpty()) {
            Files.writeString(directory.resolve("lookups"), content);
        }
        for (int count = 0; count < 2; count++) {
            HostLookups lookups = createLookups();
            assertThat(lookups.runRequiredQuery(Service.USER, "yarn", FAILING_QUERY))
                    .isEmpty();
            finishStart(lookups);
        }
    }

    @Test
    void distrustsFileThatIsOlderThanPreviousProcess() throws IOException {
        runFirstStart();
        Files.setLastModifiedTime(directory.resolve("lookups"), FileTime.fromMillis(1000));
        HostLookups lookups = createLookups();
        assertThat(lookups.findPreviousRack()).isEmpty();
        assertThat(lookups.runRequiredQuery(Service.USER, "hdfs", FAILING_QUERY))
                .isEmpty();
    }

    @Test
    void startsAlthoughFileIsUnwritable() throws IOException {
        Files.createDirectories(directory.resolve("lookups.tmp/child"));
        runFirstStart();
        assertThat(createLookups().runRequiredQuery(Service.USER, "yarn", FAILING_QUERY))
                .isEmpty();
    }

    private void runFirstStart() throws IOException {
        HostLookups lookups = createLookups();
        assertThat(lookups.runRequiredQuery(Service.USER, "yarn", () -> "100")).contains("100");
        finishStart(lookups);
    }

    private void finishStart(HostLookups lookups) throws IOException {
        try (DirectoryLock lock = new DirectoryLock(directory)) {
            lock.ensureLocked();
            lookups.storeResults("/rack");
        }
    }

    private HostLookups createLookups() {
        return new HostLookups(directory, true);
    }
}
