package io.spongepool.bench.testbed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Limits the dirty pages of each disk, since cgroup v1 has no dirty limit. The kernel stores a device's limit as a
 * fraction of the machine's, which changes with the available memory, so the fractions are updated periodically.
 */
final class DirtyLimits {
    private static final long PAGE_BYTES = 4096;
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);
    private static final double PARTS_PER_MILLION = 1e6;

    /** The most of the machine's limit that the disks reserve, so that its other devices keep a share. */
    private static final double MAX_RESERVED_FRACTION = 0.3;

    private static final String MAX_RATIO = "bdi/max_ratio_fine";

    /** Without a minimum, a device's share of the machine's limit is its share of the recent writeback. */
    private static final String MIN_RATIO = "bdi/min_ratio_fine";

    private final Map<EmulatedDisk, Long> limitBytes;
    private final Set<String> unenforcedLimits;
    private long appliedThresholdPages;

    private DirtyLimits(Map<EmulatedDisk, Long> limitBytes, Set<String> unenforcedLimits) {
        this.limitBytes = limitBytes;
        this.unenforcedLimits = unenforcedLimits;
    }

    static void start(Map<EmulatedDisk, Long> limitBytes, Set<String> unenforcedLimits, Cleanup cleanup)
            throws IOException {
        for (EmulatedDisk disk : limitBytes.keySet()) {
            if (!Files.exists(disk.getAttributeFile(MAX_RATIO))) {
                unenforcedLimits.add("dirty limit (needs Linux 6.2)");
                return;
            }
            disk.overrideAttribute(MAX_RATIO, (long) PARTS_PER_MILLION);
            disk.overrideAttribute(MIN_RATIO, 0);
            disk.overrideAttribute("bdi/strict_limit", 1);
        }
        DirtyLimits limits = new DirtyLimits(limitBytes, unenforcedLimits);
        limits.updateLimits();
        cleanup.startPeriodicTask(UPDATE_INTERVAL, limits::updateLimits);
    }

    private void updateLimits() {
        try {
            Map<String, Long> pageCounts = Files.readAllLines(Path.of("/proc/vmstat")).stream()
                    .filter(line -> line.startsWith("nr_dirty"))
                    .map(line -> line.split(" ", -1))
                    .collect(Collectors.toMap(fields -> fields[0], fields -> Long.valueOf(fields[1])));
            if (pageCounts.getOrDefault("nr_dirty", 0L)
                    > pageCounts.getOrDefault("nr_dirty_background_threshold", 0L)) {
                unenforcedLimits.add("dirty limit (this machine's own limit started writeback early)");
            }
            long thresholdPages = pageCounts.getOrDefault("nr_dirty_threshold", 1L);
            if (Math.abs(thresholdPages - appliedThresholdPages) > thresholdPages / 50) {
                writeRatios((double) (thresholdPages * PAGE_BYTES));
                appliedThresholdPages = thresholdPages;
            }
        } catch (IOException e) {
            unenforcedLimits.add("dirty limit (" + e.getMessage() + ")");
        }
    }

    private void writeRatios(double thresholdBytes) throws IOException {
        double totalBytes =
                limitBytes.values().stream().mapToDouble(Long::doubleValue).sum();
        double reservedShare = Math.min(1, MAX_RESERVED_FRACTION * thresholdBytes / totalBytes);
        for (Map.Entry<EmulatedDisk, Long> entry : limitBytes.entrySet()) {
            double ratio = PARTS_PER_MILLION * Math.min(1, (double) entry.getValue() / thresholdBytes);
            // The kernel refuses a maximum below the minimum.
            Files.writeString(entry.getKey().getAttributeFile(MIN_RATIO), "0");
            Files.writeString(entry.getKey().getAttributeFile(MAX_RATIO), String.valueOf(Math.max(1, (long) ratio)));
            try {
                Files.writeString(
                        entry.getKey().getAttributeFile(MIN_RATIO), String.valueOf((long) (ratio * reservedShare)));
            } catch (IOException e) {
                unenforcedLimits.add("dirty limit (other devices have reserved all of this machine's limit)");
            }
        }
    }
}
