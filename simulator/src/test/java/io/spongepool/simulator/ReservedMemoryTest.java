package io.spongepool.simulator;

import static io.spongepool.core.common.Durations.MILLISECOND;
import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.common.Durations;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.owner.transfer.BlockedEvictions;
import io.spongepool.core.status.HolderState;
import io.spongepool.core.status.Metric;
import io.spongepool.core.status.Problem;
import io.spongepool.simulator.model.NodeParameters;
import io.spongepool.simulator.model.SimulatedNetwork;
import io.spongepool.simulator.model.SimulatedNode;
import io.spongepool.simulator.model.SimulatedNode.Hardware;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reserved memory at full rates. Lenders have no pool unless a test gives them one. */
class ReservedMemoryTest extends LargeFileTestBase {
    private static final long LINK_RATE = 1190L * MIB;
    private static final Hardware WITH_DISK =
            new Hardware(0, GIB / 4, Long.MAX_VALUE, 500 * GIB, 150L * MIB, 8 * MILLISECOND);
    private static final Hardware DISKLESS = WITH_DISK.withoutDisk();

    private long quotaBytes = Long.MAX_VALUE;
    private long linkRate = LINK_RATE;

    @Test
    void servesDisklessOwnerAtLinkRate() {
        startCluster(10, DISKLESS.withReservedMemory(2 * GIB), 1, DISKLESS);
        long startNanos = queue.getNanos();

        writeFiles(8 * GIB);

        assertThat(queue.getNanos() - startNanos).isLessThan(Durations.getTransferNanos(9 * GIB, LINK_RATE) / 10 * 11);
        assertThat(sumMetric(lenders, Metric.RESERVED_MEMORY_BYTES)).isBetween(8 * GIB, 10 * GIB);
        verifyFiles();
    }

    @Test
    void fillsReservedMemoryBeforePageCache() {
        startCluster(4, new Hardware(GIB, 500 * GIB, 150L * MIB).withReservedMemory(GIB), 1, DISKLESS);

        writeFiles(2 * GIB);
        queue.runFor(60 * SECOND);

        assertThat(lenders)
                .allSatisfy(lender -> assertThat(lender.disk.getUsedBytes()).isZero());
        assertThat(sumMetric(lenders, Metric.RESERVED_MEMORY_BYTES)).isEqualTo(3 * GIB);
        assertThat(sumMetric(lenders, Metric.LENT_BYTES)).isEqualTo(3 * GIB);
        assertThat(sumMetric(lenders, Metric.LEND_LIMIT_BYTES)).isEqualTo(8 * GIB);
    }

    @Test
    void usesDisksWhenChunkFitsOnlyInSumOfBothKindsOfMemory() {
        long memoryBytes = 8L * CHUNK_BYTES + CHUNK_BYTES / 4 * 3;
        startCluster(4, new Hardware(memoryBytes, 500 * GIB, 150L * MIB).withReservedMemory(memoryBytes), 1, DISKLESS);

        writeFiles(GIB / 4);

        verifyFiles();
    }

    @Test
    void refusesAppendsOnlyWhenReservedMemoryIsFull() {
        startCluster(4, DISKLESS.withReservedMemory(GIB), 1, DISKLESS);
        fileBytes = 8 * GIB;

        appendChunks(new SimulatedClient(owners.get(0), 1, failures::add), 0);
        queue.runUntil(() -> !failures.isEmpty(), 100 * SECOND);

        assertThat(failures).extracting(Failure::kind).containsExactly(Failure.Kind.NO_SPACE);
        assertThat(sumMetric(lenders, Metric.RESERVED_MEMORY_BYTES)).isGreaterThan(4 * GIB - GIB / 8);
    }

    @Test
    void exceedsMemoryQuotaIfNoDiskHasRoom() {
        quotaBytes = 64 * MIB;
        startCluster(4, DISKLESS.withReservedMemory(GIB), 1, DISKLESS);

        writeFiles(GIB);

        verifyFiles();
    }

