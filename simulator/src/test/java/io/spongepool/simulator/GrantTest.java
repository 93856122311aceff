package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.GrantService;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.status.Metric;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.SessionId;
import io.spongepool.simulator.model.EventQueue;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests grants from one node with a pool of 64 MiB, whose disks together have 4 GiB and write 16 MiB/s. */
class GrantTest {
    private static final int MEBIBYTE = 1 << 20;
    private static final long POOL_BYTES = 64 * MEBIBYTE;
    private static final long DISK_BYTES = 4096L * MEBIBYTE;
    private static final long QUOTA_BYTES = 64 * MEBIBYTE;

    private record Settings(long linkMebibytesPerSecond, int directoryCount, String condition) implements CoreSettings {
        @Override
        public List<String> getSeeds() {
            return List.of("owner");
        }

        @Override
        public long getLinkBytesPerSecond() {
            return linkMebibytesPerSecond * MEBIBYTE;
        }

        @Override
        public int getChunkBytes() {
            return condition.equals("short-chunks") ? 4096 : MEBIBYTE;
        }

        @Override
        public int getDirectoryCount() {
            return directoryCount;
        }

        @Override
        public boolean isTierOrderStrict() {
            return condition.equals("strict");
        }

        @Override
        public long getUserTotalQuotaBytes() {
            return condition.equals("user-quota") ? QUOTA_BYTES : Long.MAX_VALUE;
        }

        @Override
        public long getMaxPoolBytes() {
            return condition.equals("capped") ? POOL_BYTES : Long.MAX_VALUE;
        }
    }

    private final EventQueue queue = new EventQueue(1);

    @Test
    void keepsSmallSpillsBelowConfiguredCap() {
        SimulatedNode node = startNode(new Settings(128, 1, "capped"));
        List<Long> withdrawalNanos = new ArrayList<>();
        node.execute(core -> {
            core.getGrantService().setTicketBytes(MEBIBYTE, 0);
            core.getGrantService().setOfferShortageListener(() -> withdrawalNanos.add(queue.getNanos()));
        });
        assertThat(requestInitialGrant(node)).isEqualTo(POOL_BYTES / 8);
        assertThat(withdrawalNanos).isEmpty();

        writeFile(new SimulatedClient(node, 1, GrantTest::rejectFailure), 0, 2 * POOL_BYTES);
        assertThat(withdrawalNanos).isNotEmpty();
        SimulatedClient smallClient = new SimulatedClient(node, 2, GrantTest::rejectFailure);
        assertThat(requestGrant(smallClient, MEBIBYTE, 0)).isZero();

        smallClient.append(0, 0, MEBIBYTE, true, ignoreGrant());
        assertThat(queue.runUntil(() -> node.getStatus().get(Metric.LOCAL_MEMORY_BYTES) > POOL_BYTES, SECOND))
                .isFalse();
    }

