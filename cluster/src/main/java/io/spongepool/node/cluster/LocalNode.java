package io.spongepool.node.cluster;

import static java.util.Objects.requireNonNull;

import io.spongepool.client.AdminClient;
import io.spongepool.node.cluster.os.Polling;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One node of a {@link LocalCluster}. It also controls a process that was started by hand with the same file. */
public final class LocalNode {
    private static final Pattern MIRROR_FIELD =
            Pattern.compile("\"mirrorDirectory\":\"([^\"]*/spongepool-mirror-[0-9a-f]+)\"");
    static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    static final Duration STOP_TIMEOUT = Duration.ofSeconds(150);
    private static final String STATE_KEY = "STATE";

    private final Path directory;
    private final List<String> commandPrefix;
    private final String javaOptions;

    LocalNode(Path directory, List<String> commandPrefix, String javaOptions) {
        this.directory = directory;
        this.commandPrefix = commandPrefix;
        this.javaOptions = javaOptions;
    }

    public Path getDirectory() {
        return directory;
    }

    public Path getConfigFile() {
        return directory.resolve("node.properties");
    }

    public Path getSocket() {
        return directory.resolve("node.sock");
    }

    public Path getPidFile() {
        return directory.resolve("node.pid");
    }

    public Path getLogFile() {
        return directory.resolve("node.log");
    }

    public Path getDiskDirectory() {
        return directory.resolve("disk");
    }

    /** Returns the directory on tmpfs to which the link {@code memory} points. */
    public Path getMemoryDirectory() {
        return Path.of(getSetting("memory.directory"));
    }

    /** Returns the directory with the mirror of staging and of the log, as the node's latest start has recorded it. */
    public Optional<Path> findMirrorDirectory() throws IOException {
        return findMirrorDirectory(getSocket());
    }

    /** The same for the node with {@code socket}. */
    public static Optional<Path> findMirrorDirectory(Path socket) throws IOException {
        Path record = Path.of(socket + ".paths");
        Matcher matcher = MIRROR_FIELD.matcher(Files.isRegularFile(record) ? Files.readString(record) : "");
        return matcher.find() ? Optional.of(Path.of(matcher.group(1))) : Optional.empty();
    }

    public String getHost() {
        return getSetting("node.host");
    }

    public int getPort() {
        return Integer.parseInt(getSetting("node.port"));
    }

    public URI getHttpUri() {
        return URI.create("http://" + getSetting("http.bind") + ":" + getSetting("http.port") + "/");
    }

