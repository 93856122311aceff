package io.spongepool.node.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The user ids of a process, from proc_pid_status(5). It needs no native library. */
public record ProcessUsers(int realId, int effectiveId, int savedId, int fileSystemId) {
    private static final String FIELD_PREFIX = "Uid:\t";

    /** The user that owns the files which this process creates. */
    public static final int OWN_USER_ID = readOwnUserId();

    /** Returns nothing if the process has ended, or if a PID namespace or {@code hidepid} hides it. */
    static Optional<ProcessUsers> find(int processId) {
        try {
            return Optional.of(readStatus(Integer.toString(processId)));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Returns false too if the process has ended or is hidden. */
    public static boolean hasOnlyUser(int processId, int userId) {
        return find(processId).filter(users -> users.hasOnlyUser(userId)).isPresent();
    }

    /** Returns false for a process of another user that runs a set-user-id program of {@code userId}. */
    boolean hasOnlyUser(int userId) {
        return equals(new ProcessUsers(userId, userId, userId, userId));
    }

    private static int readOwnUserId() {
        try {
            return readStatus("self").fileSystemId();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ProcessUsers readStatus(String process) throws IOException {
        Path file = Path.of("/proc", process, "status");
        // The kernel escapes a line feed in the command's name, but not a carriage return, at which lines() splits.
        String text = Files.readString(file, StandardCharsets.ISO_8859_1);
        String line = Stream.of(text.split("\n", -1))
                .filter(candidate -> candidate.startsWith(FIELD_PREFIX))
                .findFirst()
                .orElseThrow(() -> new IOException(file + " has no user ids"));
        List<Integer> ids = Stream.of(line.substring(FIELD_PREFIX.length()).split("\t", -1))
                .map(Integer::parseUnsignedInt)
                .toList();
        return new ProcessUsers(ids.get(0), ids.get(1), ids.get(2), ids.get(3));
    }
}
