package io.spongepool.node.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        // The kernel does not report a process's own locks to it.
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        LockingProcess.class.getName(),
                        file.toString(),
                        Long.toString(offset),
                        Long.toString(length),
                        Boolean.toString(shared))
                .start();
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
