package io.spongepool.node.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/** Makes the permissions of the node's files independent of the umask, the ACLs and the modes that it inherits. */
public final class FileModes {
    /** Any user may create files, but not list the directory or remove the files of others. */
    public static final int DROP_DIRECTORY = 01733;

    /** Any user may open a file whose name it knows. */
    public static final int TRAVERSABLE_DIRECTORY = 0711;

    public static final int PUBLIC_DIRECTORY = 0755;
    public static final int PRIVATE_FILE = 0600;
    public static final int PUBLIC_READ = 0644;
    public static final int PUBLIC_READ_WRITE = 0666;

    private static final int PERMISSION_BITS = 07777;
    private static final int PRIVATE_UMASK = 077;
    private static final List<String> ACL_ATTRIBUTES = List.of("system.posix_acl_access", "system.posix_acl_default");

    private FileModes() {}

    /** Makes every file that this process creates private, unless {@link #setMode} changes that. */
    public static void setPrivateUmask() {
        Libc.umask(PRIVATE_UMASK);
    }

    /** Returns whether {@code path} is a directory of this process's user, and not a link to one. */
    public static boolean isOwnDirectory(Path path) throws IOException {
        return Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS) && getOwnerId(path) == ProcessUsers.OWN_USER_ID;
    }

    /** Returns whether {@code path} is a regular file of this process's user, and not a link to one. */
    public static boolean isOwnFile(Path path) throws IOException {
        return Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS) && getOwnerId(path) == ProcessUsers.OWN_USER_ID;
    }

    /** Does not follow a link. */
    public static int getOwnerId(Path path) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:uid", LinkOption.NOFOLLOW_LINKS);
    }

    public static int getMode(Path path) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:mode") & PERMISSION_BITS;
    }

    /** Removes the ACLs of {@code path} and sets its mode. Writes nothing if both are already as required. */
    public static void setMode(Path path, int mode) throws IOException {
        for (String attribute : ACL_ATTRIBUTES) {
            if (Libc.getxattr(path.toString(), attribute, 0, 0) >= 0) {
                Libc.invokeChecked("removexattr", path, () -> Libc.removexattr(path.toString(), attribute));
            }
        }
        if (getMode(path) != mode) {
            Files.setAttribute(path, "unix:mode", mode);
        }
    }

    /** Creates the missing directories of {@code directory} as {@link #PUBLIC_DIRECTORY}. */
    public static void createPublicDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.exists(directory, LinkOption.NOFOLLOW_LINKS)) {
            createPublicDirectories(parent);
            setMode(Files.createDirectories(directory), PUBLIC_DIRECTORY);
        }
    }
}
