package io.spongepool.core.status;

import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.TierBytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One session's usage. Byte counts exclude parity, and staged bytes count as local memory.
 *
 * @param writtenBytes all bytes ever acknowledged, by the tier of their first placement
 * @param storedBytes the bytes of existing files, by their current tier
 * @param tenant empty if the owner or a node on the way uses peer protocol 3
 * @param activity null if the owner or a node on the way uses peer protocol 3, or if it was omitted to save space
 */
public record SessionStatus(
        SessionId id,
        String taskName,
        int userId,
        long processId,
        int fileCount,
        TierBytes writtenBytes,
        TierBytes storedBytes,
        @Nullable SessionActivity activity,
        String tenant) {
    /** Accepts the stored sessions of release 0.2.1. */
    public SessionStatus {
        tenant = Objects.requireNonNullElse(tenant, "");
    }

    public SessionStatus(
            SessionId id,
            String taskName,
            int userId,
            long processId,
            int fileCount,
            TierBytes writtenBytes,
            TierBytes storedBytes) {
        this(id, taskName, userId, processId, fileCount, writtenBytes, storedBytes, null, "");
    }

    public SessionStatus withActivity(@Nullable SessionActivity newActivity) {
        return new SessionStatus(
                id, taskName, userId, processId, fileCount, writtenBytes, storedBytes, newActivity, tenant);
    }

    public SessionStatus truncateTaskName() {
        return new SessionStatus(
                id,
                Text.truncateTaskName(taskName),
                userId,
                processId,
                fileCount,
                writtenBytes,
                storedBytes,
                activity,
                tenant);
    }
}
