package io.spongepool.simulator.model;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.NodeCore;
import io.spongepool.core.admin.NodeStatus;
import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.common.Durations;
import io.spongepool.core.disk.ChunkFileStore;
import io.spongepool.core.disk.DiskSettings;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.port.Environment;
import io.spongepool.core.port.EventLog;
import io.spongepool.core.port.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's durable state, links and current process, which runs the production {@link NodeCore}. */
public final class SimulatedNode implements EventLog {
    /**
     * A node's memory and disk.
     *
     * @param cacheBytes the page cache above which the kernel reclaims pages
     * @param diskBytes {@link #NO_DISK} for a node without disk directories
     * @param reservedBytes the initial {@code memory.reserved}
     */
    public record Hardware(
            long poolBytes,
            long dirtyBytes,
            long cacheBytes,
            long diskBytes,
            long diskRate,
            long seekNanos,
            long reservedBytes) {
        public static final long NO_DISK = -1;
        /** A kernel with default settings throttles writers at this share of the available memory. */
        public static final double DIRTY_RATIO = 0.15;

        /** A node without reserved memory. */
        public Hardware(
                long poolBytes, long dirtyBytes, long cacheBytes, long diskBytes, long diskRate, long seekNanos) {
            this(poolBytes, dirtyBytes, cacheBytes, diskBytes, diskRate, seekNanos, 0);
        }

        /** A node whose disk does not seek, and whose kernel reclaims pages only in a fault. */
        public Hardware(long poolBytes, long dirtyBytes, long diskBytes, long diskRate) {
            this(poolBytes, dirtyBytes, Long.MAX_VALUE, diskBytes, diskRate, 0);
        }

        /** A node whose kernel lets the whole pool be dirty. */
        public Hardware(long poolBytes, long diskBytes, long diskRate) {
            this(poolBytes, poolBytes, diskBytes, diskRate);
        }

        public Hardware withReservedMemory(long bytes) {
            return new Hardware(poolBytes, dirtyBytes, cacheBytes, diskBytes, diskRate, seekNanos, bytes);
        }

        public Hardware withoutDisk() {
            return new Hardware(poolBytes, dirtyBytes, cacheBytes, NO_DISK, diskRate, seekNanos, reservedBytes);
        }

        /** Returns the pool and the reserved memory together. */
        public long getMemoryBytes() {
            return poolBytes + reservedBytes;
        }
    }

    private static final long MIN_MEASURED_DISK_BYTES = 16 << 20;
    private static final boolean TRACE = Boolean.getBoolean("spongepool.trace");

    public final EventQueue queue;
    /** A test may change the machine id and the rack while the node is down. */
    public NodeInfo info;

    /** 0, as with a configured machine id, unless a test changes it while the node is down. */
    public long kernelId;

    public final CoreSettings settings;
    public final Hardware hardware;
    public final SimulatedMemory localMemory;

    public final SimulatedMemory reservedMemory = new SimulatedMemory(this, 0);
    public final SimulatedDisk disk;
    public final SimulatedCleanCopies cleanCopies = new SimulatedCleanCopies(this);

    /** The discardable memory to which the disk store moves pooled slots. */
    public final SimulatedCleanCopies poolCopies = new SimulatedCleanCopies(this);

    public final SimulatedCleanCopies prefetchedChunks = new SimulatedCleanCopies(this);
    public final SimulatedCodec codec = new SimulatedCodec(this);
    public final SimulatedLog log;
    public final SimulatedTaskDirectory taskDirectory = new SimulatedTaskDirectory(this);
    final StorageAudit audit = new StorageAudit(this);
    public final Traffic traffic = new Traffic();

    /** The live tasks by process id, each with its handler for a restart of the node. */
    public final Map<Long, Runnable> tasks = new LinkedHashMap<>();

    public SimulatedProcess process;
    /** The limit that the operator has set last. */
    public long lendLimitBytes;

    /** The setting {@code memory.reserved}. It takes effect at the next start. */
    public long reservedBytes;