    @Test
    void keepsMemoryQuotaWhileDisksHaveRoom() {
        quotaBytes = 64 * MIB;
        startCluster(4, WITH_DISK.withReservedMemory(GIB), 1, DISKLESS);

        writeFiles(GIB);

        assertThat(sumMetric(lenders, Metric.RESERVED_MEMORY_BYTES)).isBetween(1L, 2 * quotaBytes);
    }

    @Test
    void keepsChunksThroughRestartOfAllLenders() {
        startCluster(4, DISKLESS.withReservedMemory(GIB), 1, DISKLESS);
        writeFiles(GIB);

        restartLenders(GIB);

        verifyFiles();
        assertThat(sumMetric(owners, Metric.REBUILT_BYTES_TOTAL)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, GIB / 4})
    void movesChunksAboveLoweredSetting(long reservedBytes) {
        startCluster(4, WITH_DISK.withReservedMemory(GIB), 1, DISKLESS);
        writeFiles(2 * GIB);

        restartLenders(reservedBytes);
        queue.runFor(20 * SECOND);

        assertThat(lenders)
                .allSatisfy(lender -> assertThat(lender.getLentBytes()).isBetween(reservedBytes / 2, reservedBytes));
        verifyFiles();
        assertThat(sumMetric(owners, Metric.REPAIRED_CHUNKS_TOTAL)).isZero();
    }

    @Test
    void repairsChunksOfLostLenderWithoutDisks() {
        startCluster(5, DISKLESS.withReservedMemory(GIB), 1, DISKLESS);
        writeFiles(GIB);

        lenders.get(1).kill();
        queue.runFor(30 * SECOND);
        lenders.get(2).kill();

        verifyFiles();
    }

    /** The second file could fill the cluster before the repair starts. */
    @Test
    void withholdsReservedMemoryForRepair() {
        startCluster(5, DISKLESS.withReservedMemory(GIB), 1, DISKLESS);
        writeFiles(GIB);
        lenders.get(1).kill();
        queue.runUntil(() -> sumMetric(owners, Metric.DEGRADED_STRIPES) > 0, 20 * SECOND);
        queue.runFor(SECOND);
        long degradedCount = sumMetric(owners, Metric.DEGRADED_STRIPES);
        fileBytes = 8 * GIB;

        appendChunks(new SimulatedClient(owners.get(0), 2, failures::add), 0);
        queue.runUntil(() -> !failures.isEmpty(), 100 * SECOND);

        assertThat(failures).extracting(Failure::kind).containsExactly(Failure.Kind.NO_SPACE);
        // The owner's requests are estimates, as they are for disk space.
        assertThat(sumMetric(owners, Metric.DEGRADED_STRIPES)).isLessThan(degradedCount / 10);
    }

    /** The lender's own disk would need 270 s. */
    @Test
    void movesLargeReclaimToOtherLenders() {
        startCluster(4, WITH_DISK.withReservedMemory(60 * GIB), 4, DISKLESS);
        writeFiles(26 * GIB);
        assertThat(lenders.get(0).getLentBytes()).isGreaterThan(36 * GIB);

        assertThat(measureReclaimSeconds(lenders.subList(0, 1))).isLessThan(60);
    }

    @ParameterizedTest(name = "disks on lenders: {0}, on owners: {1}")
    @CsvSource({"true, true, 25", "true, false, 50", "false, true, 50"})
    void reclaimsOnAllLendersAtOnce(boolean lenderDisks, boolean ownerDisks, int maxSeconds) {
        startCluster(
                4,
                (lenderDisks ? WITH_DISK : DISKLESS).withReservedMemory(8 * GIB),
                4,
                ownerDisks ? WITH_DISK : DISKLESS);
        writeFiles(4 * GIB);
        assertThat(sumMetric(lenders, Metric.RESERVED_MEMORY_BYTES)).isGreaterThan(20 * GIB);

        assertThat(measureReclaimSeconds(lenders)).isLessThan(maxSeconds);
        verifyFiles();
    }

