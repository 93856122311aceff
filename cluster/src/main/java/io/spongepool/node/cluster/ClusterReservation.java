package io.spongepool.node.cluster;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * A cluster's directory on tmpfs, whose name also reserves the loopback subnet 127.A.B.0/24. Creating a directory is
 * atomic, so concurrent clusters never share an address, and a stopped node's port stays free for its restart.
 */
record ClusterReservation(Path directory) {
    private static final Path TMPFS = Path.of("/dev/shm");
    private static final String PREFIX = "spongepool-cluster-";
    private static final String OWNER_LINK = "cluster";
    private static final int HOSTS_PER_SUBNET = 250;

    static ClusterReservation acquire(Path clusterDirectory) throws IOException {
        while (true) {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            Path directory = TMPFS.resolve(PREFIX + "127." + random.nextInt(16, 255) + "." + random.nextInt(256));
            try {
                Files.createDirectory(directory);
            } catch (FileAlreadyExistsException e) {
                continue;
            }
            Files.createSymbolicLink(directory.resolve(OWNER_LINK), clusterDirectory);
            return new ClusterReservation(directory);
        }
    }

    /** Lists the reservations of a cluster, including those of an earlier one whose directory was deleted. */
    static List<Path> listDirectories(Path clusterDirectory) throws IOException {
        try (Stream<Path> entries = Files.list(TMPFS)) {
            return entries.filter(entry ->
                            entry.getFileName().toString().startsWith(PREFIX) && isOwnedBy(entry, clusterDirectory))
                    .toList();
        }
    }

    String getHost(int nodeIndex) {
        return directory.getFileName().toString().substring(PREFIX.length()) + "." + (1 + nodeIndex % HOSTS_PER_SUBNET);
    }

    private static boolean isOwnedBy(Path directory, Path clusterDirectory) {
        try {
            return Files.readSymbolicLink(directory.resolve(OWNER_LINK)).equals(clusterDirectory);
        } catch (IOException e) {
            // Another cluster is starting or stopping.
            return false;
        }
    }
}
