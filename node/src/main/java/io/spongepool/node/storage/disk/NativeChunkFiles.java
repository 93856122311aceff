package io.spongepool.node.storage.disk;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.spongepool.core.api.Callback;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.Payload;
import io.spongepool.core.disk.DiskAddress;
import io.spongepool.core.message.PutBatches;
import io.spongepool.core.port.ChunkFiles;
import io.spongepool.core.port.DiskStore;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.os.DirtyPageFinder;
import io.spongepool.node.os.ErrnoException;
import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.os.ResidencySampler;
import io.spongepool.node.os.ThreadReadCounter;
import io.spongepool.node.runtime.WorkBatcher;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.ThreadPools;
import io.spongepool.node.storage.disk.DescriptorCache.Handle;
import io.spongepool.node.storage.disk.DescriptorCache.Mode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the blocking calls of one disk directory on its own threads, so that a hung disk does not delay the others. */
final class NativeChunkFiles implements ChunkFiles, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NativeChunkFiles.class);
    private static final int COPY_THREAD_COUNT =
            Math.min(8, Runtime.getRuntime().availableProcessors() + 1);
    private static final int DIRECT_THREAD_COUNT = 8;
    private static final int RELEASE_THREAD_COUNT = 8;

    /** Up to this length, cached pages are copied on the core executor, which saves two thread wake-ups. */
    private static final int MAX_INLINE_READ_BYTES = 1 << 20;

    private interface Call<T> {
        T run() throws IOException;
    }

    private interface FileCall<T> {
        T run(NativeFile file) throws IOException;
    }

    private interface FileAction {
        void run(NativeFile file) throws IOException;
    }

    final DiskDirectory directory;

    /** The results of the start-up. */
    final CompletableFuture<Path> realPath;

    final CompletableFuture<Map<Long, Integer>> initialListing;
    final CompletableFuture<Attachment> initialAttachment;

    private final CompletableFuture<Boolean> initialTest;
    private final DescriptorCache descriptors;
    private final ChunkFileRemovalDetector removalDetector;
    private final WriteBackMarkers markers;
    private final RetainedChunkFiles retainedChunkFiles;
    private final ByteBufAllocator allocator;
    private final Executor core;
    private final List<ExecutorService> pools = new ArrayList<>();
    private final Object directWriteLock = new Object();
    private final Executor checker;
    private final Executor writers;
    private final WorkBatcher writeBatcher;
    private final Executor directWriters;
    private final Executor directReader;
    private final Executor readers;
    private final Executor droppers;
    private final Executor releasers;
    private final Executor retainer;
    private final Executor writeSubmitter;
    private final Executor writeWaiter;
    private final Executor readSubmitter;
    private final Executor readWaiter;

    private @Nullable InitialState initialState;
    private @Nullable ReadBatch readBatch;
    private volatile Runnable removalListener = () -> {};
    /** Only the thread of {@link #checker} uses it. */
    private boolean listed;
    /** False until a test write has shown it. */
    private volatile boolean rangeSyncWorks;

    /** Starts to list and attach the directory in the background, since the disk may hang. */
    NativeChunkFiles(
            DiskDirectory directory,
            WriteBackMarkers markers,
            int maxDescriptorCount,
            ByteBufAllocator allocator,
            Executor core) {
        this.directory = directory;
        checker = createPool("disk-check", 1);
        writers = createPool("cache-write", COPY_THREAD_COUNT);
        writeBatcher = new WorkBatcher(writers, core, PutBatches.MAX_BYTES);
        directWriters = createPool("disk-direct", DIRECT_THREAD_COUNT);
        directReader = createPool("disk-verify", 1);
        readers = createPool("cache-read", COPY_THREAD_COUNT);
        droppers = createPool("cache-drop", 2);
        releasers = createPool("disk-release", RELEASE_THREAD_COUNT);
        // One thread for each step keeps the calls in order.
        retainer = createPool("disk-retain", 1);
        writeSubmitter = createPool("disk-write", 1);
        writeWaiter = createPool("disk-write-wait", 1);
        readSubmitter = createPool("disk-read", 1);
        readWaiter = createPool("disk-read-wait", 1);
        removalDetector = new ChunkFileRemovalDetector(directory);
        this.markers = markers;
        retainedChunkFiles = markers.retainedChunkFiles;
        this.allocator = allocator;
        this.core = core;
        descriptors = new DescriptorCache(directory::getChunkFilePath, maxDescriptorCount);
        realPath = startInitialCall(() -> Directories.resolveRealPath(directory.path));
        // The chunks of a disk that is read-only, frozen or full are still readable.
        initialListing = startInitialCall(this::listDirectory);
        initialAttachment = startInitialCall(this::attachDirectory);
        initialTest = startInitialCall(() -> initialAttachment.isCompletedExceptionally() || writeTestPage());
    }

    @Override
    public String getName() {
        return directory.path.toString();
    }

    /** The first call ends the start-up. */
    @Override
    public InitialState getInitialState() {
        if (initialState == null) {
            Optional<Map<Long, Integer>> lengths = initialListing
                    .handle((result, error) -> Optional.ofNullable(result))
                    .getNow(Optional.empty());
            initialState = initialListing
                    .thenCompose(unused -> initialAttachment)
                    .handle((attachment, error) -> error == null && lengths.isPresent()
                            ? new InitialState(lengths, Optional.of(attachment), "")
                            : new InitialState(lengths, Optional.empty(), describeStartError(error)))
                    .getNow(new InitialState(lengths, Optional.empty(), describeStartError(null)));
        }
        return initialState;
    }

    @Override
    public void setInitialTestListener(Consumer<Failure> listener) {
        var unused = initialTest.whenComplete((result, error) -> {
            if (error != null && error.getCause() instanceof IOException cause && !ErrnoException.isTransient(cause)) {
                core.execute(() -> listener.accept(createFailure(cause)));
            }
        });
    }

    @Override
    public boolean hasFailureMarker() {
        return markers.hasFailed(directory.path);
    }

    @Override
    public void setFailureMarker(boolean present) {
        markers.setFailed(directory.path, present);
    }

    @Override
    public void listChunkFiles(Callback<Map<Long, Integer>> callback) {
        startCall(checker, this::listDirectory, callback);
    }

    @Override
    public void attach(Callback<Attachment> callback) {
        startCall(checker, this::attachDirectory, callback);
    }

    @Override
    public void detach() {
        checker.execute(this::closeFiles);
    }

    @Override
    public void takeSample(Callback<Sample> callback) {
        startCall(
                checker,
                () -> {
                    Sample sample = directory.takeSample();
                    if (removalDetector.detectRemoval()) {
                        core.execute(removalListener);
                    }
                    return sample;
                },
                callback);
    }

    @Override
    public void setRemovalListener(Runnable listener) {
        removalListener = listener;
    }

    @Override
    public void syncFileSystem(Consumer<Boolean> callback) {
        Call<Boolean> sync = () -> {
            try (NativeFile file = NativeFile.openReadOnly(directory.path)) {
                file.syncFileSystem();
            }
            return true;
        };
        startCall(releasers, sync, Callback.of(callback, failure -> callback.accept(false)));
    }

    @Override
    public void writeTestBlock(Callback<Boolean> callback) {
        startCall(checker, this::writeTestPage, callback);
    }

    @Override
    public void measureWriteRate(long maxFileBytes, Callback<ProbeResult> callback) {
        startCall(checker, () -> DiskProbes.measureWriteRate(directory, maxFileBytes), callback);
    }

    @Override
    public void write(long chunkFileId, int offset, List<Payload> slots, Callback<Boolean> callback) {
        Call<Boolean> write =
                createWrite(chunkFileId, offset, slots, file -> SlotCopier.writeSlots(file, offset, slots, allocator));
        long byteCount = 0;
        for (Payload slot : slots) {
            byteCount += slot.length();
        }
        writeBatcher.submitWork(byteCount, () -> runCall(write, callback));
    }

    @Override
    public void writeDirectly(long chunkFileId, int offset, List<Payload> slots, Callback<Boolean> callback) {
        FileAction write = unused -> {
            try (NativeFile file = NativeFile.open(directory.getChunkFilePath(chunkFileId))) {
                SlotCopier.writeAlignedCopy(file, offset, slots, directWriteLock);
            }
        };
        startCall(directWriters, createWrite(chunkFileId, offset, slots, write), callback);
    }

    private Call<Boolean> createWrite(long chunkFileId, int offset, List<Payload> slots, FileAction write) {
        Call<Boolean> copy = createAction(chunkFileId, offset == 0 ? Mode.CREATE : Mode.WRITE, file -> {
            if (directory.freesOnlyWholeExtents()) {
                try {
                    SlotCopier.allocateExtents(file, offset, slots);
                } catch (IOException e) {
                    // The write may still fit, and otherwise reports the cause itself.
                    LOG.debug("Cannot allocate extents in {}", directory.path, e);
                }
            }
            write.run(file);
        });
        return () -> {
            try {
                directory.checkIdentity();
                Boolean result = copy.run();
                directory.lockRestorer.addChunkFile(chunkFileId);
                return result;
            } finally {
                slots.forEach(Payload::release);
            }
        };
    }

    /** XFS frees its speculative allocation at the first close. The new descriptor keeps the file's errors. */
    @Override
    public void seal(long chunkFileId) {
        startHint(writers, () -> {
            // The descriptor of a removed file is the last way to its chunks.
            if (Files.exists(directory.getChunkFilePath(chunkFileId))) {
                descriptors.closeChunkFile(chunkFileId);
            }
            return createAction(chunkFileId, Mode.READ, file -> {}).run();
        });
    }

    @Override
    public void read(long chunkFileId, Range range, Callback<Payload> callback) {
        if (range.length() > 0
                && range.length() <= MAX_INLINE_READ_BYTES
                && !retainedChunkFiles.containsChunkFile(chunkFileId)) {
            ByteBuf buffer =
                    allocator.directBuffer(range.length(), range.length()).writerIndex(range.length());
            if (descriptors.tryReadRange(chunkFileId, range.offset(), range.length(), buffer.memoryAddress())) {
                core.execute(() -> callback.onSuccess(new BufferPayload(buffer)));
                return;
            }
            buffer.release();
        }
        Call<Payload> call = () -> {
            ByteBuf buffer =
                    allocator.directBuffer(range.length(), range.length()).writerIndex(range.length());
            long startBlockCount = ThreadReadCounter.countReadBlocks();
            try {
                readRange(chunkFileId, range, buffer.nioBuffer());
            } catch (IOException e) {
                buffer.release();
                throw e;
            }
            return new BufferPayload(buffer, ThreadReadCounter.countReadBlocks() > startBlockCount);
        };
        Supplier<Runnable> read = () -> runCall(call, callback);
        if (readBatch == null || !readBatch.tryAddRead(read, range.length())) {
            ReadBatch batch = new ReadBatch(core);
            batch.tryAddRead(read, range.length());
            readBatch = batch;
            // The reads of the current core task join the batch before it starts.
            core.execute(() -> readers.execute(batch));
        }
    }

    @Override
    public void readDirectly(long chunkFileId, Range range, Callback<Payload> callback) {
        int alignedBytes = DiskStore.getSlotBytes(range.length());
        Call<Payload> call = () -> {
            try (NativeFile file = NativeFile.openReadOnly(directory.getChunkFilePath(chunkFileId));
                    MemoryMapping copy = MemoryMapping.mapAnonymous(alignedBytes, MemoryMapping.PAGE_BYTES)) {
                ByteBuffer target = copy.slice(0, alignedBytes);
                // btrfs serves a direct read from the page cache if the target's pages are not present.
                for (int index = 0; index < alignedBytes; index += MemoryMapping.PAGE_BYTES) {
                    target.put(index, (byte) 0);
                }
                file.readDirectly(target, range.offset());
                return new BufferPayload(allocator
                        .directBuffer(range.length(), range.length())
                        .writeBytes(copy.slice(0, range.length())));
            }
        };
        startCall(directReader, call, callback);
    }

    @Override
    public void writeBack(long chunkFileId, Range range, Callback<Boolean> callback) {
        Call<Boolean> submit =
                createAction(chunkFileId, Mode.READ, file -> file.startWriteBack(range.offset(), range.length()));
        startTransfer(writeSubmitter, submit, writeWaiter, () -> waitForWrite(chunkFileId, range), callback);
    }

    @Override
    public void writeBackExclusively(long chunkFileId, Range range, Callback<Boolean> callback) {
        startTransfer(writeSubmitter, () -> true, writeWaiter, () -> waitForWrite(chunkFileId, range), callback);
    }

    @Override
    public void findFirstDirtyOffsets(Map<Long, Range> rangesById, Consumer<Map<Long, Integer>> callback) {
        Call<Map<Long, Integer>> call = () -> {
            Map<Long, Integer> offsetsById = new LinkedHashMap<>();
            // On overlayfs and ZFS, the unwritten bytes are not in the file's own page cache.
            for (Map.Entry<Long, Range> entry : (rangeSyncWorks ? rangesById : Map.<Long, Range>of()).entrySet()) {
                Range range = entry.getValue();
                try (Handle handle = descriptors.openChunkFile(entry.getKey(), Mode.READ)) {
                    offsetsById.put(
                            entry.getKey(),
                            DirtyPageFinder.findFirstDirtyOffset(handle.file, range.offset(), range.length()));
                } catch (IOException e) {
                    LOG.debug("Cannot find the dirty pages of {}", directory.getChunkFilePath(entry.getKey()), e);
                }
            }
            return offsetsById;
        };
        startCall(droppers, call, Callback.of(callback, failure -> callback.accept(Map.of())));
    }

    @Override
    public void retainRanges(long chunkFileId, List<Range> ranges) {
        retainer.execute(() -> {
            try {
                retainedChunkFiles.removeOtherRanges(chunkFileId, ranges);
                for (Range range : ranges) {
                    createAction(
                                    chunkFileId,
                                    Mode.READ,
                                    file -> retainedChunkFiles.addCachedBlocks(chunkFileId, file, range))
                            .run();
                }
            } catch (IOException e) {
                LOG.warn(
                        "Cannot copy the refused pages of {}: {}",
                        directory.getChunkFilePath(chunkFileId),
                        describeError(e));
            }
        });
    }

    @Override
    public Set<Long> listRetainedChunkFiles() {
        return retainedChunkFiles.listIds();
    }

    @Override
    public void load(long chunkFileId, Range range, Callback<Boolean> callback) {
        Call<Boolean> submit =
                createAction(chunkFileId, Mode.READ, file -> file.prefetchRange(range.offset(), range.length()));
        Call<Boolean> wait = createAction(chunkFileId, Mode.READ, file -> file.waitForPage(range.getEnd() - 1));
        startTransfer(readSubmitter, submit, readWaiter, wait, callback);
    }

    @Override
    public void activate(long chunkFileId, Range range) {
        startHint(droppers, createAction(chunkFileId, Mode.READ, file -> {
            if (file.countCachedBytes(range.offset(), range.length()) == range.length()) {
                file.activateRange(range.offset(), range.length());
            }
        }));
    }

    @Override
    public void drop(long chunkFileId, List<Range> ranges, Callback<Map<Range, Integer>> callback) {
        FileCall<Map<Range, Integer>> call = file -> {
            Map<Range, Integer> residentBytesByRange = new LinkedHashMap<>();
            for (Range range : ranges) {
                descriptors.dropRange(chunkFileId, file, range.offset(), range.length());
                int bytes = file.countCachedBytes(range.offset(), range.length());
                if (bytes > 0) {
                    residentBytesByRange.put(range, bytes);
                }
            }
            return residentBytesByRange;
        };
        startCall(droppers, createCall(chunkFileId, Mode.READ, call), callback);
    }

    @Override
    public void findResidentPages(long chunkFileId, int[] offsets, Callback<boolean[]> callback) {
        Call<boolean[]> call = createCall(
                chunkFileId,
                Mode.READ,
                file -> ResidencySampler.findResidentPages(file, offsets, DiskAddress.MAX_CHUNK_FILE_BYTES));
        startCall(droppers, call, callback);
    }

    @Override
    public boolean isResident(long chunkFileId, int offset) {
        try {
            return createCall(
                            chunkFileId,
                            Mode.READ,
                            file -> file.findCachedPages(new int[] {offset}, DiskAddress.MAX_CHUNK_FILE_BYTES))
                    .run()[0];
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public void punch(long chunkFileId, List<Range> ranges, Callback<Boolean> callback) {
        FileAction punch = file -> {
            for (Range range : ranges) {
                file.punchHole(range.offset(), range.length());
            }
        };
        startRelease(chunkFileId, punch, callback);
    }

    @Override
    public void truncate(long chunkFileId, int length, Callback<Boolean> callback) {
        startRelease(chunkFileId, file -> file.setLength(length), callback);
    }

    private void startRelease(long chunkFileId, FileAction release, Callback<Boolean> callback) {
        startCall(
                releasers,
                () -> {
                    directory.checkIdentity();
                    return createAction(chunkFileId, Mode.WRITE, release).run();
                },
                callback);
    }

    @Override
    public void unlink(long chunkFileId, Callback<Boolean> callback) {
        startCall(
                releasers,
                () -> {
                    directory.checkIdentity();
                    directory.lockRestorer.removeChunkFile(chunkFileId);
                    Files.deleteIfExists(directory.getChunkFilePath(chunkFileId));
                    descriptors.closeChunkFile(chunkFileId);
                    markers.removeChunkFile(chunkFileId);
                    return true;
                },
                callback);
    }

    /** Keeps the files, for the next process to restore. */
    @Override
    public void close() {
        pools.forEach(ThreadPools::stopPool);
        closeFiles();
    }

    private Map<Long, Integer> listDirectory() throws IOException {
        Map<Long, Integer> lengthsById = directory.listChunkFiles();
        if (!listed) {
            listed = true;
            markers.addInheritedChunkFiles(lengthsById.keySet());
        }
        return lengthsById;
    }

    /** A retained copy comes first, because the page cache may since have received the device's outdated bytes. */
    private void readRange(long chunkFileId, Range range, ByteBuffer target) throws IOException {
        for (Range part : retainedChunkFiles.readRange(chunkFileId, range, target)) {
            ByteBuffer slice = target.slice(part.offset() - range.offset(), part.length());
            createAction(chunkFileId, Mode.READ, file -> file.readFully(slice, part.offset()))
                    .run();
        }
    }

    private Attachment attachDirectory() throws IOException {
        Attachment attachment = directory.attach();
        descriptors.enableCaching();
        return attachment;
    }

    private void closeFiles() {
        descriptors.disableCaching();
        directory.lock.close();
    }

    private boolean writeTestPage() throws IOException {
        rangeSyncWorks = DiskProbes.writeTestPage(directory);
        return true;
    }

    private boolean waitForWrite(long chunkFileId, Range range) throws IOException {
        // The test decides rangeSyncWorks.
        initialTest.exceptionally(error -> false).join();
        if (markers.needsRewrite(chunkFileId)) {
            createAction(chunkFileId, Mode.WRITE, file -> SlotCopier.rewriteCachedBlocks(file, range, allocator))
                    .run();
        }
        if (retainedChunkFiles.containsChunkFile(chunkFileId)) {
            createAction(chunkFileId, Mode.WRITE, file -> retainedChunkFiles.restoreBlocks(chunkFileId, file, range))
                    .run();
        }
        return createAction(chunkFileId, Mode.READ, file -> markers.runSync(chunkFileId, () -> syncRange(file, range)))
                .run();
    }

    boolean supportsRangeSync() {
        return rangeSyncWorks;
    }

    private void syncRange(NativeFile file, Range range) throws IOException {
        if (rangeSyncWorks) {
            file.writeBackRange(range.offset(), range.length());
        } else {
            file.syncData();
        }
    }

    private Call<Boolean> createAction(long chunkFileId, Mode mode, FileAction action) {
        return createCall(chunkFileId, mode, file -> {
            action.run(file);
            return true;
        });
    }

    private <T> Call<T> createCall(long chunkFileId, Mode mode, FileCall<T> call) {
        return () -> {
            try (Handle handle = descriptors.openChunkFile(chunkFileId, mode)) {
                return call.run(handle.file);
            }
        };
    }

    private <T> void startCall(Executor pool, Call<T> call, Callback<T> callback) {
        pool.execute(() -> core.execute(runCall(call, callback)));
    }

    private void startTransfer(
            Executor submitter, Call<Boolean> submit, Executor waiter, Call<Boolean> wait, Callback<Boolean> callback) {
        submitter.execute(() -> {
            try {
                submit.run();
                startCall(waiter, wait, callback);
            } catch (IOException e) {
                waiter.execute(() -> core.execute(() -> callback.onFailure(createFailure(e))));
            }
        });
    }

    /** Runs a call whose failure costs only time, and is reported by a later call if it lasts. */
    private static void startHint(Executor pool, Call<?> call) {
        pool.execute(() -> {
            try {
                call.run();
            } catch (IOException e) {
                LOG.debug("A hint to the kernel failed", e);
            }
        });
    }

    private <T> CompletableFuture<T> startInitialCall(Call<T> call) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return call.run();
                    } catch (IOException e) {
                        throw new CompletionException(e);
                    }
                },
                checker);
    }

    /** Returns the task that passes the result of {@code call} to {@code callback}. */
    private static <T> Runnable runCall(Call<T> call, Callback<T> callback) {
        try {
            T result = call.run();
            return () -> callback.onSuccess(result);
        } catch (IOException e) {
            return () -> callback.onFailure(createFailure(e));
        }
    }

    private static Failure createFailure(IOException error) {
        Failure.Kind kind = ErrnoException.isOutOfSpace(error) ? Failure.Kind.NO_SPACE : Failure.Kind.UNAVAILABLE;
        return new Failure(ErrnoException.isTransient(error) ? Failure.Kind.TRANSIENT : kind, describeError(error));
    }

    private static String describeStartError(@Nullable Throwable error) {
        return error == null ? "The disk did not answer at start-up" : describeError(requireNonNull(error.getCause()));
    }

    private static String describeError(Throwable error) {
        return error.getClass() == IOException.class || error instanceof ErrnoException
                ? String.valueOf(error.getMessage())
                : error.toString();
    }

    private Executor createPool(String name, int threadCount) {
        pools.add(ThreadPools.createDiskPool(name, threadCount, directory.path));
        return pools.get(pools.size() - 1);
    }
}
