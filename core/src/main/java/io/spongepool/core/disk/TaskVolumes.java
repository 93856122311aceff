package io.spongepool.core.disk;

import java.util.List;

/** Selects the directories for tasks' own files. A grant is one figure, and a task uses the directories in turn. */
final class TaskVolumes {
    /** This much space outlasts the growth of open files between two updates of the published list. */
    private static final long AMPLE_BYTES = 4L << 30;

    private TaskVolumes() {}

    /** Returns those {@code candidates} that have room for an equal share. One that is too full to lend is a last resort. */
    static List<Volume> selectVolumes(List<Volume> candidates) {
        List<Volume> lendable = candidates.stream()
                .filter(volume -> volume.space.getMaxLendableBytes() > 0)
                .toList();
        List<Volume> preferred = lendable.isEmpty() ? candidates : lendable;
        long maxBytes = preferred.stream()
                .mapToLong(volume -> volume.space.getAvailableBytes())
                .max()
                .orElse(0);
        return preferred.stream()
                .filter(volume -> volume.space.getAvailableBytes() >= Math.min(AMPLE_BYTES, maxBytes / 2))
                .toList();
    }
}
