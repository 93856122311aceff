package io.spongepool.node.metadata;

import io.spongepool.core.log.Location;
import io.spongepool.node.storage.disk.DiskDirectories;
import io.spongepool.node.storage.memory.StagingFileSource;
import io.spongepool.node.storage.memory.TmpfsStagingFileSource;
import io.spongepool.protocol.SessionId;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A chunk in its staging slot. Its bytes never change and only get longer, so a copy under its name is valid for any
 * version of the log that has the chunk.
 */
record StagedChunk(SessionId sessionId, long fileId, int index, long address) {
    /** The subdirectory of a disk directory in which release 0.2.1 has kept the copies. */
    static final String DIRECTORY_NAME = DiskDirectories.STAGING_COPY_DIRECTORY_NAME;

    static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{32}(-[0-9a-f]+){3}");

    static LocalChunkTable createTable() {
        return new LocalChunkTable(location -> location instanceof Location.Staged);
    }

    /** {@code table} is from {@link #createTable}. */
    static Map<StagedChunk, Integer> listLengths(LocalChunkTable table) {
        Map<StagedChunk, Integer> lengths = new LinkedHashMap<>();
        for (LocalChunkTable.Entry entry : table.listEntries()) {
            long address = ((Location.Staged) entry.state().location()).address();
            lengths.put(
                    new StagedChunk(
                            entry.session().id(), entry.fileId(), entry.state().index(), address),
                    entry.state().length());
        }
        return lengths;
    }

    String formatFileName() {
        return "%016x%016x-%x-%x-%x".formatted(sessionId.high(), sessionId.low(), fileId, index, address);
    }

    Path getStagingFilePath(Path memoryDirectory) {
        return TmpfsStagingFileSource.getPath(memoryDirectory, address / StagingFileSource.STAGING_FILE_BYTES);
    }

    int getStagingFileOffset() {
        return (int) (address % StagingFileSource.STAGING_FILE_BYTES);
    }
}
