package io.spongepool.node.os;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the mount points that the machine's configuration mounts without an operator's command. */
public final class ConfiguredMounts {
    private static final Pattern HEX_ESCAPE = Pattern.compile("\\\\x(\\p{XDigit}{2})");

    private ConfiguredMounts() {}

    /** Returns the mount points of an fstab file, which may contain symbolic links. */
    public static List<Path> readFstab(Path file) throws IOException {
        return Files.isReadable(file) ? parseFstab(Mount.readLines(file)) : List.of();
    }

    static List<Path> parseFstab(List<String> lines) {
        return lines.stream()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields.length >= 3 && !fields[0].startsWith("#") && fields[1].startsWith("/"))
                .filter(fields -> fields.length == 3 || isAutomatic(List.of(fields[3].split(",", -1))))
                .map(fields -> Mount.decodePath(Mount.unescapeField(fields[1])))
                .toList();
    }

    /**
     * Returns the mount points of the systemd units that are enabled in {@code unitDirectories} and not masked there. A
     * mount unit is named after its mount point, as systemd.unit(5) describes.
     */
    public static List<Path> readUnits(List<Path> unitDirectories) throws IOException {
        List<Path> units = new ArrayList<>();
        for (Path unitDirectory : unitDirectories) {
            for (Path dependencies : listEntries(unitDirectory, "*.{wants,requires}")) {
                units.addAll(listEntries(dependencies, "*.{mount,automount}"));
            }
        }
        List<Path> mountPoints = new ArrayList<>();
        for (Path unit : units) {
            if (!isMasked(unit.getFileName(), unitDirectories)) {
                String name = unit.getFileName().toString();
                String escapedPath = name.substring(0, name.lastIndexOf('.')).replace('-', '/');
                mountPoints.add(Mount.decodePath("/" + Mount.replaceEscapes(escapedPath, HEX_ESCAPE, 16)));
            }
        }
        return mountPoints;
    }

    private static boolean isAutomatic(List<String> options) {
        return !options.contains("noauto") || options.contains("x-systemd.automount");
    }

    private static boolean isMasked(Path unitName, List<Path> unitDirectories) throws IOException {
        for (Path unitDirectory : unitDirectories) {
            Path unit = unitDirectory.resolve(unitName);
            if (Files.isSymbolicLink(unit) && Files.readSymbolicLink(unit).equals(Path.of("/dev/null"))) {
                return true;
            }
        }
        return false;
    }

    private static List<Path> listEntries(Path directory, String glob) throws IOException {
        List<Path> entries = new ArrayList<>();
        if (Files.isDirectory(directory) && Files.isReadable(directory)) {
            try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, glob)) {
                stream.forEach(entries::add);
            } catch (DirectoryIteratorException e) {
                throw new IOException("Cannot list " + directory, e);
            }
        }
        return entries;
    }
}
