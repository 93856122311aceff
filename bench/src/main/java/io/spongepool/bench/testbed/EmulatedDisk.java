package io.spongepool.bench.testbed;

import io.spongepool.bench.scenario.DiskSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** ext4 on a loop device, whose requests {@code seek_disk.c} serves with the timing of a hard disk. Thread-safe. */
public final class EmulatedDisk {
    /** As on a SATA disk. */
    private static final int QUEUE_DEPTH = 32;

    /** The kernel's default for rotational disks: slower reads reduce the queue depth of background writeback. */
    private static final int WRITEBACK_THROTTLE_MICROS = 75_000;

    private final Path directory;
    private final DiskSpec spec;
    private final Cleanup cleanup;
    private final Process server;
    private final Path deviceDirectory;
    private long bytesPerSecond = Long.MAX_VALUE;
    private long seekNanos;

    /** Mounts an empty file system at {@code directory}. */
    EmulatedDisk(Path directory, DiskSpec spec, DiskPrograms programs, Cleanup cleanup) throws IOException {
        this.directory = directory;
        this.spec = spec;
        this.cleanup = cleanup;
        Path image = Path.of(directory + ".img");
        Path servedFile = Files.createFile(Path.of(directory + ".device"));
        TestbedCommands.runCommand("truncate --size", spec.sizeBytes() / 4096 * 4096, image);
        TestbedCommands.runCommand("mkfs.ext4 -q -b 4096 -m 0 -O ^has_journal -E lazy_itable_init=1", image);
        server = startProgram(programs.seekDisk(), image, servedFile);
        readCounters();
        Files.delete(image);
        String device = attachLoopDevice(servedFile);
        cleanup.defer(() -> TestbedCommands.runCommand("losetup --detach", device));
        deviceDirectory = Path.of("/sys/block").resolve(Path.of(device).getFileName());
        overrideAttribute("queue/nr_requests", QUEUE_DEPTH);
        overrideAttribute("queue/max_sectors_kb", spec.getRequestBytes() >> 10);
        overrideAttribute("queue/read_ahead_kb", spec.readAheadBytes() >> 10);
        if (Files.exists(deviceDirectory.resolve("queue/wbt_lat_usec"))) {
            overrideAttribute("queue/wbt_lat_usec", WRITEBACK_THROTTLE_MICROS);
        }
        TestbedCommands.runCommand("mount -o noatime,noinit_itable", device, directory);
        cleanup.defer(() -> TestbedCommands.runCommand("umount --lazy", directory));
        setTiming(spec.bytesPerSecond(), spec.seekNanos());
    }

    public Path getDirectory() {
        return directory;
    }

    public DiskSpec getSpec() {
        return spec;
    }

    public synchronized DiskCounters readCounters() throws IOException {
        server.outputWriter(StandardCharsets.UTF_8)
                .append(bytesPerSecond + " " + seekNanos + "\n")
                .flush();
        String line = server.inputReader(StandardCharsets.UTF_8).readLine();
        if (line == null) {
            throw new IOException("The process that serves " + directory + " has exited");
        }
        return DiskCounters.parse(line);
    }

    /** Multiplies the service time of later requests by {@code factor}; 1 is the specified timing, and 0 no delay. */
    public void scaleServiceTime(int factor) throws IOException {
        setTiming(factor == 0 ? Long.MAX_VALUE : spec.bytesPerSecond() / factor, spec.seekNanos() * factor);
    }

    /** Writes all dirty pages and returns the free blocks' space to the image's file system, in no disk time. */
    public void flushAndTrim() throws IOException {
        scaleServiceTime(0);
        TestbedCommands.runCommand("sync --file-system", directory);
        TestbedCommands.runCommand("fstrim", directory);
        scaleServiceTime(1);
    }

    /** Returns the process that writes back files that have been dirty for {@code delay}. */
    Process startWriteback(DiskPrograms programs, Duration delay) throws IOException {
        return startProgram(programs.expireDirtyFiles(), directory, delay.toMillis());
    }

    Path getAttributeFile(String name) {
        return deviceDirectory.resolve(name);
    }

    /** Sets a sysfs attribute until the cleanup, since a loop device keeps it for its next user. */
    void overrideAttribute(String name, long value) throws IOException {
        Path file = getAttributeFile(name);
        List<String> original = Files.readAllLines(file);
        Files.writeString(file, String.valueOf(value));
        cleanup.defer(() -> Files.writeString(file, original.get(0)));
    }

    private synchronized void setTiming(long newBytesPerSecond, long newSeekNanos) throws IOException {
        bytesPerSecond = Math.max(1, newBytesPerSecond);
        seekNanos = newSeekNanos;
        readCounters();
    }

    /** The program has its own session, so that Ctrl-C does not end it before the cleanup closes its input. */
    private Process startProgram(Path program, Path path, Object argument) throws IOException {
        Process process = new ProcessBuilder(
                        "setsid", "--wait", program.toString(), path.toString(), argument.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        cleanup.defer(() -> {
            process.getOutputStream().close();
            process.waitFor();
        });
        return process;
    }

    /** Synchronized, since concurrent calls compete for the same free device. */
    private static synchronized String attachLoopDevice(Path file) throws IOException {
        return TestbedCommands.runCommand("losetup --find --show --direct-io=on", file);
    }
}
