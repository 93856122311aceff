package io.spongepool.node.admin;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prepares text for logs and terminals. */
public final class DisplayText {
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private DisplayText() {}

    /** Returns the message, with the cause added where the JDK's message is only a path. */
    public static String describeError(Exception error) {
        if (error instanceof AccessDeniedException denied && denied.getReason() == null) {
            return error.getMessage() + ": permission denied for user " + System.getProperty("user.name");
        }
        if (error instanceof NoSuchFileException) {
            return error.getMessage() + ": no such file or directory";
        }
        if (error instanceof FileAlreadyExistsException) {
            return error.getMessage() + ": a file with this name already exists";
        }
        return (error instanceof FileSystemException fileError && fileError.getReason() == null)
                        || error.getMessage() == null
                ? error.toString()
                : error.getMessage();
    }

    /** Keeps task names from forging log lines or controlling a terminal. */
    public static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        String.format("\\u%04x", match.group().codePointAt(0))));
    }
}
