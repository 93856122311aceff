package io.spongepool.core.pool;

/**
 * What tasks take of the node's capacity with the files that they write themselves.
 *
 * @param memoryBytes the page cache that those files fill, or may fill under the current grants
 * @param allocatedBytes the part of that which the file system has already counted
 * @param unwrittenBytes the part of that which may not be on disk
 * @param irrevocableBytes the unallocated bytes of tasks that have stopped reporting, and whose grants do not expire
 */
public record TaskBytes(long memoryBytes, long allocatedBytes, long unwrittenBytes, long irrevocableBytes) {
    public static final TaskBytes ZERO = new TaskBytes(0, 0, 0, 0);

    /** Returns the disk space that tasks may still take. */
    public long getUnallocatedBytes() {
        return memoryBytes - allocatedBytes;
    }

    /** Returns this sum with one of its terms replaced. */
    public TaskBytes replace(TaskBytes oldTerm, TaskBytes newTerm) {
        return new TaskBytes(
                memoryBytes - oldTerm.memoryBytes + newTerm.memoryBytes,
                allocatedBytes - oldTerm.allocatedBytes + newTerm.allocatedBytes,
                unwrittenBytes - oldTerm.unwrittenBytes + newTerm.unwrittenBytes,
                irrevocableBytes - oldTerm.irrevocableBytes + newTerm.irrevocableBytes);
    }
}
