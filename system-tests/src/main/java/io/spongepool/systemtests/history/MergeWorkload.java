package io.spongepool.systemtests.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Repeated merges. Each writes sorted runs at full speed, and reads them interleaved while it writes the output, which the next
 * merge reads. All inputs are discarded during the merge: by a read-once stream, or by {@code discardPrefix}.
 */
final class MergeWorkload implements Workload {
    private static final int MAX_RUN_COUNT = 24;
    private static final int MAX_READ_BYTES = 512 << 10;
    private static final int DISCARD_INTERVAL = 8;

    private static final class Input {
        final RecordingSession.FileHandle file;
        long offset;

        Input(RecordingSession.FileHandle file) {
            this.file = file;
        }
    }

    private final RecordingSession session;
    private final SplittableRandom random;
    private final long dataBytes;
    private final List<Input> inputs = new ArrayList<>();

    MergeWorkload(RecordingSession session, SplittableRandom random, long dataBytes) {
        this.session = session;
        this.random = random;
        this.dataBytes = dataBytes;
    }

    @Override
    public void writeRetainedFiles(CountDownLatch stopSignal) {
        // No file outlasts the next merge.
    }

    @Override
    public void runMixedCalls(long bytesPerSecond, IntSupplier writePercent, CountDownLatch stopSignal)
            throws InterruptedException {
        while (stopSignal.getCount() > 0) {
            int runCount = random.nextInt(MAX_RUN_COUNT) + 1;
            for (int index = 0; index < runCount; index++) {
                writeRun(random.nextLong(dataBytes / runCount) + 1);
            }
            mergeInputs(bytesPerSecond, stopSignal);
        }
    }

    @Override
    public void readAllFiles() {
        inputs.forEach(input -> session.readToEnd(input.file, input.offset));
    }

    private void writeRun(long length) {
        session.createFile().ifPresent(file -> {
            boolean succeeded = true;
            while (succeeded && file.length < length) {
                succeeded =
                        session.appendBytes(file, (int) Math.min(CallRecorder.MAX_CALL_BYTES, length - file.length));
            }
            finishFile(file, succeeded);
        });
    }

    /** Only this phase has a rate limit, so that most faults meet partly discarded files. */
    private void mergeInputs(long bytesPerSecond, CountDownLatch stopSignal) throws InterruptedException {
        Optional<RecordingSession.FileHandle> output = session.createFile();
        boolean succeeded = output.isPresent();
        long delayNanos = Workload.computeDelayNanos(0, bytesPerSecond);
        while (!stopSignal.await(delayNanos, TimeUnit.NANOSECONDS) && !inputs.isEmpty()) {
            int byteCount = readNextRange(inputs.get(random.nextInt(inputs.size())));
            succeeded = succeeded && session.appendBytes(output.orElseThrow(), byteCount / 2);
            delayNanos = Workload.computeDelayNanos(byteCount, bytesPerSecond);
        }
        if (output.isPresent()) {
            finishFile(output.get(), succeeded);
        }
    }

    private int readNextRange(Input input) {
        int length = random.nextInt(MAX_READ_BYTES) + 1;
        // Read-ahead would hide a discard that has freed too much.
        input.file.reopensInput = random.nextInt(DISCARD_INTERVAL) == 0;
        boolean succeeded = session.readRange(input.file, input.offset, length);
        input.offset += length;
        if (!succeeded || input.offset > input.file.length) {
            inputs.remove(input);
            session.deleteFile(input.file);
        } else if (!input.file.readOnce
                && random.nextInt(DISCARD_INTERVAL) == 0
                && session.discardPrefix(input.file, input.offset)
                && random.nextInt(DISCARD_INTERVAL) == 0) {
            // The checker requires this read to fail.
            session.readRange(input.file, input.offset - Workload.chooseSize(random, input.offset), length);
        }
        return length;
    }

    private void finishFile(RecordingSession.FileHandle file, boolean succeeded) {
        if (succeeded && session.sealFile(file)) {
            file.readOnce = random.nextInt(3) > 0;
            inputs.add(new Input(file));
        } else {
            session.deleteFile(file);
        }
    }
}
