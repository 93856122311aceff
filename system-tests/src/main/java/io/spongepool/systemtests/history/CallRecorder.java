package io.spongepool.systemtests.history;

import java.io.IOException;
import java.util.zip.CRC32;

/** Records each call of one task and its result. It judges nothing. Not thread-safe. */
final class CallRecorder {
    static final int MAX_CALL_BYTES = 2 << 20;

    interface Call {
        void run() throws IOException;
    }

    /** The signature of {@link java.io.InputStream#read(byte[], int, int)}. */
    interface ByteSource {
        int read(byte[] target, int offset, int length) throws IOException;
    }

    final String taskName;
    final byte[] buffer = new byte[MAX_CALL_BYTES];

    private final HistoryWriter writer;
    private final int nodeIndex;
    private int receivedBytes;

    CallRecorder(HistoryWriter writer, int nodeIndex, String taskName) {
        this.writer = writer;
        this.nodeIndex = nodeIndex;
        this.taskName = taskName;
    }

    /** Fills {@link #buffer} with a range of {@code content}, and returns the extent of a call that writes it. */
    Event.Extent prepareWrite(FileContent content, int fileIndex, long offset, int length) {
        content.fillBuffer(buffer, offset, length);
        return new Event.Extent(fileIndex, offset, length, computeChecksum(length));
    }

    /** Reads until {@code length} bytes or the end of {@code source}. The current call's result includes those bytes. */
    void receiveBytes(ByteSource source, int length) throws IOException {
        while (receivedBytes < length) {
            int byteCount = source.read(buffer, receivedBytes, length - receivedBytes);
            if (byteCount < 0) {
                return;
            }
            receivedBytes += byteCount;
        }
    }

    int getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns whether {@code call} succeeded. */
    boolean recordCall(Operation operation, Event.Extent request, Call call) {
        writer.recordEvent(Event.Phase.BEGIN, operation, nodeIndex, taskName, request, "");
        receivedBytes = 0;
        String error = "";
        try {
            call.run();
        } catch (IOException | RuntimeException e) {
            error = e.getClass().getSimpleName() + ": " + e.getMessage();
        }
        Event.Extent received =
                new Event.Extent(request.fileIndex(), request.offset(), receivedBytes, computeChecksum(receivedBytes));
        writer.recordEvent(
                error.isEmpty() ? Event.Phase.OK : Event.Phase.ERROR, operation, nodeIndex, taskName, received, error);
        return error.isEmpty();
    }

    private long computeChecksum(int length) {
        CRC32 checksum = new CRC32();
        checksum.update(buffer, 0, length);
        return checksum.getValue();
    }
}
