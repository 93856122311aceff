package io.spongepool.node.metadata;

import io.spongepool.node.storage.memory.MappedFile;
import io.spongepool.node.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;

/**
 * One of the two mapped files of the metadata log; docs/storage-format.md has the layout. The commit word holds the
 * committed length and the CRC32C of those bytes, and changes with one atomic store. So whatever lies beyond that
 * length is a torn append, and any mismatch within it is corruption.
 */
final class LogFile implements AutoCloseable {
    static final int HEADER_BYTES = 24;
    static final int MAX_BYTES = 2047 << 20;
    static final int COMMIT_OFFSET = 16;

    private static final int MAGIC = 0x53504d4c; // "SPML"
    private static final int MIN_VERSION = 1;
    private static final int VERSION = 3;
    private static final int VERSION_OFFSET = 4;
    private static final int GENERATION_OFFSET = 8;

    /** The commit word of a file without valid records. It is not 0, which damage commonly produces. */
    private static final long STANDBY = 0xff5354414e444259L;

    final Path path;
    private final MappedFile file;
    private final ByteBuffer bytes;
    private final CRC32C checksum = new CRC32C();
    private int capacity;
    private int length = HEADER_BYTES;

    /** The bytes of discarded records that the mirror still has. */
    private int staleMirrorBytes;

    /** Maps the largest possible file, so that growth needs no new mapping. */
    LogFile(MemoryDirectory directory, Path path) throws IOException {
        this.path = path;
        capacity = (int) Math.min(MAX_BYTES, Files.size(path));
        file = directory.openFile(path, MAX_BYTES, false);
        bytes = file.getMapping().slice(0, MAX_BYTES);
    }

