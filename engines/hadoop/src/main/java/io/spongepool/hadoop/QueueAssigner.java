package io.spongepool.hadoop;

import io.spongepool.client.AdminClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Paths;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.util.DiskChecker;
import org.apache.hadoop.yarn.api.ApplicationClientProtocol;
import org.apache.hadoop.yarn.api.protocolrecords.GetApplicationReportRequest;
import org.apache.hadoop.yarn.api.records.ApplicationId;
import org.apache.hadoop.yarn.api.records.ContainerId;
import org.apache.hadoop.yarn.client.ClientRMProxy;
import org.apache.hadoop.yarn.exceptions.YarnException;
import org.apache.hadoop.yarn.server.api.AuxiliaryService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns each container's process to the tenant of its queue. A NodeManager does not know the queue, and a job could forge
 * any that it states, so the ResourceManager is asked. The process is in the NodeManager's private pid file. Thread-safe.
 */
final class QueueAssigner {
    private static final Logger LOG = LoggerFactory.getLogger(QueueAssigner.class);

    /** Shorter than the start of a JVM. The pid file appears only after the container's files are localized. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    private static final long RETRY_DELAY_MILLIS = 2000;

    private final AuxiliaryService service;
    private final Set<ContainerId> pendingContainers = ConcurrentHashMap.newKeySet();
    private final Map<ApplicationId, String> queues = new ConcurrentHashMap<>();
    private final Thread thread = new Thread(this::assignUntilStopped, "spongepool-queue-assigner");
    private volatile boolean stopped;

    // Confined to the thread.
    private @Nullable ApplicationClientProtocol resourceManager;
    private boolean failureLogged;

    QueueAssigner(AuxiliaryService service) {
        this.service = service;
        thread.setDaemon(true);
    }

    void start() {
        thread.start();
    }

    void stop() {
        stopped = true;
        thread.interrupt();
    }

    void addContainer(ContainerId container) {
        pendingContainers.add(container);
    }

    void removeContainer(ContainerId container) {
        pendingContainers.remove(container);
    }

    void removeApplication(ApplicationId application) {
        pendingContainers.removeIf(container -> getApplication(container).equals(application));
        queues.remove(application);
    }

    private void assignUntilStopped() {
        try {
            while (!stopped) {
                Thread.sleep(tryAssignContainers() ? POLL_INTERVAL_MILLIS : RETRY_DELAY_MILLIS);
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped", e);
        } finally {
            if (resourceManager != null) {
                RPC.stopProxy(resourceManager);
            }
        }
    }

    /** Returns false if all attempts have failed. YARN halts the NodeManager if an Error ends any thread. */
    private boolean tryAssignContainers() {
        boolean failed = false;
        boolean succeeded = false;
        for (ContainerId container : pendingContainers) {
            try {
                int processId = readProcessId(container);
                if (processId > 0) {
                    assignProcess(container, processId);
                    failureLogged = false;
                }
                succeeded = true;
            } catch (IOException | YarnException | RuntimeException | Error e) {
                if (!failureLogged) {
                    LOG.warn("Cannot assign {} to the Spongepool tenant of its queue yet: {}", container, e.toString());
                }
                failureLogged = true;
                failed = true;
            }
        }
        return succeeded || !failed;
    }

    private void assignProcess(ContainerId container, int processId) throws IOException, YarnException {
        // Without a node, the ResourceManager is not asked.
        try (AdminClient admin = AdminClient.open(SpongepoolProperties.getSocket(service.getConfig()))) {
            admin.assignTenant("queue:" + fetchQueue(getApplication(container)), processId);
        }
        pendingContainers.remove(container);
    }

    /** Returns 0 until the container's executor has written the file. */
    private int readProcessId(ContainerId container) throws IOException {
        String relativePath = "nmPrivate/" + getApplication(container) + "/" + container + "/" + container + ".pid";
        try {
            byte[] content = Files.readAllBytes(Paths.get(service.getAuxiliaryLocalPathHandler()
                    .getLocalPathForRead(relativePath)
                    .toUri()
                    .getPath()));
            String text = new String(content, StandardCharsets.UTF_8).trim();
            return text.isEmpty() ? 0 : Integer.parseInt(text);
        } catch (DiskChecker.DiskErrorException | NoSuchFileException e) {
            return 0;
        }
    }

    private String fetchQueue(ApplicationId application) throws IOException, YarnException {
        String queue = queues.get(application);
        if (queue == null) {
            if (resourceManager == null) {
                resourceManager = ClientRMProxy.createRMProxy(service.getConfig(), ApplicationClientProtocol.class);
            }
            // The report has the queue even for a user who may not view the application.
            queue = resourceManager
                    .getApplicationReport(GetApplicationReportRequest.newInstance(application))
                    .getApplicationReport()
                    .getQueue();
            queues.put(application, queue);
        }
        return queue;
    }

    private static ApplicationId getApplication(ContainerId container) {
        return container.getApplicationAttemptId().getApplicationId();
    }
}
