package io.spongepool.systemtests.client;

import io.spongepool.client.AdminClient;
import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import io.spongepool.node.cluster.os.Commands;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Tasks that need their own JVM. Arguments: the node's socket and the name of the task. */
final class TaskProcess {
    private TaskProcess() {}

    /** Starts a task with a 64 MiB heap, through {@code prefix}, a command that executes its arguments. */
    static Process startTask(List<String> prefix, String classPath, Path socket, String taskName) throws IOException {
        List<String> command = new ArrayList<>(prefix);
        command.add(Commands.getJdkTool("java"));
        command.addAll(List.of(
                "-Xmx64m",
                "-XX:-UsePerfData",
                "-cp",
                classPath,
                TaskProcess.class.getName(),
                socket.toString(),
                taskName));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    /** Closes the task's standard input and returns the rest of its output. */
    static String finishTask(Process task) throws IOException {
        task.getOutputStream().close();
        return new String(task.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    }

    public static void main(String[] arguments) throws IOException {
        Path socket = Path.of(arguments[0]);
        try (SpillSession session = SpillSession.open(socket, arguments[1])) {
            switch (arguments[1]) {
                case "merge" -> mergeRuns(session);
                case "hold" -> holdFile(session);
                case "reclaim" -> {
                    try (AdminClient admin = AdminClient.open(socket)) {
                        System.out.println(
                                "status starts with " + admin.getStatus().charAt(0));
                        admin.setLendLimit(0);
                    }
                }
                default -> throw new IllegalArgumentException("Unknown task " + arguments[1]);
            }
        }
        System.out.println("succeeded");
    }

    /** Writes 5,000 runs through 500 open writers at a time, and merges all of them at once. */
    private static void mergeRuns(SpillSession session) throws IOException {
        int recordBytes = 500;
        int runBytes = 80 * recordBytes;
        List<SpillFile> files = new ArrayList<>();
        while (files.size() < 5000) {
            int firstSeed = files.size();
            SpillOutputStream[] outputs = new SpillOutputStream[500];
            for (int index = 0; index < outputs.length; index++) {
                files.add(session.createFile());
                outputs[index] = files.get(firstSeed + index).openOutputStream();
            }
            for (int position = 0; position < runBytes; position += recordBytes) {
                for (int index = 0; index < outputs.length; index++) {
                    outputs[index].write(TestFiles.generateBytes(firstSeed + index, position, recordBytes));
                }
            }
            for (SpillOutputStream output : outputs) {
                output.close();
            }
        }
        List<SpillInputStream> inputs = new ArrayList<>();
        for (SpillFile file : files) {
            inputs.add(file.openInputStream());
        }
        for (int position = 0; position < runBytes; position += recordBytes) {
            for (int seed = 0; seed < inputs.size(); seed++) {
                TestFiles.verifyNextBytes(inputs.get(seed), seed, recordBytes);
            }
        }
    }

    /** Stops in the middle of a read until standard input ends. */
    private static void holdFile(SpillSession session) throws IOException {
        try (SpillInputStream input =
                TestFiles.writeFile(session, 1, 32 * TestFiles.MIB).openInputStream()) {
            TestFiles.verifyNextBytes(input, 1, 16 * TestFiles.MIB);
            boolean mapped = Files.readString(Path.of("/proc/self/maps")).contains("/transfer/");
            System.out.println(mapped ? "holding shared memory" : "holding");
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
            TestFiles.verifyNextBytes(input, 1, 16 * TestFiles.MIB);
        }
    }
}
