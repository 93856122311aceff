package io.spongepool.systemtests.history;

import static java.util.Objects.requireNonNull;

import io.spongepool.client.DataUnavailableException;
import io.spongepool.node.os.NativeFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends, holes, overwrites, truncations and uncached reads of files in a mount. A file is deleted after an error, because its content is
 * then undefined. The other files are left for the mount's cleanup.
 */
final class MountWorkload implements Workload {
    private static final int FILE_COUNT = 4;

    private static final class MountedFile {
        final int index;
        final Path path;

        @Nullable
        RandomAccessFile descriptor;

        long length;

        MountedFile(int index, Path path) {
            this.index = index;
            this.path = path;
        }

        RandomAccessFile seekTo(long offset) throws IOException {
            requireNonNull(descriptor).seek(offset);
            return descriptor;
        }

        Event.Extent getExtent() {
            return new Event.Extent(index, 0, length, 0);
        }
    }

    private final CallRecorder recorder;
    private final Path directory;
    private final SplittableRandom random;
    private final long maxFileBytes;
    private final List<MountedFile> files = new ArrayList<>();
    private int fileCount;
    private int writeCount;

    MountWorkload(CallRecorder recorder, Path directory, SplittableRandom random, long dataBytes) {
        this.recorder = recorder;
        this.directory = directory;
        this.random = random;
        maxFileBytes = dataBytes / FILE_COUNT;
    }

    @Override
    public void writeRetainedFiles(CountDownLatch stopSignal) {
        createFiles();
        for (MountedFile file : List.copyOf(files)) {
            while (files.contains(file) && file.length < maxFileBytes / 2) {
                writeRange(file, file.length, CallRecorder.MAX_CALL_BYTES);
            }
        }
    }

    @Override
    public void runMixedCalls(long bytesPerSecond, IntSupplier writePercent, CountDownLatch stopSignal)
            throws InterruptedException {
        int length = 0;
        while (!stopSignal.await(Workload.computeDelayNanos(length, bytesPerSecond), TimeUnit.NANOSECONDS)) {
            createFiles();
            length = (int) Workload.chooseSize(random, CallRecorder.MAX_CALL_BYTES);
            if (!files.isEmpty()) {
                runRandomCall(files.get(random.nextInt(files.size())), length, writePercent.getAsInt());
            }
        }
    }

    @Override
    public void readAllFiles() {
        for (MountedFile file : List.copyOf(files)) {
            syncFile(file);
            for (long offset = 0;
                    files.contains(file) && offset <= file.length;
                    offset += CallRecorder.MAX_CALL_BYTES) {
                readRange(file, offset, CallRecorder.MAX_CALL_BYTES);
            }
        }
    }

    private void runRandomCall(MountedFile file, int length, int writePercent) {
        long offset = random.nextLong(file.length + 1);
        if (random.nextInt(100) >= writePercent) {
            readRange(file, offset, length);
        } else if (random.nextInt(25) == 0) {
            truncateFile(file, random.nextLong(maxFileBytes));
        } else if (random.nextInt(10) == 0) {
            syncFile(file);
        } else if (file.length < maxFileBytes && random.nextBoolean()) {
            long holeBytes = random.nextInt(4) == 0 ? Workload.chooseSize(random, CallRecorder.MAX_CALL_BYTES) : 0;
            writeRange(file, file.length + holeBytes, length);
        } else {
            writeRange(file, offset, length);
        }
    }

    private void createFiles() {
        for (int count = files.size(); count < FILE_COUNT; count++) {
            fileCount++;
            MountedFile file = new MountedFile(fileCount, directory.resolve(recorder.taskName + "." + fileCount));
            if (recorder.recordCall(
                    Operation.CREATE,
                    file.getExtent(),
                    () -> file.descriptor = new RandomAccessFile(file.path.toFile(), "rw"))) {
                files.add(file);
            }
        }
    }

    private void writeRange(MountedFile file, long offset, int length) {
        FileContent content = FileContent.forOverwrite(recorder.taskName, ++writeCount);
        recordCall(file, Operation.OVERWRITE, recorder.prepareWrite(content, file.index, offset, length), () -> {
            file.seekTo(offset).write(recorder.buffer, 0, length);
            file.length = Math.max(file.length, offset + length);
        });
    }

    private void truncateFile(MountedFile file, long length) {
        file.length = length;
        recordCall(
                file, Operation.TRUNCATE, file.getExtent(), () -> file.seekTo(0).setLength(length));
    }

    private void syncFile(MountedFile file) {
        recordCall(
                file,
                Operation.SYNC,
                file.getExtent(),
                () -> file.seekTo(0).getChannel().force(false));
    }

    private void readRange(MountedFile file, long offset, int length) {
        recordCall(file, Operation.READ, new Event.Extent(file.index, offset, length, 0), () -> {
            try (NativeFile cachedFile = NativeFile.openReadOnly(file.path)) {
                cachedFile.dropRange(0, 0);
            }
            recorder.receiveBytes(file.seekTo(offset)::read, length);
        });
    }

    private void recordCall(MountedFile file, Operation operation, Event.Extent request, CallRecorder.Call call) {
        if (!recorder.recordCall(operation, request, translateIoError(call))) {
            files.remove(file);
            recorder.recordCall(Operation.DELETE, file.getExtent(), translateIoError(() -> {
                Files.delete(file.path);
                requireNonNull(file.descriptor).close();
            }));
        }
    }

    /** The mount reports lost bytes with EIO, which the checker must judge like the client's exception for them. */
    private static CallRecorder.Call translateIoError(CallRecorder.Call call) {
        return () -> {
            try {
                call.run();
            } catch (IOException e) {
                throw "Input/output error".equals(e.getMessage()) ? new DataUnavailableException("EIO") : e;
            }
        };
    }
}
