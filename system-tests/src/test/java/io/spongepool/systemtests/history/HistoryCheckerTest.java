package io.spongepool.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds one defect at a time to a valid history, in which a task on node 0 has written and read a file. */
class HistoryCheckerTest {
    private static final String TASK = "load.0";
    private static final int LENGTH = 100_000;
    private static final long GIB = 1L << 30;
    private static final FileContent CONTENT = new FileContent(TASK, 1);

    private final List<Event> events = new ArrayList<>();
    private long nowMillis;

    @BeforeEach
    void addValidPrefix() {
        addSample(0, Map.of());
        addCall(Operation.CREATE, new Event.Extent(1, 0, 0, 0), Event.Extent.NONE, "");
        addCall(
                Operation.WRITE,
                new Event.Extent(1, 0, LENGTH, CONTENT.computeChecksum(0, LENGTH)),
                Event.Extent.NONE,
                "");
        addRead(LENGTH, CONTENT.computeChecksum(0, LENGTH), "");
    }

    @Test
    void acceptsValidHistory() {
        assertViolations();
    }

    @Test
    void rejectsEmptyHistory() {
        events.clear();
        assertThat(listViolatedRules()).containsExactly(Report.Rule.EVIDENCE);
    }

    @Test
    void rejectsTaskThatNeverEnds() {
        assertThat(listViolatedRules()).containsExactly(Report.Rule.EVIDENCE);
    }

    @ParameterizedTest
    @CsvSource({"load.1, 1, 0", "load.0, 2, 0", "load.0, 1, 1"})
    void rejectsForeignOrShiftedBytes(String taskName, int fileIndex, long offset) {
        addRead(LENGTH, new FileContent(taskName, fileIndex).computeChecksum(offset, LENGTH), "");
        assertViolations(Report.Rule.P2);
    }

