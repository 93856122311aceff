package io.spongepool.core.log;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.protocol.Tier;

/** Where one copy of a chunk is. */
public sealed interface Location {
    Tier tier();

    /** A slot on this node's tmpfs. */
    sealed interface MemorySlot extends Location {
        long address();

        int capacity();

        @Override
        default Tier tier() {
            return Tier.LOCAL_MEMORY;
        }
    }

    record Staged(long address, int capacity) implements MemorySlot {}

    record LocalMemory(long address, int capacity) implements MemorySlot {}

    record LocalDisk(long address) implements Location {
        @Override
        public Tier tier() {
            return Tier.LOCAL_DISK;
        }
    }

    /** A copy on a holder. {@code inMemory} is the last known state; the holder may have evicted it since. */
    record Remote(NodeInfo holder, long sequence, boolean inMemory, boolean ownerBacked) implements Location {
        @Override
        public Tier tier() {
            return inMemory ? Tier.REMOTE_MEMORY : Tier.REMOTE_DISK;
        }
    }

    /** A local copy whose storage was gone at a restart. */
    record Missing() implements Location {
        @Override
        public Tier tier() {
            return Tier.LOCAL_DISK;
        }
    }
}
