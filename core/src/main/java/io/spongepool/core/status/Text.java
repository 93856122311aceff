package io.spongepool.core.status;

/** Formats the values in status messages. */
public final class Text {
    private static final int MAX_TASK_NAME_LENGTH = 120;

    private Text() {}

    /** Replaces the middle of a text of over {@code maxLength} code points, since task names often differ at the end. */
    public static String truncateText(String text, int maxLength) {
        if (text.codePointCount(0, text.length()) <= maxLength) {
            return text;
        }
        int suffixLength = maxLength / 3;
        return text.substring(0, text.offsetByCodePoints(0, maxLength - suffixLength - 3))
                + "..."
                + text.substring(text.offsetByCodePoints(text.length(), -suffixLength));
    }

    public static String truncateTaskName(String taskName) {
        return truncateText(taskName, MAX_TASK_NAME_LENGTH);
    }

    public static String formatCount(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    public static String formatMebibytes(long bytes) {
        return bytes < 1 << 20 ? formatCount(bytes, "byte") : (bytes >> 20) + " MiB";
    }
}
