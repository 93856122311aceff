package io.spongepool.node.os;

import java.io.IOException;

/** A failed system call. */
public final class ErrnoException extends IOException {
    private static final long serialVersionUID = 1;
    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;

    private final int errno;

    ErrnoException(String message, int errno) {
        super(message);
        this.errno = errno;
    }

    int getErrno() {
        return errno;
    }

    /** Returns whether {@code exception} reports a full file system or an exhausted quota. */
    public static boolean isOutOfSpace(IOException exception) {
        return exception instanceof ErrnoException failure && (failure.errno == ENOSPC || failure.errno == EDQUOT);
    }
}
