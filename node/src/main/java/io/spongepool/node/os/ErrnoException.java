package io.spongepool.node.os;

import java.io.IOException;
import java.util.List;

/** A failed system call. */
public final class ErrnoException extends IOException {
    private static final long serialVersionUID = 1;
    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;

    /** EAGAIN, ENOMEM, ENFILE and EMFILE. */
    private static final List<Integer> TRANSIENT_ERRNOS = List.of(11, 12, 23, 24);

    private final int errno;

    ErrnoException(String message, int errno) {
        super(message);
        this.errno = errno;
    }

    int getErrno() {
        return errno;
    }

    /** Returns whether {@code exception} reports a lack of descriptors or memory. The JDK passes on only the text. */
    public static boolean isTransient(IOException exception) {
        String message = String.valueOf(exception.getMessage());
        return TRANSIENT_ERRNOS.stream().anyMatch(errno -> message.endsWith(Libc.strerror(errno)));
    }

    /** Returns whether {@code exception} reports a full file system or an exhausted quota. */
    public static boolean isOutOfSpace(IOException exception) {
        return exception instanceof ErrnoException failure && (failure.errno == ENOSPC || failure.errno == EDQUOT);
    }
}
