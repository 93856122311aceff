package io.spongepool.simulator.model;

import io.spongepool.core.log.Location;
import io.spongepool.core.log.LogRecord;
import io.spongepool.core.port.MetadataLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The metadata log. It interprets the records independently of the core, to check every commit and delete. */
public final class SimulatedLog implements MetadataLog {
    private record FileKey(long sessionNumber, long fileId) {}

    private record FileState(Map<Integer, Location> locations, Map<Integer, List<Integer>> stripes) {}

    private record HeldKey(long ownerId, long sequence) {}

    private record CopyKey(String address, long sequence) {}

    /** The tmpfs has no room for a larger log. */
    public boolean full;

    /** The disk slots that the log names as locations of the node's own chunks. */
    final Set<Long> committedDiskAddresses = new HashSet<>();

    /** Runs when a commit adds a member to another rack that has one. It gets the member's previous location. */
    public Consumer<@Nullable Location> rackSharingListener = source -> {};

    /** The chunks in one step of a compaction. */
    public int stepChunkCount = Integer.MAX_VALUE;

    private final SimulatedNode node;
    private boolean compacting;

    /** Whether this process has appended a record. */
    private boolean appended;

    private final List<LogRecord> records = new ArrayList<>();
    private final Map<FileKey, FileState> files = new LinkedHashMap<>();
    private final Set<CopyKey> committedCopies = new HashSet<>();
    private final Set<CopyKey> deletedCopies = new HashSet<>();
    private final Set<Location> renamedLocations = new HashSet<>();
    private int compactionThreshold;
    private int maxSnapshotRecordCount;

    SimulatedLog(SimulatedNode node) {
        this.node = node;
    }

    public int getMaxSnapshotRecordCount() {
        return maxSnapshotRecordCount;
    }

    /** Returns the stripes that have several members in a rack other than this node's. */
    public long countRackSharingStripes() {
        return files.values().stream()
                .mapToLong(file -> file.stripes().entrySet().stream()
                        .filter(entry -> sharesRack(file, entry.getKey()))
                        .map(Map.Entry::getValue)
                        .distinct()
                        .count())
                .sum();
    }

    private boolean sharesRack(FileState file, int index) {
        return file.locations().get(index) instanceof Location.Remote remote
                && !remote.holder().rack().equals(node.info.rack())
                && file.stripes().getOrDefault(index, List.of()).stream()
                        .anyMatch(member -> member != index
                                && file.locations().get(member) instanceof Location.Remote other
                                && other.holder().rack().equals(remote.holder().rack()));
    }

    /** Loses the log, as a reboot does. */
    public void erase() {
        records.clear();
        List.copyOf(files.keySet()).forEach(this::removeFile);
        deletedCopies.clear();
    }

    @Override
    public void replay(Consumer<LogRecord> consumer) {
        appended = false;
        records.forEach(consumer);
    }

    @Override
    public void append(LogRecord record) {
        node.process.reachCrashPoint();
        appended = true;
        applyRecord(record);
        node.process.reachCrashPoint();
    }

    private void applyRecord(LogRecord record) {
        records.add(record);
        if (record instanceof LogRecord.FileUpdated update) {
            commitChunks(new FileKey(update.sessionNumber(), update.fileId()), update.chunks(), false);
        } else if (record instanceof LogRecord.StripeCommitted stripe) {
            FileKey key = new FileKey(stripe.sessionNumber(), stripe.fileId());
            stripe.listStripes().forEach(members -> commitChunks(key, members, true));
        } else if (record instanceof LogRecord.CopyStored stored && stored.address() >= 0 && !compacting) {
            node.getDiskStore().markHeld(stored.address());
        } else if (record instanceof LogRecord.FileDeleted deleted) {
            removeFile(new FileKey(deleted.sessionNumber(), deleted.fileId()));
        } else if (record instanceof LogRecord.SessionClosed closed) {
            files.keySet().stream()
                    .filter(key -> key.sessionNumber() == closed.sessionNumber())
                    .toList()
                    .forEach(this::removeFile);
        }
    }

    @Override
    public boolean canGrow() {
        return !full;
    }

    @Override
    public boolean needsCompaction() {
        return records.size() > compactionThreshold;
    }

    @Override
    public Compaction startCompaction() {
        List<LogRecord> snapshot = new ArrayList<>();
        return new Compaction() {
            @Override
            public int getStepChunkCount() {
                return stepChunkCount;
            }

            @Override
            public void writeRecord(LogRecord record) {
                snapshot.add(record);
            }

            @Override
            public void commit() {
                replaceRecords(snapshot);
            }

            @Override
            public boolean tryFinish() {
                return true;
            }
        };
    }

    private void replaceRecords(List<LogRecord> snapshot) {
        Set<HeldKey> expectedCopies = listHeldCopies();
        Map<FileKey, FileState> expectedFiles = new HashMap<>(files);
        records.clear();
        List.copyOf(files.keySet()).forEach(this::removeFile);
        compacting = true;
        snapshot.forEach(this::applyRecord);
        compacting = false;
        // A snapshot in steps has the history of the files that it has passed. Only its final locations are committed.
        files.values().forEach(file -> file.locations().values().forEach(location -> setCommitted(location, true)));
        // The snapshot of a start lacks the copies that the disk has lost.
        Violation.check(
                !appended || expectedCopies.equals(listHeldCopies()),
                "P6: a snapshot of {0} changes its held copies",
                node.info);
        expectedFiles.forEach((key, expected) -> Violation.check(
                expected.equals(files.get(key)) || node.dataLossAllowedUntilNanos >= node.queue.getNanos(),
                "P6: a snapshot of {0} changes {1}",
                node.info,
                key));
        maxSnapshotRecordCount = Math.max(maxSnapshotRecordCount, records.size());
        compactionThreshold = 2 * records.size() + 50;
    }

