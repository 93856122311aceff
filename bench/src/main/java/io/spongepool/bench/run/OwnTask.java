package io.spongepool.bench.run;

import com.google.gson.Gson;
import io.spongepool.bench.scenario.NodeSpec;
import io.spongepool.bench.task.OwnTaskMain;
import io.spongepool.bench.task.OwnTaskMain.Progress;
import io.spongepool.bench.testbed.Testbed;
import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The coordinator's side of a lender's own task, whose life is divided into phases outside and during reclaims. */
final class OwnTask {
    private static final long JVM_BYTES = 64 << 20;

    private final Process process;

    /** Odd indexes are reclaims. */
    private final List<Progress> phases = new ArrayList<>();

    private Progress phaseStart;

    /** Starts the task and waits until its working set is resident. */
    OwnTask(NodeSpec node, Testbed testbed) throws IOException {
        long workingSetBytes = node.ownTaskBytes();
        String heapSize = ((workingSetBytes >> 20) + 32) + "m";
        List<String> command = new ArrayList<>(testbed.admitProcess(node, workingSetBytes + JVM_BYTES));
        command.addAll(Commands.createJavaCommand(
                OwnTaskMain.class,
                "-Xms" + heapSize,
                "-Xmx" + heapSize,
                "-Xmn8m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData"));
        command.add(String.valueOf(workingSetBytes));
        process = testbed.cleanup.startProcess(
                new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        phaseStart = fetchProgress();
    }

    /** Must be called at the start and the end of each reclaim, and at the end of the run. */
    synchronized void endPhase() throws IOException {
        Progress progress = fetchProgress();
        phases.add(progress.subtract(phaseStart));
        phaseStart = progress;
    }

    /** Returns, for each reclaim, the fraction of {@code rate} that was lost against the phases before and after it. */
    synchronized List<Double> listSlowdowns(ToDoubleFunction<Progress> rate) {
        double[] rates = phases.stream().mapToDouble(rate).toArray();
        // The faster neighbor is the reference, so that load before or after a reclaim cannot hide its cost.
        return IntStream.iterate(1, index -> index + 1 < rates.length, index -> index + 2)
                .mapToObj(index -> 1 - rates[index] / Math.max(rates[index - 1], rates[index + 1]))
                .toList();
    }

    private Progress fetchProgress() throws IOException {
        process.outputWriter(StandardCharsets.UTF_8).append('\n').flush();
        String line = process.inputReader(StandardCharsets.UTF_8).readLine();
        if (line == null) {
            throw new IOException("A lender's own task, process " + process.pid() + ", has exited");
        }
        return new Gson().fromJson(line, Progress.class);
    }
}
