package io.spongepool.node.metadata;

import io.netty.buffer.ByteBufAllocator;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.DirectoryLock;
import io.spongepool.node.storage.ThreadPools;
import io.spongepool.node.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the disk of the {@link DiskMirror}, and replaces a mirror that fails or has no room for copies of chunks. */
public final class DiskMirrorKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMirrorKeeper.class);
    private static final Duration MAX_LAG = Duration.ofSeconds(2);
    private static final Duration DIRECTORY_RETRY_DELAY = Duration.ofSeconds(10);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    /** Copies of chunks leave this much above the reserve, so that they are deleted before placed chunks lack the room. */
    private static final long RESERVE_MARGIN_BYTES = 32 << 20;

    /** An idle mirror is checked in one of this many updates, to limit an idle node's wake-ups. */
    private static final int UPDATES_PER_CHECK = 8;

    /**
     * Where a disk mirror may be.
     *
     * @param diskDirectories lists the working ones without blocking
     * @param socketDirectory the last choice, which is created on demand
     * @param reserveBytes what a file system should keep free; the log takes it only if no other has room
     * @param mirrorBytes the room that the mirror needs at its start
     */
    public record Locations(
            Supplier<List<Path>> diskDirectories, Path socketDirectory, long reserveBytes, long mirrorBytes) {}

    private record FailedMirror(DiskMirror mirror, long retryNanos) {}

    /** An attempt to delete the older mirrors in one parent. Its {@code result} is whether none is left. */
    private record Deletion(CompletableFuture<Boolean> result, long retryNanos) {
        boolean isRetryDue() {
            return !result.getNow(true) && System.nanoTime() - retryNanos >= 0;
        }
    }

    private final MemoryDirectory memoryDirectory;
    private final Locations locations;
    private final @Nullable DiskMirrorWriter writer;
    private final Executor core;
    private final boolean lacksSecondTmpfs;
    private final ByteBufAllocator allocator;
    private final DiskMirrorNames names;
    private final DiskMirrorWriter.Site diskSite;
    private final Map<Path, FailedMirror> failuresByParent = new HashMap<>();

    /** The latest attempts since a mirror last started. */
    private final Map<Path, Deletion> deletionsByParent = new HashMap<>();

    /** The parents that have lacked room since a mirror last started. */
    private final Set<Path> fullParents = ConcurrentHashMap.newKeySet();

    private @Nullable DiskMirror current;

    /** A mirror on another disk, which replaces {@link #current} once its directory exists. */
    private @Nullable DiskMirror successor;

    private long updateCount;
    private volatile @Nullable IOException lastFailure;

    /** Without a {@code writer}, it only deletes earlier processes' mirrors. */
    public DiskMirrorKeeper(
            MemoryDirectory memoryDirectory,
            Locations locations,
            @Nullable DiskMirrorWriter writer,
            Executor core,
            boolean lacksSecondTmpfs,
            ByteBufAllocator allocator)
            throws IOException {
        this.memoryDirectory = memoryDirectory;
        this.locations = locations;
        this.writer = writer;
        this.core = core;
        this.lacksSecondTmpfs = lacksSecondTmpfs;
        this.allocator = allocator;
        names = new DiskMirrorNames(memoryDirectory.getPath());
        diskSite = isTmpfs(Files.getFileStore(Directories.findExistingAncestor(locations.socketDirectory())))
                ? DiskMirrorWriter.Site.DISK
                : DiskMirrorWriter.Site.DISK_WITH_FALLBACK;
    }

    /** Call it periodically, from one thread. */
    public void updateMirror() {
        if (writer == null) {
            deleteOlderMirrors(DiskMirrorNames.getCurrentMicros());
            return;
        }
        if (current != null) {
            checkMirror(current);
        }
        if (successor != null) {
            checkSuccessor(successor, writer);
        } else if (current == null) {
            startMirror(writer);
        } else if (++updateCount % UPDATES_PER_CHECK == 0) {
            core.execute(writer::checkMirror);
            startSuccessorIfFull(current);
        }
    }

    /** Completes the mirror for the next process. Call it after the core executor has stopped. */
    public void flushMirror() throws InterruptedException {
        if (writer != null) {
            writer.flushMirror(STOP_TIMEOUT);
        }
    }

    /** Returns why the node has no disk mirror, unless a second tmpfs has a complete mirror. Thread-safe. */
    public Optional<IOException> findFailure() {
        return Optional.ofNullable(lastFailure)
                .filter(failure ->
                        lacksSecondTmpfs || memoryDirectory.findMirrorFailure().isPresent());
    }

    /** An outdated mirror is better than none, so it stays until its successor is published. */
    private void checkMirror(DiskMirror mirror) {
        IOException failure = detectFailure(mirror);
        Path path = mirror.getPublishedPath();
        if (failure != null) {
            current = null;
            lastFailure = failure;
        } else if (mirror.isPublished()) {
            lastFailure = null;
            deleteOlderMirrors(DiskMirrorNames.getCreationMicros(path));
        }
    }

    /** Stops {@code mirror} if it lags. Returns why it has stopped, and records that for its disk. */
    private @Nullable IOException detectFailure(DiskMirror mirror) {
        boolean slow = mirror.getLag().compareTo(MAX_LAG) > 0;
        if (slow) {
            mirror.stop(new IOException("the disk does not keep up with the writes"));
        }
        IOException failure = mirror.getFailure();
        if (failure != null) {
            LOG.debug("The mirror in {} has stopped", mirror.getPublishedPath(), failure);
            failuresByParent.put(
                    mirror.getPublishedPath().resolveSibling(""),
                    new FailedMirror(mirror, System.nanoTime() + (slow ? 0 : DIRECTORY_RETRY_DELAY.toNanos())));
        }
        return failure;
    }

    /** A disk with room for under an eighth of staging is full. It keeps the log until another has room for all of it. */
    private void startSuccessorIfFull(DiskMirror mirror) {
        Path fullParent = mirror.getPublishedPath().resolveSibling("");
        if (mirror.getSpareBytes() > locations.mirrorBytes() / 8 || !mirror.isPublished()) {
            return;
        }
        long requiredBytes = locations.reserveBytes() + RESERVE_MARGIN_BYTES + locations.mirrorBytes();
        List<Path> parents = locations.diskDirectories().get();
        successor = parents.stream()
                .filter(parent -> parents.contains(fullParent) && !parent.equals(fullParent) && mayStartMirror(parent))
                .min(Comparator.comparing(
                        failuresByParent::get,
                        Comparator.nullsFirst(Comparator.comparingLong(FailedMirror::retryNanos))))
                .map(parent -> createMirror(parent, () -> {
                    if (!DirectoryLock.hasLockFile(parent) || parent.toFile().getUsableSpace() < requiredBytes) {
                        throw new IOException(parent + " is not mounted, or lacks " + requiredBytes + " free bytes");
                    }
                }))
                .orElse(null);
    }

    private void checkSuccessor(DiskMirror mirror, DiskMirrorWriter target) {
        // A mirror that is idle and has not failed afterwards has its directory.
        boolean idle = !mirror.isBusy();
        if (detectFailure(mirror) != null) {
            successor = null;
        } else if (idle) {
            successor = null;
            if (current != null) {
                current.stop(new IOException("its disk is full"));
            }
            activateMirror(mirror, diskSite, target);
        }
    }

    private DiskMirror createMirror(Path parent, DiskMirror.Action preparation) {
        return new DiskMirror(
                names.createName(parent), locations.reserveBytes() + RESERVE_MARGIN_BYTES, allocator, preparation);
    }

    private void activateMirror(DiskMirror mirror, DiskMirrorWriter.Site site, DiskMirrorWriter target) {
        deletionsByParent.clear();
        current = mirror;
        core.execute(() -> target.setMirror(mirror, site));
    }

    private boolean mayStartMirror(Path parent) {
        FailedMirror failed = failuresByParent.get(parent);
        return failed == null
                || (System.nanoTime() - failed.retryNanos() >= 0
                        && !failed.mirror().isBusy());
    }

    private void startMirror(DiskMirrorWriter target) {
        for (Path parent : listParents()) {
            if (mayStartMirror(parent)) {
                activateMirror(
                        createMirror(parent, () -> prepareParent(parent)),
                        parent.equals(locations.socketDirectory()) ? DiskMirrorWriter.Site.BESIDE_SOCKET : diskSite,
                        target);
                return;
            }
        }
    }

    private void prepareParent(Path parent) throws IOException {
        boolean besideSocket = parent.equals(locations.socketDirectory());
        FileStore store = Files.getFileStore(besideSocket ? parent.resolveSibling("") : parent);
        long requiredBytes = locations.mirrorBytes()
                + (fullParents.containsAll(locations.diskDirectories().get()) ? 0 : locations.reserveBytes());
        if ((besideSocket && isTmpfs(store)) || store.getUsableSpace() < requiredBytes) {
            fullParents.add(parent);
            throw new IOException("no disk has " + requiredBytes + " free bytes");
        }
        if (besideSocket) {
            DiskMirrorNames.createDirectory(parent);
        } else if (!DirectoryLock.hasLockFile(parent)) {
            throw new IOException(parent + " is not mounted");
        }
        fullParents.clear();
    }

    private static boolean isTmpfs(FileStore store) {
        return store.type().equals("tmpfs");
    }

    /** A disk can work again later, and the last write of a stopped mirror can add a file during the deletion of its directory. */
    private void deleteOlderMirrors(long firstKeptMicros) {
        for (Path parent : listParents()) {
            Deletion previous = deletionsByParent.get(parent);
            if (previous == null || previous.isRetryDue()) {
                CompletableFuture<Boolean> result = CompletableFuture.supplyAsync(
                        () -> tryDeleteMirrors(parent, firstKeptMicros),
                        ThreadPools.createDiskPool("disk-mirror", 1, parent));
                deletionsByParent.put(
                        parent, new Deletion(result, System.nanoTime() + DIRECTORY_RETRY_DELAY.toNanos()));
            }
        }
    }

    private boolean tryDeleteMirrors(Path parent, long firstKeptMicros) {
        try {
            if (!Files.notExists(parent)) {
                names.deleteMirrors(parent, firstKeptMicros);
            }
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.debug("Cannot delete the mirrors in {}", parent, e);
            return false;
        }
    }

    private List<Path> listParents() {
        List<Path> parents = new ArrayList<>(locations.diskDirectories().get());
        parents.add(locations.socketDirectory());
        return parents;
    }
}
