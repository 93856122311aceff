package io.spongepool.core.admin;

import io.spongepool.core.status.Problem;
import io.spongepool.protocol.SessionId;
import java.util.List;
import java.util.function.Supplier;

/** What operators and the memory monitor ask of a node. Call every method on the core executor. None blocks. */
public interface AdminService {
    /**
     * Limits local and lent chunks in memory to {@code poolBytes} together, and the unwritten part of them to {@code
     * dirtyBytes}. Above the pool limit, lent chunks are evicted first.
     */
    void setPoolLimits(long poolBytes, long dirtyBytes);

    /**
     * Lends {@code sizeBytes} of reserved memory, of which the machine can supply {@code usableBytes} now. It takes effect
     * with the next {@link #setPoolLimits}.
     */
    void setReservedMemory(long sizeBytes, long usableBytes);

    /** Limits the unwritten bytes of chunks. Tasks' own files are exempt, since local spill files would be as dirty. */
    void setMaxUnwrittenBytes(long bytes);

    /** Limits lent chunks, evicts the excess and ends a drain. {@code Long.MAX_VALUE} leaves only the pool limit. */
    void setLendLimit(long bytes);

    /** Stops admitting chunks and has owners move all held chunks, those on disk included, to other nodes. */
    void drain();

    /** Ends the sessions of a stopped YARN container and returns their count. */
    int closeContainerSessions(String containerId);

    /** Moves a session from the tenant of its user, or from another, to {@code tenant}. An unknown session is ignored. */
    void assignTenant(SessionId id, String tenant);

    /** Adds a source of this node's problems. It is called for every report, so it must only read cached state. */
    void addProblemSource(Supplier<List<Problem>> source);

    NodeStatus getStatus();

    ClusterAdministration getCluster();
}
