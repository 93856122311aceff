package io.spongepool.node.cluster;

import io.spongepool.node.cluster.os.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Node processes on one machine, each with its directory {@code node-I}. The nodes outlive this JVM until closed. */
public final class LocalCluster implements AutoCloseable {
    static final String LOCK_FILE = "cluster.lock";

    private final Path directory;
    private final List<LocalNode> nodes;

    LocalCluster(Path directory, List<LocalNode> nodes) {
        this.directory = directory;
        this.nodes = List.copyOf(nodes);
    }

    public static ClusterBuilder builder(Path directory) {
        return new ClusterBuilder(directory);
    }

    /** Attaches to a cluster that was started earlier, possibly by another process. */
    public static LocalCluster open(Path directory) throws IOException {
        if (!Files.exists(directory.resolve(LOCK_FILE))) {
            throw new IOException(directory + " is not a cluster directory: it has no " + LOCK_FILE);
        }
        Path realDirectory = directory.toRealPath();
        return new LocalCluster(
                realDirectory,
                IntStream.iterate(0, index -> index + 1)
                        .mapToObj(index -> getNodeDirectory(realDirectory, index))
                        .map(nodeDirectory -> new LocalNode(nodeDirectory, List.of(), ""))
                        .takeWhile(node -> Files.exists(node.getConfigFile()))
                        .toList());
    }

    public Path getDirectory() {
        return directory;
    }

    public List<LocalNode> getNodes() {
        return nodes;
    }

    public LocalNode getNode(int index) {
        return nodes.get(index);
    }

    /** Waits until a tracker has told every node about all others. All nodes must be running. */
    public void waitForMembers() throws IOException {
        for (LocalNode node : nodes) {
            Polling.waitUntil(
                    node + " knows " + nodes.size() + " members; see " + node.getLogFile(),
                    LocalNode.START_TIMEOUT,
                    () -> node.getMetric("KNOWN_MEMBERS") >= nodes.size());
        }
    }

    /** Kills all nodes and deletes their spilled data. Configuration files and logs stay. */
    @Override
    public synchronized void close() throws IOException {
        // The cleanup must also complete in a thread that a timeout has interrupted.
        boolean interrupted = Thread.interrupted();
        try {
            List<NodeProcess> processes = listProcesses();
            processes.forEach(process -> process.handle().destroyForcibly());
            for (NodeProcess process : processes) {
                process.waitForExit(LocalNode.STOP_TIMEOUT);
            }
            deleteData();
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    List<NodeProcess> listProcesses() {
        Set<Path> configFiles = nodes.stream().map(LocalNode::getConfigFile).collect(Collectors.toSet());
        return ProcessHandle.allProcesses()
                .flatMap(handle -> NodeProcess.identify(handle).stream())
                .filter(process -> configFiles.contains(process.configFile()))
                .toList();
    }

    static Path getNodeDirectory(Path parent, int index) {
        return parent.resolve("node-" + index);
    }

    /** Deletes the entries of {@code root} without following links. */
    static void deleteContents(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
                if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
                    // A mount point of a testbed cannot be deleted, and is empty now.
                    path.toFile().delete();
                } else {
                    Files.deleteIfExists(path);
                }
            }
        }
    }

    static void deleteDirectory(Path directory) throws IOException {
        deleteContents(directory);
        // It can be a mount point, like those in deleteContents.
        directory.toFile().delete();
    }

    private void deleteData() throws IOException {
        for (Path reservation : ClusterReservation.listDirectories(directory)) {
            deleteContents(reservation);
            Files.delete(reservation);
        }
        for (LocalNode node : nodes) {
            deleteContents(node.getDiskDirectory());
            Optional<Path> mirrorDirectory = node.findMirrorDirectory();
            if (mirrorDirectory.isPresent()) {
                deleteDirectory(mirrorDirectory.get());
            }
            Path ticketDirectory = Path.of(node.getSocket() + ".tickets");
            deleteContents(ticketDirectory);
            deleteDirectory(Path.of(node.getSocket() + ".overflow"));
            for (Path path : List.of(
                    node.getMemoryLink(),
                    node.getSocket(),
                    Path.of(node.getSocket() + ".grant"),
                    Path.of(node.getSocket() + ".reserve"),
                    ticketDirectory,
                    node.getPidFile())) {
                Files.deleteIfExists(path);
            }
        }
    }
}