    private Set<HeldKey> listHeldCopies() {
        Set<HeldKey> copies = new HashSet<>();
        for (LogRecord record : records) {
            if (record instanceof LogRecord.CopyStored stored) {
                copies.add(new HeldKey(stored.ownerId(), stored.sequence()));
            } else if (record instanceof LogRecord.CopyFreed freed && !freed.isLeaseDuration()) {
                Violation.check(
                        copies.remove(new HeldKey(freed.ownerId(), freed.sequence())),
                        "P6: {0} frees the unlogged copy {1}",
                        node.info,
                        freed);
            }
        }
        return copies;
    }

    void onDeleteSent(String address, long sequence) {
        CopyKey key = new CopyKey(address, sequence);
        Violation.check(!committedCopies.contains(key), "P1: {0} deletes its committed copy {1}", node.info, key);
        deletedCopies.add(key);
    }

    private void commitChunks(FileKey key, List<LogRecord.ChunkState> chunks, boolean stripe) {
        FileState file = files.computeIfAbsent(key, unused -> new FileState(new HashMap<>(), new HashMap<>()));
        List<Integer> indexes = chunks.stream().map(LogRecord.ChunkState::index).toList();
        // A holder's new machine id can join two members, which no placement could prevent. A snapshot repeats that.
        boolean renamed = !stripe
                && chunks.size() == 1
                && isRenamed(file.locations().get(indexes.get(0)), chunks.get(0).location());
        Map<Integer, @Nullable Location> sources = new LinkedHashMap<>();
        for (LogRecord.ChunkState chunk : chunks) {
            Location previous = file.locations().put(chunk.index(), chunk.location());
            if (!isSameCopy(previous, chunk.location()) && !compacting) {
                sources.put(chunk.index(), previous);
            }
            if (previous != null) {
                setCommitted(previous, false);
            }
            Violation.check(
                    !(previous instanceof Location.Discarded), "P2: a discarded chunk of {0} is committed again", key);
            setCommitted(chunk.location(), true);
            if (stripe) {
                file.stripes().put(chunk.index(), indexes);
            }
            Violation.check(
                    file.stripes().containsKey(chunk.index()) || !(chunk.location() instanceof Location.Remote),
                    "P1: a remote chunk of {0} has no parity",
                    key);
        }
        removeDiscardedStripes(file, chunks);
        sources.forEach((index, source) -> {
            if (sharesRack(file, index)) {
                rackSharingListener.accept(source);
            }
        });
        if (renamed) {
            renamedLocations.add(chunks.get(0).location());
        }
        for (int index : stripe ? indexes.subList(0, 1) : indexes) {
            Set<String> machines = new HashSet<>();
            for (int member : file.stripes().getOrDefault(index, List.of())) {
                if (file.locations().get(member) instanceof Location.Remote remote
                        && !((renamed || compacting) && renamedLocations.contains(remote))) {
                    Violation.check(
                            machines.add(remote.holder().machineId()),
                            "P1: two members of a stripe are on machine {0}",
                            remote.holder().machineId());
                }
            }
        }
    }

    private static void removeDiscardedStripes(FileState file, List<LogRecord.ChunkState> chunks) {
        for (LogRecord.ChunkState chunk : chunks) {
            List<Integer> members = chunk.location() instanceof Location.Discarded
                    ? file.stripes().get(chunk.index())
                    : null;
            if (members != null) {
                Violation.check(
                        members.stream().allMatch(member -> file.locations().get(member) instanceof Location.Discarded),
                        "P1: chunk {0} is discarded without the rest of its stripe {1}",
                        chunk.index(),
                        members);
                members.forEach(file.stripes()::remove);
                file.locations().remove(members.get(members.size() - 1));
            }
        }
    }

    /** An eviction or a holder's new identity changes a location without a move. */
    private static boolean isSameCopy(@Nullable Location previous, Location current) {
        return previous instanceof Location.Remote before
                && current instanceof Location.Remote after
                && before.sequence() == after.sequence();
    }

    private static boolean isRenamed(@Nullable Location previous, Location current) {
        return previous instanceof Location.Remote before
                && current instanceof Location.Remote after
                && before.sequence() == after.sequence()
                && !before.holder().equals(after.holder());
    }

    private void removeFile(FileKey key) {
        FileState file = files.remove(key);
        if (file != null) {
            file.locations().values().forEach(location -> setCommitted(location, false));
        }
    }

    private void setCommitted(Location location, boolean committed) {
        if (compacting) {
            return;
        }
        if (location instanceof Location.Remote remote) {
            CopyKey key = new CopyKey(remote.holder().address(), remote.sequence());
            Violation.check(
                    !committed || !deletedCopies.contains(key), "P1: {0} commits the deleted copy {1}", node.info, key);
            updateSet(committedCopies, key, committed);
            node.getPeer(key.address()).audit.setCommitted(node, key.sequence(), committed);
        } else if (location instanceof Location.MemorySlot slot) {
            updateSet(node.localMemory.committedAddresses, slot.address(), committed);
        } else if (location instanceof Location.LocalDisk slot) {
            updateSet(committedDiskAddresses, slot.address(), committed);
        }
    }

    private static <T> void updateSet(Set<T> set, T element, boolean member) {
        Violation.check(
                member ? set.add(element) : set.remove(element), "P2: two chunks share the location {0}", element);
    }
}
