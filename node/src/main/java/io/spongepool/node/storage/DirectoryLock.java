package io.spongepool.node.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exclusive use of a node's directories. The kernel releases the locks when the process ends. */
public final class DirectoryLock implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryLock.class);
    private static final String FILE_NAME = "node.lock";

    /** Closing any descriptor of a file drops the process's POSIX lock, so a locked file is never opened again. */
    private static final Map<Object, FileChannel> CHANNELS_BY_FILE_KEY = new HashMap<>();

    private final List<Object> fileKeys = new ArrayList<>();

    public DirectoryLock() {}

    /**
     * Creates and locks the directories. An unusable disk directory is skipped; the disk store locks it on recovery.
     *
     * @throws DirectoryInUseException if another node has locked one of them
     */
    public static DirectoryLock acquire(Path memoryDirectory, List<Path> diskDirectories) throws IOException {
        DirectoryLock lock = new DirectoryLock();
        try {
            lock.lockExclusively(memoryDirectory);
            for (Path directory : diskDirectories) {
                try {
                    lock.lockExclusively(directory);
                } catch (DirectoryInUseException e) {
                    throw e;
                } catch (IOException e) {
                    LOG.warn("Cannot lock disk directory {}: {}", directory, e.toString());
                }
            }
        } catch (IOException e) {
            lock.close();
            throw e;
        }
        return lock;
    }

    /** Creates and locks {@code directory} unless this process has locked it. Returns the key of its lock file. */
    public Object ensureLocked(Path directory) throws IOException {
        Directories.createPrivateDirectory(directory);
        Path file = directory.resolve(FILE_NAME);
        synchronized (CHANNELS_BY_FILE_KEY) {
            if (Files.exists(file) && CHANNELS_BY_FILE_KEY.containsKey(getFileKey(file))) {
                return getFileKey(file);
            }
            FileChannel channel = FileChannel.open(
                    file,
                    Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            try {
                if (channel.tryLock() == null) {
                    throw new DirectoryInUseException(
                            directory, Files.readString(file).strip());
                }
                writeProcessId(channel);
                Object fileKey = getFileKey(file);
                CHANNELS_BY_FILE_KEY.put(fileKey, channel);
                fileKeys.add(fileKey);
                return fileKey;
            } catch (IOException e) {
                channel.close();
                throw e;
            }
        }
    }

    @Override
    public void close() {
        synchronized (CHANNELS_BY_FILE_KEY) {
            for (Object fileKey : fileKeys) {
                try {
                    requireNonNull(CHANNELS_BY_FILE_KEY.remove(fileKey)).close();
                } catch (IOException e) {
                    LOG.warn("Cannot close a lock file: {}", e.toString());
                }
            }
            fileKeys.clear();
        }
    }

    private static void writeProcessId(FileChannel channel) {
        try {
            channel.truncate(channel.write(
                    StandardCharsets.US_ASCII.encode(ProcessHandle.current().pid() + "\n")));
        } catch (IOException e) {
            // The id only serves an error message, so a full file system must not prevent the lock.
            LOG.debug("Cannot write the process id to a lock file", e);
        }
    }

    private void lockExclusively(Path directory) throws IOException {
        if (!fileKeys.contains(ensureLocked(directory))) {
            throw new DirectoryInUseException(
                    directory, Long.toString(ProcessHandle.current().pid()));
        }
    }

    private static Object getFileKey(Path file) throws IOException {
        return Files.getAttribute(file, "fileKey");
    }
}
