package io.spongepool.node.metadata;

import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.node.storage.memory.TmpfsStagingFileSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the log from a disk mirror, which may lack the latest records. Staging is discarded, because its slots are reused. Disk
 * addresses and sequence numbers are not, so reads of chunks that were freed since fail.
 */
public final class DiskMirrorRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(DiskMirrorRestorer.class);

    private final Path logFile;
    private final LogSummary summary;

    private DiskMirrorRestorer(Path logFile, LogSummary summary) {
        this.logFile = logFile;
        this.summary = summary;
    }

    /** Returns the newest of {@code mirrors} that has an intact log. */
    public static Optional<DiskMirrorRestorer> findNewest(Collection<Path> mirrors) {
        return mirrors.stream()
                .sorted(Comparator.comparingLong(DiskMirrorNames::getCreationMicros)
                        .reversed())
                .flatMap(mirror -> openMirror(mirror).stream())
                .findFirst();
    }

    private static Optional<DiskMirrorRestorer> openMirror(Path mirror) {
        try {
            Optional<LogFile> current = LogSummary.openCurrentFile(mirror);
            if (current.isEmpty()) {
                return Optional.empty();
            }
            try (LogFile file = current.get()) {
                return LogSummary.summarizeFile(file).map(summary -> new DiskMirrorRestorer(file.path, summary));
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", mirror, e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns whether the mirror has a session, a held chunk or a lend limit, and is of the node {@code ownerId}. */
    public boolean hasStateOf(long ownerId) {
        return summary.hasState() && summary.getStarted().ownerId() == ownerId;
    }

    /** The log comes last, so that an interrupted restore is repeated. {@code lastEpoch} is the highest known to be used. */
    public void restoreLog(MemoryDirectory directory, int lastEpoch) throws IOException {
        Path mirror = logFile.resolveSibling("");
        LOG.warn(
                "The metadata log in {} and its mirror are missing or corrupt; restoring both from {}. The latest writes may be lost",
                directory.getPath(),
                mirror);
        LogQuarantine.prepareRestore(directory.getPath());
        TmpfsStagingFileSource.deleteStagingFiles(directory);
        Path candidate = directory.getPath().resolve("metadata-0.new");
        directory.importFile(logFile, candidate, false);
        try (LogFile file = new LogFile(directory, candidate)) {
            file.verifyContents();
            file.appendRecord(LogRestorer.encodeLaterEpoch(summary.getStarted(), lastEpoch));
        }
        Files.move(candidate, MappedMetadataLog.listPaths(directory.getPath()).get(0), StandardCopyOption.ATOMIC_MOVE);
    }
}
