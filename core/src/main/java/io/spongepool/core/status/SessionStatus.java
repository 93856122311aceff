package io.spongepool.core.status;

import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;

/**
 * One session's usage. Byte counts exclude parity, and staged bytes count as local memory.
 *
 * @param writtenBytes all bytes ever acknowledged, by the tier of their first placement
 * @param storedBytes the bytes of existing files, by their current tier
 */
public record SessionStatus(
        SessionId id,
        String taskName,
        int userId,
        long processId,
        int fileCount,
        TierBytes writtenBytes,
        TierBytes storedBytes) {
    public SessionStatus truncateTaskName() {
        return new SessionStatus(
                id, Text.truncateTaskName(taskName), userId, processId, fileCount, writtenBytes, storedBytes);
    }
}
