package io.spongepool.node.config;

import static io.spongepool.node.config.Settings.CORE_DEFAULTS;

import io.spongepool.core.api.CoreSettings;
import io.spongepool.core.api.TenantPolicy;
import io.spongepool.core.message.NodeInfo;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A node's validated configuration, with the automatic values resolved. Immutable. */
public final class NodeConfig implements CoreSettings {
    /** The heap that a node takes without any file or chunk. */
    private static final long BASE_HEAP_BYTES = 24 << 20;

    public static final String DEFAULT_FILE = "/etc/spongepool/node.properties";

    /** Below this pool size, the automatic staging and buffer sizes shrink in proportion. */
    static final long SMALL_POOL_BYTES = 256L << 20;

    private static final double MIN_BUFFER_SCALE = 0.25;

    /** The JDK's limit for a Unix socket address. */
    private static final int MAX_SOCKET_PATH_BYTES = 106;

    private final Path file;
    private final Map<String, String> values;
    private final HostLookups lookups;
    private final HostIdentity host;
    private final TenantRules tenantRules;

    // Parsed once, because the state machines read them for every chunk.
    private final boolean compressionEnabled;
    private final long shortCircuitBytes;
    private final long maxPoolBytes;
    private final int directoryCount;
    private final int chunkBytes;
    private final int stripeWidth;
    private final int workingSetSize;
    private final long stagingBytes;
    private final long readBufferBytes;
    private final long inboundBufferBytes;
    private final long linkBytesPerSecond;
    private final long sessionMemoryQuotaBytes;
    private final long userMemoryQuotaBytes;
    private final long sessionTotalQuotaBytes;
    private final long userTotalQuotaBytes;
    private final boolean tierOrderStrict;
    private final Duration backingTime;
    private final Duration leaseDuration;
    private final Duration repairDelay;
    private final Duration reportInterval;
    private final Duration detachedSessionTimeout;

    private NodeConfig(Path file, Map<String, String> values, boolean probeHost, boolean previousLookupsUsed)
            throws IOException {
        this.file = file.toAbsolutePath();
        this.values = values;
        chunkBytes = get(Settings.CHUNK_SIZE).intValue();
        stripeWidth = get(Settings.STRIPE_WIDTH);
        workingSetSize = get(Settings.PLACEMENT_WORKING_SET);
        long minBufferBytes = 2L * (chunkBytes + getMaxRequestBytes());
        stagingBytes = resolveBufferSize(Settings.STAGING_SIZE, CORE_DEFAULTS.getStagingBytes(), minBufferBytes);
        readBufferBytes =
                resolveBufferSize(Settings.READ_BUFFER_SIZE, CORE_DEFAULTS.getReadBufferBytes(), minBufferBytes);
        inboundBufferBytes =
                resolveBufferSize(Settings.INBOUND_BUFFER_SIZE, CORE_DEFAULTS.getInboundBufferBytes(), 2L * chunkBytes);
        sessionMemoryQuotaBytes = getLimit(Settings.QUOTA_SESSION_MEMORY);
        userMemoryQuotaBytes = getLimit(Settings.QUOTA_USER_MEMORY);
        sessionTotalQuotaBytes = getLimit(Settings.QUOTA_SESSION_TOTAL);
        userTotalQuotaBytes = getLimit(Settings.QUOTA_USER_TOTAL);
        compressionEnabled = get(Settings.NETWORK_COMPRESSION);
        shortCircuitBytes = getLimit(Settings.SHORT_CIRCUIT_SIZE);
        maxPoolBytes = getLimit(Settings.MEMORY_SIZE);
        directoryCount = get(Settings.DISK_DIRECTORIES).size();
        tierOrderStrict = get(Settings.PLACEMENT_STRICT_TIER_ORDER);
        backingTime = get(Settings.DISK_BACKING_TIME);
        leaseDuration = get(Settings.LEASE_DURATION);
        repairDelay = get(Settings.REPAIR_DELAY);
        reportInterval = get(Settings.CLUSTER_REPORT_INTERVAL);
        detachedSessionTimeout = get(Settings.SESSION_DETACHED_TIMEOUT);
        checkConsistency();
        lookups = new HostLookups(get(Settings.MEMORY_DIRECTORY), previousLookupsUsed);
        host = probeHost ? HostIdentity.probeHost(this) : HostIdentity.UNKNOWN;
        tenantRules = probeHost ? TenantRules.resolveRules(this) : TenantRules.NONE;
        linkBytesPerSecond = Math.min(
                host.linkBytesPerSecond(),
                Math.min(getLimit(Settings.NETWORK_SEND_RATE), getLimit(Settings.NETWORK_RECEIVE_RATE)));
    }