    @ParameterizedTest
    @CsvSource({"-1, P1", "1, P2"})
    void rejectsWrongFileLength(int extraBytes, Report.Rule rule) {
        addRead(LENGTH + extraBytes, CONTENT.computeChecksum(0, LENGTH + extraBytes), "");
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({
        "machine-2, false, DataUnavailableException,",
        "machine-1, false, DataUnavailableException, P1",
        "machine-2, true, DataUnavailableException, P1",
        "machine-2, false, IOException: Input/output error, P2",
        "machine-2, false, NullPointerException, P2"
    })
    void permitsDataLossOnlyWhileTwoMachinesAreFaulty(
            String secondMachine, boolean repaired, String error, Report.Rule rule) {
        addFault(Event.Phase.BEGIN, Operation.CRASH, 1, "machine-1");
        if (repaired) {
            addFault(Event.Phase.OK, Operation.CRASH, 1, "machine-1");
        }
        addFault(Event.Phase.BEGIN, Operation.PARTITION, 2, secondMachine);
        nowMillis += 45_000;
        addRead(0, 0, error);
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0, P8", "1, 1, 5,", "1, 2, 0,", "0, 0, 0,", "0, 1, 0,"})
    void rejectsDataLossToOneOtherRackUnlessOwnerReportedIt(
            long firstRack, long secondRack, long rackSharingStripeCount, Report.Rule rule) {
        addSample(0, Map.of("RACK_SHARING_STRIPES", rackSharingStripeCount));
        addSample(1, Map.of(Sample.RACK_HASH, firstRack));
        addSample(2, Map.of(Sample.RACK_HASH, secondRack));
        addFault(Event.Phase.BEGIN, Operation.CRASH, 1, "machine-1");
        addFault(Event.Phase.BEGIN, Operation.CRASH, 2, "machine-2");
        nowMillis += 45_000;
        addRead(0, 0, "DataUnavailableException");
        nowMillis += 1000;
        addSample(1, Map.of(Sample.RACK_HASH, firstRack));
        addSample(2, Map.of(Sample.RACK_HASH, secondRack));
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({
        "CRASH, 29, 0, P1",
        "PAUSE, 29, 0, P1",
        "PARTITION, 29, 0, P1",
        "CRASH, 45, 0,",
        "CRASH, 45, 11, P1",
        "PAUSE, 45, 11, P1",
        "PARTITION, 45, 600,",
        "STORAGE_FAULT, 1, 600,"
    })
    void permitsDataLossAfterTwoFaultsOnlyIfChunksAreGone(
            Operation fault, long faultSeconds, long delaySeconds, Report.Rule rule) {
        IntStream.of(1, 2).forEach(index -> addFault(Event.Phase.BEGIN, fault, index, "machine-" + index));
        nowMillis += faultSeconds * 1000;
        IntStream.of(1, 2).forEach(index -> addFault(Event.Phase.OK, fault, index, "machine-" + index));
        nowMillis += delaySeconds * 1000;
        addRead(0, 0, "DataUnavailableException");
        assertViolations(rule);
    }

    @Test
    void rejectsWrongBytesBeforePermittedError() {
        addFault(Event.Phase.BEGIN, Operation.STORAGE_FAULT, 0, "machine-0");
        addRead(10, CONTENT.computeChecksum(0, 10) ^ 1, "DataUnavailableException");
        assertViolations(Report.Rule.P2);
    }

    @ParameterizedTest
    @CsvSource({"29, NodeUnavailableException, P6", "31, NodeUnavailableException,", "31, DataUnavailableException, P6"
    })
    void rejectsErrorDuringShortOwnerRestart(long outageSeconds, String error, Report.Rule rule) {
        addFault(Event.Phase.BEGIN, Operation.CRASH, 0, "machine-0");
        nowMillis += outageSeconds * 1000;
        addRead(0, 0, error);
        addFault(Event.Phase.OK, Operation.CRASH, 0, "machine-0");
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"true, false, 0,", "false, false, 0, P1", "true, true, 0, P1", "true, false, 2, P1"})
    void permitsErrorsAfterPauseOnlyInSessionThatHasTimedOut(
            boolean timedOut, boolean acknowledged, long callSeconds, Report.Rule rule) {
        addFault(Event.Phase.BEGIN, Operation.PAUSE, 0, "machine-0");
        nowMillis += 60_000;
        if (timedOut) {
            addRead(0, 0, "NodeUnavailableException");
        }
        addFault(Event.Phase.OK, Operation.PAUSE, 0, "machine-0");
        if (acknowledged) {
            addCall(Operation.SYNC, new Event.Extent(1, 0, 0, 0), Event.Extent.NONE, "");
        }
        addEvent(Event.Phase.BEGIN, Operation.CREATE, 0, TASK, new Event.Extent(2, 0, 0, 0), "");
        nowMillis += callSeconds * 1000;
        addEvent(Event.Phase.ERROR, Operation.CREATE, 0, TASK, Event.Extent.NONE, "NodeUnavailableException");
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"false, 0,", "true, 0, P4", "false, 6, P4"})
    void permitsRefusalAfterPartitionOnlyOfEarlierAppend(boolean acknowledged, long delaySeconds, Report.Rule rule) {
        Event.Extent file = new Event.Extent(1, 0, 0, 0);
        addSample(1, Map.of());
        addSample(2, Map.of());
        addFault(Event.Phase.BEGIN, Operation.PARTITION, 0, "machine-0");
        nowMillis += 10_000;
        addFault(Event.Phase.OK, Operation.PARTITION, 0, "machine-0");
        nowMillis += delaySeconds * 1000;
        if (acknowledged) {
            addCall(Operation.SYNC, file, Event.Extent.NONE, "");
        }
        addCall(Operation.SYNC, file, Event.Extent.NONE, "CapacityExceededException: full");
        addRoomSamples(0, 0, 1, 1);
        nowMillis += 10_000;
        assertViolations(rule);
    }

    @Test
    void rejectsCallThatNeverReturns() {
        addEvent(Event.Phase.BEGIN, Operation.SYNC, 0, TASK, Event.Extent.NONE, "");
        nowMillis += 61_000;
        assertViolations(Report.Rule.LIVENESS);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0,", "0, 1, 0,", "1, 0, 0, P4", "0, 1, 1, P4"})
    void rejectsRefusalWhileDisksHaveRoom(long ownerGib, long firstHolderGib, long secondHolderGib, Report.Rule rule) {
        addSample(1, Map.of());
        addSample(2, Map.of());
        nowMillis += 10_000;
        addCall(Operation.SYNC, Event.Extent.NONE, Event.Extent.NONE, "CapacityExceededException: full");
        addRoomSamples(0, ownerGib, firstHolderGib, secondHolderGib);
        nowMillis += 10_000;
        assertViolations(rule);
    }

    /** The task gets the error 29 s later, when there is room again. */
    @ParameterizedTest
    @CsvSource({"0,", "1, P4"})
    void judgesRefusalWhenNodeCountsIt(long ownerGib, Report.Rule rule) {
        nowMillis += 10_000;
        addRoomSamples(0, ownerGib, 0, 0);
        addRoomSamples(1, ownerGib, 0, 0);
        nowMillis += 10_000;
        addRoomSamples(1, 1, 1, 1);
        nowMillis += 19_000;
        addCall(Operation.SYNC, new Event.Extent(1, 0, 0, 0), Event.Extent.NONE, "CapacityExceededException: full");
        addRoomSamples(1, 1, 1, 1);
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"CRASH, 29, P4", "CRASH, 31,", "PARTITION, 29,"})
    void rejectsRefusalWhileHolderWithRoomRestarts(Operation fault, long faultSeconds, Report.Rule rule) {
        addRoomSamples(0, 0, 1, 1);
        addFault(Event.Phase.BEGIN, fault, 1, "machine-1");
        nowMillis += 8000;
        addCall(Operation.SYNC, Event.Extent.NONE, Event.Extent.NONE, "CapacityExceededException: full");
        nowMillis += (faultSeconds - 8) * 1000;
        addFault(Event.Phase.OK, fault, 1, "machine-1");
        addRoomSamples(0, 0, 1, 1);
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"70, 6, false, P3", "70, 4, false,", "8, 60, false,", "70, 60, true,"})
    void rejectsRefillUntilLendingResumes(long cachedMib, long refillSeconds, boolean lending, Report.Rule rule) {
        addLenderSample(4, 4);
        addFault(Event.Phase.BEGIN, Operation.RECLAIM, 0, "machine-0");
        addLenderSample(0, 0);
        if (lending) {
            addFault(Event.Phase.OK, Operation.RECLAIM, 0, "machine-0");
        }
        addSample(0, Map.of(Sample.CACHED_BYTES, cachedMib << 20));
        nowMillis += refillSeconds * 1000;
        addSample(0, Map.of(Sample.CACHED_BYTES, cachedMib << 20));
        assertViolations(rule);
    }