    /** Atomically creates a standby file of generation 0. */
    static void createFile(MemoryDirectory directory, Path path) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".new");
        try (MappedFile file = directory.createFile(temporaryPath, HEADER_BYTES, false)) {
            file.allocateRange(0, HEADER_BYTES);
            file.writeRange(
                    0,
                    HEADER_BYTES,
                    header -> header.putInt(MAGIC).putInt(VERSION).putLong(0).putLong(STANDBY));
        }
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Checks the header and the committed bytes, and prepares to append after them. */
    void verifyContents() throws IOException {
        if (capacity < HEADER_BYTES || bytes.getInt(0) != MAGIC) {
            throw new CorruptLogException(path, "the header is missing");
        }
        length = isCommitted() ? bytes.getInt(COMMIT_OFFSET) : HEADER_BYTES;
        boolean lengthValid = length >= HEADER_BYTES && length <= capacity;
        int version = bytes.getInt(VERSION_OFFSET);
        int checksumVersion = lengthValid && isCommitted() ? findChecksumVersion() : 0;
        // A checksum that is valid for another version proves that only the version field is damaged.
        // A standby file has no checksum, and no records to lose.
        if (version > VERSION && checksumVersion == 0 && isCommitted()) {
            throw new UnsupportedLogVersionException(path, version, VERSION);
        }
        if (version < MIN_VERSION || version > VERSION || (checksumVersion != 0 && version != checksumVersion)) {
            throw new CorruptLogException(path, "the version field has the corrupt value " + version);
        }
        if (!lengthValid) {
            throw new CorruptLogException(
                    path, "the committed length " + length + " is outside the file's " + capacity + " bytes");
        }
        if (isCommitted() && checksumVersion == 0) {
            throw new CorruptLogException(path, "the checksum of its " + length + " bytes does not match");
        }
    }

    /** Call it after {@link #verifyContents}, and before either file of the log changes. */
    void startMirror() {
        file.startMirror(length);
    }

    boolean isCommitted() {
        return bytes.getLong(COMMIT_OFFSET) != STANDBY;
    }

    long getGeneration() {
        return bytes.getLong(GENERATION_OFFSET);
    }

    /** Returns the bytes in use, the header included. */
    int getLength() {
        return length;
    }

    int getCapacity() {
        return capacity;
    }

    ByteBuffer getRecords() {
        return bytes.slice(0, length).position(HEADER_BYTES);
    }

    /**
     * Adds the records that this verified copy lacks from {@code original}, which has failed its verification. Returns
     * whether the commit word of {@code original} proves that no record is missing now.
     */
    boolean tryComplete(LogFile original) throws IOException {
        if (original.capacity < HEADER_BYTES || !original.isCommitted()) {
            return false;
        }
        long originalWord = original.bytes.getLong(COMMIT_OFFSET);
        int originalLength = getCommittedLength(originalWord);
        // Either half of the commit word suffices, since the other may be the damaged part.
        if ((int) originalWord == (int) checksum.getValue()
                || (originalLength == length && original.getGeneration() == getGeneration())) {
            return true;
        }
        if (originalLength <= length || originalLength > original.capacity) {
            return false;
        }
        ByteBuffer missingRecords = original.bytes.slice(length, originalLength - length);
        checksum.update(missingRecords.duplicate());
        boolean matches = (int) originalWord == (int) checksum.getValue();
        computeChecksum(bytes.getInt(VERSION_OFFSET));
        if (matches) {
            appendRecord(missingRecords);
        }
        return matches;
    }

    private static int getCommittedLength(long commitWord) {
        return (int) (commitWord >>> Integer.SIZE);
    }

    /** Allocates pages for the first {@code newCapacity} bytes, so that writes to them cannot raise SIGBUS. */
    void ensureCapacity(long newCapacity) throws IOException {
        if (newCapacity > MAX_BYTES) {
            throw new IOException(path + " would exceed the limit of " + MAX_BYTES + " bytes");
        }
        if (newCapacity > capacity) {
            file.allocateRange(capacity, newCapacity - capacity);
            capacity = (int) newCapacity;
        }
    }

    /** Frees up to {@code maxBytes} of the discarded records' mirror, and returns whether none is left. */
    boolean tryShrinkMirror(int maxBytes) {
        if (staleMirrorBytes > 0) {
            staleMirrorBytes = Math.max(0, staleMirrorBytes - maxBytes);
            file.resizeMirror(length + staleMirrorBytes);
        }
        return staleMirrorBytes == 0;
    }

    void shrinkCapacity(int newCapacity) throws IOException {
        if (newCapacity < capacity) {
            capacity = newCapacity;
            file.setLength(newCapacity);
        }
    }

    /** Discards all records. */
    void markStandby() {
        file.storeLong(COMMIT_OFFSET, STANDBY);
        staleMirrorBytes = Math.max(staleMirrorBytes, length);
        length = HEADER_BYTES;
    }

    /** Discards all records, and notes that the other file has {@code generation}, so that its loss is detected. */
    void markSuperseded(long generation) {
        markStandby();
        file.storeLong(GENERATION_OFFSET, generation);
    }

    /** Writes {@code record} after the others, without committing it. */
    void writeRecord(ByteBuffer record) throws IOException {
        ensureCapacity((long) length + record.remaining());
        file.writeRange(
                length, record.remaining(), target -> target.put(0, record, record.position(), record.remaining()));
        length += record.remaining();
    }

    /** Writes and commits {@code record} in a committed file. */
    void appendRecord(ByteBuffer record) throws IOException {
        writeRecord(record);
        checksum.update(record);
        file.storeLong(COMMIT_OFFSET, getCommitWord());
    }

    /** Commits the records that were written to a standby file. */
    void commitGeneration(long generation) {
        file.writeRange(VERSION_OFFSET, Integer.BYTES, target -> target.putInt(VERSION));
        file.storeLong(GENERATION_OFFSET, generation);
        computeChecksum(VERSION);
        file.storeLong(COMMIT_OFFSET, getCommitWord());
    }

    @Override
    public void close() {
        file.close();
    }

    /** Returns the version for which the committed checksum is valid, or 0. */
    private int findChecksumVersion() {
        for (int version = VERSION; version >= MIN_VERSION; version--) {
            computeChecksum(version);
            if (bytes.getLong(COMMIT_OFFSET) == getCommitWord()) {
                return version;
            }
        }
        return 0;
    }

    private void computeChecksum(int version) {
        checksum.reset();
        checksum.update(ByteBuffer.allocate(COMMIT_OFFSET)
                .putInt(MAGIC)
                .putInt(version)
                .putLong(getGeneration())
                .flip());
        checksum.update(getRecords());
    }

    private long getCommitWord() {
        return ((long) length << Integer.SIZE) | checksum.getValue();
    }
}
