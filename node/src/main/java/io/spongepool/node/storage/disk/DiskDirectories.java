package io.spongepool.node.storage.disk;

import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.port.ChunkFiles;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.DirectoryInUseException;
import io.spongepool.node.storage.DiskQueries;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the disk directories in parallel. Hung disks delay that for less than the 30 s that tasks wait for a restart. */
public final class DiskDirectories implements AutoCloseable {
    public static final int MAX_DIRECTORY_COUNT = 64;

    /** The subdirectories of a disk directory. */
    public static final String TASK_DIRECTORY_NAME = "tasks";

    public static final String STAGING_COPY_DIRECTORY_NAME = "staging-copies";

    private static final Logger LOG = LoggerFactory.getLogger(DiskDirectories.class);
    private static final long LISTING_TIMEOUT_SECONDS = 15;
    private static final long LOCK_TIMEOUT_SECONDS = 5;
    private static final long MAX_DESCRIPTOR_COUNT = 4096;

    private final List<NativeChunkFiles> directories = new ArrayList<>();
    private final RetainedChunkFiles retainedChunkFiles;

    /** Throws if a directory is listed twice or another node uses it. An unusable one is reported by the store. */
    public DiskDirectories(
            List<Path> paths,
            MountGuard mountGuard,
            WriteBackMarkers markers,
            ByteBufAllocator allocator,
            Executor core)
            throws IOException {
        if (paths.size() > MAX_DIRECTORY_COUNT) {
            throw new IllegalArgumentException(
                    paths.size() + " disk directories exceed the limit of " + MAX_DIRECTORY_COUNT);
        }
        retainedChunkFiles = markers.retainedChunkFiles;
        for (long chunkFileId : paths.isEmpty() ? retainedChunkFiles.listIds() : Set.<Long>of()) {
            retainedChunkFiles.removeOtherRanges(chunkFileId, List.of());
        }
        long descriptorCount = Math.min(MAX_DESCRIPTOR_COUNT, NativeFile.getDescriptorLimit() / 4);
        markers.setDirectoryCount(paths.size());
        for (Path path : paths) {
            directories.add(new NativeChunkFiles(
                    new DiskDirectory(path, mountGuard),
                    markers,
                    (int) (descriptorCount / paths.size()),
                    allocator,
                    core));
        }
        waitForAll(directories.stream().map(files -> files.initialListing), LISTING_TIMEOUT_SECONDS);
        waitForAll(
                directories.stream()
                        .filter(files -> files.initialListing.isDone())
                        .map(files -> files.initialAttachment),
                LOCK_TIMEOUT_SECONDS);
        try {
            checkExclusiveUse();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** Renames the data files of {@code source} into {@code target}. Returns false if that fails for a chunk file. */
    public static boolean tryMoveFiles(Path source, Path target) {
        boolean moved = tryMoveChunkFiles(source, target);
        if (moved) {
            moveSubdirectories(source, target);
        }
        return moved;
    }

    /** Renames the chunk files of {@code source}. Returns false if that fails for one. */
    private static boolean tryMoveChunkFiles(Path source, Path target) {
        return !DiskQueries.queryPaths(List.of(source), unused -> {
                    for (long id : Directories.listFileNumbers(source, DiskDirectory.FILE_PREFIX)) {
                        String name = DiskDirectory.FILE_PREFIX + id;
                        Files.move(source.resolve(name), target.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                    }
                    return List.of(source);
                })
                .isEmpty();
    }

    /** Renames tasks' files and the copies of staging into {@code target}, where the node will measure and delete them. */
    private static void moveSubdirectories(Path source, Path target) {
        var unused = DiskQueries.queryPaths(
                List.of(source.resolve(TASK_DIRECTORY_NAME), source.resolve(STAGING_COPY_DIRECTORY_NAME)),
                directory -> {
                    moveEntries(directory, target.resolve(directory.getFileName()));
                    return List.of();
                });
    }

    /** Also deletes {@code source}, so that running tasks create no more files in it. */
    private static void moveEntries(Path source, Path target) throws IOException {
        if (!FileModes.isOwnDirectory(source) || !Directories.tryCreateOwnDirectory(target)) {
            return;
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(source)) {
            for (Path entry : entries) {
                // The name of a task's file is a secret, so the message omits it.
                if (!entry.toFile().renameTo(target.resolve(entry.getFileName()).toFile())) {
                    LOG.warn("Cannot move a file from {} to {}", source, target);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException("Cannot list " + source, e);
        }
        Files.delete(source);
    }

    public List<ChunkFiles> getFiles() {
        return List.copyOf(directories);
    }

    /** Returns whether {@code path} leads to the disk directory that this node has locked. It blocks, and is thread-safe. */
    public boolean isAttached(Path path) {
        return directories.stream()
                .anyMatch(files -> files.directory.path.equals(path) && files.directory.lock.isIntact());
    }

    /** Returns whether {@code sync_file_range} is known to reach the device of the disk directory {@code path}. It is thread-safe. */
    public boolean supportsRangeSync(Path path) {
        return directories.stream().anyMatch(files -> files.directory.path.equals(path) && files.supportsRangeSync());
    }

    @Override
    public void close() {
        directories.forEach(NativeChunkFiles::close);
        retainedChunkFiles.closeFiles();
    }

    private void checkExclusiveUse() throws IOException {
        Set<Path> realPaths = new HashSet<>();
        for (NativeChunkFiles files : directories) {
            Path path = files.directory.path;
            if (!realPaths.add(files.realPath.exceptionally(error -> path).getNow(path))) {
                throw new IOException("Disk directory " + path + " is listed more than once");
            }
        }
        for (NativeChunkFiles files : directories) {
            Throwable error =
                    files.initialAttachment.handle((result, cause) -> cause).getNow(null);
            if (error != null && error.getCause() instanceof DirectoryInUseException cause) {
                throw cause;
            }
        }
    }

    private static void waitForAll(Stream<CompletableFuture<?>> steps, long timeoutSeconds) {
        CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new))
                .exceptionally(error -> null)
                .completeOnTimeout(null, timeoutSeconds, TimeUnit.SECONDS)
                .join();
    }
}
