package io.spongepool.node.os;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;

/** Operations on files that another user has created, and can replace with a link or a pipe at any time. */
public final class ForeignFiles {
    private static final int O_WRONLY = 1;
    private static final int EIO = 5;
    private static final int ENOSPC = 28;
    private static final int OTHER_WRITE = 02;

    /** A task allocates up to this much at once, also at the start of an empty file. */
    private static final long MAX_EXTENT_BYTES = 4 << 20;

    private ForeignFiles() {}

    /** Deletes {@code file}. If it is a regular file that all may write, this frees its space although it is open. */
    public static void truncateAndDelete(Path file) throws IOException {
        int descriptor = openForWriting(file);
        try {
            Files.delete(file);
            if (descriptor >= 0) {
                Map<String, Object> attributes =
                        Files.readAttributes(Path.of("/proc/self/fd/" + descriptor), "unix:mode,nlink");
                // A file with another name may be someone else's. ftruncate fails for anything but a regular file.
                if (((Integer) requireNonNull(attributes.get("mode")) & OTHER_WRITE) != 0
                        && Integer.valueOf(0).equals(attributes.get("nlink"))) {
                    Libc.ftruncate(descriptor, 0);
                }
            }
        } finally {
            if (descriptor >= 0) {
                Libc.close(descriptor);
            }
        }
    }

    /**
     * Throws if a write of {@code file} to its device has failed or fails now, and not if it is gone or has no device. With
     * {@code rangeSyncWorks}, this causes no cache flush, which the node would take for another job's fsync.
     */
    public static void syncData(Path file, boolean rangeSyncWorks, String description) throws IOException {
        int descriptor = openForWriting(file);
        if (descriptor < 0) {
            return;
        }
        try {
            if (rangeSyncWorks) {
                // A length of 0 extends to the end of the file.
                Libc.invokeChecked(
                        "sync_file_range",
                        description,
                        () -> Libc.sync_file_range(descriptor, 0, 0, NativeFile.SYNC_FILE_RANGE_WRITE_AND_WAIT));
            } else {
                Libc.invokeChecked("fdatasync", description, () -> Libc.fdatasync(descriptor));
            }
        } catch (ErrnoException e) {
            if (e.getErrno() == EIO || e.getErrno() == ENOSPC) {
                throw e;
            }
        } finally {
            Libc.close(descriptor);
        }
    }

    /**
     * Returns the bytes of {@code file} up to the end of its data, or 0 if it is gone. Tasks set the length in advance on
     * XFS. Holes between data are pages that the task may fill without a grant, and count up to
     * {@link #MAX_EXTENT_BYTES} each or the size of the data in total, whichever is larger.
     */
    public static long countDataBytes(Path file) {
        int descriptor = openForWriting(file);
        if (descriptor < 0) {
            return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
                    ? file.toFile().length()
                    : 0;
        }
        try {
            long bytes = 0;
            long holeBytes = 0;
            for (long endOffset = 0; ; ) {
                long startOffset = Libc.lseek(descriptor, endOffset, NativeFile.SEEK_DATA);
                long holeOffset = startOffset < 0 ? -1 : Libc.lseek(descriptor, startOffset, NativeFile.SEEK_HOLE);
                if (holeOffset <= startOffset) {
                    return Math.min(endOffset, bytes + Math.max(bytes, holeBytes));
                }
                holeBytes += Math.min(startOffset - endOffset, MAX_EXTENT_BYTES);
                endOffset = holeOffset;
                bytes += endOffset - startOffset;
            }
        } finally {
            Libc.close(descriptor);
        }
    }

    private static int openForWriting(Path file) {
        return Libc.open(
                file.toString(), O_WRONLY | FileLockOwner.O_NOFOLLOW | FileLockOwner.O_NOCTTY_NONBLOCK_CLOEXEC, 0);
    }
}
