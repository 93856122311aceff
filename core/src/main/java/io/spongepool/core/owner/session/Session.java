package io.spongepool.core.owner.session;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.Failure;
import io.spongepool.core.api.SessionDescriptor;
import io.spongepool.core.common.ByteCounter;
import io.spongepool.core.common.CompactSortedMap;
import io.spongepool.core.common.Durations;
import io.spongepool.core.common.MetadataBudget;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.ChunkCodec;
import io.spongepool.core.status.SessionStatus;
import io.spongepool.core.status.Text;
import io.spongepool.protocol.GrantRequest;
import io.spongepool.protocol.Tier;
import io.spongepool.protocol.TierBytes;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The files and usage of one task attempt. */
public final class Session {
    private final long number;
    private final SessionDescriptor descriptor;

    /** By id, which is the order in which the task has created them. Their first appends may arrive in another. */
    private final CompactSortedMap<OwnedFile> files = new CompactSortedMap<>(OwnedFile::getId);

    /** Files with staged chunks that should be placed now. */
    private final Set<OwnedFile> flushableFiles = new LinkedHashSet<>();

    /** Files whose staged bytes wait for a full stripe, by id. */
    private final NavigableMap<Long, OwnedFile> bufferingFiles = new TreeMap<>();

    /** The id of the last file that was flushed before it had a full stripe. */
    private long lastForcedFileId = Long.MAX_VALUE;

    /** Sealed files that have been neither read nor prefetched in the current pass, by id. */
    private final Set<OwnedFile> unreadFiles = new FileSet();

    /** Files that have been read to their end in the current pass. */
    private final FileSet finishedFiles = new FileSet();

    private final ByteCounter stagedBytes = new ByteCounter("session staging");

    /** The part of {@link #stagedBytes} that is being placed. */
    private final ByteCounter flushingBytes = new ByteCounter("session placements");

    /** The bytes of appends that are being copied to staging. */
    private final ByteCounter appendingBytes = new ByteCounter("session appends");

    /** Local and remote memory, parity and reservations included. */
    final ByteCounter memoryBytes = new ByteCounter("session memory");

    /** The same for all sessions of this session's user. */
    final ByteCounter userMemoryBytes;

    private Tenant tenant;
    private boolean shortOfMemory;
    private long requestedReadBytes;

    /** The chunks with a clean copy, by the tier of their committed location. */
    private TierBytes cleanCopyBytes = TierBytes.ZERO;

    private final MetadataBudget metadata;
    private long metadataBytes;
    private TierBytes writtenBytes = TierBytes.ZERO;
    private TierBytes storedBytes = TierBytes.ZERO;

    private long expectedBytes;
    private long rankedSinceNanos = Durations.NEVER;
    private long evictedLocalBytes;
    /** What the task has last reported of its own files, and what those may take. */
    private GrantRequest taskUsage = GrantRequest.EMPTY;

    private long grantedBytes;

    /** The unused part of {@link #grantedBytes} that a reply or an expiry can take back. */
    private long revocableBytes;

    /** When an append has last waited for that part. Only {@link TotalQuota} uses it. */
    long revocationNanos = Durations.NEVER;

    private boolean closed;
    private boolean attached;
    private boolean read;
    private long detachNanos;

    Session(
            long number,
            SessionDescriptor descriptor,
            ByteCounter userMemoryBytes,
            Tenant tenant,
            MetadataBudget metadata) {
        this.metadata = metadata;
        this.number = number;
        this.descriptor = descriptor;
        this.userMemoryBytes = userMemoryBytes;
        this.tenant = tenant;
    }

    public Tenant getTenant() {
        return tenant;
    }

    void setTenant(Tenant newTenant) {
        tenant.chargeMemory(-memoryBytes.get());
        newTenant.chargeMemory(memoryBytes.get());
        tenant = newTenant;
    }

    public boolean hasAssignedTenant() {
        return !tenant.getName().equals(Tenant.formatUserTenant(descriptor.userId()));
    }

    /** Returns whether the last placement has found no free memory, although the quotas allowed some. */
    public boolean isShortOfMemory() {
        return shortOfMemory;
    }

