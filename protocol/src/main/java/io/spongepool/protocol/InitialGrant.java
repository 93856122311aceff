package io.spongepool.protocol;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * What a node publishes in {@code SOCKET.grant}, so that a task can spill without a request: the bytes that each session
 * may keep in its task files, and the directories for those. docs/client-protocol.md has the format. Immutable.
 */
public final class InitialGrant {
    public static final InitialGrant NONE = new InitialGrant(0, Collections.emptyList());

    /** The most that a session keeps in {@code java.io.tmpdir}, if it can use none of the node's directories. */
    public static final long MAX_TEMPORARY_BYTES = 4 << 20;

    /** A session keeps this part of the initial grant for small files. */
    public static final int SMALL_FILE_DIVISOR = 8;

    /** Task files grow only on a file system that has this much free space above its reserve. */
    public static final long MIN_FREE_BYTES = 64 << 20;

    private static final String HEADER = "spongepool-grant 1";
    private static final int MAX_FILE_BYTES = 1 << 20;

    private final long bytes;
    private final List<String> directories;

    public InitialGrant(long bytes, List<String> directories) {
        this.bytes = bytes;
        this.directories = directories;
    }

    public static File getFile(Path socket) {
        return new File(socket + ".grant");
    }

    /** Returns the file that has {@code disk.reserve} in bytes. */
    public static File getReserveFile(Path socket) {
        return new File(socket + ".reserve");
    }

    /** Returns {@link #NONE} if the node has published nothing that this version can read. */
    public static InitialGrant readFile(Path socket) {
        try {
            String[] lines = readLines(getFile(socket));
            return lines.length < 2 || !lines[0].equals(HEADER)
                    ? NONE
                    : new InitialGrant(
                            Math.max(0, Long.parseLong(lines[1])),
                            Arrays.asList(Arrays.copyOfRange(lines, 2, lines.length)));
        } catch (IOException | IllegalArgumentException e) {
            // The latter is a bad number, or the same OutOfMemoryError from a read and the close.
            return NONE;
        }
    }

    /** Returns the bytes that tasks leave free on each file system, or {@code defaultBytes} if the node does not say. */
    public static long readReserveBytes(Path socket, long defaultBytes) {
        try {
            String[] lines = readLines(getReserveFile(socket));
            return lines.length == 0 ? defaultBytes : Math.max(0, Long.parseLong(lines[0]));
        } catch (IOException | IllegalArgumentException e) {
            return defaultBytes;
        }
    }

    /** Returns what remains of an expired grant of {@code limitBytes}, while a new session would get {@code initialBytes}. */
    public static long computeRemainingBytes(long limitBytes, long allocatedBytes, long initialBytes) {
        return Math.min(limitBytes, Math.max(initialBytes, allocatedBytes + initialBytes / SMALL_FILE_DIVISOR));
    }

    /** Returns the start of the names of a session's task files. A secret follows it. */
    public static String formatTaskFilePrefix(long sessionIdHigh, long sessionIdLow) {
        return Long.toHexString(sessionIdHigh) + "-" + Long.toHexString(sessionIdLow) + ".";
    }

    public String formatText() {
        List<String> lines = new ArrayList<>(Arrays.asList(HEADER, Long.toString(bytes)));
        lines.addAll(directories);
        return String.join("\n", lines) + "\n";
    }

    public long bytes() {
        return bytes;
    }

    public List<String> directories() {
        return directories;
    }

    static String[] readLines(File file) throws IOException {
        try (InputStream input = new FileInputStream(file)) {
            byte[] text = new byte[Math.min(MAX_FILE_BYTES, input.available())];
            return new String(text, 0, Math.max(0, input.read(text)), StandardCharsets.UTF_8).split("\n", 0);
        }
    }
}
