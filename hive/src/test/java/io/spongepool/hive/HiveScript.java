package io.spongepool.hive;

import io.spongepool.hadoop.HadoopProcess;
import io.spongepool.tez.TezCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Statements in the format of {@link HiveJob}. */
record HiveScript(List<String> statements) {
    static HiveScript of(List<String> firstStatements, String... otherStatements) {
        List<String> statements = new ArrayList<>(firstStatements);
        statements.addAll(List.of(otherStatements));
        return new HiveScript(statements);
    }

    /** Returns the options of docs/hive.md, for both execution engines. */
    static List<String> getAgentOptions() {
        String agent = "-javaagent:" + System.getProperty("agent.jar");
        return List.of(
                TezCluster.getAgentOption(),
                "-Dmapreduce.admin.map.child.java.opts=" + agent,
                "-Dmapreduce.admin.reduce.child.java.opts=" + agent);
    }

    HadoopProcess startSession(TezCluster yarn, Path directory, List<String> sessionOptions) throws IOException {
        Path file = Files.createDirectories(directory).resolve("script.sql");
        Files.writeString(file, String.join(";\n", statements));
        List<String> options = new ArrayList<>(List.of(
                "-Dhive.tez.container.size=512",
                "-Dtez.runtime.io.sort.mb=100",
                "-Dmapreduce.task.io.sort.mb=100",
                "-Dhive.tez.java.opts=" + TezCluster.JVM_OPTIONS));
        options.addAll(sessionOptions);
        return yarn.startClient(HiveJob.class, options, List.of(directory.toString(), file.toString()));
    }
}
