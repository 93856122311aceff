package io.spongepool.systemtests.history;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32;

/** The expected state of one file after a task's successful calls. */
final class FileModel {
    final FileContent appendedContent;
    final long createMillis;
    long length;
    long discardedLength;

    /** The start of the first write since the last sync. */
    long unacknowledgedMillis = Long.MAX_VALUE;

    /** The content from each offset up to the next. An empty value is a hole. */
    private final NavigableMap<Long, Optional<FileContent>> contentByOffset = new TreeMap<>();

    FileModel(Event create) {
        appendedContent = new FileContent(create.actor(), create.extent().fileIndex());
        createMillis = create.timeMillis();
        contentByOffset.put(0L, Optional.of(appendedContent));
    }

    void overwriteRange(long offset, long byteCount, FileContent content) {
        long endOffset = offset + byteCount;
        setLength(Math.max(length, endOffset));
        Optional<FileContent> following = contentByOffset.floorEntry(endOffset).getValue();
        contentByOffset.subMap(offset, endOffset).clear();
        contentByOffset.put(offset, Optional.of(content));
        contentByOffset.put(endOffset, following);
    }

    void setLength(long newLength) {
        long holeOffset = Math.min(length, newLength);
        contentByOffset.tailMap(holeOffset).clear();
        contentByOffset.put(holeOffset, Optional.empty());
        length = newLength;
    }

    long computeChecksum(long offset, long byteCount) {
        CRC32 checksum = new CRC32();
        byte[] buffer = new byte[(int) Math.min(byteCount, FileContent.BUFFER_BYTES)];
        for (long position = offset; position < offset + byteCount; ) {
            Map.Entry<Long, Optional<FileContent>> next = contentByOffset.higherEntry(position);
            long endOffset = Math.min(offset + byteCount, next == null ? Long.MAX_VALUE : next.getKey());
            int pieceBytes = (int) Math.min(buffer.length, endOffset - position);
            Optional<FileContent> content = contentByOffset.floorEntry(position).getValue();
            if (content.isPresent()) {
                content.get().fillBuffer(buffer, position, pieceBytes);
            } else {
                Arrays.fill(buffer, 0, pieceBytes, (byte) 0);
            }
            checksum.update(buffer, 0, pieceBytes);
            position += pieceBytes;
        }
        return checksum.getValue();
    }
}