    @Test
    void stopsEnlargingGrantOfSessionWithChunksOnLocalDisk() {
        SimulatedNode node = startNode(new Settings(128, 1, "-"));
        SimulatedClient spillingClient = new SimulatedClient(node, 1, GrantTest::rejectFailure);
        SimulatedClient otherClient = new SimulatedClient(node, 2, GrantTest::rejectFailure);
        // The second file overflows to the disk, and the deletion of the first then frees the pool.
        writeFile(spillingClient, 0, POOL_BYTES);
        writeFile(spillingClient, 1, 8 * MEBIBYTE);
        spillingClient.delete(0);
        queue.runFor(10 * SECOND);
        assertThat(node.getStatus().get(Metric.LOCAL_MEMORY_BYTES)).isLessThan(POOL_BYTES / 4);
        long initialBytes = requestInitialGrant(node);
        long requestedBytes = initialBytes + 8 * MEBIBYTE;

        assertThat(requestGrant(spillingClient, requestedBytes, 0)).isEqualTo(initialBytes);
        assertThat(requestGrant(otherClient, requestedBytes, 0)).isEqualTo(requestedBytes);

        otherClient.exit(true);
        spillingClient.delete(1);
        assertThat(requestGrant(spillingClient, requestedBytes, 0)).isEqualTo(requestedBytes);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        the link is faster than the disk            | 32 | 1 | 0    | short-chunks | false | 192
        the link adds much to the disk              | 12 | 1 | 0    | -            | false | 256
        but filling it takes several cores          | 12 | 1 | 0    | short-chunks | true  | 0
        the same with a short announced spill       | 12 | 1 | 256  | short-chunks | true  | 0
        a long spill repays that CPU time           | 12 | 1 | 1024 | short-chunks | false | 0
        the link adds little, even to a long spill  | 4  | 1 | 1024 | -            | true  | 0
        the link adds much to one of two disks      | 4  | 2 | 0    | -            | false | 256
        it adds little to either                    | 2  | 2 | 0    | -            | true  | 0
        each of two disks is slower than the link   | 12 | 2 | 0    | short-chunks | false | 149
        the strict order puts remote memory first   | 4  | 1 | 0    | strict       | false | 0
        a cap on the pool also limits own files     | 4  | 1 | 0    | capped       | false | 0
        the link is much faster than the disk       | 64 | 1 | 0    | -            | false | 0
        """)
    void grantsBeyondPoolOnlyIfOwnFilesAreFastest(
            String name,
            int linkMebibytesPerSecond,
            int directoryCount,
            long expectedMebibytes,
            String condition,
            boolean expectsDiskSpace,
            long cachedMebibytes) {
        SimulatedNode node = startNode(new Settings(linkMebibytesPerSecond, directoryCount, condition));
        SimulatedClient client = new SimulatedClient(node, 1, GrantTest::rejectFailure);

        long grantedBytes = requestGrant(client, DISK_BYTES, expectedMebibytes * MEBIBYTE);

        if (expectsDiskSpace) {
            assertThat(grantedBytes).isBetween(DISK_BYTES / 3, DISK_BYTES / 2);
        } else if (cachedMebibytes > 0) {
            assertThat(grantedBytes / MEBIBYTE).isEqualTo(cachedMebibytes);
        } else {
            assertThat(grantedBytes).isBetween(POOL_BYTES / 2, POOL_BYTES);
        }
    }

    @ParameterizedTest(name = "link of {0} MiB/s, {1} dirty limits announced")
    @CsvSource({"128, 0, true", "128, 16, true", "128, 17, false", "12, 17, true"})
    void enlargesGrantOfLargeSpillOnlyIfDiskIsFasterThanLink(
            int linkMebibytesPerSecond, int dirtyLimitCount, boolean expectsEnlargement) {
        SimulatedNode node = startNode(new Settings(linkMebibytesPerSecond, 1, "-"));
        long dirtyLimitBytes = 24 * MEBIBYTE;
        node.execute(core -> core.getAdminService().setPoolLimits(POOL_BYTES, dirtyLimitBytes));
        long initialBytes = requestInitialGrant(node);
        long requestedBytes = initialBytes + 4 * MEBIBYTE;

        long grantedBytes = requestGrant(
                new SimulatedClient(node, 1, GrantTest::rejectFailure),
                requestedBytes,
                dirtyLimitCount * dirtyLimitBytes);

        assertThat(grantedBytes).isEqualTo(expectsEnlargement ? requestedBytes : initialBytes);
    }

    @Test
    void grantsPageCacheToSmallSpillBesideLargeOneOnSlowLink() {
        SimulatedNode node = startNode(new Settings(16, 1, "-"));
        node.execute(core -> core.getAdminService().setPoolLimits(0, 12 * MEBIBYTE));
        assertThat(requestGrant(new SimulatedClient(node, 1, GrantTest::rejectFailure), DISK_BYTES, 0))
                .isEqualTo(48 * MEBIBYTE);

        assertThat(requestInitialGrant(node)).isEqualTo(16 * MEBIBYTE);
        assertThat(requestGrant(new SimulatedClient(node, 2, GrantTest::rejectFailure), 32 * MEBIBYTE, 0))
                .isEqualTo(32 * MEBIBYTE);
    }

    @Test
    void keepsInitialGrantWhileOwnFilesExceedPool() {
        SimulatedNode node = startNode(new Settings(4, 1, "-"));
        long initialBytes = requestInitialGrant(node);

        requestGrant(new SimulatedClient(node, 1, GrantTest::rejectFailure), 8 * POOL_BYTES, 0);

        assertThat(requestInitialGrant(node)).isEqualTo(initialBytes);
    }

    @ParameterizedTest(name = "the other task {0}")
    @CsvSource({"reports every second, true", "is paused, false"})
    void reclaimsUnusedGrantBeforeRefusingAppend(String name, boolean reports) {
        SimulatedNode node = startNode(new Settings(4, 1, "-"));
        SimulatedClient grantedClient = new SimulatedClient(node, 1, GrantTest::rejectFailure);
        SimulatedClient writer = new SimulatedClient(node, 2, GrantTest::rejectFailure);
        long grantedBytes = DISK_BYTES / 4;
        assertThat(requestGrant(grantedClient, grantedBytes, 0)).isEqualTo(grantedBytes);
        for (int second = 0; reports && second < 1000; second++) {
            queue.schedule(
                    second * SECOND,
                    () -> grantedClient.updateGrant(
                            new GrantRequest(0, 0, 0, 0, grantedBytes, 0),
                            Callback.of(unused -> {}, GrantTest::rejectFailure)));
        }

        List<Failure> failures = new ArrayList<>();
        long offset = 0;
        for (; failures.isEmpty(); offset += MEBIBYTE) {
            writer.append(0, offset, MEBIBYTE, false, Callback.of(unused -> {}, failures::add));
            assertThat(queue.runUntil(() -> !writer.hasPendingRequests(), 10 * SECOND))
                    .isTrue();
        }

        long expectedBytes = reports ? DISK_BYTES : DISK_BYTES - grantedBytes;
        assertThat(offset - node.getStatus().get(Metric.STAGING_BYTES))
                .isBetween(expectedBytes - expectedBytes / 100, expectedBytes + MEBIBYTE);
    }

    @Test
    void reclaimsExpiredGrantExceptForUnreportedBytes() {
        SimulatedNode node = startNode(new Settings(4, 1, "-"));
        SimulatedClient pausedClient = new SimulatedClient(node, 1, GrantTest::rejectFailure);
        long unreportedBytes = 100 * MEBIBYTE;
        pausedClient.updateGrant(new GrantRequest(0, 0, 0, 0, DISK_BYTES / 4, 0), true, ignoreGrant());
        queue.runFor(4 * SECOND);
        measureSessions(node, unreportedBytes);
        assertThat(node.getStatus().get(Metric.LOCAL_MEMORY_BYTES)).isEqualTo(DISK_BYTES / 4);

        queue.runFor(2 * SECOND);
        measureSessions(node, unreportedBytes);

        assertThat(node.getStatus().get(Metric.LOCAL_MEMORY_BYTES)).isEqualTo(unreportedBytes);
        queue.runFor(2 * SECOND);
        assertThat(node.getStatus().get(Metric.DISK_AVAILABLE_BYTES)).isGreaterThan(DISK_BYTES * 9 / 10);
    }

    @Test
    void measuresExpiredSessionAgainWhileTicketsAreClaimed() {
        SimulatedNode node = startNode(new Settings(4, 1, "-"));
        new SimulatedClient(node, 1, GrantTest::rejectFailure)
                .updateGrant(new GrantRequest(0, 0, 0, 0, MEBIBYTE, 0), true, ignoreGrant());
        queue.runFor(6 * SECOND);
        measureSessions(node, 0);

        node.execute(core -> core.getGrantService().setTicketBytes(0, 16 * MEBIBYTE));
        measureSessions(node, 10 * MEBIBYTE);
        node.execute(core -> core.getGrantService().setTicketBytes(0, 0));
        queue.runFor(SECOND);

        assertThat(node.getStatus().get(Metric.LOCAL_MEMORY_BYTES)).isEqualTo(10 * MEBIBYTE);
    }

    @ParameterizedTest(name = "the other tasks {0}")
    @CsvSource({"report every second, true", "are paused, false"})
    void reclaimsUnusedGrantsBeforeRefusingAppendAtQuota(String name, boolean reports) {
        SimulatedNode node = startNode(new Settings(4, 1, "user-quota"));
        for (int processId = 2; processId < 50; processId++) {
            SimulatedClient client = new SimulatedClient(node, processId, GrantTest::rejectFailure);
            for (int second = 0; second < (reports ? 200 : 1); second++) {
                queue.schedule(
                        second * SECOND + processId,
                        () -> client.updateGrant(new GrantRequest(0, 0, 0, 0, QUOTA_BYTES, 0), true, ignoreGrant()));
            }
        }
        for (int second = 0; second < 200; second++) {
            queue.schedule(second * SECOND, () -> node.execute(core -> measureSessions(core.getGrantService(), 0)));
        }
        queue.runFor(SECOND);

        SimulatedClient writer = new SimulatedClient(node, 1, GrantTest::rejectFailure);
        List<Failure> failures = new ArrayList<>();
        long offset = 0;
        for (; failures.isEmpty(); offset += MEBIBYTE) {
            writer.append(0, offset, MEBIBYTE, false, Callback.of(unused -> {}, failures::add));
            assertThat(queue.runUntil(() -> !writer.hasPendingRequests(), 10 * SECOND))
                    .isTrue();
        }

        assertThat(offset - MEBIBYTE).isEqualTo(QUOTA_BYTES);
        assertThat(failures.get(0).message()).contains("quota.user-total");
    }

    @Test
    void keepsChunksOutOfTicketsAndSmallGrantsUntilTheyAreReleased() {
        SimulatedNode node = startNode(new Settings(4, 1, "-"));
        long ticketBytes = DISK_BYTES - 16 * MEBIBYTE;
        node.execute(core -> core.getGrantService().setTicketBytes(0, ticketBytes));
        List<Long> grants = new ArrayList<>();
        for (int processId = 2; processId < 100; processId++) {
            new SimulatedClient(node, processId, GrantTest::rejectFailure)
                    .updateGrant(
                            new GrantRequest(0, 0, 0, 0, MEBIBYTE, 0),
                            true,
                            Callback.of(grants::add, GrantTest::rejectFailure));
        }
        queue.runFor(SECOND);
        long grantedBytes = grants.stream().mapToLong(Long::longValue).sum();
        assertThat(grantedBytes).isBetween(1L * MEBIBYTE, 16L * MEBIBYTE);

        SimulatedClient writer = new SimulatedClient(node, 1, GrantTest::rejectFailure);
        writeFile(writer, 0, 32 * MEBIBYTE);
        assertThat(node.getStatus().get(Metric.STAGING_BYTES)).isGreaterThanOrEqualTo(15 * MEBIBYTE + grantedBytes);

        node.execute(core -> core.getGrantService().setTicketBytes(0, 0));
        queue.runFor(10 * SECOND);
        assertThat(node.getStatus().get(Metric.STAGING_BYTES)).isZero();
    }

    private void measureSessions(SimulatedNode node, long bytes) {
        node.execute(core -> measureSessions(core.getGrantService(), bytes));
        queue.runFor(SECOND / 5);
    }

    private static void measureSessions(GrantService grants, long bytes) {
        for (SessionId id : grants.listUnmeasuredSessionIds()) {
            grants.setMeasuredBytes(id, bytes);
        }
    }

    private static Callback<Long> ignoreGrant() {
        return Callback.of(unused -> {}, GrantTest::rejectFailure);
    }

    private SimulatedNode startNode(Settings settings) {
        SimulatedNode node = new SimulatedNode(
                queue,
                new SimulatedNetwork(queue),
                new NodeInfo("owner", "m0", "r0"),
                settings,
                new Hardware(POOL_BYTES, DISK_BYTES, 16 * MEBIBYTE));
        node.start();
        queue.runFor(5 * SECOND);
        return node;
    }

    private void writeFile(SimulatedClient client, long fileId, long length) {
        for (long offset = 0; offset < length; offset += MEBIBYTE) {
            client.append(
                    fileId,
                    offset,
                    MEBIBYTE,
                    offset + MEBIBYTE == length,
                    Callback.of(unused -> {}, GrantTest::rejectFailure));
            assertThat(queue.runUntil(() -> !client.hasPendingRequests(), 10 * SECOND))
                    .isTrue();
        }
        queue.runFor(10 * SECOND);
    }

    private long requestGrant(SimulatedClient client, long requestedBytes, long expectedBytes) {
        List<Long> replies = new ArrayList<>();
        client.updateGrant(
                new GrantRequest(0, 0, 0, 0, requestedBytes, expectedBytes),
                Callback.of(replies::add, GrantTest::rejectFailure));
        queue.runFor(SECOND);
        return replies.get(0);
    }

    private long requestInitialGrant(SimulatedNode node) {
        List<Long> replies = new ArrayList<>();
        node.execute(core -> replies.add(core.getGrantService().getInitialGrantBytes()));
        queue.runFor(SECOND);
        return replies.get(0);
    }

    private static void rejectFailure(Failure failure) {
        throw new AssertionError(failure.toString());
    }
}
