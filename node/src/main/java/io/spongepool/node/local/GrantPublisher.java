package io.spongepool.node.local;

import io.spongepool.core.api.GrantService;
import io.spongepool.core.disk.ChunkFileStore;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.storage.TextFiles;
import io.spongepool.node.storage.disk.DiskDirectories;
import io.spongepool.protocol.InitialGrant;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TicketOffer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link InitialGrant} beside the socket current, has task files measured, and those of dead sessions removed. */
public final class GrantPublisher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GrantPublisher.class);
    private static final long INTERVAL_MILLIS = 1000;
    private static final long CHECK_WAIT_MILLIS = 500;
    private static final long MEASUREMENT_WAIT_MILLIS = 3000;

    /** After this time, the files of an ended session are those of an unknown one. */
    private static final long ENDED_SESSION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Path file;
    private final Path reserveFile;
    private final long reserveBytes;
    private final TicketDirectory tickets;
    private final AtomicBoolean withdrawalPending = new AtomicBoolean();
    private final GrantService grants;
    private final ChunkFileStore disk;
    private final Executor core;
    private final List<TaskDirectory> directories;

    /** When each session has ended, by the prefix of its files. */
    private final Map<String, Long> endedSessions = new ConcurrentHashMap<>();

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "spongepool-grants"));
    private boolean closed;

    /** Create it before the core starts, which ends the sessions that have died while the node was down. */
    public GrantPublisher(
            LocalSettings settings, GrantService grants, ChunkFileStore disk, DiskDirectories disks, Executor core) {
        this.file = InitialGrant.getFile(settings.socket().toAbsolutePath()).toPath();
        reserveFile =
                InitialGrant.getReserveFile(settings.socket().toAbsolutePath()).toPath();
        reserveBytes = settings.diskDirectories().isEmpty() ? 0 : settings.diskReserveBytes();
        tickets = new TicketDirectory(settings.socket().toAbsolutePath());
        this.grants = grants;
        this.disk = disk;
        this.core = core;
        directories = settings.diskDirectories().stream()
                .map(directory -> new TaskDirectory(
                        directory,
                        settings,
                        disks,
                        message -> core.execute(() -> disk.reportWriteBackFailure(directory.toString(), message))))
                .toList();
        grants.addSessionEndListener(id -> endedSessions.put(formatPrefix(id), System.nanoTime()));
    }

    /** Counts the files of the restored sessions. Call it in the task that starts the core, before any chunk is placed. */
    public void restoreUsage() {
        measureSessions(grants.listUnmeasuredSessionIds(), MEASUREMENT_WAIT_MILLIS, Runnable::run);
    }

    /** Publishes the first grant before it returns. Call it once the socket belongs to this node. */
    public void start() {
        publishGrant();
        var unused = timer.scheduleWithFixedDelay(
                this::publishPeriodicGrant, INTERVAL_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        core.execute(() -> grants.setOfferShortageListener(this::requestWithdrawal));
    }

    /** Removes the files, since the next node may be of a release that grants nothing. */
    @Override
    public synchronized void close() throws IOException {
        closed = true;
        timer.shutdown();
        Files.deleteIfExists(file);
        Files.deleteIfExists(reserveFile);
    }

    /** An exception would cancel the timer silently, and leave tasks an outdated grant. */
    private void publishPeriodicGrant() {
        try {
            publishGrant();
        } catch (RuntimeException | Error e) {
            LOGGER.warn("Cannot update {}; retrying in {} ms", file, INTERVAL_MILLIS, e);
        }
    }

    private void publishGrant() {
        Set<String> trusted = Set.copyOf(CompletableFuture.supplyAsync(disk::listTrustedDirectories, core)
                .join());
        Set<String> openSessions = CompletableFuture.supplyAsync(grants::listSessionIds, core).join().stream()
                .map(GrantPublisher::formatPrefix)
                .collect(Collectors.toSet());
        CompletableFuture.allOf(directories.stream()
                        .map(directory -> directory.startCheck(
                                trusted.contains(String.valueOf(directory.path.getParent())),
                                openSessions,
                                endedSessions.keySet()))
                        .toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, CHECK_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        endedSessions.values().removeIf(endNanos -> System.nanoTime() - endNanos > ENDED_SESSION_NANOS);
        List<String> paths = listBestDirectories();
        long bytes = CompletableFuture.supplyAsync(grants::getInitialGrantBytes, core)
                .join();
        // Without a usable disk, the temporary directory is probably on a bad one too.
        InitialGrant grant = new InitialGrant(paths.isEmpty() && !directories.isEmpty() ? 0 : bytes, paths);
        publishTickets(grant.bytes());
        writeFiles(grant);
        measureSessions(
                CompletableFuture.supplyAsync(grants::listUnmeasuredSessionIds, core)
                        .join(),
                MEASUREMENT_WAIT_MILLIS,
                core);
    }

    /** Frees the offered space without a wait for the next update, which makes a smaller offer. */
    private void requestWithdrawal() {
        if (withdrawalPending.compareAndSet(false, true)) {
            try {
                timer.execute(() -> {
                    withdrawalPending.set(false);
                    publishTickets(0);
                });
            } catch (RejectedExecutionException e) {
                // The node is stopping.
            }
        }
    }

    private void publishTickets(long initialGrantBytes) {
        if (directories.isEmpty()) {
            tickets.deleteOffer();
            return;
        }
        long previousOfferedBytes = tickets.getOfferedBytes();
        long previousClaimedBytes = tickets.getClaimedBytes();
        // Both offers are withheld until the claims have been counted.
        Supplier<TicketOffer> offerCreator = () -> {
            TicketOffer offer = TicketOffer.create(initialGrantBytes, grants.getOfferableBytes());
            grants.setTicketBytes(Math.max(previousOfferedBytes, offer.getTotalBytes()), previousClaimedBytes);
            return offer;
        };
        tickets.publishOffer(CompletableFuture.supplyAsync(offerCreator, core).join());
        long offeredBytes = tickets.getOfferedBytes();
        long claimedBytes = tickets.getClaimedBytes();
        core.execute(() -> grants.setTicketBytes(offeredBytes, claimedBytes));
    }

    private List<String> listBestDirectories() {
        Map<String, String> pathsByDisk = new LinkedHashMap<>();
        directories.stream()
                .filter(TaskDirectory::isUsable)
                .forEach(directory ->
                        pathsByDisk.put(String.valueOf(directory.path.getParent()), directory.path.toString()));
        return CompletableFuture.supplyAsync(() -> disk.selectTaskDirectories(pathsByDisk.keySet()), core)
                .join()
                .stream()
                .map(pathsByDisk::get)
                .toList();
    }

    /** A directory that does not answer within {@code timeoutMillis} is left out. */
    private void measureSessions(List<SessionId> ids, long timeoutMillis, Executor resultExecutor) {
        if (ids.isEmpty()) {
            return;
        }
        Set<String> prefixes = ids.stream().map(GrantPublisher::formatPrefix).collect(Collectors.toSet());
        List<CompletableFuture<Map<String, Long>>> results = directories.stream()
                .map(directory -> directory
                        .startMeasurement(prefixes)
                        .completeOnTimeout(Map.of(), timeoutMillis, TimeUnit.MILLISECONDS))
                .toList();
        Map<String, Long> bytesByPrefix = new HashMap<>();
        results.forEach(
                result -> result.join().forEach((prefix, bytes) -> bytesByPrefix.merge(prefix, bytes, Long::sum)));
        resultExecutor.execute(() ->
                ids.forEach(id -> grants.setMeasuredBytes(id, bytesByPrefix.getOrDefault(formatPrefix(id), 0L))));
    }

    private synchronized void writeFiles(InitialGrant grant) {
        try {
            if (!closed) {
                TextFiles.writeIfDifferent(reserveFile, reserveBytes + "\n", FileModes.PUBLIC_READ);
                TextFiles.writeIfDifferent(file, grant.formatText(), FileModes.PUBLIC_READ);
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot write {}", file, e);
        }
    }

    private static String formatPrefix(SessionId id) {
        return InitialGrant.formatTaskFilePrefix(id.high(), id.low());
    }
}
