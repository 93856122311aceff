package io.spongepool.core.owner.ledger;

import static java.util.Objects.requireNonNull;

import io.spongepool.core.api.Payload;
import io.spongepool.core.common.NodeContext;
import io.spongepool.core.common.RequestTable;
import io.spongepool.core.common.WeightedDraw;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.message.Priority;
import io.spongepool.core.owner.peer.DeleteBatcher;
import io.spongepool.core.owner.peer.HolderTable;
import io.spongepool.core.owner.peer.OwnerIdentity;
import io.spongepool.core.owner.peer.RemoteHolder;
import io.spongepool.core.owner.peer.WorkingSet;
import io.spongepool.core.owner.session.Chunk;
import io.spongepool.core.owner.session.OwnedFile;
import io.spongepool.protocol.Tier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends copies of chunks that go to a disk to holders' memory too, so that they are read at the link's rate. A
 * holder may lose such a copy at any time, and a restart forgets them all. See journal/design/clean-copies.md.
 */
public final class CleanCopyTable {
    /** Beyond this many unanswered puts the link is the limit, and a copy would gain nothing. */
    private static final int MAX_PUT_COUNT = 32;

    /** Where a chunk's clean copy is, and the tier that it saves a read. */
    public record Copy(NodeInfo holder, long sequence, Tier replacedTier) {}

    /** The copies of one file, which holders know as a group. The bits are by chunk index. */
    private record Group(
            long id, Map<Chunk, Copy> copies, BitSet sentIndexes, BitSet lostIndexes, Set<NodeInfo> holders) {}

    private static final class HolderGroups {
        final Set<Long> groupIds = new LinkedHashSet<>();
        long renewalNanos;
        long lastChangeNanos;
    }

    private final NodeContext context;
    private final HolderTable holders;
    private final WorkingSet workingSet;
    private final OwnerIdentity identity;
    private final DeleteBatcher deletes;
    private final Map<OwnedFile, Group> groups = new HashMap<>();
    private final Map<Long, Group> groupsById = new HashMap<>();
    private final Map<NodeInfo, HolderGroups> groupsByHolder = new LinkedHashMap<>();
    private final Set<Copy> unansweredPuts = new HashSet<>();
    private Consumer<Chunk> lossListener = chunk -> {};

    public CleanCopyTable(
            NodeContext context,
            HolderTable holders,
            WorkingSet workingSet,
            OwnerIdentity identity,
            DeleteBatcher deletes) {
        this.context = context;
        this.holders = holders;
        this.workingSet = workingSet;
        this.identity = identity;
        this.deletes = deletes;
    }

    /** {@code listener} receives each chunk whose copy a holder has reported as lost. */
    public void setLossListener(Consumer<Chunk> listener) {
        lossListener = listener;
    }

    /** Returns whether {@link #startCopy} would probably find room for {@code chunk}. */
    public boolean canCopy(Chunk chunk) {
        return unansweredPuts.size() < MAX_PUT_COUNT
                && groups.size() < PeerMessage.MAX_SEQUENCE_COUNT
                && chunk.getFile().getSession().isWithinQuota(context.settings, chunk.getLength())
                && workingSet.getMembers().stream().anyMatch(holder -> getWeight(holder, chunk) > 0);
    }

    /** Sends {@code data}, the bytes of {@code chunk}, to a holder with free memory, if there is one. */
    public void startCopy(Chunk chunk, Tier replacedTier, Payload data) {
        List<RemoteHolder> candidates = workingSet.getMembers().stream()
                .filter(holder -> getWeight(holder, chunk) > 0)
                .toList();
        if (candidates.isEmpty() || chunk.getFile().isDeleted() || hasCopy(chunk)) {
            data.release();
            return;
        }
        RemoteHolder holder =
                WeightedDraw.draw(context.environment.random(), candidates, candidate -> getWeight(candidate, chunk));
        Copy copy = new Copy(holder.getNode(), identity.allocateSequence(), replacedTier);
        Group group = groups.computeIfAbsent(
                chunk.getFile(),
                unused -> new Group(
                        copy.sequence(), new LinkedHashMap<>(), new BitSet(), new BitSet(), new LinkedHashSet<>()));
        groupsById.put(group.id(), group);
        group.copies().put(chunk, copy);
        group.sentIndexes().set(chunk.getIndex());
        group.holders().add(copy.holder());
        groupsByHolder
                .computeIfAbsent(copy.holder(), unused -> new HolderGroups())
                .groupIds
                .add(group.id());
        chunk.getFile().getSession().chargeCleanCopy(replacedTier, chunk.getLength());
        unansweredPuts.add(copy);
        long startRunningNanos = context.getRunningNanos();
        holders.sendRequest(
                holder,
                id -> new PeerMessage.Put(
                        id,
                        identity.getOwnerId(),
                        copy.sequence(),
                        PeerMessage.PutTarget.CLEAN_COPY,
                        LeaseRenewer.getLeaseMillis(context.settings),
                        0,
                        group.id(),
                        Priority.LOWEST,
                        data,
                        chunk.isEncrypted()),
                RequestTable.DATA_TIMEOUT_NANOS,
                reply -> {
                    unansweredPuts.remove(copy);
                    holder.getPutWindow().recordMemoryPut(startRunningNanos, context.getRunningNanos());
                    if (!(reply instanceof PeerMessage.PutReply result
                            && result.result() == PeerMessage.PutResult.STORED_IN_MEMORY)) {
                        recordLoss(chunk);
                    } else if (!hasCopy(chunk)) {
                        deletes.deleteCopy(holder, copy.sequence());
                    }
                });
        // A silent holder then becomes suspect, and gets no further copies.
        holders.watchRequest(holder, () -> unansweredPuts.contains(copy), () -> unansweredPuts.remove(copy));
    }