    /** Reads {@code file}, resolves the host name and runs the topology script. */
    public static NodeConfig load(Path file) throws IOException {
        return new NodeConfig(file, ConfigFile.readValues(file), true, false);
    }

    /** Like {@link #load}, but a lookup that fails gives way to the result of the node's previous process. */
    public static NodeConfig loadForStart(Path file) throws IOException {
        return new NodeConfig(file, ConfigFile.readValues(file), true, true);
    }

    /** Runs the checks of {@link #load} that do not depend on the machine, on the future content of {@code file}. */
    public static void validateText(Path file, String text) throws IOException {
        var unused = new NodeConfig(file, ConfigFile.parseValues(file.toString(), text), false, false);
    }

    /** Returns the value of a setting, or nothing if it is {@code auto} or {@code none}. */
    public <T> Optional<T> find(Setting<T> setting) {
        String text = values.getOrDefault(setting.key(), setting.defaultText());
        return setting.isUnset(text)
                ? Optional.empty()
                : Optional.of(setting.parser().apply(text));
    }

    /** Returns the value of a setting that has a fixed default. */
    public <T> T get(Setting<T> setting) {
        return find(setting).orElseThrow();
    }

    /** Returns the value of an optional cap, or {@code Long.MAX_VALUE}. */
    public long getLimit(Setting<Long> setting) {
        return find(setting).orElse(Long.MAX_VALUE);
    }

    public HostLookups getLookups() {
        return lookups;
    }

    public NodeInfo getNodeInfo() {
        return host.nodeInfo();
    }

    /** Returns the identity that this node would have with {@code nodeHost} as its {@code node.host}. */
    public NodeInfo createNodeInfo(String nodeHost) {
        return HostIdentity.createNodeInfo(this, nodeHost, getNodeInfo().rack());
    }

    public Set<Integer> getAdminUserIds() {
        return host.adminUserIds();
    }

    public Path getTlsDirectory() {
        return find(Settings.TLS_DIRECTORY).orElse(file.resolveSibling("tls"));
    }

    public InetSocketAddress getPeerBindAddress() {
        return host.peerBindAddress();
    }

    public InetSocketAddress getHttpBindAddress() {
        return host.httpBindAddress();
    }

    @Override
    public List<String> getSeeds() {
        return find(Settings.CLUSTER_SEEDS).orElse(List.of()).stream()
                .map(seed -> seed.matches(".*:\\d+") ? seed : seed + ":" + get(Settings.NODE_PORT))
                .distinct()
                .toList();
    }

    @Override
    public int getChunkBytes() {
        return chunkBytes;
    }

    @Override
    public int getStripeWidth() {
        return stripeWidth;
    }

    @Override
    public int getWorkingSetSize() {
        return workingSetSize;
    }

    @Override
    public long getStagingBytes() {
        return stagingBytes;
    }

    @Override
    public long getReadBufferBytes() {
        return readBufferBytes;
    }

    @Override
    public long getInboundBufferBytes() {
        return inboundBufferBytes;
    }

