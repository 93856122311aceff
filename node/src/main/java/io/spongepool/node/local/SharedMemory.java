package io.spongepool.node.local;

import io.netty.buffer.Unpooled;
import io.spongepool.core.api.Payload;
import io.spongepool.node.buffer.CopyablePayload;
import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.memory.TmpfsReserve;
import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two tmpfs files through which one connection transfers file bytes. Use it only on the connection's event loop;
 * its payloads may be used on any thread.
 *
 * <p>An unprivileged node cannot give a file to the task's user, and the JDK cannot receive a descriptor. So the files
 * have random names in a directory that others cannot list, and are unlinked once the client has mapped them.
 *
 * <p>The client can truncate the append area, so the node reads it with {@code pread} and never maps it. The read area
 * is read-only for the client, and the node allocates each range before it touches the mapping.
 */
final class SharedMemory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemory.class);
    private static final int ALLOCATION_STEP_BYTES = 512 << 10;

    private final TmpfsReserve reserve;
    private final String pathPrefix;
    private final Path appendPath;
    private final Path readPath;
    private final List<NativeFile> openFiles = new ArrayList<>(2);
    private final NativeFile appendFile;
    private final NativeFile readFile;
    private final MemoryMapping readArea;

    /** The connection and each payload keep the descriptors open. */
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private int allocatedReadBytes;
    private boolean closed;

    SharedMemory(Path directory, int appendAreaBytes) throws IOException {
        reserve = new TmpfsReserve(directory);
        reserve.checkSharedMemorySpace(appendAreaBytes);
        pathPrefix = directory.resolve(UUID.randomUUID().toString()).toString();
        appendPath = Path.of(pathPrefix + ".append");
        readPath = Path.of(pathPrefix + ".read");
        try {
            appendFile = createFile(appendPath, "rw-rw-rw-", openFiles);
            appendFile.allocateRange(0, appendAreaBytes);
            readFile = createFile(readPath, "r--r--r--", openFiles);
            readFile.setLength(ProtocolLimits.READ_AREA_BYTES);
            readArea = MemoryMapping.mapFile(readFile, ProtocolLimits.READ_AREA_BYTES);
        } catch (IOException e) {
            openFiles.forEach(NativeFile::close);
            unlinkFiles();
            throw e;
        }
    }

    /** Returns an empty directory in {@code memoryDirectory} that other users can traverse but not list. */
    static Path prepareDirectory(Path memoryDirectory) throws IOException {
        Path directory = Files.createDirectories(memoryDirectory.toRealPath().resolve("transfer"));
        for (Path path : List.of(directory, memoryDirectory)) {
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx--x--x"));
        }
        try (DirectoryStream<Path> staleFiles = Files.newDirectoryStream(directory)) {
            for (Path file : staleFiles) {
                Files.delete(file);
            }
        }
        return directory;
    }

    String getPathPrefix() {
        return pathPrefix;
    }

    void unlinkFiles() {
        try {
            Files.deleteIfExists(appendPath);
            Files.deleteIfExists(readPath);
        } catch (IOException e) {
            LOGGER.warn("Cannot remove a shared memory file: {}", e.getClass().getSimpleName());
        }
    }

    Payload sliceAppendArea(int offset, int length) {
        referenceCount.incrementAndGet();
        return new AppendRange(offset, length);
    }

    /** Borrows {@code parts}. Returns false if the tmpfs has no room for the range or the connection has ended. */
    boolean copyToReadArea(List<Payload> parts, int offset, int length) {
        if (closed) {
            return false;
        }
        if (offset + length > allocatedReadBytes) {
            int endOffset = (offset + length + ALLOCATION_STEP_BYTES - 1) & -ALLOCATION_STEP_BYTES;
            try {
                reserve.checkSharedMemorySpace(endOffset - allocatedReadBytes);
                readFile.allocateRange(allocatedReadBytes, endOffset - allocatedReadBytes);
            } catch (IOException e) {
                return false;
            }
            allocatedReadBytes = endOffset;
        }

        int partOffset = offset;
        for (Payload part : parts) {
            ((CopyablePayload) part).copyTo(readArea.slice(partOffset, part.length()));
            partOffset += part.length();
        }
        return true;
    }

    @Override
    public void close() {
        closed = true;
        unlinkFiles();
        readArea.close();
        releaseReference();
    }

    private void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {

            openFiles.forEach(NativeFile::close);
        }
    }

    private static NativeFile createFile(Path path, String permissions, List<NativeFile> openFiles) throws IOException {
        NativeFile file = NativeFile.create(path);
        openFiles.add(file);
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
        return file;
    }

    /** Bytes that stay in the append area until the memory store copies them to staging. */
    private final class AppendRange implements CopyablePayload {
        private final int areaOffset;
        private final int length;
        private boolean released;

        AppendRange(int areaOffset, int length) {
            this.areaOffset = areaOffset;
            this.length = length;
        }

        @Override
        public int length() {
            return length;
        }

        @Override
        public Payload slice(int offset, int sliceLength) {
            return sliceAppendArea(areaOffset + Objects.checkFromIndexSize(offset, sliceLength, length), sliceLength);
        }

        @Override
        public void copyTo(ByteBuffer target) {
            try {
                appendFile.readFully(target, areaOffset);
            } catch (IOException e) {
                // The client has truncated the area. The slot's old contents may be another user's data.
                LOGGER.warn("Cannot read {} bytes of a client's shared memory; storing zeros", target.remaining());
                Unpooled.wrappedBuffer(target).setZero(0, target.remaining());
            }
        }

        @Override
        public void release() {
            if (released) {
                throw new IllegalStateException("The append range at offset " + areaOffset + " was already released");
            }
            released = true;
            releaseReference();
        }
    }
}
