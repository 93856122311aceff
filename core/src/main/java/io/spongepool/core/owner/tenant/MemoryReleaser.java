package io.spongepool.core.owner.tenant;

import io.spongepool.core.common.Durations;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.log.Location;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.owner.ledger.CleanCopyTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.core.owner.session.Session;
import io.spongepool.core.owner.session.Tenant;
import io.spongepool.core.pool.Capacity;
import io.spongepool.core.pool.SlotReleaser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Has a tenant's chunks evicted. They are on a disk too, or will be, so a release moves no byte between nodes. */
final class MemoryReleaser {
    /** A request that has had no effect by then is presumed lost. */
    private static final long RELEASE_TIMEOUT_NANOS = 10 * Durations.SECOND;

    private final NodeContext context;
    private final OwnerIdentity identity;
    private final CleanCopyTable cleanCopies;
    private final SlotReleaser localReleaser;

    /** The chunks that are still counted in memory, with the time of their request. */
    private final Map<Chunk, Long> requestNanosByChunk = new LinkedHashMap<>();

    MemoryReleaser(NodeContext context, Capacity capacity, OwnerIdentity identity, CleanCopyTable cleanCopies) {
        this.context = context;
        this.identity = identity;
        this.cleanCopies = cleanCopies;
        localReleaser = new SlotReleaser(context, capacity.getLocalMemory());
    }

    /** Sets the bytes that each of {@code tenants} is releasing. */
    void updateTenants(Collection<Tenant> tenants) {
        Map<Tenant, Long> bytesByTenant = new HashMap<>();
        requestNanosByChunk
                .entrySet()
                .removeIf(entry -> !isInMemory(entry.getKey())
                        || context.getRunningNanos() - entry.getValue() > RELEASE_TIMEOUT_NANOS);
        requestNanosByChunk
                .keySet()
                .forEach(chunk -> bytesByTenant.merge(
                        chunk.getFile().getSession().getTenant(), (long) chunk.getSlotBytes(), Long::sum));
        tenants.forEach(tenant -> tenant.setReleasingBytes(bytesByTenant.getOrDefault(tenant, 0L)));
    }

    /**
     * Releases about {@code bytes} of {@code sessions}, and returns false if there was nothing to release. Sessions that are not reading go first,
     * and their oldest files, which are the most likely to be written and will be read from long extents.
     */
    boolean releaseMemory(Stream<Session> sessions, long bytes) {
        Map<NodeInfo, List<Long>> sequencesByHolder = new LinkedHashMap<>();
        Iterator<OwnedFile> files = sessions.sorted(Comparator.comparing(Session::hasRead)
                        .thenComparingLong(session -> -session.getStoredBytes().getTotal()))
                .flatMap(session -> session.getFiles().values().stream())
                .iterator();
        long remainingBytes = bytes;
        while (remainingBytes > 0 && files.hasNext()) {
            List<Chunk> chunks = new ArrayList<>();
            files.next().forEachChunk(chunks::add);
            for (int index = 0; index < chunks.size() && remainingBytes > 0; index++) {
                remainingBytes -= releaseChunk(chunks.get(index), sequencesByHolder);
            }
        }
        sequencesByHolder.forEach((holder, sequences) ->
                context.send(holder, new PeerMessage.ReleaseCopies(identity.getOwnerId(), sequences)));
        return remainingBytes < bytes;
    }

    /** Returns the bytes that this releases. A remote chunk is added to {@code sequencesByHolder}. */
    private int releaseChunk(Chunk chunk, Map<NodeInfo, List<Long>> sequencesByHolder) {
        if (cleanCopies.hasCopy(chunk)) {
            cleanCopies.recordLoss(chunk);
            return chunk.getLength();
        }
        if (!isInMemory(chunk) || requestNanosByChunk.containsKey(chunk)) {
            return 0;
        }
        if (chunk.getLocation() instanceof Location.Remote remote) {
            List<Long> sequences = sequencesByHolder.computeIfAbsent(remote.holder(), unused -> new ArrayList<>());
            if (sequences.size() == PeerMessage.MAX_SEQUENCE_COUNT) {
                return 0;
            }
            sequences.add(remote.sequence());
        } else if (chunk.getLocation() instanceof Location.LocalDisk slot) {
            localReleaser.releaseSlot(slot.address(), () -> chunk.getLocation().equals(slot));
        }
        requestNanosByChunk.put(chunk, context.getRunningNanos());
        return chunk.getSlotBytes();
    }

    private static boolean isInMemory(Chunk chunk) {
        return chunk.isInRemoteMemory() || (chunk.getLocation() instanceof Location.LocalDisk slot && slot.cached());
    }
}
