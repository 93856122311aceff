package io.spongepool.core.port;

import java.util.random.RandomGenerator;

/**
 * Everything outside the state machines.
 *
 * @param localMemory staging and the local memory tier, which outlive the process
 * @param lentMemory other nodes' chunks, which die with the process
 */
public record Environment(
        Scheduler scheduler,
        RandomGenerator random,
        Network network,
        MemoryStore localMemory,
        MemoryStore lentMemory,
        DiskStore disk,
        MetadataLog metadataLog,
        PayloadProcessor processor,
        ProcessMonitor processMonitor,
        EventLog eventLog) {}