    public boolean sendingBlocked;
    public boolean receivingBlocked;
    public long extraLatencyNanos;
    /** When this node last started to evict a chunk. */
    public long lastEvictionNanos = Durations.NEVER;

    /** When this node last asked an owner to move chunks. */
    public long lastMoveRequestNanos = Durations.NEVER;
    /** Until when this node's own failure permits errors in its tasks. */
    public long dataLossAllowedUntilNanos = Durations.NEVER;
    /** Until when any fault affects this node. */
    public long faultyUntilNanos = Durations.NEVER;
    /** Peers learn of the dead process only by a timeout. */
    public boolean poweredOff;
    /** When bits last flipped, which nobody can know of before a read. */
    public long corruptionNanos = Durations.NEVER;
    /** The link is far slower than its configured rate. */
    public boolean linkThrottled;

    /** The share of the time for which the process is not stalled. */
    double cpuShare = 1;
    /** A partial partition: messages to and from these nodes are lost. */
    public List<SimulatedNode> blockedPeers = List.of();

    /** What the transport would report about connections, which the simulated network does not have. */
    public boolean acceptsConnections = true;

    public boolean rejectsHandshakes;
    public boolean transferring;
    /** Until when a check of the reachability runs. A requested one lasts {@link #reachabilityCheckNanos}. */
    private long reachabilityResultNanos;

    public long reachabilityCheckNanos;
    public Network.DialFailure dialFailure = Network.DialFailure.UNKNOWN;

    public final RateQueue egress;
    public final RateQueue ingress;
    private final SimulatedNetwork network;
    private @Nullable NodeCore core;
    private @Nullable AuditedDiskStore diskStore;

    public SimulatedNode(
            EventQueue queue, SimulatedNetwork network, NodeInfo info, CoreSettings settings, Hardware hardware) {
        this.queue = queue;
        this.network = network;
        this.info = info;
        this.settings = settings;
        this.hardware = hardware;
        this.localMemory = new SimulatedMemory(this, settings.getStagingBytes());
        this.lendLimitBytes = hardware.getMemoryBytes();
        this.reservedBytes = hardware.reservedBytes();
        this.disk = new SimulatedDisk(this);
        this.log = new SimulatedLog(this);
        this.egress = new RateQueue(queue, settings.getLinkBytesPerSecond());
        this.ingress = new RateQueue(queue, settings.getLinkBytesPerSecond());
        this.process = new SimulatedProcess(this);
        network.nodes.put(info.address(), this);
    }

    public void start() {
        process = new SimulatedProcess(this);
        audit.onRestart();
        ChunkFileStore store = new ChunkFileStore(
                hardware.diskBytes() == Hardware.NO_DISK ? List.of() : List.of(disk),
                createDiskSettings(),
                process,
                queue.random.split(),
                this);
        store.setDiscardableStore(poolCopies);
        diskStore = new AuditedDiskStore(this, store);
        core = new NodeCore(
                info,
                settings,
                new Environment(
                        process,
                        queue.random.split(),
                        new NetworkPort(),
                        localMemory,
                        reservedMemory,
                        diskStore,
                        cleanCopies,
                        log,
                        process,
                        codec,
                        (processId, startTime) -> tasks.containsKey(processId),
                        this));
        core.setKernelId(kernelId, true);
        core.setPrefetchStore(new SimulatedPrefetchStore(prefetchedChunks));
        core.start();
        taskDirectory.onNodeStart(core.getGrantService());
        reservedMemory.allowedBytes = reservedBytes;
        core.getAdminService().setReservedMemory(reservedBytes, reservedBytes);
        core.getAdminService().setPoolLimits(hardware.poolBytes(), hardware.dirtyBytes());
        List.copyOf(tasks.values()).forEach(Runnable::run);
    }

    public void kill() {
        process.kill();
        reservedMemory.unpinSlots();
        cleanCopies.erase();
        poolCopies.erase();
        prefetchedChunks.erase();
    }

