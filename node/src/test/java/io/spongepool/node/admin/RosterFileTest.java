package io.spongepool.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.Roster;
import io.spongepool.core.message.SilentMember;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RosterFileTest {
    private static final NodeInfo NODE = new NodeInfo("worker1:7420", "worker1", "/rack é");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "[]", "{\"formatVersion\":1}", "{\"formatVersion\":1,\"members\":[{}]}"})
    void survivesMissingDirectoryAndCorruptCopy(String corruptText) throws IOException {
        Path missing = directory.resolve("missing");
        Path corrupt = Files.createDirectory(directory.resolve("corrupt"));
        RosterFile file = new RosterFile(List.of(missing, corrupt, directory), unused -> true);
        Roster roster = new Roster(7, List.of(new SilentMember(NODE, 0, false)));
        file.writeRoster(roster);
        await().until(() -> Files.exists(corrupt.resolve("members")) && Files.exists(directory.resolve("members")));
        Files.writeString(corrupt.resolve("members"), corruptText);

        await().untilAsserted(() -> assertThat(file.readRoster()).isEqualTo(roster));
        assertThat(missing).doesNotExist();
    }

    @Test
    void writesNothingBelowMissingMount() throws IOException {
        Path mountPoint = Files.createDirectory(directory.resolve("data"));
        Semaphore checks = new Semaphore(0);
        RosterFile file = new RosterFile(List.of(mountPoint), path -> {
            checks.release();
            return !path.equals(mountPoint);
        });

        // The second check follows the end of the first write.
        for (int index = 0; index < 2; index++) {
            file.writeRoster(new Roster(7, List.of()));
            await().until(checks::tryAcquire);
        }

        assertThat(mountPoint).isEmptyDirectory();
    }

    @Test
    void readsStoredSessionsAndIgnoresIncompleteOnes() throws IOException {
        Files.writeString(directory.resolve("members"), """
                {"formatVersion":1,"members":[{"address":"a","machineId":"m","rack":"r","sessions":[{},
                {"id":{"high":1,"low":2},"taskName":"t","userId":3,"processId":4,"fileCount":5,"writtenBytes":{},
                "storedBytes":{"localMemory":6,"remoteMemory":7,"localDisk":8,"remoteDisk":9}}]}]}
                """);

        assertThat(new RosterFile(List.of(directory), unused -> true)
                        .readRoster()
                        .members()
                        .get(0)
                        .largestSessions())
                .containsExactly(new SessionStatus(
                        new SessionId(1, 2), "t", 3, 4, 5, TierBytes.ZERO, new TierBytes(6, 7, 8, 9)));
    }

    @Test
    void readsFormatOneAndCountsDowntimeAsSilence() throws IOException {
        Files.writeString(directory.resolve("members"), """
                {"formatVersion":1,"writeMillis":2000,"historyMillis":7,"members":[
                {"address":"worker1:7420","machineId":"worker1","rack":"/rack é","lastReportMillis":1000,"idle":true}]}
                """);
        long minSilenceMillis = System.currentTimeMillis() - 1000;
        assertThat(new RosterFile(List.of(directory), unused -> true)
                        .readRoster()
                        .members())
                .singleElement()
                .matches(member ->
                        member.node().equals(NODE) && member.idle() && member.silenceMillis() >= minSilenceMillis);
    }
}
