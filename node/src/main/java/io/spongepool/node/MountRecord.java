package io.spongepool.node;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.storage.TextFiles;
import io.spongepool.node.storage.disk.MountGuard;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the mount points of the disk directories across restarts, in the memory directory. */
final class MountRecord {
    private static final Logger LOG = LoggerFactory.getLogger(MountRecord.class);

    final MountGuard guard;

    private final Path file;
    private Map<Path, Path> storedMountPoints = new HashMap<>();

    MountRecord(Path memoryDirectory) {
        file = memoryDirectory.resolve("mounts");
        if (Files.exists(file)) {
            try (InputStream input = Files.newInputStream(file)) {
                Properties properties = new Properties();
                properties.load(input);
                properties.forEach(
                        (key, value) -> storedMountPoints.put(Path.of((String) key), Path.of((String) value)));
            } catch (IOException | IllegalArgumentException e) {
                LOG.warn("Ignoring {}: {}", file, e.toString());
            }
        }
        guard = new MountGuard(storedMountPoints, "stop the node and delete " + file);
    }

    /** Writes the file if it is outdated or missing. The node works without it, as it must on a full tmpfs. */
    synchronized void restoreFile() {
        Map<Path, Path> mountPoints = guard.getMountPoints();
        if (mountPoints.isEmpty() || (mountPoints.equals(storedMountPoints) && Files.exists(file))) {
            return;
        }
        Properties properties = new Properties();
        mountPoints.forEach((directory, mountPoint) -> properties.put(directory.toString(), mountPoint.toString()));
        storedMountPoints = Map.of();
        try {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            properties.store(output, null);
            TextFiles.writeIfDifferent(file, output.toString(StandardCharsets.US_ASCII), FileModes.PRIVATE_FILE);
            storedMountPoints = mountPoints;
        } catch (IOException e) {
            LOG.debug("Cannot write {}", file, e);
        }
    }
}
