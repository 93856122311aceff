package io.spongepool.core.log;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The progress of a snapshot through groups of entries with ascending keys: the files of sessions, or the copies of leases. A group
 * that appears later counts as written, so that the snapshot takes all of its records.
 */
public final class SnapshotCursor {
    private final Set<Long> pendingGroupIds;
    private boolean groupStarted;
    private long nextKey = Long.MIN_VALUE;

    public SnapshotCursor(Collection<Long> groupIds) {
        pendingGroupIds = new LinkedHashSet<>(groupIds);
    }

    public boolean isComplete() {
        return pendingGroupIds.isEmpty();
    }

    public long getGroupId() {
        return pendingGroupIds.iterator().next();
    }

    /** Marks the current group as started, and returns false if it already was. */
    public boolean tryStartGroup() {
        boolean first = !groupStarted;
        groupStarted = true;
        return first;
    }

    public void finishGroup() {
        pendingGroupIds.remove(getGroupId());
        groupStarted = false;
        nextKey = Long.MIN_VALUE;
    }

    /** Returns the lowest key of the current group that is not written. */
    public long getNextKey() {
        return nextKey;
    }

    public void setNextKey(long key) {
        nextKey = key;
    }

    public boolean hasStarted(long groupId) {
        return !pendingGroupIds.contains(groupId) || (groupStarted && groupId == getGroupId());
    }

    public boolean hasWritten(long groupId, long key) {
        return !pendingGroupIds.contains(groupId) || (groupId == getGroupId() && key < nextKey);
    }
}