    @Test
    void acceptsReclaimOfPagesThatKernelHasAlreadyDropped() {
        addLenderSample(4, 3);
        addFault(Event.Phase.BEGIN, Operation.RECLAIM, 0, "machine-0");
        addLenderSample(0, 0);
        nowMillis += 121_000;
        assertViolations();
    }

    @ParameterizedTest
    @CsvSource({"3, 100, 0,", "4, 100, 0, P3", "5, 100, 0, P3", "3, 121, 0, P3", "3, 100, 4, P3"})
    void rejectsLateOrIncompleteReclaim(
            long lentGibAfter3Seconds, long finishSeconds, long finalCachedGib, Report.Rule rule) {
        addLenderSample(4, 4);
        addFault(Event.Phase.BEGIN, Operation.RECLAIM, 0, "machine-0");
        nowMillis += 3000;
        addLenderSample(lentGibAfter3Seconds, 4);
        nowMillis += (finishSeconds - 3) * 1000;
        addLenderSample(0, finalCachedGib);
        nowMillis += 30_000;
        assertViolations(rule);
    }

    @Test
    void rejectsReclaimThatLeavesAnonymousMemory() {
        addLenderSample(4, 4);
        addFault(Event.Phase.BEGIN, Operation.RECLAIM, 0, "machine-0");
        addSample(0, Map.of(Sample.ANONYMOUS_BYTES, GIB));
        nowMillis += 121_000;
        assertViolations(Report.Rule.P3);
    }

