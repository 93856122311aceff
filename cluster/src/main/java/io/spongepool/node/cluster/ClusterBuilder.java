package io.spongepool.node.cluster;

import io.spongepool.node.cluster.os.Commands;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes and starts a {@link LocalCluster}. */
public final class ClusterBuilder {
    public static final int MAX_NODE_COUNT = 2000;
    private static final int SEED_COUNT = 3;

    // Below the ephemeral range, so that no outgoing connection takes a stopped node's port.
    private static final int FIRST_PEER_PORT = 21_000;
    private static final int FIRST_HTTP_PORT = FIRST_PEER_PORT + MAX_NODE_COUNT;

    private final Path directory;
    private final Map<String, String> commonSettings = new HashMap<>();
    private final Map<Integer, Map<String, String>> nodeSettings = new HashMap<>();
    private final Map<Integer, List<String>> commandPrefixes = new HashMap<>();
    private int nodeCount = 3;
    private int nodesPerMachine = 1;
    private String javaOptions = "";
    private IntPredicate shortCircuitNodes = index -> false;

    ClusterBuilder(Path directory) {
        this.directory = directory;
        memoryBytes(256L << 20).diskBytes(1L << 30);
    }

    public ClusterBuilder nodeCount(int count) {
        nodeCount = checkCount("The node count", count);
        return this;
    }

    /** Gives each {@code count} consecutive nodes the same {@code machine.id}. */
    public ClusterBuilder nodesPerMachine(int count) {
        nodesPerMachine = checkCount("The number of nodes per machine", count);
        return this;
    }

    public ClusterBuilder memoryBytes(long bytes) {
        return setting("memory.size", String.valueOf(bytes));
    }

    public ClusterBuilder diskBytes(long bytes) {
        // The nodes share one file system, so its usage says nothing about any of them.
        return setting("disk.size", String.valueOf(bytes)).setting("disk.max-lend-percent", "100");
    }

    /** Sets a value for all nodes. */
    /** Declares that each node's disk directories are on file systems of its own. */
    public ClusterBuilder separateFileSystems() {
        commonSettings.remove("disk.max-lend-percent");
        return this;
    }

    public ClusterBuilder setting(String key, String value) {
        commonSettings.put(key, value);
        return this;
    }

    /** Sets a value for one node. It takes precedence over a value for all nodes. */
    public ClusterBuilder setting(int index, String key, String value) {
        nodeSettings.computeIfAbsent(index, unused -> new HashMap<>()).put(key, value);
        return this;
    }

    /** Runs a node through a command that executes its arguments, such as {@code ip netns exec NAME}. */
    public ClusterBuilder commandPrefix(int index, List<String> prefix) {
        commandPrefixes.put(index, List.copyOf(prefix));
        return this;
    }

    /** Gives all nodes the default {@code short-circuit.size}. Without this it is 0, so that tests reach the node. */
    public ClusterBuilder enableShortCircuit() {
        return enableShortCircuit(index -> true);
    }

    public ClusterBuilder enableShortCircuit(IntPredicate nodeIndexes) {
        shortCircuitNodes = nodeIndexes;
        return this;
    }

    /** Adds options, separated by spaces, to the JVM of every node. */
    public ClusterBuilder javaOptions(String options) {
        javaOptions = options;
        return this;
    }

