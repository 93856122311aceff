package io.spongepool.node.os;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A line of /proc/self/mountinfo.
 *
 * @param deviceNumber {@code major:minor}. Unlike {@code st_dev}, it is the same for all subvolumes of a btrfs
 * @param source has one character for each byte
 * @param root the directory of the file system that is mounted, as the file writes it. It is "/" except for a bind mount or a subvolume
 */
public record Mount(Path mountPoint, String deviceNumber, String type, String source, String root) {
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    public static List<Mount> listMounts() throws IOException {
        return readLines(Path.of("/proc/self/mountinfo")).stream()
                .map(Mount::parseLine)
                .toList();
    }

    /** Returns the one of {@code mounts} that contains {@code realPath}. */
    public static Mount findMount(Path realPath, List<Mount> mounts) {
        // Of two mounts on one directory, the later one is visible.
        return mounts.stream()
                .filter(mount -> realPath.startsWith(mount.mountPoint()))
                .reduce((earlier, later) -> later.mountPoint().startsWith(earlier.mountPoint()) ? later : earlier)
                // The root of a chroot is not listed.
                .orElse(new Mount(Path.of("/"), "0:0", "", "", "/"));
    }

    /** Returns a name that is equal for all mounts that share their free space. */
    public String getSpaceId() {
        return type.equals("zfs") ? source.replaceFirst("/.*", "") : deviceNumber;
    }

    /** Returns whether this is only the trigger of an automount. */
    public boolean isAutofs() {
        return type.equals("autofs");
    }

    /** Returns one character for each byte, because paths have no defined encoding. They may contain carriage returns. */
    static List<String> readLines(Path file) throws IOException {
        return Stream.of(Files.readString(file, StandardCharsets.ISO_8859_1).split("\n", -1))
                .filter(line -> !line.isEmpty())
                .toList();
    }

    static Mount parseLine(String line) {
        List<String> fields = List.of(line.split(" ", -1));
        int separatorIndex = fields.indexOf("-");
        return new Mount(
                decodePath(unescapeField(fields.get(4))),
                fields.get(2),
                fields.get(separatorIndex + 1),
                unescapeField(fields.get(separatorIndex + 2)),
                fields.get(3));
    }

    /** Returns the absolute path with these bytes. {@code Path.of(String)} rejects what the locale cannot encode. */
    static Path decodePath(String bytes) {
        StringBuilder uri = new StringBuilder("file://");
        for (String name : bytes.replace("\0", "").split("/", -1)) {
            if (!name.isEmpty()) {
                uri.append('/')
                        .append(HexFormat.of().withPrefix("%").formatHex(name.getBytes(StandardCharsets.ISO_8859_1)));
            }
        }
        return Path.of(URI.create(uri + "/"));
    }

    static String unescapeField(String field) {
        return replaceEscapes(field, OCTAL_ESCAPE, 8);
    }

    /** Replaces each match of {@code escape} with the byte whose digits are in its first group. */
    static String replaceEscapes(String text, Pattern escape, int radix) {
        return escape.matcher(text)
                .replaceAll(
                        match -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), radix))));
    }
}
