package io.spongepool.systemtests.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Replays one task's calls against a model of its files: content (P2), length (P1), errors and hangs. */
final class TaskCheck {
    /** Excludes the time for which the task was stopped or its own node was faulty. */
    private static final long CALL_TIMEOUT_MILLIS = 60_000;

    private final Report report;
    private final ErrorCheck errorCheck;
    private final List<Interval> calls;
    private final List<Interval> stalls;
    private final long endMillis;
    private final Map<Integer, FileModel> files = new HashMap<>();
    private int overwriteCount;

    TaskCheck(History history, TenantCheck tenantCheck, List<Interval> calls, Report report) {
        this.report = report;
        this.calls = calls;
        errorCheck = new ErrorCheck(history, tenantCheck, report);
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
            boolean isRead = call.getOperation() == Operation.READ || call.getOperation() == Operation.READ_ONCE;
            overwriteCount += call.getOperation() == Operation.OVERWRITE ? 1 : 0;
            if (isRead && call.begin().extent().offset() < file.discardedLength && isRejected(result)) {
                report.addCount("rejected_read_count", 1);
                continue;
            }
            if (call.isSuccessful()) {
                applyCall(call, file);
            } else {
                errorCheck.checkError(call, result.detail(), file.createMillis, file.unacknowledgedMillis);
            }
            if (isRead) {
                checkRead(call, result, file);
            }
        }
        report.addCount("call_count", calls.size());
    }

    private static boolean isRejected(Event result) {
        return result.detail().startsWith("IOException:") && result.extent().length() == 0;
    }

    private void applyCall(Interval call, FileModel file) {
        Event.Extent sent = call.begin().extent();
        switch (call.getOperation()) {
            case WRITE -> {
                checkWrite(call, file, file.appendedContent, file.length);
                file.length += sent.length();
            }
            case OVERWRITE -> {
                FileContent content = FileContent.forOverwrite(call.begin().actor(), overwriteCount);
                checkWrite(call, file, content, sent.offset());
                file.overwriteRange(sent.offset(), sent.length(), content);
            }
            case TRUNCATE -> file.setLength(sent.length());
            case DISCARD -> file.discardedLength = Math.max(file.discardedLength, sent.length());
            case SYNC -> {
                if (file.unacknowledgedMillis != Long.MAX_VALUE) {
                    errorCheck.recordAcknowledgment();
                }
                file.unacknowledgedMillis = Long.MAX_VALUE;
            }
            default -> {}
        }
    }

    private void checkWrite(Interval call, FileModel file, FileContent content, long expectedOffset) {
        Event.Extent sent = call.begin().extent();
        if (sent.offset() != expectedOffset
                || sent.checksum() != content.computeChecksum(sent.offset(), sent.length())) {
            report.addViolation(
                    Report.Rule.EVIDENCE, call + " does not continue the file's content at offset " + expectedOffset);
        }
        file.unacknowledgedMillis = Math.min(file.unacknowledgedMillis, call.getStartMillis());
        report.addCount("written_bytes", sent.length());
    }

    /** Also checks the bytes that a read exposed before it failed. */
    private void checkRead(Interval call, Event result, FileModel file) {
        Event.Extent request = call.begin().extent();
        Event.Extent received = result.extent();
        long expectedLength = Math.max(0, Math.min(request.length(), file.length - request.offset()));
        if (request.offset() < file.discardedLength && (call.isSuccessful() || received.length() > 0)) {
            report.addViolation(
                    Report.Rule.P2, call + " read from the discarded prefix of " + file.discardedLength + " bytes");
        } else if (received.length() > expectedLength
                || received.checksum() != file.computeChecksum(request.offset(), received.length())) {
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
