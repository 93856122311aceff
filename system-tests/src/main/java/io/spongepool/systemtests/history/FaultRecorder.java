package io.spongepool.systemtests.history;

import io.spongepool.client.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records a fault that a script injects. */
@Command(name = "FaultRecorder", description = "Record BEGIN before a fault and OK after its end, on the same host.")
public final class FaultRecorder implements Callable<Integer> {
    @Parameters(index = "0", description = "BEGIN or OK.")
    Event.Phase phase = Event.Phase.BEGIN;

    @Parameters(index = "1", description = "CRASH, PAUSE, PARTITION, STORAGE_FAULT, RECLAIM, TASK_KILL or TASK_PAUSE.")
    Operation operation = Operation.CRASH;

    @Parameters(index = "2", description = "The machine.id, or the --name of a load process.")
    String actor = "";

    @Option(names = "--node", required = true, description = "The node's index in the history.")
    int nodeIndex;

    @Option(names = "--history", required = true, description = "The output directory.")
    Path historyDirectory = Path.of("");

    @Option(
            names = "--keep",
            converter = ToolRunner.SizeConverter.class,
            description = "The lent bytes that a RECLAIM keeps.")
    long keepBytes;

    @Option(
            names = "--reclaim-socket",
            description = "Also starts the RECLAIM at this socket, so that its 2 s do not include the start of a JVM.")
    @Nullable
    Path reclaimSocket;

    public static void main(String[] arguments) {
        ToolRunner.runTool(new FaultRecorder(), arguments);
    }

    @Override
    public Integer call() throws IOException {
        try (HistoryWriter writer = new HistoryWriter(historyDirectory, "faults");
                AdminClient client = reclaimSocket == null ? null : AdminClient.open(reclaimSocket)) {
            writer.recordEvent(phase, operation, nodeIndex, actor, new Event.Extent(0, 0, keepBytes, 0), "");
            if (client != null) {
                client.setLendLimit(keepBytes);
            }
        }
        return 0;
    }
}
