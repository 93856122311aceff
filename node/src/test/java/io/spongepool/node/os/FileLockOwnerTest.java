package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileLockOwnerTest {
    private static final long OFFSET = 1234;

    @ParameterizedTest
    @CsvSource({
        "rw-r--r--, 1234, 1, false, true",
        "rw-rw-r--, 1234, 1, false, false",
        "rw-r--rw-, 1234, 1, false, false",
        "rw-r--r--, 1234, 1, true, false",
        "rw-r--r--, 0, 2000, false, false",
        "rw-r--r--, 0, 1, false, false"
    })
    void acceptsOnlyExactWriteLockOnPrivateFile(
            String permissions,
            long offset,
            long length,
            boolean shared,
            boolean expectedProof,
            @TempDir Path directory)
            throws Exception {
        Path file = Files.createFile(directory.resolve("claim"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(permissions));
        Process process = startLockingProcess(file, offset, length, shared);
        try {
            assertThat(process.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("locked");
            FileLockOwner owner =
                    new FileLockOwner((Integer) Files.getAttribute(file, "unix:uid"), (int) process.pid());
            assertThat(FileLockOwner.find(file, OFFSET)).isEqualTo(expectedProof ? owner : null);
            Path link = Files.createSymbolicLink(directory.resolve("link"), file);
            assertThatThrownBy(() -> FileLockOwner.find(link, OFFSET)).isInstanceOf(ErrnoException.class);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** A process with an inherited descriptor has the same lock on a file of another user. */
    @ParameterizedTest
    @ValueSource(strings = {"rw-r--r--", "r--r--r--"})
    void rejectsLockOnFileOfOtherUser(String permissions, @TempDir Path directory) throws Exception {
        assumeTrue(ProcessUsers.OWN_USER_ID == 0, "Changing the owner requires root");
        Path file = Files.createFile(directory.resolve("claim"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(permissions));
        Files.setAttribute(file, "unix:uid", 61_001);
        Process process = startLockingProcess(file, OFFSET, 1, false);
        try {
            assertThat(process.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("locked");
            assertThatThrownBy(() -> FileLockOwner.find(file, OFFSET)).isInstanceOf(AccessDeniedException.class);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** The kernel does not report a process's own locks to it. */
    private static Process startLockingProcess(Path file, long offset, long length, boolean shared) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        LockingProcess.class.getName(),
                        file.toString(),
                        Long.toString(offset),
                        Long.toString(length),
                        Boolean.toString(shared))
                .start();
    }

    static final class LockingProcess {
        public static void main(String[] arguments) throws IOException {
            try (RandomAccessFile file = new RandomAccessFile(arguments[0], "rw")) {
                file.getChannel()
                        .lock(
                                Long.parseLong(arguments[1]),
                                Long.parseLong(arguments[2]),
                                Boolean.parseBoolean(arguments[3]));
                System.out.println("locked");
                System.in.read();
            }
        }
    }
}
