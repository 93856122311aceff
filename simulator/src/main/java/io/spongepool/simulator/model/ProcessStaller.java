package io.spongepool.simulator.model;

import java.util.SplittableRandom;

/** Withholds a node's cores at random, as a busy hypervisor does. Stalls and the gaps between them are exponentially distributed. */
public final class ProcessStaller {
    private final SimulatedNode node;
    private final SplittableRandom random;
    private final double meanStallNanos;
    private final double meanGapNanos;
    private boolean stopped;

    /** Starts to pause {@code node} for {@code timeFraction} of the time, which must be above 0 and below 1. */
    public ProcessStaller(SimulatedNode node, double timeFraction, long meanStallNanos) {
        this.node = node;
        this.random = node.queue.random.split();
        this.meanStallNanos = (double) meanStallNanos;
        this.meanGapNanos = (double) meanStallNanos * (1 - timeFraction) / timeFraction;
        node.cpuShare = 1 - timeFraction;
        scheduleStall();
    }

    /** A stall that has begun still ends. */
    public void stopStalls() {
        stopped = true;
        node.cpuShare = 1;
    }

    private void scheduleStall() {
        node.queue.schedule(drawNanos(meanGapNanos), () -> {
            if (stopped) {
                return;
            }
            SimulatedProcess process = node.process;
            process.setPaused(true);
            node.queue.schedule(drawNanos(meanStallNanos), () -> {
                process.setPaused(false);
                scheduleStall();
            });
        });
    }

    private long drawNanos(double meanNanos) {
        return (long) (meanNanos * random.nextExponential());
    }
}
