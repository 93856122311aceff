package io.spongepool.node.metadata;

import io.spongepool.core.log.LogRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A lower bound on the bytes of a log file that describe closed sessions and freed copies. */
final class GarbageCounter {
    private final Map<Long, Long> bytesBySession = new HashMap<>();
    private long garbageBytes;

    long getGarbageBytes() {
        return garbageBytes;
    }

    void countRecord(LogRecord record, long length) {
        if (record instanceof LogRecord.FileUpdated updated) {
            bytesBySession.merge(updated.sessionNumber(), length, Long::sum);
        } else if (record instanceof LogRecord.StripeCommitted committed) {
            bytesBySession.merge(committed.sessionNumber(), length, Long::sum);
        } else if (record instanceof LogRecord.FileDeleted deleted) {
            bytesBySession.merge(deleted.sessionNumber(), length, Long::sum);
        } else if (record instanceof LogRecord.SessionOpened opened) {
            bytesBySession.merge(opened.sessionNumber(), length, Long::sum);
        } else if (record instanceof LogRecord.TenantAssigned assigned) {
            bytesBySession.merge(assigned.sessionNumber(), length, Long::sum);
        } else if (record instanceof LogRecord.SessionClosed closed) {
            garbageBytes += length + Objects.requireNonNullElse(bytesBySession.remove(closed.sessionNumber()), 0L);
        } else if (record instanceof LogRecord.CopyMoved) {
            garbageBytes += length;
        } else if (record instanceof LogRecord.CopyFreed) {
            garbageBytes += 2 * length;
        }
    }
}
