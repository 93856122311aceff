package io.spongepool.systemtests.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Replays one task's calls against a model of append-only files: content (P2), length (P1), errors and hangs. */
final class TaskCheck {
    /** Excludes the time for which the task was stopped or its own node was faulty. */
    private static final long CALL_TIMEOUT_MILLIS = 60_000;

    private static final class FileModel {
        final FileContent content;
        final long createMillis;
        long length;
        /** The start of the first write since the last sync. */
        long unacknowledgedMillis = Long.MAX_VALUE;

        FileModel(Event create) {
            content = new FileContent(create.actor(), create.extent().fileIndex());
            createMillis = create.timeMillis();
        }
    }

    private final Report report;
    private final ErrorCheck errorCheck;
    private final List<Interval> calls;
    private final List<Interval> stalls;
    private final long endMillis;
    private final Map<Integer, FileModel> files = new HashMap<>();

    TaskCheck(History history, List<Interval> calls, Report report) {
        this.report = report;
        this.calls = calls;
        errorCheck = new ErrorCheck(history, report);
        endMillis = Math.min(history.getTaskEndMillis(calls), history.getEndMillis());
        stalls = Stream.concat(
                        history.listTaskFaults(Operation.TASK_PAUSE, calls.get(0)).stream(),
                        history.listNodeFaults().stream()
                                .filter(fault ->
                                        fault.getNodeIndex() == calls.get(0).getNodeIndex()
                                                && fault.getOperation() != Operation.STORAGE_FAULT))
                .toList();
    }

    void checkCalls() {
        for (Interval call : calls) {
            checkDuration(call);
            FileModel file =
                    files.computeIfAbsent(call.begin().extent().fileIndex(), unused -> new FileModel(call.begin()));
            Event result = call.result();
            if (result == null) {
                continue;
            }
            if (result.phase() == Event.Phase.ERROR) {
                errorCheck.checkError(call, result.detail(), file.createMillis, file.unacknowledgedMillis);
            }
            if (call.getOperation() == Operation.READ) {
                checkRead(call, result, file);
            } else if (call.getOperation() == Operation.WRITE && result.phase() == Event.Phase.OK) {
                applyWrite(call, file);
            } else if (call.getOperation() == Operation.SYNC && result.phase() == Event.Phase.OK) {
                if (file.unacknowledgedMillis != Long.MAX_VALUE) {
                    errorCheck.recordAcknowledgment();
                }
                file.unacknowledgedMillis = Long.MAX_VALUE;
            }
        }
        report.addCount("call_count", calls.size());
    }

    private void applyWrite(Interval call, FileModel file) {
        Event.Extent sent = call.begin().extent();
        if (sent.offset() != file.length
                || sent.checksum() != file.content.computeChecksum(sent.offset(), sent.length())) {
            report.addViolation(
                    Report.Rule.EVIDENCE, call + " does not continue the file's content at offset " + file.length);
        }
        file.length += sent.length();
        file.unacknowledgedMillis = Math.min(file.unacknowledgedMillis, call.getStartMillis());
        report.addCount("written_bytes", sent.length());
    }

    /** Also checks the bytes that a read exposed before it failed. */
    private void checkRead(Interval call, Event result, FileModel file) {
        Event.Extent request = call.begin().extent();
        Event.Extent received = result.extent();
        long expectedLength = Math.max(0, Math.min(request.length(), file.length - request.offset()));
        if (received.length() > expectedLength
                || received.checksum() != file.content.computeChecksum(request.offset(), received.length())) {
            report.addViolation(
                    Report.Rule.P2, call + " returned " + received.length() + " bytes that differ from those written");
        } else if (result.phase() == Event.Phase.OK && received.length() < expectedLength) {
            report.addViolation(
                    Report.Rule.P1,
                    call + " reached end of file after " + received.length() + " of " + expectedLength + " bytes");
        }
        report.addCount("read_bytes", received.length());
    }

    private void checkDuration(Interval call) {
        long callEndMillis = Math.min(call.getEndMillis(), endMillis);
        long durationMillis = callEndMillis
                - call.getStartMillis()
                - stalls.stream()
                        .mapToLong(stall -> stall.getOverlapMillis(call.getStartMillis(), callEndMillis))
                        .sum();
        report.updateMaximum("max_call_millis", durationMillis);
        if (durationMillis > CALL_TIMEOUT_MILLIS) {
            report.addViolation(Report.Rule.LIVENESS, call + " blocked for " + durationMillis + " ms");
        }
    }
}