    public void setShortOfMemory(boolean value) {
        shortOfMemory = value;
    }

    public long getRequestedReadBytes() {
        return requestedReadBytes;
    }

    public void addRequestedReadBytes(int bytes) {
        requestedReadBytes += bytes;
    }

    /** Returns what counts toward a quota for all tiers. */
    long getTotalBytes() {
        return storedBytes.getTotal() + appendingBytes.get() + grantedBytes;
    }

    public long getNumber() {
        return number;
    }

    public SessionDescriptor getDescriptor() {
        return descriptor;
    }

    /** The token is random, is in the metadata log, and never leaves this machine. */
    public ChunkCodec.KeyMaterial getKeyMaterial(long ownerId) {
        return new ChunkCodec.KeyMaterial(descriptor.token(), ownerId);
    }

    public CompactSortedMap<OwnedFile> getFiles() {
        return files;
    }

    public Set<OwnedFile> getFlushableFiles() {
        return flushableFiles;
    }

    public NavigableMap<Long, OwnedFile> getBufferingFiles() {
        return bufferingFiles;
    }

    public long getLastForcedFileId() {
        return lastForcedFileId;
    }

    public void setLastForcedFileId(long id) {
        lastForcedFileId = id;
    }

    public Set<OwnedFile> getUnreadFiles() {
        return unreadFiles;
    }

    public Set<OwnedFile> getFinishedFiles() {
        return finishedFiles;
    }

    /** A return to the file that was finished first starts another pass, in which the others are unread again. */
    public void recordRead(OwnedFile file) {
        if (finishedFiles.isFirstAdded(file)) {
            finishedFiles.stream()
                    .filter(other -> other.getReadableOffset() == 0)
                    .forEach(unreadFiles::add);
            finishedFiles.clear();
        }
        finishedFiles.remove(file);
        unreadFiles.remove(file);
    }

    public ByteCounter getStagedBytes() {
        return stagedBytes;
    }

    public ByteCounter getFlushingBytes() {
        return flushingBytes;
    }

    public ByteCounter getAppendingBytes() {
        return appendingBytes;
    }

    TierBytes getWrittenBytes() {
        return writtenBytes;
    }

    public void setWrittenBytes(TierBytes writtenBytes) {
        this.writtenBytes = writtenBytes;
    }

    public TierBytes getStoredBytes() {
        return storedBytes;
    }

    void setStoredBytes(TierBytes storedBytes) {
        this.storedBytes = storedBytes;
    }

    /** Records that a chunk in local memory is now only on the local disks. */
    public void recordLocalEviction(long bytes) {
        evictedLocalBytes += bytes;
    }

    /** Returns whether over an eighth of the bytes that were placed in local memory has been evicted before its delete. */
    public boolean isLocalMemoryEvicted() {
        return evictedLocalBytes > writtenBytes.localMemory() / 8;
    }

    public void setExpectedBytes(long bytes) {
        expectedBytes = bytes;
    }

    /** Returns the bytes that the session has announced, or 0. */
    /** Returns since when the session competes for holders, or {@link Durations#NEVER}. */
    public long getRankedSinceNanos() {
        return rankedSinceNanos;
    }

    public void setRankedSinceNanos(long nanos) {
        rankedSinceNanos = nanos;
    }

    public long getExpectedBytes() {
        return expectedBytes;
    }

    /** Includes the bytes in the task's own files. */
    public long getTotalWrittenBytes() {
        return writtenBytes.getTotal() + taskUsage.writtenBytes();
    }

    public GrantRequest getTaskUsage() {
        return taskUsage;
    }

    public void setTaskUsage(GrantRequest taskUsage) {
        this.taskUsage = taskUsage;
    }

    public long getGrantedBytes() {
        return grantedBytes;
    }

    long getRevocableBytes() {
        return revocableBytes;
    }

    public void setGrantedBytes(long bytes, long newRevocableBytes) {
        chargeMemory(bytes - grantedBytes);
        grantedBytes = bytes;
        revocableBytes = newRevocableBytes;
    }

