package io.spongepool.node.startup;

import io.spongepool.core.disk.ChunkFileStore;
import io.spongepool.node.config.MirrorLocation;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Settings;
import io.spongepool.node.logging.OperatorLog;
import io.spongepool.node.metadata.DiskMirrorKeeper;
import io.spongepool.node.metadata.DiskMirrorWriter;
import io.spongepool.node.metadata.LogQuarantine;
import io.spongepool.node.metadata.MappedMetadataLog;
import io.spongepool.node.metadata.SessionActivity;
import io.spongepool.node.recovery.MountRecord;
import io.spongepool.node.recovery.OverflowDirectories;
import io.spongepool.node.runtime.CoreExecutor;
import io.spongepool.node.storage.SpareThreads;
import io.spongepool.node.storage.disk.DiskDirectories;
import io.spongepool.node.storage.disk.WriteBackMarkers;
import io.spongepool.node.storage.memory.LazyFreeStore;
import io.spongepool.node.storage.memory.MappedMemoryStore;
import io.spongepool.node.storage.memory.MemoryDirectory;
import io.spongepool.node.storage.memory.MirrorDirectory;
import io.spongepool.protocol.SessionId;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's storage: the disks, discardable memory, the metadata log, staging and reserved memory. */
public record NodeStores(
        MountRecord mounts,
        WriteBackMarkers markers,
        DiskDirectories disks,
        ChunkFileStore disk,
        LazyFreeStore discardableStore,
        MemoryDirectory memoryFiles,
        MappedMetadataLog metadataLog,
        MappedMemoryStore staging,
        MemoryDirectory reservedFiles,
        MappedMemoryStore reservedMemory,
        DiskMirrorKeeper diskMirror) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStores.class);

    /** The disks come first, because the log and staging overflow to them. */
    public static NodeStores open(
            NodeConfig config, MirrorLocation mirror, NodeRuntime runtime, Predicate<SessionId> hasBacklog)
            throws IOException {
        Path memoryDirectory = config.get(Settings.MEMORY_DIRECTORY);
        List<Path> diskDirectories = config.get(Settings.DISK_DIRECTORIES);
        CoreExecutor core = runtime.core();
        MountRecord mounts = new MountRecord(memoryDirectory);
        WriteBackMarkers markers = new WriteBackMarkers(memoryDirectory);
        diskDirectories.forEach(SpareThreads::reserveThread);
        DiskDirectories disks = new DiskDirectories(diskDirectories, mounts.guard, markers, runtime.allocator(), core);
        ChunkFileStore disk = new ChunkFileStore(
                disks.getFiles(),
                ComponentSettings.createDiskSettings(config),
                core,
                new SplittableRandom(new SecureRandom().nextLong()),
                new OperatorLog());
        LazyFreeStore discardableStore =
                new LazyFreeStore(config.getChunkBytes(), runtime.allocator(), runtime.workers(), core);
        disk.setDiscardableStore(discardableStore);
        mounts.restoreFile();
        Supplier<List<Path>> workingDirectories = () -> diskDirectories.stream()
                .filter(directory -> !disk.getFailureReasons().containsKey(directory.toString()))
                .toList();
        MemoryDirectory memoryFiles = OverflowDirectories.openMemoryDirectory(
                config,
                workingDirectories,
                new MirrorDirectory(mirror.path(), mirror.sharesTmpfs() ? config.getStagingBytes() : 0));
        MappedMetadataLog metadataLog = LogQuarantine.openOrReplaceLog(memoryFiles, config.getStagingBytes());
        MappedMemoryStore staging = MappedMemoryStore.openLocal(memoryFiles, runtime.workers(), core);
        // Parity protects its chunks. It opens whatever the setting, since an earlier process may have left some.
        MemoryDirectory reservedFiles = MemoryDirectory.openWithoutDisks(memoryDirectory);
        MappedMemoryStore reservedMemory = MappedMemoryStore.openReserved(reservedFiles, runtime.workers(), core);
        memoryFiles.deleteUnusedMirrors();
        logMirrorLocation(mirror);
        DiskMirrorKeeper diskMirror = new DiskMirrorKeeper(
                memoryFiles,
                new DiskMirrorKeeper.Locations(
                        workingDirectories,
                        OverflowDirectories.getSocketDirectory(config),
                        config.get(Settings.DISK_RESERVE),
                        config.getStagingBytes()),
                config.get(Settings.MIRROR_USE_DISKS)
                        ? new DiskMirrorWriter(
                                metadataLog,
                                staging,
                                new SessionActivity(config.getStagingBytes(), hasBacklog),
                                new MirrorAccounting(disk),
                                core)
                        : null,
                core,
                mirror.sharesTmpfs(),
                runtime.allocator());
        return new NodeStores(
                mounts,
                markers,
                disks,
                disk,
                discardableStore,
                memoryFiles,
                metadataLog,
                staging,
                reservedFiles,
                reservedMemory,
                diskMirror);
    }

    private record MirrorAccounting(ChunkFileStore disk) implements DiskMirrorWriter.DiskAccounting {
        @Override
        public long chargeLog(long logBytes) {
            disk.setMirrorBytes(logBytes);
            return disk.getBytesBelowCap();
        }

        @Override
        public void expectFreedBytes(long bytes) {
            disk.expectFreedBytes(bytes);
        }
    }

    private static void logMirrorLocation(MirrorLocation mirror) {
        if (mirror.sharesTmpfs()) {
            LOG.info(
                    "The mirror of staging and the log is in {}, on the tmpfs of {}. Set {} if the worker has another tmpfs",
                    mirror.path(),
                    Settings.MEMORY_DIRECTORY,
                    Settings.MIRROR_DIRECTORY);
        } else {
            LOG.info("The mirror of staging and the log is in {}", mirror.path());
        }
    }
}
