package io.spongepool.node.local;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.spongepool.core.api.GrantService;
import io.spongepool.core.api.SpillService;
import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.ProcessUsers;
import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves tasks and administrators on the node's Unix socket and on named pipes beside it. Any local user may connect. */
public final class LocalServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalServer.class);

    private static final int MAX_THREADS = 8;

    private static final int CHECK_INTERVAL_SECONDS = 2;

    /** Appends and replies on the stream each get this part of the budget, and shared memory gets the rest. */
    private static final int STREAM_SHARE_DIVISOR = 8;

    private final IoEventLoopGroup eventLoops;

    /** Serves no connection, since any user can lengthen a scan of the pipe directory. */
    private final IoEventLoop listenerLoop;

    private final Path socket;
    private final TransferDirectory segmentDirectory;
    private final PipeListener pipeListener;
    private final SocketListener socketListener;

    private LocalServer(Path socket, ServerContext context) {
        this.socket = socket;
        segmentDirectory = context.segmentDirectory();
        eventLoops = new MultiThreadIoEventLoopGroup(
                Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
                new DefaultThreadFactory("spongepool-local", true),
                EpollIoHandler.newFactory());
        listenerLoop = new MultiThreadIoEventLoopGroup(
                        1, new DefaultThreadFactory("spongepool-accept", true), EpollIoHandler.newFactory())
                .next();
        // Netty would start each thread for its first connection, which fails at the thread limit.
        eventLoops.forEach(eventLoop -> eventLoop.execute(() -> {}));
        ConnectionAcceptor acceptor = new ConnectionAcceptor(eventLoops, context);
        pipeListener = new PipeListener(socket, listenerLoop, acceptor);
        socketListener = new SocketListener(socket, listenerLoop, acceptor);
    }

    /** Binds the socket, replacing one that a dead node has left. {@code core} runs all calls to {@code spillService}. */
    public static LocalServer start(
            LocalSettings settings,
            SpillService spillService,
            GrantService grantService,
            AdminHandler adminHandler,
            TenantService tenantService,
            ByteBufAllocator allocator,
            Executor core)
            throws IOException {
        Path socket = settings.socket().toAbsolutePath();
        SocketListener.checkSocketPath(socket);
        long streamBytes = settings.bufferBytes() / STREAM_SHARE_DIVISOR;
        TransferDirectory segmentDirectory = new TransferDirectory(
                settings.memoryDirectory(), settings.bufferBytes() - 2 * streamBytes, settings.stagingBytes());
        Set<Integer> adminUserIds = new HashSet<>(settings.adminUserIds());
        adminUserIds.addAll(List.of(0, ProcessUsers.OWN_USER_ID));
        ServerContext context = new ServerContext(
                spillService,
                grantService,
                adminHandler,
                tenantService,
                core,
                adminUserIds,
                allocator,
                new MemoryBudget(streamBytes),
                new MemoryBudget(streamBytes),
                segmentDirectory,
                new HashMap<>());
        core.execute(() -> grantService.addSessionEndListener(id -> {
            SessionHandler handler = context.attachments().get(id);
            if (handler != null) {
                handler.onSessionEnd();
            }
        }));
        LocalServer server = new LocalServer(socket, context);
        server.startListening();
        return server;
    }

    /** Closes all connections and removes the socket. Sessions stay, so that clients can reattach after a restart. */
    @Override
    public void close() {
        for (IoEventLoopGroup group : List.of(listenerLoop, eventLoops)) {
            group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly(10, TimeUnit.SECONDS);
        }
        pipeListener.close();
    }

    private void startListening() throws IOException {
        try {
            listenerLoop
                    .submit(() -> {
                        ensureListening();
                        return null;
                    })
                    .get();
        } catch (ExecutionException | InterruptedException e) {
            close();
            throw e.getCause() instanceof IOException cause ? cause : new IOException("Cannot listen on " + socket, e);
        }
        // A cleaner of temporary files may remove them under the running node, and a script may change their modes.
        var unused = listenerLoop.scheduleWithFixedDelay(
                this::runPeriodicCheck, CHECK_INTERVAL_SECONDS, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Netty would cancel the timer silently after an exception, and a removed socket would then stay missing. */
    private void runPeriodicCheck() {
        try {
            segmentDirectory.freeRetiredSegments();
            ensureListening();
        } catch (IOException e) {
            LOGGER.debug("Cannot listen on {} again", socket, e);
        } catch (RuntimeException | Error e) {
            LOGGER.warn("Cannot check {}; retrying in {} s", socket, CHECK_INTERVAL_SECONDS, e);
        }
    }

    private void ensureListening() throws IOException {
        FileModes.createPublicDirectories(socket.resolveSibling(""));
        Directories.checkCreators(socket.resolveSibling(""));
        pipeListener.ensureListening();
        socketListener.ensureListening();
        segmentDirectory.restoreModes();
    }
}