    /** Runs {@code action} on the current process's executor, unless the process dies first. */
    public void execute(Consumer<NodeCore> action) {
        NodeCore current = requireNonNull(core);
        process.schedule(0, () -> action.accept(current));
    }

    /** Returns the unwritten bytes that the kernel allows, and that the disk can write within the backing time. */
    long getMaxUnwrittenBytes() {
        long backingBytes = Durations.getBytesIn(settings.getBackingTime().toNanos(), hardware.diskRate());
        return Math.max(8L * settings.getChunkBytes(), Math.min(hardware.dirtyBytes(), backingBytes));
    }

    /** The kernel's limit applies to the whole machine, so it is never as low as a few simulated chunks. */
    long getKernelDirtyLimitBytes() {
        return Math.max(8L * settings.getChunkBytes(), hardware.dirtyBytes());
    }

    AuditedDiskStore getDiskStore() {
        return requireNonNull(diskStore);
    }

    /** The store measures the rate unless the disk is too small for its probe. */
    private DiskSettings createDiskSettings() {
        return new DiskSettings(
                Long.MAX_VALUE,
                0,
                hardware.diskBytes() < MIN_MEASURED_DISK_BYTES ? hardware.diskRate() : 0,
                100,
                settings.getBackingTime().multipliedBy(28).dividedBy(50));
    }

    /** Returns the page cache and discardable memory that other nodes' chunks in the memory tier really occupy. */
    public long getLentCacheBytes() {
        return disk.pageCache.getLentBytes() + poolCopies.getLentBytes();
    }

    public UrgentEvictions getUrgentEvictions() {
        return requireNonNull(diskStore).getUrgentEvictions();
    }

    /** Returns the memory that the node really lends. */
    public long getLentBytes() {
        return getLentCacheBytes() + cleanCopies.getUsedBytes() + reservedMemory.getUsedBytes();
    }

    /** Returns whether {@code owner} counts on a copy that this node cannot serve, because it is down or has lost it. */
    public boolean lacksCommittedCopy(SimulatedNode owner) {
        return audit.lacksCommittedCopy(owner);
    }

    public boolean isVerifying() {
        return process.isAlive() && requireNonNull(core).countUnverifiedCopies() > 0;
    }

    public boolean isThrottledLinkBusy() {
        return linkThrottled && (egress.isBusy() || ingress.isBusy());
    }

    SimulatedNode getPeer(String address) {
        return requireNonNull(network.nodes.get(address));
    }

    public NodeStatus getStatus() {
        return process.callWithoutCrashPoints(requireNonNull(core).getAdminService()::getStatus);
    }

    @Override
    public void info(String message) {
        if (TRACE) {
            System.err.printf(Locale.ROOT, "%9.3f %s: %s%n", queue.getNanos() / 1e9, info.address(), message);
        }
    }

    @Override
    public void warn(String message) {
        info(message);
    }

    private final class NetworkPort implements Network {
        @Override
        public double getCpuShare() {
            return cpuShare;
        }

        @Override
        public void send(String address, PeerMessage message) {
            if (message instanceof PeerMessage.Evict evict && !evict.sequences().isEmpty()) {
                lastMoveRequestNanos = queue.getNanos();
            }
            network.send(SimulatedNode.this, address, message);
        }

        @Override
        public boolean acceptsConnections() {
            return acceptsConnections;
        }

        @Override
        public void startReachabilityCheck() {
            reachabilityResultNanos = queue.getNanos() + reachabilityCheckNanos;
        }

        @Override
        public boolean isCheckingReachability() {
            return queue.getNanos() < reachabilityResultNanos;
        }

        @Override
        public boolean isTransferring(String address) {
            return transferring || isThrottledLinkBusy() || getPeer(address).isThrottledLinkBusy();
        }

        @Override
        public boolean rejectsHandshakes() {
            return rejectsHandshakes;
        }

        @Override
        public DialFailure getDialFailure(String address) {
            return address.equals(info.address()) ? DialFailure.UNKNOWN : dialFailure;
        }
    }
}
