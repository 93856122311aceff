package io.spongepool.mount.tree;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import io.spongepool.node.admin.DisplayText;
import io.spongepool.node.os.ProcfsProcessMonitor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * The sessions of {@code setsid(2)}. Reading a process's {@code stat} file waits for its {@code execve}, which may be
 * closing a file in the mount. So the thread that receives requests may call only {@link #getSessionId}.
 */
final class UnixSessions {
    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private static final Path PROC_DIRECTORY = Path.of("/proc");

    /** Indexes in the result of {@link ProcfsProcessMonitor#readStatFields}. */
    private static final int PARENT_INDEX = 1;

    private static final int FLAGS_INDEX = 6;
    private static final int PF_FORKNOEXEC = 0x40;

    private UnixSessions() {}

    /** Returns the session of a thread. One that this process cannot see gets its own session, which outlasts the mount. */
    static int getSessionId(int threadId) {
        int sessionId = getsid(threadId);
        return sessionId > 0 ? sessionId : getsid(0);
    }

    /**
     * Returns the session of the job to which {@code sessionId} belongs. That is the parent's, if the session's leader is
     * a fork of the same program: a PostgreSQL worker has its own session, and leaves its files for other backends.
     */
    static int findJobSessionId(int sessionId) {
        try {
            String[] fields = ProcfsProcessMonitor.readStatFields(PROC_DIRECTORY.resolve(Integer.toString(sessionId)));
            int parentId = Integer.parseInt(fields[PARENT_INDEX]);
            if ((Long.parseLong(fields[FLAGS_INDEX]) & PF_FORKNOEXEC) != 0
                    && readCommandName(parentId).equals(readCommandName(sessionId))) {
                int parentSessionId = getSessionId(parentId);
                return parentSessionId == sessionId ? sessionId : findJobSessionId(parentSessionId);
            }
        } catch (IOException e) {
            // The leader has exited.
        }
        return sessionId;
    }

    /** Returns whether the process that started a session still exists. It never blocks. */
    static boolean hasLeader(int sessionId) {
        return getsid(sessionId) == sessionId;
    }

    /** Returns the printable name of a thread's program, or {@code unknown}. */
    static String readCommandName(int threadId) {
        try {
            byte[] name = Files.readAllBytes(PROC_DIRECTORY.resolve(threadId + "/comm"));
            return DisplayText.escapeControlCharacters(new String(name, StandardCharsets.UTF_8).strip());
        } catch (IOException e) {
            return "unknown";
        }
    }

    /** Returns those of {@code sessionIds} that have a process other than a zombie. */
    static Set<Integer> findLiveSessions(Set<Integer> sessionIds) throws IOException {
        Set<Integer> liveIds = new HashSet<>();
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(PROC_DIRECTORY, "[1-9]*")) {
            for (Path directory : directories) {
                int processId = Integer.parseInt(directory.getFileName().toString());
                int sessionId = getsid(processId);
                if (sessionIds.contains(sessionId) && !liveIds.contains(sessionId) && !hasEnded(processId)) {
                    liveIds.add(sessionId);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException("Cannot list " + PROC_DIRECTORY, e);
        }
        return liveIds;
    }

    private static boolean hasEnded(int processId) {
        try {
            return ProcfsProcessMonitor.readStartTime(processId) < 0;
        } catch (IOException e) {
            return false;
        }
    }

    private static native int getsid(int processId);
}
