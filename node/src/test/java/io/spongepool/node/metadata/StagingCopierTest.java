package io.spongepool.node.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.protocol.SessionId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagingCopierTest {
    private static final StagedChunk CHUNK = new StagedChunk(new SessionId(1, -2), 3, 0, 4);
    private static final Map<StagedChunk, Integer> STAGED = Map.of(CHUNK, 3);

    @TempDir
    Path directory;

    private long availableBytes = Long.MAX_VALUE;
    private StagingCopier copier;
    private Path copy;

    @BeforeEach
    void stageChunk() throws IOException {
        Files.writeString(CHUNK.getSegmentPath(directory), "0123456789");
        copy = directory.resolve(StagedChunk.DIRECTORY_NAME).resolve(CHUNK.formatFileName());
        copier = new StagingCopier(directory, () -> List.of(directory), () -> availableBytes);
        copier.runPass(() -> STAGED);
    }

    @Test
    void copiesChunkAtSecondPassAndDeletesCopyOnePassLate() throws IOException {
        assertThat(copy).doesNotExist();
        copier.runPass(() -> STAGED);
        assertThat(copy).hasContent("456");
        copier.runPass(() -> Map.of(CHUNK, 5));
        copier.runPass(Map::of);
        assertThat(copy).hasContent("45678");
        copier.runPass(Map::of);
        assertThat(copy.getParent()).doesNotExist();
    }

    @Test
    void discardsBytesOfSlotThatWasFreedDuringRead() throws IOException {
        Iterator<Map<StagedChunk, Integer>> states =
                List.of(STAGED, Map.<StagedChunk, Integer>of()).iterator();
        copier.runPass(states::next);
        assertThat(states).isExhausted();
        assertThat(copy).doesNotExist();
    }

    @Test
    void deletesCopyWhenDisksFill() throws IOException {
        copier.runPass(() -> STAGED);
        assertThat(copy).exists();
        availableBytes = 11;
        copier.runPass(() -> STAGED);
        assertThat(copy).doesNotExist();
    }
}
