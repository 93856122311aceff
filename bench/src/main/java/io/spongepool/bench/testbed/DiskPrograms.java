package io.spongepool.bench.testbed;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The C programs behind an {@link EmulatedDisk}, which the testbed compiles from its resources. */
record DiskPrograms(Path seekDisk, Path expireDirtyFiles) {
    static final String REQUIREMENTS = "root, loop devices, FUSE, e2fsprogs, gcc, pkg-config and libfuse3-dev";

    /** Returns nothing if this machine lacks one of the {@link #REQUIREMENTS}. */
    static Optional<DiskPrograms> tryCompile(Path directory) throws IOException {
        if (!Files.isWritable(Path.of("/dev/loop-control"))
                || !Files.isWritable(Path.of("/dev/fuse"))
                || !TestbedCommands.tryScript(
                        "command -v mkfs.ext4 && command -v cc && pkg-config fuse3 && unshare --mount true")) {
            return Optional.empty();
        }
        return Optional.of(new DiskPrograms(
                compileProgram(directory, "seek_disk"), compileProgram(directory, "expire_dirty_files")));
    }

    private static Path compileProgram(Path directory, String name) throws IOException {
        Path program = directory.resolve(name);
        try (InputStream source = requireNonNull(DiskPrograms.class.getResourceAsStream("/native/" + name + ".c"))) {
            Files.copy(source, Path.of(program + ".c"));
        }
        TestbedCommands.runCommand("sh -c", "cc -O2 -o \"$0\" \"$0.c\" $(pkg-config --cflags --libs fuse3)", program);
        return program;
    }
}
