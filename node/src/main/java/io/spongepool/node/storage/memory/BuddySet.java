package io.spongepool.node.storage.memory;

import io.spongepool.core.port.MemoryStore;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Disjoint, naturally aligned power-of-two blocks of an address space. Buddies are merged. Not thread-safe. */
final class BuddySet implements BlockSet {

    private final List<NavigableSet<Long>> addressesByOrder = Stream.<NavigableSet<Long>>generate(TreeSet::new)
            .limit(getOrder(MAX_BLOCK_BYTES) + 1)
            .toList();
    private long totalBytes;

    @Override
    public boolean isValidBlock(long address, int length) {
        return length <= MAX_BLOCK_BYTES && length == MemoryStore.getSlotBytes(length) && address % length == 0;
    }

    @Override
    public long getTotalBytes() {
        return totalBytes;
    }

    @Override
    public void addBlock(long address, int length) {
        if (findEnclosingLength(address, length) != 0) {
            throw new IllegalStateException("Block of " + length + " bytes at address " + address + " is already free");
        }
        totalBytes += length;
        int mergedLength = length;
        while (mergedLength < MAX_BLOCK_BYTES
                && getAddresses(mergedLength).remove((address & -mergedLength) ^ mergedLength)) {
            mergedLength *= 2;
        }
        getAddresses(mergedLength).add(address & -mergedLength);
    }

    @Override
    public long takeBlock(int length) {
        for (int blockLength = length; blockLength <= MAX_BLOCK_BYTES; blockLength *= 2) {
            if (!getAddresses(blockLength).isEmpty()) {
                long address = getAddresses(blockLength).first();
                splitBlock(address, length, blockLength);
                return address;
            }
        }
        return NONE;
    }

    @Override
    public boolean removeBlock(long address, int length) {
        int enclosingLength = findEnclosingLength(address, length);
        if (enclosingLength != 0) {
            splitBlock(address, length, enclosingLength);
        }
        return enclosingLength != 0;
    }

    /** Takes the highest block, so that the last files become empty. */
    @Override
    public @Nullable Block takeReleasableBlock(long maxBytes) {
        long endAddress = NONE;
        int length = 0;
        for (int blockLength = MIN_BLOCK_BYTES; blockLength <= MAX_BLOCK_BYTES; blockLength *= 2) {
            NavigableSet<Long> addresses = getAddresses(blockLength);
            if (!addresses.isEmpty() && addresses.last() + blockLength > endAddress) {
                endAddress = addresses.last() + blockLength;
                length = blockLength;
            }
        }
        if (endAddress == NONE) {
            return null;
        }
        int takenLength = (int) Math.min(length, Math.max(MIN_BLOCK_BYTES, Long.highestOneBit(maxBytes)));
        splitBlock(endAddress - takenLength, takenLength, length);
        return new Block(endAddress - takenLength, takenLength);
    }

    private int findEnclosingLength(long address, int length) {
        for (int blockLength = length; blockLength <= MAX_BLOCK_BYTES; blockLength *= 2) {
            if (getAddresses(blockLength).contains(address & -blockLength)) {
                return blockLength;
            }
        }
        return 0;
    }

    private void splitBlock(long address, int length, int enclosingLength) {
        getAddresses(enclosingLength).remove(address & -enclosingLength);
        for (int buddyLength = length; buddyLength < enclosingLength; buddyLength *= 2) {
            getAddresses(buddyLength).add((address & -buddyLength) ^ buddyLength);
        }
        totalBytes -= length;
    }

    private NavigableSet<Long> getAddresses(int length) {
        return addressesByOrder.get(getOrder(length));
    }

    private static int getOrder(int length) {
        return Integer.numberOfTrailingZeros(length / MIN_BLOCK_BYTES);
    }
}
