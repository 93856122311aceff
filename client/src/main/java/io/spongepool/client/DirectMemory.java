package io.spongepool.client;

import io.spongepool.protocol.ProtocolLimits;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Off-heap memory that is freed at once: an executor can open thousands of sessions between two garbage collections. */
final class DirectMemory {
    /** Enough for a session with small files to avoid page faults. */
    private static final int MAX_IDLE_SEGMENTS = 8;

    private static final Deque<ByteBuffer> IDLE_SEGMENTS = new ArrayDeque<>();

    private DirectMemory() {}

    /** Returns a buffer for the largest transfer, with arbitrary contents. */
    static ByteBuffer allocateSegment() {
        ByteBuffer segment;
        synchronized (IDLE_SEGMENTS) {
            segment = IDLE_SEGMENTS.pollFirst();
        }
        return segment != null ? segment : ByteBuffer.allocateDirect(ProtocolLimits.MAX_TRANSFER_BYTES);
    }

    static void recycleSegment(ByteBuffer segment) {
        synchronized (IDLE_SEGMENTS) {
            if (IDLE_SEGMENTS.size() < MAX_IDLE_SEGMENTS) {
                IDLE_SEGMENTS.addFirst(segment);
                return;
            }
        }
        freeBuffer(segment);
    }

    /** Maps an existing file, which must have exactly {@code size} bytes. */
    static ByteBuffer mapFile(Path path, FileChannel.MapMode mode, int size) throws IOException {
        // An interrupt makes FileChannel.map throw after it has mapped the file, and nothing can unmap it then.
        CompletableFuture<ByteBuffer> result = new CompletableFuture<>();
        new Thread(
                        () -> {
                            try {
                                result.complete(mapInterruptibly(path, mode, size));
                            } catch (IOException | RuntimeException | Error e) {
                                result.completeExceptionally(e);
                            }
                        },
                        "spongepool-map")
                .start();
        try {
            return result.join();
        } catch (CompletionException e) {
            throw new IOException("Cannot map " + path, e);
        }
    }

    private static ByteBuffer mapInterruptibly(Path path, FileChannel.MapMode mode, int size) throws IOException {
        try (FileChannel file = mode.equals(FileChannel.MapMode.READ_ONLY)
                ? FileChannel.open(path)
                : FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            if (file.size() != size) {
                throw new IOException(path + " has " + file.size() + " bytes; expected " + size);
            }
            return file.map(mode, 0, size);
        }
    }

    /** Frees or unmaps {@code buffer}. No view of it may be used afterwards. */
    static void freeBuffer(ByteBuffer buffer) {
        try {
            // Java 17 has no supported API for this.
            Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
            Field instance = unsafeClass.getDeclaredField("theUnsafe");
            instance.setAccessible(true);
            unsafeClass.getMethod("invokeCleaner", ByteBuffer.class).invoke(instance.get(null), buffer);
        } catch (ReflectiveOperationException e) {
            Logger.getLogger(DirectMemory.class.getName())
                    .log(Level.FINE, "A direct buffer is left to the garbage collector", e);
        }
    }
}