    /** The owners' disks are slower than the link, so the lenders fill. */
    @Test
    void lendsOnlyWhatTheLinkCanReclaimInTime() {
        linkRate = 100 * MIB;
        startCluster(3, DISKLESS.withReservedMemory(16 * GIB), 4, new Hardware(0, 500 * GIB, 40 * MIB));
        fileBytes = 16 * GIB;
        owners.forEach(owner -> appendChunks(new SimulatedClient(owner, owners.indexOf(owner), failures::add), 0));
        queue.runFor(600 * SECOND);

        assertThat(lenders.get(0).getLentBytes()).isBetween(9_500L * MIB, 10_000L * MIB);
        assertThat(listProblemTitles(lenders.get(0))).containsExactly("Reserved memory missing");
        assertThat(measureReclaimSeconds(lenders.subList(0, 1))).isLessThan(120);
    }

    @Test
    void reportsReclaimWithoutDestinationAndDropsNothing() {
        startCluster(4, DISKLESS.withReservedMemory(GIB), 1, DISKLESS);
        writeFiles(GIB);

        lenders.forEach(lender -> setLendLimit(lender, 0));
        queue.runFor(20 * SECOND);

        assertThat(lenders)
                .allSatisfy(lender -> assertThat(listProblemTitles(lender)).containsExactly(Problem.RECLAIM_BLOCKED));
        assertThat(listProblemTitles(owners.get(0))).contains(BlockedEvictions.PROBLEM_TITLE);
        queue.runFor(120 * SECOND);
        assertThat(listProblemTitles(lenders.get(0))).contains(Problem.RECLAIM_OVERDUE);
        verifyFiles();

        lenders.subList(1, 4).forEach(lender -> setLendLimit(lender, GIB));
        queue.runFor(5 * SECOND);

        assertThat(lenders.get(0).getLentBytes()).isZero();
        assertThat(listProblemTitles(lenders.get(0))).isEmpty();
        verifyFiles();
    }

    @Test
    void reportsBlockedReclaimWhileTasksDeleteSomeChunks() {
        startCluster(4, DISKLESS.withReservedMemory(GIB), 1, DISKLESS);
        SimulatedClient client = new SimulatedClient(owners.get(0), 1, failures::add);
        writeFiles(GIB);
        for (int fileId = 0; fileId < 30; fileId++) {
            client.append(fileId, 0, CHUNK_BYTES, true, Callback.of(end -> {}, failures::add));
            queue.runFor(SECOND);
        }
        lenders.forEach(lender -> setLendLimit(lender, 0));
        queue.runFor(8 * SECOND);

        for (int fileId = 0; fileId < 30; fileId++) {
            client.delete(fileId);
            queue.runFor(4 * SECOND);

            assertThat(lenders).allMatch(lender -> listProblemTitles(lender).contains(Problem.RECLAIM_BLOCKED));
        }
    }

    /** The stripes are on the disks of racks r1 and r2. When r2 fails, r1 has a second disk, and r3 only reserved memory. */
    @Test
    void repairsIntoReservedMemoryAboveQuotaInsteadOfSharingRack() {
        quotaBytes = 0;
        startNodes(
                List.of(WITH_DISK, WITH_DISK, WITH_DISK, DISKLESS.withReservedMemory(GIB), DISKLESS),
                List.of("r1", "r1", "r2", "r3", "r0"),
                4);
        writeFiles(64 * MIB);
        assertThat(lenders.get(3).getLentBytes()).isZero();

        lenders.get(2).kill();

        assertThat(queue.runUntil(() -> owners.get(0).log.countRackSharingStripes() > 0, 60 * SECOND))
                .isFalse();
        assertThat(sumMetric(owners, Metric.DEGRADED_STRIPES)).isZero();
        assertThat(lenders.get(3).getLentBytes()).isPositive();
    }

    @Test
    void drainsToOtherLendersWithoutWritingToDisk() {
        startCluster(4, WITH_DISK.withReservedMemory(4 * GIB), 1, DISKLESS);
        writeFiles(4 * GIB);

        lenders.get(1).execute(core -> core.getAdminService().drain());
        queue.runFor(5 * SECOND);

        assertThat(lenders.get(1).getStatus().summary().state()).isEqualTo(HolderState.DRAINED);
        assertThat(sumMetric(lenders, Metric.RESERVED_MEMORY_BYTES)).isEqualTo(6 * GIB);
        assertThat(sumMetric(lenders, Metric.EVICTED_BYTES_TOTAL)).isZero();
        verifyFiles();
    }

