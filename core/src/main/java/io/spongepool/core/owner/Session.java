package io.spongepool.core.owner;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.protocol.TierBytes;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** The files and usage of one task attempt. */
final class Session {
    final long number;
    final SessionDescriptor descriptor;
    final Map<Long, OwnedFile> files = new LinkedHashMap<>();

    /** Files with staged chunks that should be placed now. */
    final Set<OwnedFile> flushableFiles = new LinkedHashSet<>();

    /** Files whose staged bytes wait for a full stripe, oldest first. */
    final Set<OwnedFile> bufferingFiles = new LinkedHashSet<>();

    /** Sealed files that have been neither read nor prefetched, oldest first. */
    final Set<OwnedFile> unreadFiles = new LinkedHashSet<>();

    final ByteCounter stagedBytes = new ByteCounter("session staging");

    /** The part of {@link #stagedBytes} that is being placed. */
    final ByteCounter flushingBytes = new ByteCounter("session placements");

    /** Local and remote memory, parity and reservations included. */
    final ByteCounter memoryBytes = new ByteCounter("session memory");

    /** The same for all sessions of this session's user. */
    final ByteCounter userMemoryBytes;

    TierBytes writtenBytes = TierBytes.ZERO;
    TierBytes storedBytes = TierBytes.ZERO;
    /** Whether a file was read to its end since the last one was opened, which a merge does not do. */
    boolean finishedReadingFile;

    boolean attached;
    long detachNanos;

    Session(long number, SessionDescriptor descriptor, ByteCounter userMemoryBytes) {
        this.number = number;
        this.descriptor = descriptor;
        this.userMemoryBytes = userMemoryBytes;
    }

    boolean isWithinQuota(CoreSettings settings, long additionalBytes) {
        return memoryBytes.get() + additionalBytes <= settings.getSessionMemoryQuotaBytes()
                && userMemoryBytes.get() + additionalBytes <= settings.getUserMemoryQuotaBytes();
    }

    void chargeMemory(long delta) {
        memoryBytes.add(delta);
        userMemoryBytes.add(delta);
    }

    SessionStatus getStatus() {
        return new SessionStatus(
                descriptor.id(),
                descriptor.taskName(),
                descriptor.userId(),
                descriptor.processId(),
                files.size(),
                writtenBytes,
                storedBytes);
    }

    LogRecord toRecord() {
        return new LogRecord.SessionOpened(number, descriptor, writtenBytes);
    }
}
