package io.spongepool.core.port;

import java.util.random.RandomGenerator;

/**
 * Everything outside the state machines.
 *
 * @param localMemory staging
 * @param cleanCopies copies of chunks that are on their owners' disks
 *
 */
public record Environment(
        Scheduler scheduler,
        RandomGenerator random,
        Network network,
        MemoryStore localMemory,

        DiskStore disk,
        DiscardableStore cleanCopies,
        MetadataLog metadataLog,
        PayloadProcessor processor,
        ChunkCodec codec,
        ProcessMonitor processMonitor,
        EventLog eventLog) {}
