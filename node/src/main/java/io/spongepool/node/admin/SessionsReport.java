package io.spongepool.node.admin;

import io.spongepool.core.admin.ClusterSessions;
import java.util.ArrayList;
import java.util.List;

/**
 * The document of {@code sessions --json}.
 *
 * @param sessions the largest 10,000, in descending order of size
 * @param unansweredNodes the nodes whose sessions are missing
 */
public record SessionsReport(
        int formatVersion, int sessionCount, List<StatusReport.SessionRow> sessions, List<String> unansweredNodes) {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_SESSION_COUNT = 10_000;

    static SessionsReport from(ClusterSessions cluster) {
        List<StatusReport.SessionRow> rows = new ArrayList<>();
        cluster.sessionsByNode()
                .forEach((node, sessions) ->
                        sessions.forEach(session -> rows.add(StatusReport.SessionRow.from(node, session))));
        return new SessionsReport(
                FORMAT_VERSION,
                rows.size(),
                rows.stream()
                        .sorted(StatusReport.SessionRow.LARGEST_FIRST)
                        .limit(MAX_SESSION_COUNT)
                        .toList(),
                cluster.unansweredNodes());
    }
}
