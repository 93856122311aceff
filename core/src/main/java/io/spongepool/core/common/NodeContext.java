package io.spongepool.core.common;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.log.Snapshot;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.StableIds;
import io.spongepool.core.port.Environment;
import io.spongepool.core.port.PrefetchStore;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all state machines of one node share: identity, settings, ports, clocks and the metadata log. */
public final class NodeContext {
    /** The interval at which each state machine's {@code onTick} runs, unless the node is idle. */
    public static final long TICK_NANOS = 100 * Durations.MILLISECOND;

    /**
     * After this many appends or placements, a task does only one more for each session, and leaves the rest to a later
     * one. Each step of another session's request waits for them and their completions. See
     * journal/design/read-isolation.md.
     */
    public static final int MAX_OPERATIONS_PER_TASK = 16;

    /** Changes if another node turns out to have the same address. */
    public NodeInfo self;

    /** The node id is set when the metadata log has been replayed. */
    public StableIds ids = StableIds.UNKNOWN;

    /** Has the holders that this node uses as an owner. */
    public final MachineTable machines = new MachineTable();

    /** The memory for chunks that are fetched ahead of a merge, if any. */
    public @Nullable PrefetchStore prefetchStore;

    public final CoreSettings settings;
    public final Environment environment;
    public final Metrics metrics = new Metrics();
    public final Problems problems;
    public final DiskTimer diskTimer;
    public final MetadataBudget metadata;
    public final Ticker ticker;
    public final LogWriter logWriter;

    public NodeContext(
            NodeInfo self, CoreSettings settings, Environment environment, Supplier<List<Snapshot>> snapshotFactory) {
        this.self = self;
        this.settings = settings;
        this.environment = environment;
        this.metadata = new MetadataBudget(settings.getMetadataBytes());
        this.problems = new Problems(environment.scheduler());
        this.diskTimer = new DiskTimer(environment.scheduler(), metrics, environment.eventLog());
        problems.addSource(diskTimer::listProblems);
        this.logWriter = new LogWriter(environment.metadataLog(), environment.scheduler(), snapshotFactory);
        this.ticker =
                new Ticker(environment.scheduler(), settings.getReportInterval().toNanos());
    }

    public long getNanos() {
        return environment.scheduler().getNanos();
    }

    /**
     * Returns the time for which this process has run, excluding its own pauses. Timeouts that blame a peer use this
     * clock, so that a node that resumes gives its peers time to answer.
     */
    public long getRunningNanos() {
        return ticker.getRunningNanos();
    }

    public void schedule(long delayNanos, Runnable task) {
        environment.scheduler().schedule(delayNanos, task);
    }

    public void send(NodeInfo receiver, PeerMessage message) {
        environment.network().send(receiver.address(), message);
    }

    public void appendRecord(LogRecord record) {
        ticker.markActive();
        logWriter.appendRecord(record);
    }
}