    /** Returns a value from the configuration file, or an empty string. */
    public String getSetting(String key) {
        try (Reader reader = Files.newBufferedReader(getConfigFile())) {
            return parseProperties(reader).getProperty(key, "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    /** Returns the process id of the JVM, which must be running. */
    public long getProcessId() {
        return getProcess().handle().pid();
    }

    /** Starts the process and waits until it answers on its socket. */
    public void start() throws IOException {
        long logOffset = getLogFile().toFile().length();
        List<String> command = new ArrayList<>(commandPrefix);
        command.addAll(List.of(
                Launcher.getScript().toString(),
                "node",
                "--config",
                getConfigFile().toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .redirectErrorStream(true);
        Launcher.configureEnvironment(builder);
        builder.environment().merge("SPONGEPOOL_JAVA_OPTS", javaOptions, (inherited, own) -> inherited + " " + own);
        Process process = builder.start();
        try {
            Polling.waitUntil(directory + " is ready", START_TIMEOUT, () -> {
                if (!process.isAlive()) {
                    throw new IOException(directory.getFileName() + " exited with code " + process.exitValue() + ": "
                            + readLog(logOffset));
                }
                // The node writes its pid file last.
                return findProcess()
                        .filter(found -> found.handle().pid() == process.pid()
                                || process.descendants().anyMatch(found.handle()::equals))
                        .isPresent();
            });
        } catch (IOException e) {
            process.destroyForcibly().onExit().join();
            throw e;
        }
    }

    /** Sends SIGKILL and waits for the exit. Does nothing if the node is not running. */
    public void kill() throws IOException {
        terminateProcess("KILL");
    }

    /** Sends SIGTERM and waits until the node has evicted its lent memory and exited. */
    public void stop() throws IOException {
        terminateProcess("CONT", "TERM");
    }

    /** Kills the node and deletes its chunk files, as if its machine had been replaced. */
    public void killAndEraseChunks() throws IOException {
        kill();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(getDiskDirectory(), "chunks-*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    /** Kills the node and deletes all that it stores, so that its tasks lose their staged bytes too. */
    public void killAndEraseData() throws IOException {
        kill();
        deleteMirrors();
        LocalCluster.deleteContents(getMemoryDirectory());
        LocalCluster.deleteContents(getDiskDirectory());
    }

    /** Deletes the mirror of a stopped node, and its disk mirrors in the default disk directory and beside the socket. */
    public void deleteMirrors() throws IOException {
        List<Path> mirrors = new ArrayList<>(findMirrorDirectory().stream().toList());
        for (Path parent : List.of(getDiskDirectory(), Path.of(getSocket() + ".overflow"))) {
            if (Files.isDirectory(parent)) {
                try (DirectoryStream<Path> diskMirrors = Files.newDirectoryStream(parent, "disk-mirror-*")) {
                    diskMirrors.forEach(mirrors::add);
                }
            }
        }
        for (Path mirror : mirrors) {
            LocalCluster.deleteDirectory(mirror);
        }
    }

    /** Kills the process and starts a new one. */
    public void restart() throws IOException {
        kill();
        start();
    }

    public void pause() throws IOException {
        getProcess().sendSignal("STOP");
    }

    public void resume() throws IOException {
        getProcess().sendSignal("CONT");
    }

    /** Starts a reclaim and returns without waiting for it. */
    public void reclaim(long keepBytes) throws IOException {
        lend(keepBytes);
    }

    /** Sets the limit on lent memory; {@code Long.MAX_VALUE} removes it. */
    public void lend(long bytes) throws IOException {
        try (AdminClient admin = AdminClient.open(getSocket())) {
            admin.setLendLimit(bytes);
        }
    }

    /** Starts a drain and returns without waiting for it. */
    public void drain() throws IOException {
        try (AdminClient admin = AdminClient.open(getSocket())) {
            admin.drain();
        }
    }

    /** Returns the output of {@code spongepool status --json}. */
    public String getStatusJson() throws IOException {
        return fetchStatus(getSocket(), "");
    }

    /** Returns ACTIVE, RECLAIMING, DRAINING or DRAINED. */
    public String getState() throws IOException {
        return fetchValues(getSocket()).getProperty(STATE_KEY);
    }

    /** Returns the node's metrics by their constant names, such as {@code LENT_BYTES}. */
    public Map<String, Long> getMetrics() throws IOException {
        return fetchMetrics(getSocket());
    }

    /** Like {@link #getMetrics}, for any node's {@code socket}. */
    public static Map<String, Long> fetchMetrics(Path socket) throws IOException {
        Properties values = fetchValues(socket);
        values.remove(STATE_KEY);
        Map<String, Long> metrics = new TreeMap<>();
        values.forEach((name, value) -> metrics.put((String) name, Long.valueOf((String) value)));
        return metrics;
    }

    public long getMetric(String name) throws IOException {
        return requireNonNull(getMetrics().get(name), "Unknown metric " + name);
    }

    @Override
    public String toString() {
        return String.valueOf(directory.getFileName());
    }

    Path getMemoryLink() {
        return directory.resolve("memory");
    }

    /** Returns a line of a configuration file. */
    public static String formatSetting(String key, String value) {
        return key + "=" + value.replace("\\", "\\\\");
    }

    /** Returns the text of a configuration file. */
    public static String formatSettings(Map<String, String> settings) {
        return settings.entrySet().stream()
                .map(entry -> formatSetting(entry.getKey(), entry.getValue()) + "\n")
                .collect(Collectors.joining());
    }

    private static Properties fetchValues(Path socket) throws IOException {
        return parseProperties(new StringReader(fetchStatus(socket, "metrics")));
    }

    private static String fetchStatus(Path socket, String view) throws IOException {
        try (AdminClient admin = AdminClient.open(socket)) {
            return admin.getStatus(view);
        }
    }

    private static Properties parseProperties(Reader reader) throws IOException {
        Properties properties = new Properties();
        properties.load(reader);
        return properties;
    }

    private void terminateProcess(String... signals) throws IOException {
        Optional<NodeProcess> process = findProcess();
        if (process.isPresent()) {
            for (String signal : signals) {
                process.get().sendSignal(signal);
            }
            process.get().waitForExit(STOP_TIMEOUT);
        }
    }

    private NodeProcess getProcess() {
        return findProcess().orElseThrow(() -> new IllegalStateException(directory + " is not running"));
    }

    private Optional<NodeProcess> findProcess() {
        try {
            Path configFile = getConfigFile().toRealPath();
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(getPidFile()).strip()))
                    .flatMap(NodeProcess::identify)
                    .filter(process -> process.configFile().equals(configFile));
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String readLog(long offset) throws IOException {
        try (InputStream input = Files.newInputStream(getLogFile())) {
            input.skipNBytes(offset);
            return new String(input.readNBytes(16 << 10), StandardCharsets.UTF_8).strip();
        }
    }
}
