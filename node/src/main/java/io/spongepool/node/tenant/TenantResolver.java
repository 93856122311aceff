package io.spongepool.node.tenant;

import io.spongepool.node.admin.AssignmentFile;
import io.spongepool.node.admin.AssignmentFile.Assignment;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import io.spongepool.node.config.TenantRules;
import io.spongepool.node.local.TenantService;
import io.spongepool.node.os.ProcessUsers;
import io.spongepool.node.os.ProcfsProcessMonitor;
import io.spongepool.node.storage.ThreadPools;
import io.spongepool.protocol.SessionId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a session's tenant from what the kernel says of its process: the nearest ancestor that was assigned to a tenant, or
 * else its pod. It has its own thread, because reading a process's files can wait for that process.
 */
public final class TenantResolver implements TenantService {
    private static final Logger LOG = LoggerFactory.getLogger(TenantResolver.class);
    private static final Path PROC_DIRECTORY = Path.of("/proc");
    private static final int MAX_ASSIGNMENT_COUNT = 4096;
    private static final int MAX_ANCESTOR_COUNT = 256;
    private static final long WRITE_TIMEOUT_SECONDS = 2;

    /** Below the 5 s for which a client waits for its session. */
    private static final long RESOLUTION_TIMEOUT_SECONDS = 2;

    /** Indexes in the result of {@link ProcfsProcessMonitor#readStatFields}. */
    private static final int PARENT_INDEX = 1;

    private static final int SESSION_INDEX = 3;

    /** Has one id for each PID namespace from that of {@code /proc} to the process's. Linux lists it since 4.1. */
    private static final Pattern NESTED_IDS = Pattern.compile("\nNSpid:\t\\d+\t");

    private final Executor executor = ThreadPools.createPool("spongepool-tenants", 1);
    private final ProcfsProcessMonitor monitor = new ProcfsProcessMonitor();
    private final TenantRules rules;
    private final boolean limited;
    private final PodTable pods;
    private final AssignmentFile file;
    private final BiConsumer<SessionId, String> listener;

    // Confined to the executor.
    private final Map<Long, Assignment> assignments = new HashMap<>();
    private final Map<SessionId, Long> processIdsBySession = new HashMap<>();

    /** {@code listener} receives each session that has another tenant than its user, possibly several times. */
    public TenantResolver(NodeConfig config, BiConsumer<SessionId, String> listener) {
        this.listener = listener;
        rules = config.getTenantRules();
        limited = config.hasTenantLimits();
        pods = new PodTable(config.get(Settings.TENANTS_POD_LOG_DIRECTORY));
        file = new AssignmentFile(config.get(Settings.MEMORY_DIRECTORY));
        file.readAssignments().forEach(assignment -> assignments.put(assignment.processId(), assignment));
    }