    /** The old generation is two thirds of the heap, and a nearly full one makes collections frequent. */
    @Override
    public long getMetadataBytes() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        // The budget's estimates assume compressed pointers. Seven tenths fit in the serial collector's old generation.
        return System.getProperty("java.vm.compressedOopsMode") == null
                ? heapBytes / 5 * 2
                : Math.max(heapBytes / 5 * 2, (heapBytes - BASE_HEAP_BYTES) / 10 * 7);
    }

    @Override
    public long getLinkBytesPerSecond() {
        return linkBytesPerSecond;
    }

    @Override
    public boolean isCompressionEnabled() {
        return compressionEnabled;
    }

    @Override
    public long getSessionMemoryQuotaBytes() {
        return sessionMemoryQuotaBytes;
    }

    @Override
    public long getUserMemoryQuotaBytes() {
        return userMemoryQuotaBytes;
    }

    @Override
    public long getSessionTotalQuotaBytes() {
        return sessionTotalQuotaBytes;
    }

    @Override
    public long getUserTotalQuotaBytes() {
        return userTotalQuotaBytes;
    }

    public TenantRules getTenantRules() {
        return tenantRules;
    }

    @Override
    public TenantPolicy getTenantPolicy(String tenant) {
        return tenantRules.getPolicy(tenant);
    }

    @Override
    public boolean hasTenantLimits() {
        return tenantRules.hasLimits();
    }

    @Override
    public long getShortCircuitBytes() {
        return shortCircuitBytes;
    }

    @Override
    public long getMaxPoolBytes() {
        return maxPoolBytes;
    }

    @Override
    public int getDirectoryCount() {
        return directoryCount;
    }

    @Override
    public boolean isTierOrderStrict() {
        return tierOrderStrict;
    }

    @Override
    public Duration getBackingTime() {
        return backingTime;
    }

    @Override
    public Duration getLeaseDuration() {
        return leaseDuration;
    }

    @Override
    public Duration getRepairDelay() {
        return repairDelay;
    }

    @Override
    public Duration getReportInterval() {
        return reportInterval;
    }

    @Override
    public Duration getDetachedSessionTimeout() {
        return detachedSessionTimeout;
    }

    private long resolveBufferSize(Setting<Long> setting, long defaultBytes, long minBytes) throws ConfigException {
        double scale =
                Math.max(MIN_BUFFER_SCALE, Math.min(1, (double) getLimit(Settings.MEMORY_SIZE) / SMALL_POOL_BYTES));
        long bytes = find(setting).orElse(Math.max(minBytes, (long) (defaultBytes * scale)));
        checkSetting(
                bytes >= minBytes,
                setting,
                "must be at least " + Units.formatSize(minBytes) + " when " + Settings.CHUNK_SIZE + " is "
                        + Units.formatSize(chunkBytes));
        return bytes;
    }

    private void checkConsistency() throws ConfigException {
        checkSetting(Integer.bitCount(chunkBytes) == 1, Settings.CHUNK_SIZE, chunkBytes + " is not a power of two");
        checkSetting(
                !get(Settings.HTTP_PORT).equals(get(Settings.NODE_PORT)),
                Settings.HTTP_PORT,
                "must differ from " + Settings.NODE_PORT);
        checkSetting(
                find(Settings.RACK_ID).isEmpty() || find(Settings.RACK_SCRIPT).isEmpty(),
                Settings.RACK_ID,
                "cannot be combined with " + Settings.RACK_SCRIPT);
        Path socket = get(Settings.NODE_SOCKET);
        checkSetting(
                socket.toString().getBytes(StandardCharsets.UTF_8).length <= MAX_SOCKET_PATH_BYTES,
                Settings.NODE_SOCKET,
                socket + " is longer than the " + MAX_SOCKET_PATH_BYTES + " bytes that a Unix socket path may have");
        Path memoryDirectory = get(Settings.MEMORY_DIRECTORY);
        checkSetting(
                !get(Settings.DISK_DIRECTORIES).contains(memoryDirectory),
                Settings.DISK_DIRECTORIES,
                memoryDirectory + " is also " + Settings.MEMORY_DIRECTORY);
    }

    void checkSetting(boolean condition, Setting<?> setting, String message) throws ConfigException {
        if (!condition) {
            throw createSettingError(setting, message);
        }
    }

    ConfigException createSettingError(Setting<?> setting, String message) {
        return new ConfigException(file + ": " + setting + ": " + message);
    }
}
