package io.spongepool.node.os;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/** Resolves paths whose targets need not exist, such as a link into a disk that is not mounted. */
public final class SymbolicLinks {
    /** The limit of Linux. Beyond it the path leads nowhere, and the remaining links stay. */
    private static final int MAX_LINK_COUNT = 40;

    private SymbolicLinks() {}

    public static Path resolveLinks(Path path) throws IOException {
        return resolveLinks(path, candidate -> true);
    }

    /** Makes no system call on a path that fails {@code inspectable}, and presumes that it is no link. */
    public static Path resolveLinks(Path path, Predicate<Path> inspectable) throws IOException {
        Deque<Path> names = new ArrayDeque<>();
        path.toAbsolutePath().forEach(names::add);
        Path root = Path.of("/");
        Path resolved = root;
        int linkCount = 0;
        while (!names.isEmpty()) {
            Path name = names.remove();
            Path candidate = resolved.resolve(name);
            if (name.toString().equals("..")) {
                resolved = requireNonNullElse(resolved.getParent(), root);
            } else if (linkCount < MAX_LINK_COUNT && inspectable.test(candidate) && Files.isSymbolicLink(candidate)) {
                linkCount++;
                Path target = Files.readSymbolicLink(candidate);
                for (int index = target.getNameCount() - 1; index >= 0; index--) {
                    names.addFirst(target.getName(index));
                }
                resolved = target.isAbsolute() ? root : resolved;
            } else {
                resolved = candidate.normalize();
            }
        }
        return resolved;
    }
}