    @ParameterizedTest(name = "{0} lenders, {1} other nodes")
    @CsvSource({"2, 1, true", "3, 0, true", "2, 0, false", "1, 3, false"})
    void isHealthyOnlyIfSomeNodeHasTwoLenders(int lenderCount, int ownerCount, boolean healthy) {
        startCluster(lenderCount, DISKLESS.withReservedMemory(GIB), ownerCount, DISKLESS);
        List<String> obstacles = new ArrayList<>();

        for (int second = 0; second < 50; second++) {
            lenders.get(0).execute(core -> {
                obstacles.clear();
                obstacles.addAll(core.getAdminService()
                        .getCluster()
                        .advanceHealthCheck("test")
                        .obstacles());
            });
            queue.runFor(SECOND);
        }

        assertThat(obstacles).hasSize(healthy ? 0 : 1).allMatch(obstacle -> obstacle.contains("refuses all writes"));
    }

    private void startCluster(int lenderCount, Hardware lenderHardware, int ownerCount, Hardware ownerHardware) {
        List<Hardware> hardware = new ArrayList<>(Collections.nCopies(lenderCount, lenderHardware));
        hardware.addAll(Collections.nCopies(ownerCount, ownerHardware));
        startNodes(hardware, Collections.nCopies(hardware.size(), "r0"), lenderCount);
    }

    private void startNodes(List<Hardware> hardware, List<String> racks, int lenderCount) {
        SimulatedNetwork network = new SimulatedNetwork(queue);
        NodeParameters settings = new NodeParameters(
                List.of("n0"), CHUNK_BYTES, 8, 32, 48, false, Duration.ofSeconds(1), quotaBytes, linkRate);
        for (int index = 0; index < hardware.size(); index++) {
            NodeInfo info = new NodeInfo("n" + index, "m" + index, racks.get(index));
            (index < lenderCount ? lenders : owners)
                    .add(new SimulatedNode(queue, network, info, settings, hardware.get(index)));
        }
        lenders.forEach(SimulatedNode::start);
        owners.forEach(SimulatedNode::start);
        queue.runFor(5 * SECOND);
    }

    private void restartLenders(long reservedBytes) {
        lenders.forEach(SimulatedNode::kill);
        queue.runFor(SECOND);
        for (SimulatedNode lender : lenders) {
            lender.reservedBytes = reservedBytes;
            lender.start();
        }
        queue.runFor(5 * SECOND);
    }

    /** Each owner writes one file of {@code bytes}, and empties its staging. */
    private void writeFiles(long bytes) {
        fileBytes = bytes;
        owners.forEach(owner -> clients.add(new SimulatedClient(owner, clients.size(), failures::add)));
        clients.forEach(client -> appendChunks(client, 0));
        waitForClients();
        while (sumMetric(owners, Metric.STAGING_BYTES) > 0) {
            queue.runFor(10 * MILLISECOND);
        }
    }

    private void verifyFiles() {
        clients.forEach(client -> readChunks(client, 0));
        waitForClients();
    }

    private long measureReclaimSeconds(List<SimulatedNode> nodes) {
        long startNanos = queue.getNanos();
        nodes.forEach(node -> setLendLimit(node, 0));
        queue.runUntil(() -> nodes.stream().allMatch(node -> node.getLentBytes() == 0), 1000 * SECOND);
        return (queue.getNanos() - startNanos) / SECOND;
    }

    private static void setLendLimit(SimulatedNode node, long bytes) {
        node.execute(core -> {
            node.lendLimitBytes = bytes;
            core.getAdminService().setLendLimit(bytes);
        });
    }

    private static List<String> listProblemTitles(SimulatedNode node) {
        return node.getStatus().summary().inferDetails().problems().stream()
                .map(Problem::title)
                .toList();
    }
}
