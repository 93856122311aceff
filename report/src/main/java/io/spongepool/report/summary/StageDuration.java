package io.spongepool.report.summary;

import io.spongepool.report.log.Task;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;

/** Models a stage's duration as the longer of its longest task and its tasks' total time divided by their peak count. */
final class StageDuration {
    private final LongSummaryStatistics stockMillis = new LongSummaryStatistics();
    private final LongSummaryStatistics poolMillis = new LongSummaryStatistics();
    private final TreeMap<Long, Integer> taskCountChangesBySecond = new TreeMap<>();
    private long measuredMillis;
    private long startMillis = Long.MAX_VALUE;
    private long endMillis;

    void addTask(Task task, GainModel gainModel) {
        stockMillis.accept(gainModel.estimateStockMillis(task));
        poolMillis.accept(gainModel.estimatePoolMillis(task));
        measuredMillis += task.getDurationMillis();
        startMillis = Math.min(startMillis, task.startMillis());
        endMillis = Math.max(endMillis, task.endMillis());
        recordCountChange(task.startMillis(), 1);
        recordCountChange(task.endMillis(), -1);
    }

    long estimateSavedMillis() {
        long slotCount = countSlots();
        return Math.max(stockMillis.getMax(), stockMillis.getSum() / slotCount)
                - Math.max(poolMillis.getMax(), poolMillis.getSum() / slotCount);
    }

    private void recordCountChange(long millis, int change) {
        taskCountChangesBySecond.merge(
                millis / 1000, change, (first, second) -> first + second == 0 ? null : first + second);
    }

    /** The mean count is a lower bound, which also covers tasks that are shorter than a second. */
    private long countSlots() {
        long peakCount = Math.max(1, (long) Math.ceil((double) measuredMillis / Math.max(1, endMillis - startMillis)));
        long runningCount = 0;
        for (int change : taskCountChangesBySecond.values()) {
            runningCount += change;
            peakCount = Math.max(peakCount, runningCount);
        }
        return peakCount;
    }
}
