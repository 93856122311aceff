package io.spongepool.node.storage.memory;

import io.spongepool.node.os.MemoryMapping;
import io.spongepool.node.storage.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The files of staging or of reserved memory: sparse files on tmpfs, which outlive the process. */
public final class TmpfsStagingFileSource implements StagingFileSource {
    private static final String FILE_PREFIX = "segment-";

    /** Staging has this much even within {@code disk.reserve}, since without it no write could reach another node. */
    private static final long MIN_STAGING_BYTES = BlockSet.MAX_BLOCK_BYTES;

    private final MemoryDirectory directory;
    private final String filePrefix;

    /** Counted as {@link StagingFileTable} does, which also releases a range whose population has failed. */
    private final AtomicLong residentBytes = new AtomicLong();

    private final AtomicLong populatingBytes = new AtomicLong();

    TmpfsStagingFileSource(MemoryDirectory directory) {
        this(directory, FILE_PREFIX);
    }

    TmpfsStagingFileSource(MemoryDirectory directory, String filePrefix) {
        this.directory = directory;
        this.filePrefix = filePrefix;
    }

    /** Discards the staging of the previous process. Call it before the memory store is opened. */
    public static void deleteStagingFiles(MemoryDirectory directory) throws IOException {
        for (Path path : listPaths(directory.getPath())) {
            directory.deleteFile(path);
        }
    }

    public static List<Path> listPaths(Path memoryDirectory) throws IOException {
        return Directories.listFileNumbers(memoryDirectory, FILE_PREFIX).stream()
                .map(index -> getPath(memoryDirectory, index))
                .toList();
    }

    public static Path getPath(Path memoryDirectory, long index) {
        return memoryDirectory.resolve(FILE_PREFIX + index);
    }

    @Override
    public StagingFile createStagingFile(long index) throws IOException {
        MappedFile file = directory.createFile(getPath(index), STAGING_FILE_BYTES, true);
        try {
            file.setLength(STAGING_FILE_BYTES);
        } catch (IOException e) {
            file.close();
            throw e;
        }
        return new FileStagingFile(file);
    }

    @Override
    public Map<Long, StagingFile> openExistingStagingFiles() throws IOException {
        Map<Long, StagingFile> stagingFiles = new HashMap<>();
        for (long index : Directories.listFileNumbers(directory.getPath(), filePrefix)) {
            Path path = getPath(index);
            if (index <= Integer.MAX_VALUE && Files.exists(path) && Files.size(path) == STAGING_FILE_BYTES) {
                stagingFiles.put(index, new FileStagingFile(directory.openFile(path, STAGING_FILE_BYTES, true)));
                residentBytes.addAndGet(STAGING_FILE_BYTES);
            } else {
                deleteStagingFile(index);
            }
        }
        return stagingFiles;
    }

    @Override
    public void deleteStagingFile(long index) throws IOException {
        directory.deleteFile(getPath(index));
    }

    private Path getPath(long index) {
        return directory.getPath().resolve(filePrefix + index);
    }

    private final class FileStagingFile implements StagingFile {
        private final MappedFile file;

        FileStagingFile(MappedFile file) {
            this.file = file;
            file.startMirror(STAGING_FILE_BYTES);
        }

        @Override
        public void writeRange(int offset, int length, Consumer<ByteBuffer> writer) {
            file.writeRange(offset, length, writer);
        }

        @Override
        public void unmapStagingFile() {
            file.close();
        }

        @Override
        public MemoryMapping getMapping() {
            return file.getMapping();
        }

        @Override
        public void populateRange(int offset, int length) throws IOException {
            long requestedBytes = populatingBytes.addAndGet(length);
            try {
                if (residentBytes.addAndGet(length) > MIN_STAGING_BYTES) {
                    file.checkDiskReserve(requestedBytes);
                }
                file.populateRange(offset, length, backing -> {
                    if (!backing.isOnDisk()) {
                        directory.getReserve().checkStagingFileSpace(requestedBytes);
                    }
                });
            } finally {
                populatingBytes.addAndGet(-length);
            }
        }

        @Override
        public void releaseRange(int offset, int length) {
            file.releaseRange(offset, length);
            residentBytes.addAndGet(-length);
        }
    }
}
