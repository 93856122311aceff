package io.spongepool.systemtests.history;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One task's random calls. It writes half of its data at full speed and retains those files to the end, so that they
 * pass through every fault. It then writes, scans, seeks and deletes at a limited rate, and finally reads every file.
 * Some of the later files are read once, and so are freed while they are read.
 */
final class TaskWorkload implements Workload {
    private static final int OPEN_WRITER_COUNT = 3;
    private static final int READ_ONCE_FILE_INTERVAL = 3;

    private record Writer(RecordingSession.FileHandle file, long targetLength) {}

    private final RecordingSession session;
    private final SplittableRandom random;
    private final long dataBytes;
    private final List<Writer> writers = new ArrayList<>();
    private final List<RecordingSession.FileHandle> sealedFiles = new ArrayList<>();
    private int retainedFileCount;
    private RecordingSession.@Nullable FileHandle scannedFile;
    private long scanOffset;

    TaskWorkload(RecordingSession session, SplittableRandom random, long dataBytes) {
        this.session = session;
        this.random = random;
        this.dataBytes = dataBytes;
    }

    @Override
    public void writeRetainedFiles(CountDownLatch stopSignal) {
        while (getSealedBytes() < dataBytes / 2 && stopSignal.getCount() > 0) {
            writeNextRange();
        }
        retainedFileCount = sealedFiles.size();
    }

    @Override
    public void runMixedCalls(long bytesPerSecond, IntSupplier writePercent, CountDownLatch stopSignal)
            throws InterruptedException {
        long delayNanos = 0;
        while (!stopSignal.await(delayNanos, TimeUnit.NANOSECONDS)) {
            int byteCount = random.nextInt(100) < writePercent.getAsInt() ? writeNextRange() : readNextRange();
            while (getSealedBytes() > dataBytes && sealedFiles.size() > retainedFileCount) {
                session.deleteFile(sealedFiles.remove(random.nextInt(retainedFileCount, sealedFiles.size())));
            }
            delayNanos = Workload.computeDelayNanos(byteCount, bytesPerSecond);
        }
    }

    @Override
    public void readAllFiles() {
        List.copyOf(writers).forEach(writer -> finishWriter(writer, true));
        sealedFiles.forEach(file -> session.readToEnd(file, file.getFirstReadableOffset()));
    }

    private int writeNextRange() {
        if (writers.size() < OPEN_WRITER_COUNT) {
            session.createFile()
                    .ifPresent(file -> writers.add(new Writer(file, Workload.chooseSize(random, dataBytes / 6) - 1)));
            return 0;
        }
        Writer writer = writers.get(random.nextInt(writers.size()));
        int length = (int) Math.min(
                Workload.chooseSize(random, CallRecorder.MAX_CALL_BYTES), writer.targetLength() - writer.file().length);
        boolean succeeded = session.appendBytes(writer.file(), length)
                && (random.nextInt(4) > 0 || session.syncFile(writer.file()));
        if (!succeeded || writer.file().length == writer.targetLength()) {
            finishWriter(writer, succeeded);
        }
        return length;
    }

    private void finishWriter(Writer writer, boolean succeeded) {
        writers.remove(writer);
        if (succeeded && session.sealFile(writer.file())) {
            writer.file().readOnce = RecordingSession.CAN_READ_ONCE
                    && retainedFileCount > 0
                    && writer.file().index % READ_ONCE_FILE_INTERVAL == 0;
            sealedFiles.add(writer.file());
        } else {
            session.deleteFile(writer.file());
        }
    }

    private int readNextRange() {
        RecordingSession.FileHandle file = scannedFile;
        if (file == null || scanOffset > file.length || !sealedFiles.contains(file) || random.nextInt(16) == 0) {
            file = sealedFiles.get(random.nextInt(sealedFiles.size()));
            long firstOffset = file.getFirstReadableOffset();
            scanOffset = random.nextBoolean() ? firstOffset : random.nextLong(firstOffset, file.length + 1);
        }
        int length = (int) Workload.chooseSize(random, CallRecorder.MAX_CALL_BYTES);
        scannedFile = session.readRange(file, scanOffset, length) ? file : null;
        int expectedBytes = (int) Math.min(length, file.length - scanOffset);
        scanOffset += length;
        return expectedBytes;
    }

    private long getSealedBytes() {
        return sealedFiles.stream().mapToLong(file -> file.length).sum();
    }
}
