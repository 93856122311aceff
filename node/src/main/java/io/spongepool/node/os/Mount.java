package io.spongepool.node.os;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A line of /proc/self/mountinfo.
 *
 * @param deviceNumber {@code major:minor}. Unlike {@code st_dev}, it is the same for all subvolumes of a btrfs
 */
public record Mount(Path mountPoint, String deviceNumber, String type, String source) {
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    /** Returns the mount that contains {@code realPath}. */
    public static Mount findMount(Path realPath) throws IOException {
        return findMount(realPath, readLines(Path.of("/proc/self/mountinfo")));
    }

    static Mount findMount(Path realPath, List<String> mountInfoLines) {
        // Of two mounts on one directory, the later one is visible.
        return mountInfoLines.stream()
                .map(Mount::parseLine)
                .filter(mount -> realPath.startsWith(mount.mountPoint()))
                .reduce((earlier, later) -> later.mountPoint().startsWith(earlier.mountPoint()) ? later : earlier)
                // The root of a chroot is not listed.
                .orElse(new Mount(Path.of("/"), "0:0", "", ""));
    }

    /** Returns the deepest mount point above {@code realPath} that /etc/fstab mounts at boot. */
    public static Optional<Path> findConfiguredMountPoint(Path realPath) throws IOException {
        Path fstab = Path.of("/etc/fstab");
        return Files.isReadable(fstab) ? findConfiguredMountPoint(realPath, readLines(fstab)) : Optional.empty();
    }

    static Optional<Path> findConfiguredMountPoint(Path realPath, List<String> fstabLines) {
        return fstabLines.stream()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields.length >= 3 && !fields[0].startsWith("#"))
                .filter(fields ->
                        fields.length == 3 || !List.of(fields[3].split(",", -1)).contains("noauto"))
                .map(fields -> Path.of(unescapeField(fields[1])))
                .filter(realPath::startsWith)
                .reduce(BinaryOperator.maxBy(Comparator.comparingInt(Path::getNameCount)));
    }

    /** Returns a name that is equal for all mounts that share their free space. */
    public String getSpaceId() {
        return type.equals("zfs") ? source.replaceFirst("/.*", "") : deviceNumber;
    }

    /** A mount point that is not UTF-8 must not hide the others. */
    private static List<String> readLines(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .lines()
                .toList();
    }

    private static Mount parseLine(String line) {
        List<String> fields = List.of(line.split(" ", -1));
        int separatorIndex = fields.indexOf("-");
        return new Mount(
                Path.of(unescapeField(fields.get(4))),
                fields.get(2),
                fields.get(separatorIndex + 1),
                unescapeField(fields.get(separatorIndex + 2)));
    }

    private static String unescapeField(String field) {
        return OCTAL_ESCAPE
                .matcher(field)
                .replaceAll(match -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 8))));
    }
}
