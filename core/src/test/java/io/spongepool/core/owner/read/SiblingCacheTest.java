package io.spongepool.core.owner.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.api.Payload;
import io.spongepool.core.common.Durations;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.TestFiles;
import org.junit.jupiter.api.Test;

class SiblingCacheTest {
    private static final int CHUNK_BYTES = 100;

    private final SiblingCache cache = new SiblingCache(2 * CHUNK_BYTES);
    private final OwnedFile file = TestFiles.createFile(TestFiles.createSession(1), 3, CHUNK_BYTES);
    private int referenceCount;

    private final Payload data = new Payload() {
        @Override
        public int length() {
            return CHUNK_BYTES;
        }

        @Override
        public Payload slice(int offset, int length) {
            referenceCount++;
            return this;
        }

        @Override
        public void release() {
            referenceCount--;
        }
    };

    @Test
    void transfersItsReferenceOnce() {
        cache.offerChunk(getChunk(0), data, 0);
        assertThat(cache.takeChunk(getChunk(0))).isSameAs(data);
        assertThat(cache.takeChunk(getChunk(0))).isNull();
        assertThat(referenceCount).isOne();
    }

    @Test
    void releasesChunkThatIsOfferedTwice() {
        cache.offerChunk(getChunk(0), data, 0);
        cache.offerChunk(getChunk(0), data, 0);
        assertThat(cache.takeChunk(getChunk(0))).isNull();
        assertThat(referenceCount).isZero();
    }

    @Test
    void evictsOldestChunkBeyondCapacity() {
        for (int index = 0; index < 3; index++) {
            cache.offerChunk(getChunk(index), data, 0);
        }
        assertThat(referenceCount).isEqualTo(2);
        assertThat(cache.takeChunk(getChunk(0))).isNull();
    }

    @Test
    void evictsOnlyExpiredChunks() {
        cache.offerChunk(getChunk(0), data, 0);
        cache.offerChunk(getChunk(1), data, 1);
        cache.evictEntries(2 * Durations.SECOND);
        assertThat(referenceCount).isOne();
        assertThat(cache.takeChunk(getChunk(1))).isSameAs(data);
    }

    private Chunk getChunk(int index) {
        return file.findChunk((long) index * CHUNK_BYTES);
    }
}