    @Override
    public CompletableFuture<?> trackSession(SessionId id, Requester client, int jobProcessId) {
        CompletableFuture<Void> resolved = CompletableFuture.runAsync(
                () -> {
                    long processId = jobProcessId > 0 && client.administrator() && sharesPidNamespace(client)
                            ? jobProcessId
                            : client.processId();
                    if (processId != 0) {
                        processIdsBySession.put(id, processId);
                        findAssignedTenant(processId)
                                .or(() -> findPodTenant(processId))
                                .ifPresent(tenant -> listener.accept(id, tenant));
                    }
                },
                executor);
        return limited
                ? resolved.copy().completeOnTimeout(null, RESOLUTION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                : CompletableFuture.completedFuture(null);
    }

    public void forgetSession(SessionId id) {
        executor.execute(() -> processIdsBySession.remove(id));
    }

    @Override
    public CompletableFuture<?> assignTenant(Requester client, String tenant, long processId) {
        return CompletableFuture.completedFuture(tenant)
                .thenComposeAsync(name -> addAssignment(client, name, processId), executor);
    }

    private CompletableFuture<Void> addAssignment(Requester client, String tenant, long processId) {
        TenantRules.checkName(tenant);
        String user = "user id " + Integer.toUnsignedString(client.userId());
        if (!client.administrator() && !rules.mayClaim(client.userId(), tenant)) {
            throw new SecurityException("Permission denied for " + user + ": it is no administrator, and "
                    + Settings.TENANTS_CLAIMS + " does not give it tenant " + tenant);
        }
        if (!sharesPidNamespace(client)) {
            throw new IllegalArgumentException(
                    "The client is not in the node's PID namespace, so it cannot name a process");
        }
        long startTime = readStartTime(processId);
        if (!client.administrator() && !ProcessUsers.hasOnlyUser(Math.toIntExact(processId), client.userId())) {
            throw new SecurityException("Permission denied for " + user + ": process " + processId + " is not its own");
        }
        assignments.values().removeIf(assignment -> !isAlive(assignment));
        if (!client.administrator() && assignments.size() >= MAX_ASSIGNMENT_COUNT) {
            throw new IllegalArgumentException(
                    "The node has reached its limit of " + MAX_ASSIGNMENT_COUNT + " assigned processes");
        }
        assignments.put(processId, new Assignment(processId, startTime, tenant));
        processIdsBySession.forEach((id, sessionProcessId) ->
                findAssignedTenant(sessionProcessId).ifPresent(found -> listener.accept(id, found)));
        // With a full tmpfs, the assignment lasts only until a restart.
        return file.writeAssignments(assignments.values())
                .toCompletableFuture()
                .copy()
                .completeOnTimeout(null, WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private static long readStartTime(long processId) {
        try {
            long startTime = ProcfsProcessMonitor.readStartTime(processId);
            if (startTime >= 0) {
                return startTime;
            }
        } catch (IOException e) {
            LOG.debug("Cannot read process {}", processId, e);
        }
        throw new IllegalArgumentException("Process " + processId + " has ended, or the node cannot see it");
    }

    private boolean isAlive(Assignment assignment) {
        return monitor.isAlive(assignment.processId(), assignment.startTime());
    }

    /** An orphan has lost its ancestors, so the leader of its Unix session stands in for them. */
    private Optional<String> findAssignedTenant(long processId) {
        if (assignments.isEmpty()) {
            return Optional.empty();
        }
        List<Long> ancestorIds = new ArrayList<>();
        List<Long> leaderIds = new ArrayList<>();
        try {
            long currentId = processId;
            while (currentId != 0 && ancestorIds.size() < MAX_ANCESTOR_COUNT) {
                ancestorIds.add(currentId);
                String[] fields = ProcfsProcessMonitor.readStatFields(PROC_DIRECTORY.resolve(Long.toString(currentId)));
                leaderIds.add(Long.parseLong(fields[SESSION_INDEX]));
                currentId = Long.parseLong(fields[PARENT_INDEX]);
            }
        } catch (IOException e) {
            LOG.debug("Cannot list all ancestors of process {}", processId, e);
        }
        return Stream.concat(ancestorIds.stream(), leaderIds.stream())
                .flatMap(id -> Stream.ofNullable(assignments.get(id)))
                .filter(this::isAlive)
                .map(Assignment::tenant)
                .findFirst();
    }

    private Optional<String> findPodTenant(long processId) {
        return readProcessFile(processId, "cgroup").flatMap(pods::findNamespace).map(name -> "namespace:" + name);
    }

    private static boolean sharesPidNamespace(Requester client) {
        return readProcessFile(client.processId(), "status")
                .filter(status -> !NESTED_IDS.matcher(status).find())
                .isPresent();
    }

    private static Optional<String> readProcessFile(long processId, String name) {
        try {
            return Optional.of(
                    Files.readString(PROC_DIRECTORY.resolve(processId + "/" + name), StandardCharsets.ISO_8859_1));
        } catch (IOException e) {
            LOG.debug("Cannot read the {} of process {}", name, processId, e);
            return Optional.empty();
        }
    }
}
