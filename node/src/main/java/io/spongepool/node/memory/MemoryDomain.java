package io.spongepool.node.memory;

/** The machine, or a cgroup with a memory limit. {@code availableBytes} includes reclaimable page cache. */
record MemoryDomain(long totalBytes, long availableBytes) {}
