package io.spongepool.report.log;

import java.time.Instant;

/** A MapReduce job, a Tez DAG or one attempt of a Spark application. For an incomplete job, {@code end} is its last task's. */
public record Job(String id, String name, String user, Engine engine, Status status, Instant start, Instant end) {
    public enum Engine {
        MAPREDUCE,
        SPARK,
        TEZ
    }

    public enum Status {
        FINISHED,
        FAILED,
        KILLED,
        INCOMPLETE
    }
}
