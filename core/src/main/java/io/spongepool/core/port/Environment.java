package io.spongepool.core.port;

import java.util.random.RandomGenerator;

/**
 * Everything outside the state machines.
 *
 * @param localMemory staging
 */
public record Environment(
        Scheduler scheduler,
        RandomGenerator random,
        Network network,
        MemoryStore localMemory,

        DiskStore disk,
        MetadataLog metadataLog,
        PayloadProcessor processor,
        ProcessMonitor processMonitor,
        EventLog eventLog) {}
