package io.spongepool.node.memory;

import io.spongepool.core.admin.AdminService;
import io.spongepool.core.disk.ChunkFileStore;
import io.spongepool.core.port.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the pool limit follow the memory that the machine and the node's cgroups have available. Thread-safe. */
public final class PoolLimitController implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PoolLimitController.class);
    private static final Path PROC_DIRECTORY = Path.of("/proc");
    private static final long ACTIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An empty pool has nothing to give back. It is polled often, but memory, which costs more to read, is not. */
    private static final long IDLE_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long IDLE_SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A running process can be moved to another cgroup. */
    private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final PoolLimitPolicy policy;
    private final AdminService admin;
    private final MemoryStore staging;
    private final long stagingBytes;
    private final ReservedMemoryLimit reserved;
    private final ChunkFileStore disk;
    private final Executor core;
    private final Thread thread = new Thread(this::runSamplingLoop, "pool-limit");
    private final AtomicBoolean reservationAdded = new AtomicBoolean();
    private SystemMemory systemMemory = new SystemMemory(PROC_DIRECTORY);
    private long discoveryNanos = System.nanoTime();

    private volatile boolean closed;

    private PoolLimitController(
            PoolSettings settings,
            AdminService admin,
            MemoryStore staging,
            ReservedMemoryLimit reserved,
            ChunkFileStore disk,
            Executor core)
            throws IOException {
        this.policy = new PoolLimitPolicy(settings);
        this.admin = admin;
        this.staging = staging;
        this.stagingBytes = settings.stagingBytes();
        this.reserved = reserved;
        this.disk = disk;
        this.core = core;
    }

    /** Sets the first limit and starts sampling. {@code getResidentBytes} must be thread-safe. */
    public static PoolLimitController start(
            PoolSettings settings,
            AdminService admin,
            MemoryStore staging,
            ReservedMemoryLimit reserved,
            ChunkFileStore disk,
            Executor core)
            throws IOException {
        PoolLimitController controller = new PoolLimitController(settings, admin, staging, reserved, disk, core);
        controller.updateLimit();
        controller.thread.setDaemon(true);
        controller.thread.start();
        return controller;
    }

    /** Keeps {@code bytes} more available for 30 seconds, for a container that is starting. It does not block. */
    public void reserveMemory(String containerId, long bytes) {
        synchronized (policy) {
            policy.addReservation(containerId, bytes, System.nanoTime());
        }
        reservationAdded.set(true);
        LockSupport.unpark(thread);
    }

    /** Ends the reservation of a stopped container, if it has one. */
    public void releaseReservation(String containerId) {
        synchronized (policy) {
            policy.removeReservation(containerId);
        }
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }

    private void runSamplingLoop() {
        boolean failing = false;
        while (!closed) {
            try {
                updateLimit();
                failing = false;
            } catch (IOException e) {
                if (!failing) {
                    LOG.warn("Cannot read the available memory, so the pool limit stays unchanged: {}", e.toString());
                }
                failing = true;
            }
            waitForNextSample();
        }
    }

    private void waitForNextSample() {
        long startNanos = System.nanoTime();
        do {
            LockSupport.parkNanos(hasChunks() ? ACTIVE_INTERVAL_NANOS : IDLE_POLL_INTERVAL_NANOS);
        } while (!closed
                && !reservationAdded.getAndSet(false)
                && !hasChunks()
                && System.nanoTime() - startNanos < IDLE_SAMPLE_INTERVAL_NANOS);
    }

    private boolean hasChunks() {
        return disk.hasSlots() || reserved.getResidentBytes() > 0;
    }

    private void updateLimit() throws IOException {
        if (System.nanoTime() - discoveryNanos > DISCOVERY_INTERVAL_NANOS) {
            discoveryNanos = System.nanoTime();
            systemMemory = new SystemMemory(PROC_DIRECTORY);
        }
        long reservedResidentBytes = reserved.getResidentBytes();
        List<MemoryDomain> domains = systemMemory.readDomains();
        long availableBytes = Math.max(
                0,
                domains.stream().mapToLong(MemoryDomain::availableBytes).min().orElseThrow());
        long dirtyBytes = systemMemory.readThrottleThresholdBytes(availableBytes);
        boolean kernelWaits = !systemMemory.hasMultiGenerationLru();
        long usableReservedBytes = reserved.readUsableBytes(
                reservedResidentBytes, policy.computeSurplusBytes(domains), stagingBytes - staging.getResidentBytes());
        long limitBytes;
        synchronized (policy) {
            policy.setUnusedReservedBytes(Math.max(0, usableReservedBytes - reservedResidentBytes));
            limitBytes = policy.updateLimit(domains, staging.getResidentBytes(), System.nanoTime());
        }
        core.execute(() -> {
            admin.setMaxUnwrittenBytes(
                    PoolLimitPolicy.computeMaxUnwrittenBytes(domains.get(0).totalBytes(), kernelWaits));
            admin.setReservedMemory(reserved.getSizeBytes(), usableReservedBytes);
            admin.setPoolLimits(limitBytes, dirtyBytes);
        });
    }
}