    @ParameterizedTest
    @CsvSource({"1, 0,", "2, 0, P7", "1, 10, P7"})
    void rejectsNodeExitWithoutRecordedCrash(int crashedNodeIndex, long exitDelaySeconds, Report.Rule rule) {
        addFault(Event.Phase.BEGIN, Operation.CRASH, crashedNodeIndex, "machine");
        addFault(Event.Phase.BEGIN, Operation.NODE_EXIT, 1, "process-1");
        addFault(Event.Phase.OK, Operation.CRASH, crashedNodeIndex, "machine");
        addFault(Event.Phase.OK, Operation.NODE_EXIT, 1, "process-1");
        if (exitDelaySeconds > 0) {
            nowMillis += exitDelaySeconds * 1000;
            addFault(Event.Phase.BEGIN, Operation.NODE_EXIT, 1, "process-2");
            addFault(Event.Phase.OK, Operation.NODE_EXIT, 1, "process-2");
        }
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"120000,", "120001, P3", ", P7"})
    void rejectsKilledOrDelayedGrowingProcess(String delayMillis, Report.Rule rule) {
        addFault(Event.Phase.BEGIN, Operation.GROWTH, 0, "growth");
        if (delayMillis != null) {
            addEvent(Event.Phase.OK, Operation.GROWTH, 0, "growth", Event.Extent.NONE, delayMillis);
        }
        assertViolations(rule);
    }

    @ParameterizedTest
    @ValueSource(strings = {"HELD_CHUNKS", Sample.TMPFS_BYTES, Sample.DISK_BYTES, Sample.ANONYMOUS_BYTES})
    void rejectsLeakAfterLastTask(String name) {
        addFault(Event.Phase.BEGIN, Operation.TASK_KILL, 0, "load");
        nowMillis += 61_000;
        addSample(0, Map.of(name, GIB));
        assertThat(listViolatedRules()).containsExactly(Report.Rule.P5);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 0, IOException: discarded,",
        "1, 100000, '', P2",
        "0, 0, IOException: discarded, P2",
        "1, 0, DataUnavailableException, P1"
    })
    void requiresPlainErrorOnlyInDiscardedPrefix(
            long discardedBytes, int receivedBytes, String error, Report.Rule rule) {
        addCall(Operation.DISCARD, new Event.Extent(1, 0, discardedBytes, 0), Event.Extent.NONE, "");
        addRead(receivedBytes, CONTENT.computeChecksum(0, receivedBytes), error);
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"false, false,", "true, false, P2", "false, true, P2"})
    void rejectsOverwrittenOrTruncatedBytes(boolean staleRange, boolean staleTail, Report.Rule rule) {
        FileContent content = FileContent.forOverwrite(TASK, 1);
        addCall(
                Operation.OVERWRITE,
                new Event.Extent(1, 10, 20, content.computeChecksum(10, 20)),
                Event.Extent.NONE,
                "");
        addCall(Operation.TRUNCATE, new Event.Extent(1, 0, 50, 0), Event.Extent.NONE, "");
        addCall(Operation.TRUNCATE, new Event.Extent(1, 0, 80, 0), Event.Extent.NONE, "");
        byte[] received = new byte[80];
        CONTENT.fillBuffer(received, 0, staleTail ? 80 : 50);
        byte[] range = new byte[20];
        (staleRange ? CONTENT : content).fillBuffer(range, 10, range.length);
        System.arraycopy(range, 0, received, 10, range.length);
        CRC32 checksum = new CRC32();
        checksum.update(received);
        addRead(received.length, checksum.getValue(), "");
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"91000, 11,", "90000, 9,", "90000, 11, TENANT"})
    void rejectsWriteFarAboveTotalLimit(long limitBytes, long delaySeconds, Report.Rule rule) {
        addTotalLimit(limitBytes);
        addCall(Operation.SYNC, new Event.Extent(1, 0, LENGTH, 0), Event.Extent.NONE, "");
        nowMillis += delaySeconds * 1000;
        addCall(
                Operation.WRITE,
                new Event.Extent(1, LENGTH, 1, CONTENT.computeChecksum(LENGTH, 1)),
                Event.Extent.NONE,
                "");
        addCall(Operation.SYNC, new Event.Extent(1, 0, LENGTH + 1, 0), Event.Extent.NONE, "");
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"111000,", "112000, P4"})
    void rejectsRefusalFarBelowTotalLimit(long limitBytes, Report.Rule rule) {
        addTotalLimit(limitBytes);
        nowMillis += 10_000;
        addRoomSamples(0, 1, 1, 1);
        nowMillis += 10_000;
        addCall(Operation.SYNC, new Event.Extent(1, 0, LENGTH, 0), Event.Extent.NONE, "CapacityExceededException");
        addRoomSamples(0, 1, 1, 1);
        assertViolations(rule);
    }

    @ParameterizedTest
    @CsvSource({"110, 11,", "111, 9,", "111, 11, TENANT"})
    void rejectsLastingExcessOverMemoryLimit(long percent, long durationSeconds, Report.Rule rule) {
        addSample(0, Map.of(Sample.MEMORY_LIMIT_PERCENT, percent));
        nowMillis += durationSeconds * 1000;
        addSample(0, Map.of(Sample.MEMORY_LIMIT_PERCENT, percent));
        assertViolations(rule);
    }

    @Test
    void rejectsSessionWithoutTask() {
        addSample(0, Map.of("SESSIONS", 2L));
        assertViolations(Report.Rule.P5);
    }

    @Test
    void mergesHostsAndIgnoresTruncatedLastLine(@TempDir Path firstHost, @TempDir Path secondHost) throws IOException {
        assertViolations();
        Map<Boolean, String> texts = events.stream()
                .collect(Collectors.partitioningBy(
                        event -> event.operation().isClientCall(),
                        Collectors.mapping(event -> event.formatLine() + "\n", Collectors.joining())));
        Files.writeString(firstHost.resolve("task.history"), texts.get(true) + "17\tBEG");
        Files.writeString(secondHost.resolve("node.history"), texts.get(false));
        Report report = HistoryChecker.checkHistory(History.readDirectories(List.of(firstHost, secondHost)));
        assertThat(report.getViolations()).isEmpty();
        assertThat(report.getMeasurement("read_bytes")).isEqualTo(LENGTH);

        Files.writeString(secondHost.resolve("node.history"), "17\tBEG\n");
        assertThatThrownBy(() -> History.readDirectories(List.of(secondHost))).hasMessageContaining("node.history:1");
    }

    /** Ends the task and leaves all nodes idle. A null rule stands for no violation. */
    private void assertViolations(Report.Rule... expectedRules) {
        addCall(Operation.CLOSE_SESSION, Event.Extent.NONE, Event.Extent.NONE, "");
        IntStream.range(0, 3).forEach(nodeIndex -> addSample(nodeIndex, Map.of()));
        assertThat(listViolatedRules())
                .isEqualTo(Arrays.stream(expectedRules)
                        .filter(rule -> rule != null)
                        .toList());
    }

    private List<Report.Rule> listViolatedRules() {
        return HistoryChecker.checkHistory(new History(events)).getViolations().stream()
                .map(Report.Violation::rule)
                .distinct()
                .toList();
    }

    private void addRead(int receivedBytes, long checksum, String error) {
        addCall(
                Operation.READ,
                new Event.Extent(1, 0, 2 * LENGTH, 0),
                new Event.Extent(1, 0, receivedBytes, checksum),
                error);
    }

    private void addCall(Operation operation, Event.Extent request, Event.Extent result, String error) {
        addEvent(Event.Phase.BEGIN, operation, 0, TASK, request, "");
        addEvent(error.isEmpty() ? Event.Phase.OK : Event.Phase.ERROR, operation, 0, TASK, result, error);
    }

    private void addFault(Event.Phase phase, Operation operation, int nodeIndex, String actor) {
        addEvent(phase, operation, nodeIndex, actor, Event.Extent.NONE, "");
    }

    private void addTotalLimit(long limitBytes) {
        addEvent(Event.Phase.BEGIN, Operation.TOTAL_LIMIT, 0, "load", new Event.Extent(0, 0, limitBytes, 0), "team:a");
    }

    private void addRoomSamples(long refusalCount, long ownerGib, long firstHolderGib, long secondHolderGib) {
        addSample(0, Map.of(Sample.MIN_ROOM_BYTES, ownerGib * GIB, "REFUSED_APPENDS_TOTAL", refusalCount));
        addSample(1, Map.of(Sample.MIN_LENDABLE_BYTES, firstHolderGib * GIB));
        addSample(2, Map.of(Sample.MIN_LENDABLE_BYTES, secondHolderGib * GIB));
    }

    private void addLenderSample(long lentGib, long cachedGib) {
        addSample(
                0,
                Map.of(
                        "LENT_BYTES",
                        lentGib * GIB,
                        "LENT_RESIDENT_BYTES",
                        lentGib * GIB,
                        Sample.CACHED_BYTES,
                        cachedGib * GIB));
    }

    private void addSample(int nodeIndex, Map<String, Long> nonzeroValues) {
        Map<String, Long> values = new TreeMap<>(nonzeroValues);
        Stream.concat(
                        CleanupCheck.ZERO_WHEN_IDLE.stream(),
                        Stream.of(
                                Sample.ANONYMOUS_BYTES,
                                Sample.CACHED_BYTES,
                                Sample.TMPFS_BYTES,
                                Sample.DISK_BYTES,
                                Sample.MIN_ROOM_BYTES,
                                Sample.MIN_LENDABLE_BYTES,
                                "REFUSED_APPENDS_TOTAL",
                                "CLEAN_COPY_BYTES",
                                "DISCARDABLE_POOL_BYTES",
                                "BACKING_BYTES",
                                "STORED_LOCAL_DISK_BYTES"))
                .forEach(name -> values.putIfAbsent(name, 0L));
        events.add(new Sample(nowMillis++, "machine-" + nodeIndex, values).toEvent(nodeIndex));
    }

    private void addEvent(
            Event.Phase phase, Operation operation, int nodeIndex, String actor, Event.Extent extent, String detail) {
        events.add(new Event(nowMillis++, phase, operation, nodeIndex, actor, extent, detail));
    }
}
