package io.spongepool.node.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.ThreadPools;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A directory in the page cache of one disk, which {@link DiskMirrorWriter} fills. Its thread applies the changes in their order and
 * stops at the first failure. Callers never touch the disk, which can hang. Thread-safe.
 */
final class DiskMirror {
    static final List<String> LOG_NAMES = List.of("metadata-0", "metadata-1");

    // The release budget does not count the mirror's pages, so its thread writes them back beyond these limits.
    private static final int MAX_DIRTY_LOG_BYTES = 256 << 10;
    private static final int MAX_DIRTY_BYTES = 8 << 20;

    /** Runs on the mirror's thread. */
    interface Action {
        void run() throws IOException;
    }

    private record Change(Action action, @Nullable ByteBuf data, long startNanos) {}

    private final Path publishedPath;
    private final long minFreeBytes;
    private final ByteBufAllocator allocator;
    private final Executor executor;

    /** Its head stays in the queue while it runs. */
    private final Queue<Change> changes = new ArrayDeque<>();

    private volatile @Nullable IOException failure;
    private volatile boolean published;
    private volatile long spareBytes;

    // Only the mirror's thread uses these.
    private final Map<String, Long> dirtyBytesByName = new HashMap<>();
    private long dirtyBytes;
    private Path path;

    /**
     * {@code preparation} must create the parent of {@code publishedPath}, or reject it. Copies of chunks leave {@code minFreeBytes}
     * of the file system free.
     */
    DiskMirror(Path publishedPath, long minFreeBytes, ByteBufAllocator allocator, Action preparation) {
        this.publishedPath = publishedPath;
        this.minFreeBytes = minFreeBytes;
        this.allocator = allocator;
        path = DiskMirrorNames.getIncompletePath(publishedPath);
        executor = ThreadPools.createDiskPool("disk-mirror", 1, publishedPath.resolveSibling(""));
        enqueue(() -> {
            preparation.run();
            DiskMirrorNames.createDirectory(path);
        });
        sampleSpace();
    }

    Path getPublishedPath() {
        return publishedPath;
    }

    /** Copies {@code source} before it returns. The file must exist unless {@code creates} is set. */
    void writeRange(String name, int offset, ByteBuffer source, boolean creates) {
        try {
            ByteBuf data = allocator.directBuffer(source.remaining()).writeBytes(source);
            enqueue(
                    () -> {
                        Path target = path.resolve(name);
                        try (NativeFile file = creates ? NativeFile.create(target) : NativeFile.open(target)) {
                            file.writeFully(List.of(data.nioBuffer()), offset);
                            limitDirtyBytes(
                                    name,
                                    file,
                                    creates
                                            ? Math.max(NativeFile.BLOCK_BYTES, data.readableBytes())
                                            : data.readableBytes());
                        }
                    },
                    data);
        } catch (OutOfMemoryError e) {
            stop(new IOException("no memory for its queue", e));
        }
    }

    void deleteFile(String name) {
        enqueue(() -> {
            Files.deleteIfExists(path.resolve(name));
            markClean(name);
        });
    }

    private void limitDirtyBytes(String name, NativeFile file, long addedBytes) throws IOException {
        long fileBytes = dirtyBytesByName.merge(name, addedBytes, Long::sum);
        dirtyBytes += addedBytes;
        if (dirtyBytes > MAX_DIRTY_BYTES || (fileBytes > MAX_DIRTY_LOG_BYTES && LOG_NAMES.contains(name))) {
            file.writeBackRange(0, file.getLength());
            markClean(name);
        }
    }

    private void markClean(String name) {
        dirtyBytes -= Objects.requireNonNullElse(dirtyBytesByName.remove(name), 0L);
    }

    /** Stops the mirror if the file was removed. */
    void checkFile(String name) {
        enqueue(() -> {
            var unused = Files.size(path.resolve(name));
        });
    }

    /** Updates {@link #getSpareBytes} after the queued changes. */
    void sampleSpace() {
        enqueue(() -> spareBytes = path.toFile().getUsableSpace() - minFreeBytes);
    }

    /** Returns the free space above {@code minFreeBytes} at the last sample, or minus the shortfall. */
    long getSpareBytes() {
        return spareBytes;
    }

    /** Gives the directory the name under which a start restores it. */
    void publish() {
        enqueue(() -> {
            path = Files.move(path, publishedPath, StandardCopyOption.ATOMIC_MOVE);
            published = true;
        });
    }

    boolean isPublished() {
        return published;
    }

    /** Returns the age of the oldest change that the disk has not taken. */
    synchronized Duration getLag() {
        return changes.isEmpty()
                ? Duration.ZERO
                : Duration.ofNanos(System.nanoTime() - changes.element().startNanos());
    }

    /** Returns why the mirror has stopped. */
    @Nullable
    IOException getFailure() {
        return failure;
    }

    /** Returns whether its thread has work, or hangs. */
    synchronized boolean isBusy() {
        return !changes.isEmpty();
    }

    /** Returns false if changes are still queued at {@code deadlineNanos}. */
    synchronized boolean waitUntilIdle(long deadlineNanos) throws InterruptedException {
        while (isBusy() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return !isBusy();
    }

    /** Discards the queued changes. A published directory stays, and an incomplete one is deleted. */
    synchronized void stop(IOException cause) {
        if (failure != null) {
            return;
        }
        failure = cause;
        Change running = changes.poll();
        changes.forEach(DiskMirror::releaseData);
        changes.clear();
        if (running != null) {
            changes.add(running);
        }
        addChange(new Change(this::deleteIfIncomplete, null, System.nanoTime()));
    }

    private void enqueue(Action action) {
        enqueue(action, null);
    }

    private synchronized void enqueue(Action action, @Nullable ByteBuf data) {
        Change change = new Change(action, data, System.nanoTime());
        if (failure == null) {
            addChange(change);
        } else {
            releaseData(change);
        }
    }

    private void addChange(Change change) {
        changes.add(change);
        if (changes.size() == 1) {
            executor.execute(this::applyChanges);
        }
    }

    private void applyChanges() {
        Change change;
        synchronized (this) {
            change = changes.peek();
        }
        while (change != null) {
            try {
                change.action().run();
            } catch (IOException e) {
                stop(e);
            }
            change = finishChange();
        }
    }

    /** Returns the next change. */
    private synchronized @Nullable Change finishChange() {
        Change change = changes.remove();
        releaseData(change);
        notifyAll();
        return changes.peek();
    }

    private static void releaseData(Change change) {
        if (change.data() != null) {
            change.data().release();
        }
    }

    private void deleteIfIncomplete() throws IOException {
        if (!published) {
            DiskMirrorNames.deleteDirectory(path);
        }
    }
}
