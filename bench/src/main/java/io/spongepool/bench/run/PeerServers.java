package io.spongepool.bench.run;

import io.spongepool.bench.testbed.Cleanup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Starts the servers of the systems that Spongepool is compared with. */
final class PeerServers {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private PeerServers() {}

    static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    /** Starts {@code command} in {@code directory}, and waits until it prints {@code readyText}. */
    static Process startServer(List<String> command, Path directory, String readyText, Cleanup cleanup)
            throws IOException, InterruptedException {
        Path log = Files.createDirectories(directory).resolve("server.log");
        Process process = cleanup.startProcess(new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile()));
        long startNanos = System.nanoTime();
        while (true) {
            boolean failed = !process.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos();
            String output = Files.readString(log, StandardCharsets.ISO_8859_1);
            if (output.contains(readyText)) {
                return process;
            }
            if (failed) {
                throw new IOException(directory.getFileName() + " did not start: "
                        + output.substring(Math.max(0, output.length() - 4000)));
            }
            Thread.sleep(50);
        }
    }
}
