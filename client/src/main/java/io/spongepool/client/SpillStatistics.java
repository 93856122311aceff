package io.spongepool.client;

import io.spongepool.protocol.TierBytes;

/**
 * A session's totals. Byte counts exclude checksums and parity.
 *
 * @param writtenBytes acknowledged bytes by the tier of their first placement; staged bytes count as local memory
 * @param readBytes bytes returned by input streams
 * @param blockedNanos the time that calls spent sending to the node and waiting for it, summed over threads
 */
public record SpillStatistics(TierBytes writtenBytes, long readBytes, long blockedNanos) {}
