package io.spongepool.node.metadata;

import io.spongepool.node.os.FileModes;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.DiskQueries;
import io.spongepool.node.storage.memory.MappedFile;
import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.node.storage.memory.StagingFileSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds missing staging files from the copies of their chunks, in a {@link DiskMirror} or where release 0.2.1 has kept them. Bytes without a copy become zeros, which the
 * client's checksums reject.
 */
public final class StagingRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(StagingRestorer.class);

    private StagingRestorer() {}

    /**
     * {@code log} is the one that the core will replay. On a full tmpfs, staging files go to {@code diskDirectories}. If a chunk has no copy
     * while one of {@code copyDirectories} is slow or among {@code unmountedDirectories}, this restores nothing and returns those.
     */
    public static List<Path> restoreStagingFiles(
            LogSummary log,
            Path memoryDirectory,
            List<Path> diskDirectories,
            List<Path> copyDirectories,
            Supplier<List<Path>> unmountedDirectories)
            throws IOException {
        Map<StagedChunk, Integer> lengths = log.listStagedLengths();
        Map<Path, List<StagedChunk>> chunksByStagingFile = lengths.keySet().stream()
                .collect(Collectors.groupingBy(chunk -> chunk.getStagingFilePath(memoryDirectory)));
        chunksByStagingFile.keySet().removeIf(Files::exists);
        if (chunksByStagingFile.isEmpty()) {
            return List.of();
        }
        List<Path> unavailable = new ArrayList<>(unmountedDirectories.get());
        DiskMirrorNames mirrorNames = new DiskMirrorNames(memoryDirectory);
        Map<String, Path> copiesByName = new HashMap<>();
        // An interrupted move to another disk leaves two copies with one name.
        BinaryOperator<Path> longerCopy = BinaryOperator.maxBy(
                Comparator.comparingLong(copy -> copy.toFile().length()));
        DiskQueries.queryPaths(copyDirectories, parent -> listAllCopies(parent, mirrorNames), unavailable::add)
                .forEach(copy -> copiesByName.merge(copy.getFileName().toString(), copy, longerCopy));
        if (!unavailable.isEmpty()
                && chunksByStagingFile.values().stream()
                        .flatMap(List::stream)
                        .anyMatch(chunk -> !copiesByName.containsKey(chunk.formatFileName()))) {
            return unavailable;
        }

        MemoryDirectory directory = new MemoryDirectory(memoryDirectory, () -> diskDirectories);
        for (Map.Entry<Path, List<StagedChunk>> entry : chunksByStagingFile.entrySet()) {
            if (entry.getValue().stream().noneMatch(chunk -> copiesByName.containsKey(chunk.formatFileName()))) {
                continue;
            }
            // The next start would take a partial staging file under the final name for a complete one.
            Path partial = Path.of(entry.getKey() + ".new");
            try {
                long lostBytes = 0;
                try (MappedFile stagingFile =
                        directory.createFile(partial, StagingFileSource.STAGING_FILE_BYTES, true)) {
                    stagingFile.setLength(StagingFileSource.STAGING_FILE_BYTES);
                    for (StagedChunk chunk : entry.getValue()) {
                        lostBytes += restoreChunk(
                                stagingFile,
                                chunk,
                                lengths.getOrDefault(chunk, 0),
                                copiesByName.get(chunk.formatFileName()));
                    }
                }
                Files.move(partial, entry.getKey(), StandardCopyOption.ATOMIC_MOVE);
                LOG.warn("Restored {} from its copies; {} bytes had no copy", entry.getKey(), lostBytes);
            } catch (IOException e) {
                LOG.warn("Cannot restore {}: {}", entry.getKey(), e.getMessage());
                directory.deleteFile(partial);
            }
        }
        return List.of();
    }

    public static void deleteCopies(Path diskDirectory) throws IOException {
        Path directory = diskDirectory.resolve(StagedChunk.DIRECTORY_NAME);
        for (Path copy : listCopies(directory)) {
            Files.deleteIfExists(copy);
        }
        if (FileModes.isOwnDirectory(directory)) {
            // This fails if it has another program's files.
            var unused = directory.toFile().delete();
        }
    }

    private static List<Path> listAllCopies(Path parent, DiskMirrorNames mirrorNames) throws IOException {
        List<Path> copies = new ArrayList<>(listCopies(parent.resolve(StagedChunk.DIRECTORY_NAME)));
        for (Path mirror : mirrorNames.listMirrors(parent)) {
            copies.addAll(listCopies(mirror));
        }
        return copies;
    }

    static List<Path> listCopies(Path directory) throws IOException {
        try (Stream<Path> files = FileModes.isOwnDirectory(directory) ? Files.list(directory) : Stream.empty()) {
            return files.filter(file -> StagedChunk.FILE_NAME
                            .matcher(file.getFileName().toString())
                            .matches())
                    .toList();
        } catch (UncheckedIOException e) {
            throw new IOException("Cannot list " + directory, e);
        }
    }

    /** Returns the number of bytes that {@code copy} lacks. */
    private static int restoreChunk(MappedFile stagingFile, StagedChunk chunk, int length, @Nullable Path copy)
            throws IOException {
        // On a full tmpfs, a read of a hole through the mapping would raise SIGBUS.
        stagingFile.allocateRange(chunk.getStagingFileOffset(), Math.max(1, length));
        if (copy == null) {
            return length;
        }
        try (NativeFile source = NativeFile.openReadOnly(copy)) {
            int copiedBytes = (int) Math.min(length, source.getLength());
            source.readFully(stagingFile.getMapping().slice(chunk.getStagingFileOffset(), copiedBytes), 0);
            return length - copiedBytes;
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", copy, e.getMessage());
            return length;
        }
    }
}
