package io.spongepool.node.metadata;

import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Records for the tests of the metadata log. */
final class SampleRecords {
    private static final NodeInfo FIRST_NODE = new NodeInfo("worker-1.example:7411", "worker-1", "/rack-1");
    private static final NodeInfo SECOND_NODE = new NodeInfo("[::1]:7411", "worker-2", "");

    /** Every record and location type. These are the contents of the version-1 fixture, so they must not change. */
    static final List<LogRecord> ALL_TYPES = List.of(
            new LogRecord.Started(Long.MIN_VALUE + 5, 3),
            new LogRecord.LendingChanged(Long.MAX_VALUE, true),
            new LogRecord.SessionOpened(
                    300,
                    new SessionDescriptor(
                            new SessionId(-1, 2),
                            new SessionDescriptor.Token(3, -4),
                            "tâche\n<7> 🧽",
                            "container_1",
                            -2,
                            4242,
                            987654321),
                    new TierBytes(1, 2, 3, 1L << 40)),
            new LogRecord.FileUpdated(300, -1, List.of(), false),
            new LogRecord.FileUpdated(
                    300,
                    1,
                    List.of(
                            new LogRecord.ChunkState(0, 1, 0, new Location.Staged(0, 4096)),
                            new LogRecord.ChunkState(1, 4 << 20, 0, new Location.LocalMemory(1L << 36, 4 << 20)),
                            new LogRecord.ChunkState(Integer.MAX_VALUE, 7, 0, new Location.Missing())),
                    true),
            new LogRecord.StripeCommitted(
                    300,
                    1,
                    List.of(
                            new LogRecord.ChunkState(0, 1, -9, new Location.Remote(FIRST_NODE, 1L << 41, true)),
                            new LogRecord.ChunkState(1, 2, 9, new Location.Remote(SECOND_NODE, 2, false)),
                            new LogRecord.ChunkState(2, 3, 8, new Location.LocalDisk(Long.MAX_VALUE, false)),
                            new LogRecord.ChunkState(
                                    Integer.MIN_VALUE, 3, 0, new Location.Remote(FIRST_NODE, 3, true)))),
            new LogRecord.FileDeleted(300, 1),
            new LogRecord.CopyStored(-7, Long.MAX_VALUE, 1 << 20, -1, 1L << 62),
            new LogRecord.CopyFreed(-7, Long.MAX_VALUE),
            new LogRecord.SessionClosed(300));

    private SampleRecords() {}

    static LogRecord createCopyStored(long sequence) {
        return new LogRecord.CopyStored(1, sequence, 1 << 20, (int) sequence, sequence << 18);
    }

    static List<LogRecord> readLog(Path directory) throws IOException {
        try (MappedMetadataLog log = MappedMetadataLog.open(new MemoryDirectory(directory, List::of), 0)) {
            List<LogRecord> records = new ArrayList<>();
            log.replay(records::add);
            return records;
        }
    }

    static byte[] readFixture(String name) throws IOException {
        try (InputStream input = SampleRecords.class.getResourceAsStream("version-1/" + name)) {
            return input.readAllBytes();
        }
    }
}
