package io.spongepool.report.log;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns Tez's history events into one job for each DAG. Subclasses implement the formats of its logging services. */
abstract class TezEventParser extends EventParser {
    /** The groups are the DAG's numbers, the vertex and the task. */
    private static final Pattern ATTEMPT_ID = Pattern.compile("attempt_(\\d+_\\d+_\\d+)_(\\d+)_(\\d+)_\\d+");

    /** {@code name} and {@code user} are those of a DAG, and {@code nodeId} is the {@code host:port} of an attempt. */
    record Event(
            String type,
            long millis,
            String entityId,
            String name,
            String user,
            String nodeId,
            String status,
            JsonNode counters) {}

    private final Map<String, Event> startsByRunningAttempt = new HashMap<>();

    TezEventParser(BiConsumer<String, Task> taskConsumer) {
        super(taskConsumer);
    }

    /** A session that ran no DAG has a log too. */
    @Override
    final boolean requiresJob() {
        return false;
    }

    final void handleEvent(Event event) {
        switch (event.type) {
            case "DAG_SUBMITTED" ->
                getRecorder(event.entityId)
                        .recordStart(Job.Engine.TEZ, event.entityId, event.name, event.user, event.millis);
            case "DAG_FINISHED" ->
                getRecorder(event.entityId)
                        .recordEnd(
                                switch (event.status) {
                                    case "SUCCEEDED" -> Job.Status.FINISHED;
                                    case "KILLED" -> Job.Status.KILLED;
                                    default -> Job.Status.FAILED;
                                },
                                event.millis);
            case "TASK_ATTEMPT_STARTED" -> startsByRunningAttempt.put(event.entityId, event);
            case "TASK_ATTEMPT_FINISHED" -> handleAttemptEnd(event);
            default -> {}
        }
    }

    private void handleAttemptEnd(Event end) {
        Matcher id = ATTEMPT_ID.matcher(end.entityId);
        if (!id.matches()) {
            throw new IllegalArgumentException("'" + end.entityId + "' is not the id of a task attempt");
        }
        Event start = startsByRunningAttempt.remove(end.entityId);
        // An attempt can end without having started, and a successful one ends again when its output is lost.
        if (start == null) {
            return;
        }
        AttemptCounters counters = new AttemptCounters();
        for (JsonNode group : end.counters.path("counterGroups")) {
            for (JsonNode counter : group.path("counters")) {
                counters.addCounter(
                        group.path("counterGroupName").asText(),
                        counter.path("counterName").asText(),
                        counter.path("counterValue").asLong());
            }
        }
        boolean succeeded = end.status.equals("SUCCEEDED");
        getRecorder("dag_" + id.group(1))
                .recordTask(new Task(
                        end.entityId,
                        id.group(2),
                        id.group(2) + "." + id.group(3),
                        start.nodeId.replaceFirst(":\\d+$", ""),
                        start.millis,
                        end.millis,
                        succeeded,
                        counters.getTezInputBytes(),
                        counters.computeTezSpill(succeeded)));
    }
}
