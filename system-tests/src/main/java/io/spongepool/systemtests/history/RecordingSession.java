package io.spongepool.systemtests.history;

import static java.util.Objects.requireNonNull;

import io.spongepool.client.SpillFile;
import io.spongepool.client.SpillInputStream;
import io.spongepool.client.SpillOutputStream;
import io.spongepool.client.SpillSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client session that records each call and its result. It judges nothing. Not thread-safe. */
final class RecordingSession {
    /** False with the client of an earlier release, as in the check of an upgrade. */
    static final boolean CAN_READ_ONCE = Stream.of(SpillFile.class.getMethods())
            .anyMatch(method -> method.getName().equals("openReadOnceInputStream"));

    /** A file and the number of bytes that its writes have accepted. */
    static final class FileHandle {
        final int index;
        long length;

        /** Whether the file has one stream, which discards what it has read or skipped. */
        boolean readOnce;

        /** Makes the next read open a new stream, which has no read-ahead. */
        boolean reopensInput;

        private @Nullable SpillFile file;
        private @Nullable SpillOutputStream output;
        private @Nullable SpillInputStream input;
        private long inputOffset;

        private FileHandle(int index) {
            this.index = index;
        }

        long getFirstReadableOffset() {
            return readOnce ? inputOffset : 0;
        }

        private Event.Extent getExtent() {
            return new Event.Extent(index, 0, length, 0);
        }

        private void closeInput() throws IOException {
            SpillInputStream previous = input;
            input = null;
            if (previous != null) {
                previous.close();
            }
        }
    }

    private final CallRecorder recorder;
    private @Nullable SpillSession session;
    private int fileCount;

    RecordingSession(CallRecorder recorder) {
        this.recorder = recorder;
    }

    boolean openSession(Path socket) {
        return recorder.recordCall(
                Operation.OPEN_SESSION,
                Event.Extent.NONE,
                () -> session = SpillSession.open(socket, recorder.taskName));
    }

    /** Records the end of the task, also if it has opened no session. */
    void closeSession() {
        recorder.recordCall(Operation.CLOSE_SESSION, Event.Extent.NONE, () -> {
            if (session != null) {
                session.close();
            }
        });
    }

    Optional<FileHandle> createFile() {
        FileHandle handle = new FileHandle(++fileCount);
        boolean created = recorder.recordCall(Operation.CREATE, handle.getExtent(), () -> {
            handle.file = requireNonNull(session).createFile();
            handle.output = handle.file.openOutputStream();
        });
        return created ? Optional.of(handle) : Optional.empty();
    }

    boolean appendBytes(FileHandle handle, int length) {
        FileContent content = new FileContent(recorder.taskName, handle.index);
        return recorder.recordCall(
                Operation.WRITE, recorder.prepareWrite(content, handle.index, handle.length, length), () -> {
                    requireNonNull(handle.output).write(recorder.buffer, 0, length);
                    handle.length += length;
                });
    }

    boolean syncFile(FileHandle handle) {
        return recorder.recordCall(
                Operation.SYNC,
                handle.getExtent(),
                () -> requireNonNull(handle.output).sync());
    }

    boolean sealFile(FileHandle handle) {
        return recorder.recordCall(
                Operation.SEAL,
                handle.getExtent(),
                () -> requireNonNull(handle.output).close());
    }

    /** Reads until {@code length} bytes or the end of the file. Offset 0 opens a new stream, unless the file is read once. */
    boolean readRange(FileHandle handle, long offset, int length) {
        Operation operation = handle.readOnce ? Operation.READ_ONCE : Operation.READ;
        return recorder.recordCall(operation, new Event.Extent(handle.index, offset, length, 0), () -> {
            if ((offset == 0 && !handle.readOnce) || handle.reopensInput || handle.input == null) {
                handle.reopensInput = false;
                handle.closeInput();
                SpillFile file = requireNonNull(handle.file);
                handle.input = handle.readOnce ? file.openReadOnceInputStream() : file.openInputStream();
                handle.inputOffset = 0;
            }
            SpillInputStream input = handle.input;
            if (handle.inputOffset != offset) {
                input.seek(offset);
                handle.inputOffset = offset;
            }
            try {
                recorder.receiveBytes(input::read, length);
            } finally {
                handle.inputOffset += recorder.getReceivedBytes();
            }
        });
    }

    /** Reads from {@code startOffset} until the end of the file or an error. */
    void readToEnd(FileHandle handle, long startOffset) {
        long offset = startOffset;
        while (offset <= handle.length && readRange(handle, offset, CallRecorder.MAX_CALL_BYTES)) {
            offset += CallRecorder.MAX_CALL_BYTES;
        }
    }

    boolean discardPrefix(FileHandle handle, long byteCount) {
        return recorder.recordCall(
                Operation.DISCARD,
                new Event.Extent(handle.index, 0, byteCount, 0),
                () -> requireNonNull(handle.file).discardPrefix(byteCount));
    }

    void deleteFile(FileHandle handle) {
        recorder.recordCall(Operation.DELETE, handle.getExtent(), () -> {
            handle.closeInput();
            requireNonNull(handle.file).delete();
        });
    }
}
