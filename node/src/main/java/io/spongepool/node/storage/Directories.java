package io.spongepool.node.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Operations on the directories that hold a node's data. */
public final class Directories {
    private Directories() {}

    /** Creates {@code directory} for this user only, unless it exists. Missing parents get the default mode. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = requireNonNull(directory.toAbsolutePath().getParent());
            if (!Files.isDirectory(parent)) {
                Files.createDirectories(parent);
            }
            // Unlike createDirectory, this tolerates another thread that creates it too.
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
    }

    /** Returns the numbers of the files in {@code directory} whose names are {@code prefix} and a decimal number. */
    public static List<Long> listFileNumbers(Path directory, String prefix) throws IOException {
        Pattern pattern = Pattern.compile(Pattern.quote(prefix) + "(0|[1-9][0-9]{0,17})");
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> pattern.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(matcher -> Long.valueOf(matcher.group(1)))
                    .toList();
        } catch (UncheckedIOException e) {
            throw new IOException("Cannot list " + directory, e);
        }
    }
}