    /** Starts empty nodes and returns when all know each other. After a failure no node is left running. */
    public LocalCluster start() throws IOException {
        Path root = Files.createDirectories(directory).toRealPath();
        // Stopping a cluster deletes files, so directories that it did not create are never adopted.
        for (int index = 0; index < nodeCount && !Files.exists(root.resolve(LocalCluster.LOCK_FILE)); index++) {
            if (Files.exists(LocalCluster.getNodeDirectory(root, index).resolve("node.properties"))
                    || hasEntries(LocalCluster.getNodeDirectory(root, index).resolve("disk"))) {
                throw new IOException(LocalCluster.getNodeDirectory(root, index)
                        + " holds files that no cluster created; choose another directory");
            }
        }
        try (FileChannel lockFile = FileChannel.open(
                root.resolve(LocalCluster.LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            LocalCluster previous = LocalCluster.open(root);
            if (lockFile.tryLock() == null || !previous.listProcesses().isEmpty()) {
                throw new IOException("A cluster is already running in " + root
                        + "; stop it with 'spongepool cluster stop --dir " + root + "'");
            }
            previous.close();
            for (LocalNode node : previous.getNodes()) {
                Files.delete(node.getConfigFile());
            }
            return startNodes(root);
        }
    }

    private LocalCluster startNodes(Path root) throws IOException {
        LocalCluster cluster = new LocalCluster(
                root,
                IntStream.range(0, nodeCount)
                        .mapToObj(index -> new LocalNode(
                                LocalCluster.getNodeDirectory(root, index),
                                commandPrefixes.getOrDefault(index, List.of()),
                                javaOptions))
                        .toList());
        try {
            ClusterReservation reservation = ClusterReservation.acquire(root);
            for (int index = 0; index < nodeCount; index++) {
                writeNodeFiles(cluster, index, reservation);
            }
            generateCredentials(root);
            startProcesses(cluster.getNodes());
            cluster.waitForMembers();
            return cluster;
        } catch (IOException | RuntimeException e) {
            try (cluster) {
                throw e;
            }
        }
    }

    private void writeNodeFiles(LocalCluster cluster, int index, ClusterReservation reservation) throws IOException {
        LocalNode node = cluster.getNode(index);
        Map<String, String> settings = new TreeMap<>(Map.of(
                "node.socket", node.getSocket().toString(),
                "node.pid-file", node.getPidFile().toString(),
                "machine.id", "machine-" + index / nodesPerMachine,
                "memory.directory",
                        LocalCluster.getNodeDirectory(reservation.directory(), index)
                                .toString(),
                "disk.directories", node.getDiskDirectory().toString(),
                "tls.directory", cluster.getDirectory().resolve("tls").toString(),
                "http.bind", reservation.getHost(index),
                "http.port", String.valueOf(FIRST_HTTP_PORT + index)));
        settings.put(
                "cluster.seeds",
                IntStream.range(0, Math.min(SEED_COUNT, nodeCount))
                        .mapToObj(seedIndex -> getAddressAndOverrides(seedIndex, reservation))
                        .map(seed -> seed.get("node.host") + ":" + seed.get("node.port"))
                        .collect(Collectors.joining(",")));
        if (!shortCircuitNodes.test(index)) {
            settings.put("short-circuit.size", "0");
        }
        settings.putAll(getAddressAndOverrides(index, reservation));

        Files.setPosixFilePermissions(
                Files.createDirectories(node.getDirectory()), PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.writeString(node.getConfigFile(), LocalNode.formatSettings(settings));
        Files.createSymbolicLink(node.getMemoryLink(), node.getMemoryDirectory());
    }

    private Map<String, String> getAddressAndOverrides(int index, ClusterReservation reservation) {
        Map<String, String> settings = new HashMap<>(
                Map.of("node.host", reservation.getHost(index), "node.port", String.valueOf(FIRST_PEER_PORT + index)));
        settings.putAll(commonSettings);
        settings.putAll(nodeSettings.getOrDefault(index, Map.of()));
        return settings;
    }

    private static void generateCredentials(Path root) throws IOException {
        if (Files.exists(root.resolve("tls/node.pem"))) {
            return;
        }
        ProcessBuilder builder = new ProcessBuilder(
                Launcher.getScript().toString(),
                "cluster",
                "generate-credentials",
                root.resolve("tls").toString());
        Commands.runProcess(Launcher.configureEnvironment(builder));
    }

    /** Starts one JVM per core at a time, so that the running nodes keep their deadlines. */
    private static void startProcesses(List<LocalNode> nodes) throws IOException {
        ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
        AtomicReference<@Nullable IOException> firstFailure = new AtomicReference<>();
        try {
            CompletableFuture.allOf(nodes.stream()
                            .map(node ->
                                    CompletableFuture.runAsync(() -> startUnlessFailed(node, firstFailure), executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            executor.shutdown();
        }
        IOException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }

    private static void startUnlessFailed(LocalNode node, AtomicReference<@Nullable IOException> firstFailure) {
        try {
            if (firstFailure.get() == null) {
                node.start();
            }
        } catch (IOException e) {
            firstFailure.compareAndSet(null, e);
        }
    }

    private static boolean hasEntries(Path directory) {
        String[] names = directory.toFile().list((parent, name) -> !name.equals("lost+found"));
        return names != null && names.length > 0;
    }

    private static int checkCount(String name, int count) {
        if (count < 1 || count > MAX_NODE_COUNT) {
            throw new IllegalArgumentException(name + " must be from 1 to " + MAX_NODE_COUNT + ", but is " + count);
        }
        return count;
    }
}
