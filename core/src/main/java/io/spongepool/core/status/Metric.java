package io.spongepool.core.status;

/** The counters, whose names end in {@code _TOTAL}, and the gauges of a node. */
public enum Metric {
    BUILD_INFO("Always 1. The labels are the node's release and source commit."),
    PROBLEMS("Problems of this node, which /health lists."),
    PLACED_BYTES_TOTAL("Bytes of this node's sessions by the tier of their first placement."),
    STORED_BYTES("Bytes of this node's sessions by their current tier."),
    TENANT_STORED_BYTES(
            "Bytes of this node's sessions by tenant, in all tiers. Tenants after the largest 20 count as other."),
    TENANT_MEMORY_BYTES(
            "Local and remote memory of this node's sessions by tenant, with parity, as shares and limits count it."),
    APPENDED_BYTES_TOTAL("Bytes acknowledged to local tasks."),
    COMPRESSION_SAVED_BYTES_TOTAL("Bytes that compression removed from local tasks' chunks."),
    SHORT_CIRCUIT_BYTES_TOTAL("The part of the appended bytes that tasks have written to their own files."),
    READ_BYTES_TOTAL("Bytes returned to local tasks."),
    DISCARDED_BYTES_TOTAL("Bytes that were freed after a task had read them, before the deletion of their file."),
    TIER_READ_BYTES_TOTAL("Bytes of this node's sessions that it fetched, by the tier that had them at that moment."),
    BLOCKED_SECONDS_TOTAL("Time for which local tasks were blocked, by its cause."),
    LATENCY_SECONDS(
            "Durations of tasks' appends and reads, of puts and gets to holders, and of the disk store's writes and reads."),
    REMOTE_PLACEMENTS_TOTAL("Chunks that this node stored on holders, parity included."),
    REJECTED_PLACEMENTS_TOTAL("Puts of this node that a holder rejected."),
    HEDGED_PLACEMENTS_TOTAL("Chunks sent to a second destination because a holder was slow."),
    REFUSED_APPENDS_TOTAL("Appends refused because no tier had room."),
    FAILED_READS_TOTAL("Reads that failed because the data was lost or unreachable."),
    FETCHED_BYTES_TOTAL("Bytes requested from holders and local disks for reads, rebuilds and moves."),
    CLEAN_COPY_READ_BYTES_TOTAL("Bytes of chunks on this node's disks that were read from copies in remote memory."),
    REBUILT_BYTES_TOTAL("Bytes rebuilt from parity."),
    CORRUPT_CHUNKS_TOTAL("Chunks that failed checksum verification."),
    REPAIRED_CHUNKS_TOTAL("Lost or unreachable chunks that were stored again."),
    MOVED_BYTES_TOTAL("Bytes of this node's sessions moved for a reclaim or a drain."),
    EVICTED_BYTES_TOTAL("Lent bytes evicted to this node's disks."),
    REWRITTEN_BYTES_TOTAL("Bytes that a reclaim has rewritten with direct I/O, because other jobs used the disk."),
    ADMITTED_BYTES_TOTAL("Bytes that this node stored for other nodes."),
    EXPIRED_LEASES_TOTAL("Owners whose chunks were freed because their lease expired."),
    REAPED_SESSIONS_TOTAL(
            "Sessions ended because their process, connection or container was gone, or by an administrator."),
    SESSIONS("Open sessions."),
    FILES("Files of open sessions."),
    STAGING_BYTES("Staging space in use."),
    STAGING_LIMIT_BYTES("Staging size."),
    METADATA_BYTES("Estimated heap in use for the metadata of files and chunks."),
    METADATA_LIMIT_BYTES("Limit on that heap."),
    READ_BUFFER_BYTES("Read buffer space in use."),
    DISCARDABLE_POOL_BYTES("Chunks of the memory tiers that have left the page cache because the kernel evicts it."),
    READ_AHEAD_BYTES("Page cache occupied by reads of chunks that are on this node's disks."),
    POOL_LIMIT_BYTES("Current limit on local and lent chunks together."),
    LOCAL_MEMORY_BYTES("Pool memory occupied by this node's sessions."),
    LENT_BYTES("Pool memory and reserved memory occupied by other nodes' chunks."),
    LENT_RESIDENT_BYTES("Lent memory not yet returned to the operating system."),
    CLEAN_COPY_BYTES("The part of the lent memory that holds copies of chunks on their owners' disks."),
    LEND_LIMIT_BYTES("Current limit on lent memory."),
    RESERVED_MEMORY_BYTES("The part of the lent memory that is reserved memory."),
    RESERVED_MEMORY_LIMIT_BYTES("Current limit on that part."),
    HELD_CHUNKS("Chunks held for other nodes."),
    HELD_DISK_BYTES("Bytes of other nodes' chunks that are only on disk."),
    DISK_AVAILABLE_BYTES("Disk space available for chunks, those in memory included."),
    DISK_LENDABLE_BYTES("The part of the available disk space that other nodes' chunks may take."),
    DISK_WRITE_BYTES_PER_SECOND("Sustained write rate of this node's disks."),
    BACKING_BYTES("Bytes of chunks in memory that are not yet written to this node's disks."),
    BACKING_LIMIT_BYTES("Current limit on unwritten bytes."),
    RECLAIM_REMAINING_BYTES("Bytes that the current reclaim or drain has yet to release."),
    RECLAIM_ELAPSED_SECONDS("Duration of the current reclaim, or 0."),
    DEGRADED_STRIPES("Stripes with a lost or unreachable member."),
    RACK_SHARING_STRIPES("Stripes that would not survive the loss of another rack."),
    UNREADABLE_BYTES("Bytes of this node's sessions whose chunk and parity, if it has any, are lost or unreachable."),
    HOLDERS("Nodes that hold chunks of this node."),
    UNREACHABLE_HOLDERS("Holders of this node's chunks that do not answer."),
    LEASES("Owners with a lease on this node."),
    KNOWN_MEMBERS("Cluster size in the latest answer of a tracker, this node included."),
    DOWN_MEMBERS("On a tracker, the members that have stopped reporting and have not been dismissed."),
    TRACKER_SILENCE_SECONDS("Time since a tracker last answered."),
    PEER_SENT_BYTES_TOTAL("Frame bytes sent to other nodes, after compression and before TLS."),
    PEER_PAYLOAD_SOCKET_BYTES_TOTAL("The part of the sent bytes that was ciphertext and bypassed TLS."),
    PEER_RECEIVED_BYTES_TOTAL("Frame bytes received from other nodes."),
    PEER_SENT_MESSAGES_TOTAL("Messages queued for other nodes."),
    PEER_RECEIVED_MESSAGES_TOTAL("Messages received from other nodes."),
    PEER_DROPPED_MESSAGES_TOTAL("Messages dropped at a queue, size or connection limit."),
    PEER_COMPRESSION_SAVED_BYTES_TOTAL("Bytes that compression removed from chunks for other nodes."),
    PEER_OPENED_CONNECTIONS_TOTAL("Connections that completed the handshake."),
    PEER_FAILED_CONNECTIONS_TOTAL("Connections that were refused, broke or timed out."),
    PEER_REJECTED_CONNECTIONS_TOTAL("Connections closed for a TLS error, a version mismatch or a malformed frame."),
    PEER_CONNECTIONS("Open connections."),
    PEER_QUEUED_BYTES("Bytes in the send queues."),
    PEER_PARTIAL_BYTES("Bytes reserved for partially received frames."),
    FAILED_DISK_DIRECTORIES("Disk directories that are skipped after an error."),
    HEAP_USED_BYTES("Java heap in use, garbage included."),
    HEAP_LIMIT_BYTES("Maximum size of the Java heap."),
    CREDENTIAL_EXPIRY_TIMESTAMP_SECONDS("Unix time at which the TLS certificate expires. Absent without TLS.");

    private final String description;

    Metric(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }

    public boolean isCounter() {
        return name().endsWith("_TOTAL");
    }
}
