package io.spongepool.core.port;

import java.util.random.RandomGenerator;

/**
 * Everything outside the state machines.
 *
 * @param localMemory staging
 * @param reservedMemory other nodes' chunks that are on no disk, in slots of {@link DiskStore#getSlotBytes}
 * @param cleanCopies copies of chunks that are on their owners' disks
 *
 */
public record Environment(
        Scheduler scheduler,
        RandomGenerator random,
        Network network,
        MemoryStore localMemory,
        MemoryStore reservedMemory,

        DiskStore disk,
        DiscardableStore cleanCopies,
        MetadataLog metadataLog,
        PayloadProcessor processor,
        ChunkCodec codec,
        ProcessMonitor processMonitor,
        EventLog eventLog) {}
