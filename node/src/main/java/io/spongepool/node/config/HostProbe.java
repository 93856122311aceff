package io.spongepool.node.config;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Finds the values that differ between machines, so that one configuration file serves a fleet. */
public final class HostProbe {
    private static final int COMMAND_TIMEOUT_SECONDS = 10;
    private static final long MAX_USER_ID = 0xFFFF_FFFEL;
    private static final long BYTES_PER_MEGABIT = 125_000;
    private static final long MIN_VIRTUAL_DEVICE_MEGABITS = 1000;

    private HostProbe() {}

    static String readHostName() throws IOException {
        return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).get(0);
    }

    /** Returns nothing while the process lacks descriptors. */
    public static Optional<String> findHostName() {
        try {
            return Optional.of(readHostName());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Returns the local address of the route to {@code target}. Connecting a datagram socket sends nothing. */
    static Optional<InetAddress> findSourceAddress(InetSocketAddress target) {
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(target);
            return Optional.of(socket.getLocalAddress());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Returns whether {@code text} is an IP address on which this machine can listen. */
    public static boolean isLocalAddress(String text) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(text);
        try {
            return address != null
                    && (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null);
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns the speed of the interface that has {@code address}, in bytes per second. */
    static Optional<Long> readLinkRate(InetAddress address) {
        try {
            NetworkInterface device = NetworkInterface.getByInetAddress(address);
            return device == null ? Optional.empty() : readLinkRate(Path.of("/sys/class/net", device.getName()));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Ignores a low speed of a virtual device: TUN and TAP devices, and bridges over them, always report 10 Mbit/s. */
    static Optional<Long> readLinkRate(Path sysfsDirectory) {
        try {
            long megabits = Long.parseLong(
                    Files.readAllLines(sysfsDirectory.resolve("speed")).get(0));
            long minMegabits = Files.exists(sysfsDirectory.resolve("device")) ? 1 : MIN_VIRTUAL_DEVICE_MEGABITS;
            return megabits >= minMegabits ? Optional.of(megabits * BYTES_PER_MEGABIT) : Optional.empty();
        } catch (IOException e) {
            // Loopback and many virtual devices answer EINVAL.
            return Optional.empty();
        }
    }

    /** Calls {@code script} as Hadoop's ScriptBasedMapping does: an IP address in, a rack path out. */
    static String runTopologyScript(Path script, InetAddress address) throws ConfigException {
        try {
            return Parsers.parseName(runCommand(Settings.RACK_SCRIPT, script.toString(), address.getHostAddress()));
        } catch (IllegalArgumentException e) {
            throw new ConfigException(
                    Settings.RACK_SCRIPT + ": " + script + " did not print one rack: " + e.getMessage(), e);
        }
    }

    /** Asks {@code id}, which also knows the users of a directory service. */
    static int resolveUserId(Setting<?> setting, String user) throws ConfigException {
        boolean numeric = user.matches("\\d{1,10}") && Long.parseLong(user) <= MAX_USER_ID;
        return Integer.parseUnsignedInt(numeric ? user : runCommand(setting, "id", "-u", "--", user));
    }

    private static String runCommand(Setting<?> setting, String... command) throws ConfigException {
        String errorPrefix = setting + ": '" + String.join(" ", command) + "' ";
        try {
            Process process = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            try (InputStream output = process.getInputStream()) {
                process.getOutputStream().close();
                if (!process.waitFor(COMMAND_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                    throw new IOException("no result within " + COMMAND_TIMEOUT_SECONDS + " s");
                }
                if (process.exitValue() != 0) {
                    throw new IOException("exit code " + process.exitValue());
                }
                return new String(output.readNBytes(output.available()), StandardCharsets.UTF_8).strip();
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new ConfigException(errorPrefix + "failed: " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConfigException(errorPrefix + "was interrupted", e);
        }
    }
}
