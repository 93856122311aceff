package io.spongepool.node.os;

import static java.util.Objects.requireNonNull;

import com.sun.jna.Memory;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user and a process, as the kernel reports them for a locked file. A write lock needs a descriptor that is open for
 * writing, so on a file that only its owner may write, the lock proves that the process acts as that user.
 *
 * @param processId 0 if the process is in a PID namespace that this one cannot see
 */
public record FileLockOwner(int userId, int processId) {
    static final int O_NOFOLLOW = Platform.isARM() || Platform.isPPC() ? 0x8000 : 0x20000;
    static final int O_NOCTTY_NONBLOCK_CLOEXEC = 0x80900;
    private static final int S_IFMT = 0xf000;
    private static final int S_IFREG = 0x8000;
    private static final int GROUP_OTHER_WRITE = 0x12;
    private static final int F_GETLK = 5;
    static final short F_WRLCK = 1;

    /** The layout of {@code struct flock}. */
    static final int FLOCK_BYTES = 32;

    static final int TYPE_OFFSET = 0;
    private static final int START_OFFSET = 8;
    private static final int LENGTH_OFFSET = 16;
    private static final int PID_OFFSET = 24;

    /** Returns the owner of a write lock on exactly the byte at {@code offset}, or null if nothing proves one. */
    public static @Nullable FileLockOwner find(Path file, long offset) throws IOException {
        int descriptor = (int) Libc.invokeChecked(
                "open", file, () -> Libc.open(file.toString(), O_NOFOLLOW | O_NOCTTY_NONBLOCK_CLOEXEC, 0));
        try (Memory lock = new Memory(FLOCK_BYTES)) {
            // The attributes of the open file, since its creator can replace what is at the path.
            Map<String, Object> attributes =
                    Files.readAttributes(Path.of("/proc/self/fd/" + descriptor), "unix:uid,mode");
            int mode = (Integer) requireNonNull(attributes.get("mode"));
            lock.clear();
            lock.setShort(TYPE_OFFSET, F_WRLCK);
            lock.setLong(START_OFFSET, offset);
            lock.setLong(LENGTH_OFFSET, 1);
            Libc.invokeChecked("fcntl", file, () -> Libc.fcntl(descriptor, F_GETLK, Pointer.nativeValue(lock)));
            boolean proven = (mode & (S_IFMT | GROUP_OTHER_WRITE)) == S_IFREG
                    && lock.getShort(TYPE_OFFSET) == F_WRLCK
                    && lock.getLong(START_OFFSET) == offset
                    && lock.getLong(LENGTH_OFFSET) == 1
                    // An open file description lock reports -1, and would evade the limits on a process.
                    && lock.getInt(PID_OFFSET) >= 0;
            return proven
                    ? new FileLockOwner((Integer) requireNonNull(attributes.get("uid")), lock.getInt(PID_OFFSET))
                    : null;
        } finally {
            Libc.close(descriptor);
        }
    }
}
