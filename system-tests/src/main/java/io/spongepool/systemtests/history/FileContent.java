package io.spongepool.systemtests.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.zip.CRC32;

/**
 * The bytes of a test file as a function of task, file and offset, so that stale, shifted or foreign data differs from
 * them. Every fourth file is compressible, to exercise compressed chunks.
 */
final class FileContent {
    static final int BUFFER_BYTES = 64 << 10;

    private final long seed;
    private final int repeatShift;

    FileContent(String taskName, int fileIndex) {
        seed = taskName.chars()
                .asLongStream()
                .reduce(mixBits(fileIndex), (hash, character) -> mixBits(hash + character));
        repeatShift = fileIndex % 4 == 3 ? 3 : 0;
    }

    /** Returns the content of a task's OVERWRITE number {@code writeIndex}, which differs from that of every file. */
    static FileContent forOverwrite(String taskName, int writeIndex) {
        return new FileContent(taskName + "/overwrite", writeIndex);
    }

    /** Fills {@code target[0, length)} with the file's bytes from {@code offset}. */
    void fillBuffer(byte[] target, long offset, int length) {
        ByteBuffer buffer = ByteBuffer.wrap(target, 0, length).order(ByteOrder.LITTLE_ENDIAN);
        while (buffer.hasRemaining()) {
            long position = offset + buffer.position();
            long word = mixBits(seed + ((position / Long.BYTES) >> repeatShift));
            if (position % Long.BYTES == 0 && buffer.remaining() >= Long.BYTES) {
                buffer.putLong(word);
            } else {
                buffer.put((byte) (word >>> (position % Long.BYTES * Byte.SIZE)));
            }
        }
    }

    /** Uses CRC-32, whose polynomial differs from that of the CRC32C under test. */
    long computeChecksum(long offset, long length) {
        CRC32 checksum = new CRC32();
        byte[] buffer = new byte[(int) Math.min(length, BUFFER_BYTES)];
        for (long position = 0; position < length; position += buffer.length) {
            int byteCount = (int) Math.min(buffer.length, length - position);
            fillBuffer(buffer, offset + position, byteCount);
            checksum.update(buffer, 0, byteCount);
        }
        return checksum.getValue();
    }

    private static long mixBits(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
