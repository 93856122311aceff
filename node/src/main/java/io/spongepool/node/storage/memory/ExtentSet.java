package io.spongepool.node.storage.memory;

import io.spongepool.core.port.DiskStore;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of any multiple of 4 KiB, so that a compressed chunk wastes no memory. Adjacent blocks of one file are merged. Not
 * thread-safe.
 */
final class ExtentSet implements BlockSet {
    private final NavigableMap<Long, Block> blocksByAddress = new TreeMap<>();
    private final NavigableSet<Block> blocksByLength =
            new TreeSet<>(Comparator.comparingInt(Block::length).thenComparingLong(Block::address));
    private long totalBytes;

    @Override
    public boolean isValidBlock(long address, int length) {
        return length > 0 && length <= MAX_BLOCK_BYTES && (address | length) % MIN_BLOCK_BYTES == 0;
    }

    @Override
    public long getTotalBytes() {
        return totalBytes;
    }

    @Override
    public void addBlock(long address, int length) {
        long startAddress = address;
        long endAddress = address + length;
        Block previous = findBlockBefore(endAddress);
        if (previous != null && getEndAddress(previous) > address) {
            throw new IllegalStateException("Block of " + length + " bytes at address " + address + " is already free");
        }
        if (previous != null && getEndAddress(previous) == address && !startsFile(address)) {
            startAddress = previous.address();
            deleteBlock(previous);
        }
        Block next = blocksByAddress.get(endAddress);
        if (next != null && !startsFile(endAddress)) {
            endAddress = getEndAddress(next);
            deleteBlock(next);
        }
        insertBlock(startAddress, endAddress);
    }

    @Override
    public long takeBlock(int length) {
        Block block = blocksByLength.ceiling(new Block(0, length));
        return block != null && removeBlock(block.address(), length) ? block.address() : NONE;
    }

    @Override
    public boolean removeBlock(long address, int length) {
        Block block = findBlockBefore(address + 1);
        if (block == null || getEndAddress(block) < address + length) {
            return false;
        }
        deleteBlock(block);
        insertBlock(block.address(), address);
        insertBlock(address + length, getEndAddress(block));
        return true;
    }

    /** The shortest block is the least likely to fit a chunk. */
    @Override
    public @Nullable Block takeReleasableBlock(long maxBytes) {
        if (blocksByLength.isEmpty()) {
            return null;
        }
        Block block = blocksByLength.first();
        int length = Math.min(block.length(), DiskStore.getSlotBytes((int) Math.min(maxBytes, MAX_BLOCK_BYTES)));
        removeBlock(block.address(), length);
        return new Block(block.address(), length);
    }

    private @Nullable Block findBlockBefore(long address) {
        Map.Entry<Long, Block> entry = blocksByAddress.lowerEntry(address);
        return entry == null ? null : entry.getValue();
    }

    private void insertBlock(long startAddress, long endAddress) {
        if (startAddress < endAddress) {
            Block block = new Block(startAddress, (int) (endAddress - startAddress));
            blocksByAddress.put(startAddress, block);
            blocksByLength.add(block);
            totalBytes += block.length();
        }
    }

    private void deleteBlock(Block block) {
        blocksByAddress.remove(block.address());
        blocksByLength.remove(block);
        totalBytes -= block.length();
    }

    private static long getEndAddress(Block block) {
        return block.address() + block.length();
    }

    private static boolean startsFile(long address) {
        return address % StagingFileSource.STAGING_FILE_BYTES == 0;
    }
}
