package io.spongepool.node.memory;

import io.spongepool.core.pool.ReservedMemory;
import io.spongepool.core.port.MemoryStore;
import io.spongepool.node.config.ConfigException;
import io.spongepool.node.config.NodeConfig;
import io.spongepool.node.config.Setting;
import io.spongepool.node.config.Settings;
import io.spongepool.node.config.Units;
import io.spongepool.node.os.NativeFile;
import io.spongepool.node.storage.Directories;
import io.spongepool.node.storage.memory.StagingFileSource;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.List;

/** Finds out how much of {@code memory.reserved} the machine, the node's cgroups and the tmpfs can hold. */
public final class ReservedMemoryLimit {
    /** What a node that serves one task needs besides staging and its mirror. See docs/memory.md. */
    private static final long MIN_PROCESS_BYTES = 256L << 20;
    /** Room for the metadata log to grow, and for the copy that restores a removed file. At most an eighth of the tmpfs. */
    private static final long MAX_TMPFS_MARGIN_BYTES = 128L << 20;
    /** The files of reserved memory may take this part of the descriptors. */
    private static final int DESCRIPTOR_DIVISOR = 2;

    private final long sizeBytes;
    private final MemoryStore store;
    private final FileStore tmpfs;

    public ReservedMemoryLimit(NodeConfig config, MemoryStore store) throws IOException {
        sizeBytes = config.get(Settings.MEMORY_RESERVED);
        this.store = store;
        tmpfs = Directories.findLastingFileStore(config.get(Settings.MEMORY_DIRECTORY));
    }

    /** Refuses a size that can never be supplied. The memory directory must exist. */
    public static void checkSize(NodeConfig config, PoolSettings pool) throws IOException {
        long sizeBytes = config.get(Settings.MEMORY_RESERVED);
        if (sizeBytes == 0) {
            return;
        }
        checkLinkRate(config, sizeBytes);
        long totalBytes = SystemMemory.readTotalBytes();
        checkFits(
                sizeBytes,
                totalBytes - pool.getHeadroomBytes(totalBytes) - 2 * pool.stagingBytes() - MIN_PROCESS_BYTES,
                "the " + Units.formatSize(totalBytes) + " of the machine or of the node's cgroup",
                "raise the cgroup's memory limit");
        FileStore tmpfs = Files.getFileStore(config.get(Settings.MEMORY_DIRECTORY));
        checkFits(
                sizeBytes,
                getTmpfsRoomBytes(tmpfs, tmpfs.getTotalSpace(), pool.stagingBytes()),
                "the " + Units.formatSize(tmpfs.getTotalSpace()) + " of the tmpfs mount " + tmpfs + " of "
                        + Settings.MEMORY_DIRECTORY,
                "enlarge the tmpfs with 'mount -o remount,size=' or a container's --shm-size");
        checkFits(
                sizeBytes,
                (long) NativeFile.getDescriptorLimit() / DESCRIPTOR_DIVISOR * StagingFileSource.STAGING_FILE_BYTES,
                "the " + NativeFile.getDescriptorLimit() + " files that the node may open",
                "raise that limit");
    }

    /** A detected rate can fall while the node has chunks, so it must not prevent a restart. {@link ReservedMemory} applies it. */
    private static void checkLinkRate(NodeConfig config, long sizeBytes) throws ConfigException {
        for (Setting<Long> rate :
                List.of(Settings.NETWORK_LINK_RATE, Settings.NETWORK_SEND_RATE, Settings.NETWORK_RECEIVE_RATE)) {
            long bytesPerSecond = config.getLimit(rate);
            if (sizeBytes / ReservedMemory.MAX_TRANSFER_SECONDS > bytesPerSecond) {
                throw new ConfigException(Settings.MEMORY_RESERVED + " is " + Units.formatSize(sizeBytes)
                        + ", but a reclaim must move it in " + ReservedMemory.MAX_TRANSFER_SECONDS + " s, and " + rate
                        + " allows only " + ((bytesPerSecond * ReservedMemory.MAX_TRANSFER_SECONDS) >> 20)
                        + " MiB in that time; lower it, or raise that rate");
            }
        }
    }

    private static void checkFits(long sizeBytes, long maxBytes, String resource, String remedy)
            throws ConfigException {
        if (sizeBytes > maxBytes) {
            throw new ConfigException(Settings.MEMORY_RESERVED + " is " + Units.formatSize(sizeBytes) + ", but "
                    + resource + " can hold only " + Math.max(0, maxBytes >> 20)
                    + " MiB beside the node's own needs; lower it, or " + remedy);
        }
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    long getResidentBytes() {
        return store.getResidentBytes();
    }

    /**
     * Returns the size to which the store may grow now. Nothing can evict its pages, so it takes only the {@code
     * surplusBytes} that the machine has above the headroom, even if the operator has promised more.
     */
    long readUsableBytes(long residentBytes, long surplusBytes, long unusedStagingBytes) {
        if (sizeBytes == 0) {
            return 0;
        }
        long growthBytes = surplusBytes - unusedStagingBytes;
        try {
            growthBytes = Math.min(growthBytes, getTmpfsRoomBytes(tmpfs, tmpfs.getUsableSpace(), unusedStagingBytes));
        } catch (IOException e) {
            // The tmpfs is unmounted, which must not stop the updates of the pool limit.
            growthBytes = Math.min(growthBytes, 0);
        }
        return Math.max(0, Math.min(sizeBytes, residentBytes + growthBytes));
    }

    /** Leaves room for staging and its mirror, which may share the tmpfs. One without a size limit reports 0 total bytes. */
    private static long getTmpfsRoomBytes(FileStore tmpfs, long freeBytes, long stagingBytes) throws IOException {
        long totalBytes = tmpfs.getTotalSpace();
        return totalBytes == 0
                ? Long.MAX_VALUE
                : freeBytes - 2 * stagingBytes - Math.min(MAX_TMPFS_MARGIN_BYTES, totalBytes / 8);
    }
}
