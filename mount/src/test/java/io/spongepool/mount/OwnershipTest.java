package io.spongepool.mount;

import static io.spongepool.mount.TestMount.MIB;
import static io.spongepool.mount.TestMount.awaitCondition;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.spongepool.client.AdminClient;
import io.spongepool.node.admin.StatusReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OwnershipTest {
    private static final int FIRST_USER_ID = 61_001;
    private static final int SECOND_USER_ID = 61_002;

    private @TempDir Path directory;

    @Test
    void usersHaveTheirOwnFilesAndQuotas() throws IOException {
        try (TestMount mount = new TestMount(directory, cluster -> cluster.setting("quota.user-total", "32m"))) {
            mount.runScript(FIRST_USER_ID, "umask 0; generate 1 80 > first; sync first");
            mount.runScript(SECOND_USER_ID, "generate 2 24 > second; sync second");

            assertThatThrownBy(() -> mount.runScript(SECOND_USER_ID, "cat first"))
                    .hasMessageContaining("Permission denied");
            assertThatThrownBy(() -> mount.runScript(SECOND_USER_ID, "rm -f first"))
                    .hasMessageContaining("not permitted");
            assertThat(StatusReport.fromJson(mount.node.getStatusJson()).sessions())
                    .extracting(
                            session -> (int) session.userId(),
                            session -> (session.storedBytes().getTotal() + 2 * MIB) / (4 * MIB) * 4)
                    .containsExactlyInAnyOrder(tuple(FIRST_USER_ID, 32L), tuple(SECOND_USER_ID, 24L));
            assertThat(mount.readLog()).containsOnlyOnce("writes to local disk: the node refused");
            mount.runScript(FIRST_USER_ID, "verify 1 80 first");
            mount.runScript(SECOND_USER_ID, "verify 2 24 second");
        }
    }

    @Test
    void filesBelongToTenantOfTheirCreator() throws IOException {
        try (TestMount mount =
                        new TestMount(directory, cluster -> cluster.setting("tenants.total-limits", "team:a=32m"));
                AdminClient admin = AdminClient.open(mount.node.getSocket())) {
            Process job = mount.startJob(
                    FIRST_USER_ID, "read -r; generate 1 80 > first; sync first; verify 1 80 first; echo done; read -r");
            admin.assignTenant("team:a", (int) job.pid());
            job.getOutputStream().write('\n');
            job.getOutputStream().flush();
            assertThat(job.inputReader(UTF_8).readLine()).isEqualTo("done");
            mount.runScript(FIRST_USER_ID, "generate 2 40 > second; sync second");

            assertThat(StatusReport.fromJson(mount.node.getStatusJson()).sessions())
                    .extracting(
                            session -> session.tenant(),
                            session -> (session.storedBytes().getTotal() + 2 * MIB) / (4 * MIB) * 4)
                    .containsExactlyInAnyOrder(tuple("team:a", 32L), tuple("user:" + FIRST_USER_ID, 40L));
        }
    }

    @Test
    void filesLastAsLongAsTheirJob() throws IOException {
        try (TestMount mount = new TestMount(directory, cluster -> cluster)) {
            // The process that writes each of these files ends before the killed job does.
            startJob(mount, "generate 1 8 | dd of=left status=none");
            startJob(mount, """
                    /usr/bin/python3 -c 'import os
                    if os.fork() == 0: os.setsid(); open("forked", "w").write("worker")
                    else: os.wait()'""");
            Process firstJob = startJob(mount, "generate 2 8 > adopted; generate 3 8 > open");
            startJob(mount, "cat adopted > /dev/null");
            Process reader = mount.startJob(0, "exec 3< open; echo ready; read -r; verify 3 8 /dev/fd/3");
            assertThat(reader.inputReader(UTF_8).readLine()).isEqualTo("ready");
            TestMount.killProcessTree(firstJob);
            Process killedJob = startJob(mount, """
                    mkdir nested; generate 4 40 > nested/closed; ln nested/closed linked; ln -s linked symbolic
                    exec 3> unlinked 4> written; rm unlinked; generate 5 8 >&3; generate 6 8 >&4""");
            assertThat(mount.getUsedBytes()).isGreaterThan(80 * MIB);

            TestMount.killProcessTree(killedJob);

            await().atMost(Duration.ofSeconds(60))
                    .until(() -> mount.getUsedBytes() < 25 * MIB && mount.getPoolBytes() < 25 * MIB);
            assertThat(mount.directory.toFile().list())
                    .containsExactlyInAnyOrder("left", "forked", "adopted", "open", "nested");
            assertThat(mount.directory.resolve("nested/closed")).doesNotExist();
            assertThat(mount.runScript(FIRST_USER_ID, "verify 1 8 left; verify 2 8 adopted; cat forked"))
                    .isEqualTo("worker");
            reader.getOutputStream().write('\n');
            reader.getOutputStream().close();
            assertThat(reader.onExit().join().exitValue()).isZero();
            awaitCondition().until(() -> Files.notExists(mount.directory.resolve("open")));
        }
    }

    /** Returns once {@code script} has run. The job then stays alive. */
    private static Process startJob(TestMount mount, String script) throws IOException {
        Process job = mount.startJob(FIRST_USER_ID, script + "\necho ready; sleep 600");
        assertThat(job.inputReader(UTF_8).readLine()).isEqualTo("ready");
        return job;
    }
}
