package io.spongepool.protocol;

import java.nio.file.Path;

/** The files through which a client connects over named pipes. docs/client-protocol.md has the handshake. */
public final class PipeLayout {
    public static final String DIRECTORY_SUFFIX = ".pipes";

    /** The pipe to which a client writes a byte after it has locked its claim file. */
    public static final String LISTEN_PIPE = "listen";

    /** The pipe that the node keeps open and not empty. The kernel discards its bytes when the last process closes it. */
    public static final String ALIVE_PIPE = "alive";

    /** A claim of the node's own user with this prefix needs no lock. */
    public static final String SELF_TEST_PREFIX = "self-test-";

    public static final String CLAIM_SUFFIX = ".claim";
    public static final String REQUEST_SUFFIX = ".request";
    public static final String REPLY_SUFFIX = ".reply";

    /** The one byte of its claim file that a client locks. No other program's lock is mistaken for it. */
    public static final long LOCK_OFFSET = 0x53504743;

    private PipeLayout() {}

    public static Path getDirectory(Path socket) {
        return socket.resolveSibling(socket.getFileName() + DIRECTORY_SUFFIX);
    }
}
