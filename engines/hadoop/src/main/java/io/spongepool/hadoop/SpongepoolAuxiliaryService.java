package io.spongepool.hadoop;

import io.spongepool.client.AdminClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.yarn.server.api.ApplicationInitializationContext;
import org.apache.hadoop.yarn.server.api.ApplicationTerminationContext;
import org.apache.hadoop.yarn.server.api.AuxiliaryService;
import org.apache.hadoop.yarn.server.api.ContainerInitializationContext;
import org.apache.hadoop.yarn.server.api.ContainerTerminationContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the local node when containers start, so that it reclaims the lent memory that they need, and when they stop,
 * so that it ends their sessions. It also assigns them to the tenants of their queues. Requests are best-effort, because the node also monitors free memory and its
 * clients' processes. They run on a separate thread, because the NodeManager's dispatcher must never block.
 */
public final class SpongepoolAuxiliaryService extends AuxiliaryService {
    private static final Logger LOG = LoggerFactory.getLogger(SpongepoolAuxiliaryService.class);
    private static final int MAX_QUEUED_REQUESTS = 1024;

    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            SpongepoolAuxiliaryService::createThread,
            new ThreadPoolExecutor.DiscardOldestPolicy());

    private final QueueAssigner queueAssigner = new QueueAssigner(this);

    /** Confined to the executor's thread. */
    private boolean failureLogged;

    public SpongepoolAuxiliaryService() {
        super("spongepool");
    }

    @Override
    protected void serviceInit(Configuration configuration) throws Exception {
        String mismatch = TaskAttempt.findVersionMismatch();
        if (mismatch != null) {
            LOG.warn("The Spongepool service is disabled, because {}", mismatch);
            // The executor then discards every request.
            executor.shutdown();
        }
        super.serviceInit(configuration);
    }

    @Override
    protected void serviceStart() throws Exception {
        if (!executor.isShutdown()) {
            runGuarded(queueAssigner::start);
        }
        super.serviceStart();
    }

    @Override
    public void initializeContainer(ContainerInitializationContext context) {
        queueAssigner.addContainer(context.getContainerId());
        submitRequest(() -> {
            if (new AnnouncedContainers(getRecoveryPath()).addContainer(context.getContainerId())) {
                long memoryBytes = context.getResource().getMemorySize() << 20;
                sendRequest(
                        admin -> admin.reserveMemory(context.getContainerId().toString(), memoryBytes));
            }
        });
    }

    @Override
    public void stopContainer(ContainerTerminationContext context) {
        queueAssigner.removeContainer(context.getContainerId());
        submitRequest(() -> {
            sendRequest(admin ->
                    admin.closeContainerSessions(context.getContainerId().toString()));
            new AnnouncedContainers(getRecoveryPath()).removeContainer(context.getContainerId());
        });
    }

    @Override
    public void initializeApplication(ApplicationInitializationContext context) {}

    @Override
    public void stopApplication(ApplicationTerminationContext context) {
        queueAssigner.removeApplication(context.getApplicationId());
        submitRequest(() -> new AnnouncedContainers(getRecoveryPath()).removeApplication(context.getApplicationId()));
    }

    @Override
    public ByteBuffer getMetaData() {
        return ByteBuffer.allocate(0);
    }

    @Override
    protected void serviceStop() throws Exception {
        executor.shutdownNow();
        queueAssigner.stop();
        super.serviceStop();
    }

    /** YARN halts the NodeManager if an Error, as at its limit on threads, reaches its dispatcher or ends any thread. */
    private void submitRequest(Runnable request) {
        runGuarded(() -> executor.execute(() -> runGuarded(request)));
    }

    private static void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            LOG.warn("The Spongepool service dropped a request: {}", e.toString());
        }
    }

    private void sendRequest(AdminRequest request) {
        Path socket = SpongepoolProperties.getSocket(getConfig());
        try (AdminClient admin = AdminClient.open(socket)) {
            request.sendTo(admin);
            failureLogged = false;
        } catch (IOException e) {
            if (!failureLogged) {
                LOG.warn("Cannot report containers to the Spongepool node at {}: {}", socket, e.toString());
            }
            failureLogged = true;
        }
    }

    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "spongepool-auxiliary-service");
        thread.setDaemon(true);
        return thread;
    }

    private interface AdminRequest {
        void sendTo(AdminClient admin) throws IOException;
    }
}