    /** Returns whether this process has completed a read for the task. */
    public boolean hasRead() {
        return read;
    }

    public void markRead() {
        read = true;
    }

    public boolean isAttached() {
        return attached;
    }

    public void attach() {
        attached = true;
    }

    long getDetachNanos() {
        return detachNanos;
    }

    public void detach(long nowNanos) {
        attached = false;
        detachNanos = nowNanos;
    }

    public boolean isWithinQuota(CoreSettings settings, long additionalBytes) {
        return additionalBytes <= getMemoryQuotaRoomBytes(settings);
    }

    public long getMemoryQuotaRoomBytes(CoreSettings settings) {
        return Math.min(
                settings.getSessionMemoryQuotaBytes() - memoryBytes.get(),
                Math.min(settings.getUserMemoryQuotaBytes() - userMemoryBytes.get(), tenant.getMemoryRoomBytes()));
    }

    /** Removes a file, and returns it if it existed. */
    public @Nullable OwnedFile removeFile(long fileId) {
        OwnedFile file = files.remove(fileId);
        if (file != null) {
            chargeMetadata(-file.getMetadataBytes());
        }
        return file;
    }

    /** Returns why the session may not add files or chunks, or null. */
    public @Nullable Failure checkMetadataBudget() {
        return metadata.canGrow(metadataBytes)
                ? null
                : new Failure(
                        Failure.Kind.NO_SPACE,
                        "The node's metadata has reached its limit of " + Text.formatMebibytes(metadata.getLimitBytes())
                                + ", of which this session's " + files.size() + " files take "
                                + Text.formatMebibytes(metadataBytes) + "; use fewer files, or raise the node's -Xmx");
    }

    public void chargeMetadata(long delta) {
        if (!closed) {
            metadataBytes += delta;
            metadata.chargeOwnBytes(delta);
        }
    }

    /** Returns whether the session has left its table. Its files may be yet to be released. */
    public boolean isClosed() {
        return closed;
    }

    void markClosed() {
        chargeMetadata(-metadataBytes);
        closed = true;
    }

    public void chargeCleanCopy(Tier replacedTier, long delta) {
        cleanCopyBytes = cleanCopyBytes.plus(replacedTier, delta);
        chargeMetadata(Long.signum(delta) * 2L * MetadataBudget.CACHED_CHUNK_BYTES);
        chargeMemory(delta);
    }

    /** Returns the stored bytes by the tier from which they will be read. */
    public TierBytes getBytesToRead() {
        long localBytes = Math.min(cleanCopyBytes.localDisk(), storedBytes.localDisk());
        long remoteBytes = Math.min(cleanCopyBytes.remoteDisk(), storedBytes.remoteDisk());
        return storedBytes
                .plus(Tier.LOCAL_DISK, -localBytes)
                .plus(Tier.REMOTE_DISK, -remoteBytes)
                .plus(Tier.REMOTE_MEMORY, localBytes + remoteBytes);
    }

    public void chargeMemory(long delta) {
        memoryBytes.add(delta);
        userMemoryBytes.add(delta);
        tenant.chargeMemory(delta);
    }

    /** Returns the status without the task's own files, which its client adds. */
    public SessionStatus getNodeStatus() {
        return createStatus(GrantRequest.EMPTY);
    }

    public SessionStatus getStatus() {
        return createStatus(taskUsage);
    }

    private SessionStatus createStatus(GrantRequest usage) {
        return new SessionStatus(
                descriptor.id(),
                descriptor.taskName(),
                descriptor.userId(),
                descriptor.processId(),
                (int) Math.min(Integer.MAX_VALUE, files.size() + usage.fileCount()),
                writtenBytes.plus(Tier.LOCAL_MEMORY, usage.writtenBytes()),
                storedBytes.plus(Tier.LOCAL_MEMORY, Math.min(usage.storedBytes(), grantedBytes)),
                null,
                tenant.getName());
    }

    public LogRecord toTenantRecord() {
        return new LogRecord.TenantAssigned(number, tenant.getName());
    }

    public LogRecord toRecord() {
        return new LogRecord.SessionOpened(number, descriptor, writtenBytes);
    }
}
