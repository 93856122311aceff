package io.spongepool.mount.tree;

import io.spongepool.mount.fuse.Caller;
import io.spongepool.mount.store.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Assigns callers to jobs, and finds the jobs that have ended. Thread-safe. */
public final class JobTable {
    public static final Duration SCAN_INTERVAL = Duration.ofSeconds(4);

    /** One scan can miss a job whose process forks and exits meanwhile. The delay also lets another job take a file over. */
    static final int MAX_MISSED_SCAN_COUNT = 8;

    private final Storage storage;
    private final Map<Key, Job> jobs = new HashMap<>();

    /** The jobs of the sessions from which requests have come since the last scan. */
    private final Map<Key, Job> recentJobs = new HashMap<>();

    private record Key(int userId, int sessionId) {}

    public JobTable(Storage storage) {
        this.storage = storage;
    }

    /** Returns the job of {@code caller} if that is possible without blocking. */
    public synchronized @Nullable Job findCachedJob(Caller caller) {
        Job job = recentJobs.get(new Key(caller.userId(), UnixSessions.getSessionId(caller.threadId())));
        if (job != null) {
            job.threadId = caller.threadId();
        }
        return job;
    }

    /** Returns the job of {@code caller}, and creates it if necessary. May block. */
    public Job resolveJob(Caller caller) {
        int sessionId = UnixSessions.getSessionId(caller.threadId());
        Key key = new Key(caller.userId(), UnixSessions.findJobSessionId(sessionId));
        String name = "mount:" + UnixSessions.readCommandName(caller.threadId()) + ":" + key.sessionId();
        synchronized (this) {
            Job job = jobs.computeIfAbsent(key, unused -> new Job(storage, caller.userId(), key.sessionId(), name));
            job.threadId = caller.threadId();
            job.missedScanCount = 0;
            recentJobs.put(new Key(caller.userId(), sessionId), job);
            return job;
        }
    }

    /** Scans the processes, and removes the jobs that have had none for long enough. Call it every {@link #SCAN_INTERVAL}. */
    public List<Job> removeEndedJobs() throws IOException {
        Set<Integer> sessionIds = new HashSet<>();
        synchronized (this) {
            recentJobs.clear();
            jobs.keySet().forEach(key -> sessionIds.add(key.sessionId()));
        }
        if (!sessionIds.isEmpty()) {
            Set<Integer> liveIds = UnixSessions.findLiveSessions(sessionIds);
            sessionIds.removeAll(liveIds);
        }
        List<Job> endedJobs = new ArrayList<>();
        synchronized (this) {
            for (Map.Entry<Key, Job> entry : Map.copyOf(jobs).entrySet()) {
                Job job = entry.getValue();
                job.missedScanCount = sessionIds.contains(entry.getKey().sessionId()) ? job.missedScanCount + 1 : 0;
                if (job.missedScanCount == MAX_MISSED_SCAN_COUNT) {
                    jobs.remove(entry.getKey());
                    endedJobs.add(job);
                }
            }
        }
        return endedJobs;
    }
}