    public boolean hasCopy(Chunk chunk) {
        return findCopy(chunk) != null;
    }

    public @Nullable Copy findCopy(Chunk chunk) {
        Group group = groups.get(chunk.getFile());
        return group == null ? null : group.copies().get(chunk);
    }

    /** Returns the copy of {@code chunk} if it is expected to be read sooner than the disk. */
    public @Nullable Copy findReadableCopy(Chunk chunk) {
        Copy copy = findCopy(chunk);
        if (copy == null || unansweredPuts.contains(copy)) {
            return null;
        }
        return holders.getOrCreate(copy.holder()).isSlowToRead(context.getNanos()) ? null : copy;
    }

    public List<Chunk> listChunksOnDrainingHolders() {
        List<Chunk> chunks = new ArrayList<>();
        groupsByHolder.forEach((node, retained) -> {
            RemoteHolder holder = holders.getOrCreate(node);
            if (holder.getLoad().isDraining() && holder.isAnswering()) {
                retained.groupIds.stream()
                        .flatMap(groupId -> requireNonNull(groupsById.get(groupId)).copies().entrySet().stream())
                        .filter(entry -> entry.getValue().holder().equals(node))
                        .forEach(entry -> chunks.add(entry.getKey()));
            }
        });
        return chunks;
    }

    /** Returns whether the neighbors of {@code chunk} on its disk probably have copies, so that reading ahead is waste. */
    public boolean isAmongCopies(Chunk chunk) {
        Group group = groups.get(chunk.getFile());
        if (group == null || chunk.isParity() || !group.sentIndexes().get(chunk.getIndex())) {
            return false;
        }
        // The kernel takes the oldest copies first, so two losses in a row predict more.
        int previous = group.sentIndexes().previousSetBit(chunk.getIndex() - 1);
        int secondPrevious = previous < 0 ? -1 : group.sentIndexes().previousSetBit(previous - 1);
        return secondPrevious < 0
                || !group.lostIndexes().get(previous)
                || !group.lostIndexes().get(secondPrevious);
    }

    /** Forgets a copy that its holder has refused or lost. */
    public void recordLoss(Chunk chunk) {
        Group group = groups.get(chunk.getFile());
        if (group != null && group.copies().containsKey(chunk)) {
            group.lostIndexes().set(chunk.getIndex());
            discardCopy(chunk);
        }
    }

    /** Forgets the copies that their holder has freed. */
    public void onCopiesLost(PeerMessage.CleanCopiesLost report) {
        Set<Long> sequences = new HashSet<>(report.sequences());
        for (long groupId : report.groupIds()) {
            Group group = report.ownerId() == identity.getOwnerId() ? groupsById.get(groupId) : null;
            if (group != null) {
                List<Chunk> chunks = group.copies().entrySet().stream()
                        .filter(entry -> sequences.contains(entry.getValue().sequence()))
                        .map(Map.Entry::getKey)
                        .toList();
                for (Chunk chunk : chunks) {
                    group.lostIndexes().set(chunk.getIndex());
                    removeCopy(chunk);
                    lossListener.accept(chunk);
                }
            }
        }
    }

    /** Frees the copy of {@code chunk}, if it has one. */
    public void discardCopy(Chunk chunk) {
        Copy copy = removeCopy(chunk);
        if (copy != null) {
            deletes.deleteCopy(holders.getOrCreate(copy.holder()), copy.sequence());
        }
    }

    private @Nullable Copy removeCopy(Chunk chunk) {
        Group group = groups.get(chunk.getFile());
        Copy copy = group == null ? null : group.copies().remove(chunk);
        if (copy != null) {
            chunk.getFile().getSession().chargeCleanCopy(copy.replacedTier(), -chunk.getLength());
        }
        return copy;
    }

    public void forgetFile(OwnedFile file) {
        Group group = groups.remove(file);
        if (group == null) {
            return;
        }
        groupsById.remove(group.id());
        group.copies()
                .forEach((chunk, copy) -> file.getSession().chargeCleanCopy(copy.replacedTier(), -chunk.getLength()));
        for (NodeInfo holder : group.holders()) {
            HolderGroups retained = requireNonNull(groupsByHolder.get(holder));
            retained.groupIds.remove(group.id());
            retained.renewalNanos = 0;
            retained.lastChangeNanos = context.getNanos();
        }
    }

    /** Tells holders which groups still exist: soon after a change, and often enough for the lease. */
    public void onTick() {
        long nowNanos = context.getNanos();
        groupsByHolder.entrySet().removeIf(entry -> {
            HolderGroups retained = entry.getValue();
            if (nowNanos >= retained.renewalNanos) {
                retained.renewalNanos = nowNanos + LeaseRenewer.getIntervalNanos(context.settings);
                context.send(
                        entry.getKey(),
                        new PeerMessage.RetainCleanCopies(
                                identity.getOwnerId(),
                                LeaseRenewer.getLeaseMillis(context.settings),
                                List.copyOf(retained.groupIds)));
            }
            // The message has no answer, so the last one is repeated until the lease would have ended.
            return retained.groupIds.isEmpty()
                    && nowNanos - retained.lastChangeNanos
                            > context.settings.getLeaseDuration().toNanos();
        });
    }

    private long getWeight(RemoteHolder holder, Chunk chunk) {
        long freeBytes = holder.getLoad().cleanCopyFreeBytes() - holder.getPutBytes();
        // The last slots are left, since other owners see the same load.
        return holder.isSuspect(context.getNanos()) || holder.getPutWindow().isLinkSlow(context.getRunningNanos())
                ? 0
                : freeBytes - 4L * chunk.getLength();
    }
}
