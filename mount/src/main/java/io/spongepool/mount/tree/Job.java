package io.spongepool.mount.tree;

import io.spongepool.mount.store.JobStorage;
import io.spongepool.mount.store.Storage;
import java.util.HashSet;
import java.util.Set;

/** The processes of one user in one Unix session. */
public final class Job {
    final JobStorage storage;

    /** The inodes that the job keeps alive. Guarded by the {@link FileTree}. */
    final Set<Inode> inodes = new HashSet<>();

    /** The consecutive scans that have found no process of the job. Guarded by the {@link JobTable}. */
    int missedScanCount;

    /** The thread of the job's last request. */
    volatile int threadId;

    Job(Storage store, int userId, int sessionId, String name) {
        // The leader is the more likely to be alive when the node looks for its tenant.
        storage = new JobStorage(store, userId, name, () -> UnixSessions.hasLeader(sessionId) ? sessionId : threadId);
    }
}
