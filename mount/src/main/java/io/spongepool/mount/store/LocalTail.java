package io.spongepool.mount.store;

import static java.util.Objects.requireNonNull;

import com.sun.jna.Memory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The bytes of a {@link LogSegment} on a local disk. Thread-safe, since a thread of the client may write the overflow. */
final class LocalTail extends OutputStream {
    private final Storage storage;
    private @Nullable LocalDisk disk;
    private int slot;
    private int length;
    private boolean deleted;

    LocalTail(Storage storage) {
        this.storage = storage;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int count) throws IOException {
        if (count > 0) {
            try (Memory copy = new Memory(count)) {
                copy.write(0, source, offset, count);
                appendBytes(copy.getByteBuffer(0, count));
            }
        }
    }

    synchronized void appendBytes(ByteBuffer source) throws IOException {
        if (deleted) {
            throw new IOException("The segment is deleted");
        }
        if (disk == null) {
            disk = storage.selectLocalDisk();
            slot = disk.allocateSlot();
        }
        int count = source.remaining();
        disk.writeBytes(slot, length, source);
        length += count;
    }

    synchronized void readBytes(int offset, ByteBuffer target) throws IOException {
        if (deleted || offset + target.remaining() > length) {
            throw new IOException("The local part of a segment has " + length + " bytes, and lacks "
                    + target.remaining() + " at offset " + offset);
        }
        requireNonNull(disk).readBytes(slot, offset, target);
    }

    synchronized int getLength() {
        return length;
    }

    synchronized void deleteBytes() {
        deleted = true;
        if (disk != null) {
            disk.freeSlot(slot);
            disk = null;
        }
    }
}
