package io.spongepool.node.os;

import java.io.IOException;

/** Finds out whether another process still uses a file. */
public final class OpenFiles {
    private static final int F_SETSIG = 10;
    private static final int F_SETLEASE = 1024;
    private static final int F_UNLCK = 2;
    private static final int SIGURG = 23;

    private OpenFiles() {}

    /**
     * Returns whether any other descriptor or mapping of {@code file} exists, in which case the kernel refuses a write
     * lease. The file must belong to this process's user. Throws if {@code fs.leases-enable} is 0.
     */
    public static boolean isOpenElsewhere(NativeFile file) throws IOException {
        // An open() during the lease sends a signal. SIGURG is ignored, whereas the default, SIGIO, ends the process.
        controlFile(file, F_SETSIG, SIGURG);
        try {
            controlFile(file, F_SETLEASE, FileLockOwner.F_WRLCK);
        } catch (ErrnoException e) {
            if (e.getErrno() == NativeFile.EAGAIN) {
                return true;
            }
            throw e;
        }
        controlFile(file, F_SETLEASE, F_UNLCK);
        return false;
    }

    private static void controlFile(NativeFile file, int command, int argument) throws ErrnoException {
        Libc.invokeChecked("fcntl", file.path, () -> Libc.fcntl(file.descriptor, command, argument));
    }
}
