package io.spongepool.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionAcceptorTest {
    private static final int ADMIN_USER_ID = 1;

    private final IoEventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    private ConnectionAcceptor acceptor;

    @BeforeEach
    void createAcceptor(@TempDir Path directory) throws IOException {
        MemoryBudget budget = new MemoryBudget(1);
        TransferDirectory segments = new TransferDirectory(directory, 1, 1);
        acceptor = new ConnectionAcceptor(
                eventLoops,
                new ServerContext(
                        null,
                        null,
                        null,
                        null,
                        Runnable::run,
                        Set.of(ADMIN_USER_ID),
                        ByteBufAllocator.DEFAULT,
                        budget,
                        budget,
                        segments,
                        Map.of()));
    }

    @AfterEach
    void closeConnections() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void leavesConnectionsToOtherProcessesUsersAndAdministrators() throws IOException {
        assertThat(connect(100, 1, 1300)).isEqualTo(1280);
        assertThat(connect(100, 2, 1300)).isEqualTo(1280);
        assertThat(connect(100, 3, 800)).isEqualTo(3328 - 2 * 1280);
        assertThat(connect(101, 4, 1050)).isEqualTo(4352 - 3328);
        assertThat(connect(102, 5, 1)).isZero();
        assertThat(connect(ADMIN_USER_ID, 6, 1)).isOne();
    }

    /** Returns the number of accepted connections. Each is a pipe on which the node receives its own preamble. */
    private int connect(int userId, long processId, int attemptCount) throws IOException {
        int startCount = acceptor.getConnectionCount();
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            FileDescriptor[] pipe = FileDescriptor.pipe();
            acceptor.acceptConnection(
                    new ClientStream.Endpoint(pipe[0], pipe[1]), new ClientIdentity(userId, processId, 0), () -> {});
        }
        return acceptor.getConnectionCount() - startCount;
    }
}
