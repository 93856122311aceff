package io.spongepool.core.status;

/**
 * A condition of one node that an operator should know about.
 *
 * @param critical whether data or tasks are at risk now
 * @param title the same few words for every problem of its kind, by which displays group problems
 * @param message one sentence with the values and the remedy, without the node's own name
 */
public record Problem(boolean critical, String title, String message) {
    public static final String READ_FAILED = "Read failed";
    public static final String DATA_LOST = "Data lost";
    public static final String TASK_STALLED = "Task stalled";
    public static final String RECLAIM_BLOCKED = "Reclaim blocked";
    public static final String RECLAIM_OVERDUE = "Reclaim overdue";
    public static final String RACK_LOSS_NOT_COVERED = "Rack loss not covered";

    private static final int MAX_MESSAGE_LENGTH = 600;

    public Problem {
        message = Text.truncateText(message, MAX_MESSAGE_LENGTH);
    }

    public static Problem createWarning(String title, String message) {
        return new Problem(false, title, message);
    }

    public static Problem createCritical(String title, String message) {
        return new Problem(true, title, message);
    }

    /** Returns whether it tells of a past loss, and so stays true when its node stops. */
    public boolean isLoss() {
        return title.equals(READ_FAILED) || title.equals(DATA_LOST);
    }
}
