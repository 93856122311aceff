package io.spongepool.systemtests.history;

/** Checks P7, that no node or growing process was killed, and P3's limit on the delay of a growing process. */
final class SurvivalCheck {
    /** A graceful stop is recorded only after the process has exited. */
    private static final long RECORD_DELAY_MILLIS = 5_000;

    private SurvivalCheck() {}

    static void checkProcesses(History history, Report report) {
        history.listFaults(Operation.NODE_EXIT).forEach(exit -> checkNodeExit(history, exit, report));
        history.listFaults(Operation.GROWTH).forEach(growth -> checkGrowth(growth, report));
    }

    private static void checkNodeExit(History history, Interval exit, Report report) {
        if (history.listFaults(Operation.CRASH).stream()
                .noneMatch(crash -> crash.getNodeIndex() == exit.getNodeIndex()
                        && crash.hasOverlap(exit.getStartMillis(), exit.getEndMillis() + RECORD_DELAY_MILLIS))) {
            report.addViolation(Report.Rule.P7, exit + " has no recorded CRASH");
        }
    }

    private static void checkGrowth(Interval growth, Report report) {
        Event result = growth.result();
        if (result == null) {
            report.addViolation(Report.Rule.P7, growth + " has no result: the process was killed or is still blocked");
            return;
        }
        long delayMillis = Long.parseLong(result.detail());
        report.updateMaximum("max_growth_delay_millis", delayMillis);
        if (delayMillis > ReclaimCheck.FINISH_LIMIT.toMillis()) {
            report.addViolation(Report.Rule.P3, growth + " waited " + delayMillis + " ms for memory");
        }
    }
}
