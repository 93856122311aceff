package io.spongepool.systemtests.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Checks recorded histories against the promises P1 to P8 and tenants' limits. The hosts' clocks must agree within about a second. */
@Command(name = "HistoryChecker", description = "Checks merged histories. Exits with 1 if a promise is violated.")
public final class HistoryChecker implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "DIRECTORY", description = "Searched recursively for *.history files.")
    List<Path> directories = new ArrayList<>();

    public static void main(String[] arguments) {
        ToolRunner.runTool(new HistoryChecker(), arguments);
    }

    @Override
    public Integer call() throws IOException {
        Report report = checkHistory(History.readDirectories(directories));
        System.out.println(report);
        return report.getViolations().isEmpty() ? 0 : 1;
    }

    static Report checkHistory(History history) {
        Report report = new Report();
        TenantCheck tenantCheck = new TenantCheck(history);
        tenantCheck.checkLimits(report);
        List.copyOf(history.getTasks()).parallelStream().forEach(calls -> {
            new TaskCheck(history, tenantCheck, calls, report).checkCalls();
            if (history.getTaskEndMillis(calls) == Long.MAX_VALUE) {
                report.addViolation(
                        Report.Rule.EVIDENCE,
                        "No CLOSE_SESSION result or TASK_KILL follows " + calls.get(calls.size() - 1));
            }
        });
        history.listFaults(Operation.RECLAIM).forEach(reclaim -> ReclaimCheck.checkReclaim(history, reclaim, report));
        history.getSampledNodes().forEach(nodeIndex -> CleanupCheck.checkNode(history, nodeIndex, report));
        history.getSampledNodes()
                .forEach(nodeIndex -> new RefusalCheck(history, nodeIndex, report).checkCountedRefusals());
        SurvivalCheck.checkProcesses(history, report);
        report.addCount("task_count", history.getTasks().size());
        report.addCount("node_fault_count", history.listNodeFaults().size());
        if (report.getMeasurement("read_bytes") == 0
                || history.getSampledNodes().isEmpty()) {
            report.addViolation(Report.Rule.EVIDENCE, "The history needs at least one read and one node sample");
        }
        return report;
    }
}
