package io.spongepool.node.config;

import static io.spongepool.node.config.Parsers.createDurationParser;
import static io.spongepool.node.config.Parsers.createIntegerParser;
import static io.spongepool.node.config.Parsers.createListParser;
import static io.spongepool.node.config.Parsers.createSizeParser;
import static io.spongepool.node.config.Setting.AUTO;
import static io.spongepool.node.config.Setting.NONE;

import io.spongepool.core.api.CoreSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The table of all settings, from which docs/configuration.md is generated. */
public final class Settings {
    /** The state machines own their defaults, so that the simulator runs with the same values. */
    static final CoreSettings CORE_DEFAULTS = List::of;

    private static final List<Setting<?>> ALL = new ArrayList<>();
    private static final Function<String, Long> SIZE = createSizeParser(0, 1L << 50);
    private static final Function<String, Long> BUFFER_SIZE = createSizeParser(1L << 20, 16L << 30);
    private static final Function<String, Long> RATE = Parsers::parseRate;
    private static final Function<String, Duration> DURATION = createDurationParser(Duration.ofMillis(100));
    private static final Function<String, Boolean> BOOLEAN = Parsers::parseBoolean;
    private static final Function<String, Path> PATH = Parsers::parsePath;
    private static final Function<String, String> HOST = Parsers::parseHost;
    private static final Function<String, String> NAME = Parsers::parseName;

    public static final Setting<List<String>> CLUSTER_SEEDS = defineSetting(
            "cluster.seeds",
            NONE,
            createListParser(Parsers::parseSeed, 16),
            "The nodes that act as trackers: up to 16 of `host` or `host:port`, separated by commas. List about three, in different racks. Without seeds the node works alone.");
    public static final Setting<Duration> CLUSTER_REPORT_INTERVAL = defineSetting(
            "cluster.report-interval",
            formatDuration(CORE_DEFAULTS.getReportInterval()),
            DURATION,
            "The interval between capacity reports to the trackers.");
    public static final Setting<String> NODE_HOST = defineSetting(
            "node.host",
            AUTO,
            HOST,
            "The name or address at which other nodes reach this one. `auto` is the machine's host name at the first start since the boot. If another node has that name, this one advertises its IP address.");
    public static final Setting<Integer> NODE_PORT = defineSetting(
            "node.port",
            "7420",
            createIntegerParser(1, Parsers.MAX_PORT),
            "The TCP port for other nodes, and the port of seeds that are listed without one.");
    public static final Setting<Path> NODE_SOCKET =
            defineSetting("node.socket", "/run/spongepool/node.sock", PATH, "The Unix socket for tasks and commands.");
    public static final Setting<Path> NODE_PID_FILE =
            defineSetting("node.pid-file", NONE, PATH, "A file that holds the process id while the node runs.");
    public static final Setting<List<String>> ADMIN_USERS = defineSetting(
            "admin.users",
            NONE,
            createListParser(NAME, 16),
            "Unix users, by name or number, who may reclaim, drain, dismiss nodes, end sessions and assign tenants besides root and the node's user. The YARN service needs the NodeManager's user here.");
    public static final Setting<String> MACHINE_ID = defineSetting(
            "machine.id",
            AUTO,
            Parsers::parseMachineId,
            "The failure domain: no two chunks of a stripe go to nodes with the same id. `auto` is `node.host` if that is set, and otherwise the host name at the first start after a reboot. Nodes with `auto` that share a kernel count as one machine whatever their names, also in containers, unless that is the task's own kernel. Give virtual machines on one physical machine the same id, and likewise containers that have their own boot id, as under LXC.");
    public static final Setting<String> RACK_ID = defineSetting(
            "rack.id",
            AUTO,
            NAME,
            "This node's rack; holders in the same rack are preferred. `auto` is the output of `rack.script`, or `/default-rack` without one.");
    public static final Setting<Path> RACK_SCRIPT = defineSetting(
            "rack.script",
            NONE,
            PATH,
            "A Hadoop topology script (`net.topology.script.file.name`). It runs once at start-up, with the IP address of `node.host` as its argument.");
    public static final Setting<Path> MEMORY_DIRECTORY = defineSetting(
            "memory.directory",
            "/dev/shm/spongepool",
            PATH,
            "A directory on tmpfs for staging, the metadata log and reserved memory. It must survive a restart of the node.");
    public static final Setting<Path> MIRROR_DIRECTORY = defineSetting(
            "mirror.directory",
            AUTO,
            PATH,
            "A directory on a second tmpfs, in a subdirectory of which the node mirrors staging and the metadata log. `auto` is the directory of `node.socket`, or else `/dev/shm`. If neither is on another tmpfs, the mirror is beside `memory.directory`.");
    public static final Setting<Boolean> MIRROR_USE_DISKS = defineSetting(
            "mirror.use-disks",
            "true",
            BOOLEAN,
            "Also copy the metadata log, and the staged bytes of tasks that are not writing fast, to a disk. Without that, a node that ends while both its tmpfs directories are emptied loses its tasks' data.");
    public static final Setting<Long> MEMORY_SIZE = defineSetting(
            "memory.size",
            AUTO,
            SIZE,
            "The cap on the pool, which holds local and lent chunks. The pool also follows the available memory of the machine and the cgroup; with `auto` that is its only limit.");
    public static final Setting<Long> MEMORY_RESERVED = defineSetting(
            "memory.reserved",
            "0",
            createSizeParser(0, 2L << 40),
            "[Memory that you have set aside](memory.md#reserved-memory) for other nodes' chunks, in addition to the pool. It is on the tmpfs of `memory.directory`, needs no disk, and cannot be taken back by the kernel.");
    public static final Setting<Long> MEMORY_HEADROOM = defineSetting(
            "memory.headroom",
            AUTO,
            SIZE,
            "The memory that the pool leaves to the page cache of other jobs. `auto` is 1/32 of the machine's or the cgroup's memory, and at most 4 GiB.");
    public static final Setting<Long> STAGING_SIZE = defineSetting(
            "staging.size",
            AUTO,
            BUFFER_SIZE,
            "The tmpfs space for acknowledged bytes that wait for placement."
                    + describeAutomaticSize(CORE_DEFAULTS.getStagingBytes()));
    public static final Setting<Long> READ_BUFFER_SIZE = defineSetting(
            "read-buffer.size",
            AUTO,
            BUFFER_SIZE,
            "The memory for fetched and prefetched bytes." + describeAutomaticSize(CORE_DEFAULTS.getReadBufferBytes()));
    public static final Setting<Long> INBOUND_BUFFER_SIZE = defineSetting(
            "inbound-buffer.size",
            AUTO,
            BUFFER_SIZE,
            "The memory for other nodes' chunks that are received and not yet stored."
                    + describeAutomaticSize(CORE_DEFAULTS.getInboundBufferBytes()));
    public static final Setting<Long> CLIENT_BUFFER_SIZE = defineSetting(
            "client-buffer.size",
            AUTO,
            BUFFER_SIZE,
            "The memory for all local tasks' transfers: shared memory, appends that wait for staging, and unsent replies. `auto` is a sixteenth of the machine's or the cgroup's memory, and at most 1 GiB.");
    public static final Setting<Long> SHORT_CIRCUIT_SIZE = defineSetting(
            "short-circuit.size",
            AUTO,
            SIZE,
            "The cap on the bytes that one session [writes to its own files](client.md#the-short-circuit) in `disk.directories`. With `auto`, only the node's grant limits them. With 0, all bytes pass through the node.");
    public static final Setting<List<Path>> DISK_DIRECTORIES = defineSetting(
            "disk.directories",
            "/var/lib/spongepool",
            createListParser(PATH, 64),
            "Up to 64 directories, one for each disk, separated by commas. They hold all chunks outside reserved memory; those in the pool are the page cache of their files. Leave the value empty on a node without disks, which then spills only to other nodes, and holds their chunks only in `memory.reserved`.");
    public static final Setting<Long> DISK_SIZE = defineSetting(
            "disk.size",
            AUTO,
            SIZE,
            "The cap on all disk directories together. With `auto`, only their free space limits them.");
    public static final Setting<Long> DISK_RESERVE = defineSetting(
            "disk.reserve", "1 GiB", SIZE, "The space left free on each file system for its other users.");
    public static final Setting<Integer> DISK_MAX_LEND_PERCENT = defineSetting(
            "disk.max-lend-percent",
            "85",
            createIntegerParser(0, 100),
            "A file system takes no chunks of other nodes once `df` shows it as this many percent full. YARN removes a worker at 90.");
    public static final Setting<Long> DISK_WRITE_RATE = defineSetting(
            "disk.write-rate",
            AUTO,
            RATE,
            "The write rate that all disks together sustain beside other jobs. `auto` measures it.");
    public static final Setting<Duration> DISK_BACKING_TIME = defineSetting(
            "disk.backing-time",
            formatDuration(CORE_DEFAULTS.getBackingTime()),
            DURATION,
            "The pool keeps at most as many unwritten bytes as the disks write in this time, so it bounds a reclaim. Chunks are written to disk after three fifths of it, at most 28 s.");
    public static final Setting<Long> CHUNK_SIZE = defineSetting(
            "chunk.size",
            Units.formatSize(CORE_DEFAULTS.getChunkBytes()),
            createSizeParser(CoreSettings.MIN_CHUNK_BYTES, CoreSettings.MAX_CHUNK_BYTES),
            "The largest chunk: a power of two from 4 KiB to 4 MiB.");
    public static final Setting<Integer> STRIPE_WIDTH = defineSetting(
            "stripe.width",
            String.valueOf(CORE_DEFAULTS.getStripeWidth()),
            createIntegerParser(1, CoreSettings.MAX_STRIPE_WIDTH),
            "The most data chunks that share a parity chunk, from 1 (a mirror) to 16.");
    public static final Setting<Integer> PLACEMENT_WORKING_SET = defineSetting(
            "placement.working-set",
            String.valueOf(CORE_DEFAULTS.getWorkingSetSize()),
            createIntegerParser(2, 256),
            "The number of holders among which this node places new chunks, from 2 to 256.");
    public static final Setting<Boolean> PLACEMENT_STRICT_TIER_ORDER = defineSetting(
            "placement.strict-tier-order",
            String.valueOf(CORE_DEFAULTS.isTierOrderStrict()),
            BOOLEAN,
            "Use a tier only when all nearer tiers are full. This keeps spills off the disks for longer, but forgoes their bandwidth when the link is saturated. Turn it on where disk writes must be minimal.");
    public static final Setting<Duration> LEASE_DURATION = defineSetting(
            "lease.duration",
            formatDuration(CORE_DEFAULTS.getLeaseDuration()),
            createDurationParser(Duration.ofSeconds(1)),
            "How long holders keep this node's chunks while it is down or cut off. A higher value tolerates longer outages and delays the cleanup after a dead machine.");
    public static final Setting<Duration> REPAIR_DELAY = defineSetting(
            "repair.delay",
            formatDuration(CORE_DEFAULTS.getRepairDelay()),
            DURATION,
            "How long a holder is unreachable before its chunks are rebuilt elsewhere.");
    public static final Setting<Duration> SESSION_DETACHED_TIMEOUT = defineSetting(
            "session.detached-timeout",
            formatDuration(CORE_DEFAULTS.getDetachedSessionTimeout()),
            DURATION,
            "How long a session outlives its connection if the node cannot see the task's process.");
    public static final Setting<Long> QUOTA_SESSION_MEMORY = defineSetting(
            "quota.session-memory",
            NONE,
            SIZE,
            "The local and remote memory that one session may occupy. The rest goes to disk.");
    public static final Setting<Long> QUOTA_USER_MEMORY = defineSetting(
            "quota.user-memory", NONE, SIZE, "The same limit for all sessions of one Unix user on this node.");
    public static final Setting<Long> QUOTA_SESSION_TOTAL = defineSetting(
            "quota.session-total",
            NONE,
            SIZE,
            "The bytes that one session may store in all tiers together, without parity. Further writes are refused, as in a full cluster.");
    public static final Setting<Long> QUOTA_USER_TOTAL = defineSetting(
            "quota.user-total", NONE, SIZE, "The same limit for all sessions of one Unix user on this node.");
    public static final Setting<List<TenantRules.Rule<Integer>>> TENANTS_WEIGHTS = defineSetting(
            "tenants.weights",
            NONE,
            TenantRules.createParser(createIntegerParser(1, 1_000_000), true),
            "The weights of [tenants](tenants.md) while memory is short, as in `queue:root.etl=3, user:alice=2`. All others have 1.");

    public static final Setting<List<TenantRules.Rule<Long>>> TENANTS_MEMORY_LIMITS = defineSetting(
            "tenants.memory-limits",
            NONE,
            TenantRules.createParser(Settings::parseLimit, true),
            "The memory that each tenant may occupy in the whole cluster, as in `queue:root.adhoc=2 TiB, user:*=100 GiB`. The rest goes to disk.");

    public static final Setting<List<TenantRules.Rule<Long>>> TENANTS_TOTAL_LIMITS = defineSetting(
            "tenants.total-limits",
            NONE,
            TenantRules.createParser(Settings::parseLimit, true),
            "The same for all tiers together, without parity. Further writes are refused, as in a full cluster.");

    public static final Setting<List<TenantRules.Rule<String>>> TENANTS_CLAIMS = defineSetting(
            "tenants.claims",
            NONE,
            TenantRules.createParser(NAME, false),
            "The tenants to which a Unix user may assign its own processes, as in `team:search=alice, team:*=airflow`.");

    public static final Setting<Path> TENANTS_POD_LOG_DIRECTORY = defineSetting(
            "tenants.pod-log-directory",
            "/var/log/pods",
            PATH,
            "The kubelet's `podLogsDir`, whose entries give the namespace of each pod. The node must be able to list it.");

    public static final Setting<String> NETWORK_BIND = defineSetting(
            "network.bind",
            AUTO,
            HOST,
            "The local address of `node.port`. `auto` is `node.host` if that is set, and all addresses otherwise. A machine's name that resolves to a loopback address also means all addresses.");
    public static final Setting<Integer> NETWORK_THREADS = defineSetting(
            "network.threads",
            AUTO,
            createIntegerParser(1, 64),
            "The threads for traffic between nodes, from 1 to 64. `auto` scales with the link rate and the core count.");
    public static final Setting<Long> NETWORK_LINK_RATE = defineSetting(
            "network.link-rate",
            AUTO,
            RATE,
            "The link's rate, which sizes windows and repair traffic. `auto` is the speed that sysfs reports for the interface of `node.host`, or 10 Gbit/s if it reports none or a virtual device reports under 1 Gbit/s.");
    public static final Setting<Long> NETWORK_SEND_RATE = defineSetting(
            "network.send-rate",
            NONE,
            RATE,
            "The cap on traffic to other nodes, to leave the link to shuffle and HDFS.");
    public static final Setting<Long> NETWORK_RECEIVE_RATE =
            defineSetting("network.receive-rate", NONE, RATE, "The cap on traffic from other nodes.");
    public static final Setting<Boolean> NETWORK_COMPRESSION = defineSetting(
            "network.compression", "true", BOOLEAN, "Store and send chunks compressed where that saves time.");
    public static final Setting<Boolean> TLS_ENABLED = defineSetting(
            "tls.enabled",
            "true",
            BOOLEAN,
            "Use mutual TLS between nodes. Without it, anyone who reaches `node.port` can delete spilled data, see task names and end sessions. Chunks stay encrypted. All nodes must agree.");
    public static final Setting<Path> TLS_DIRECTORY = defineSetting(
            "tls.directory",
            AUTO,
            PATH,
            "The credentials that `spongepool init` generated. `auto` is the directory `tls` beside the configuration file.");
    public static final Setting<String> HTTP_BIND = defineSetting(
            "http.bind",
            "127.0.0.1",
            HOST,
            "The local address of the read-only HTTP server. It has no authentication and shows task names.");
    public static final Setting<Integer> HTTP_PORT = defineSetting(
            "http.port",
            "7421",
            createIntegerParser(0, Parsers.MAX_PORT),
            "The port of the web page, the metrics and the health check. 0 turns the server off.");

    private Settings() {}

    public static List<Setting<?>> listAll() {
        return List.copyOf(ALL);
    }

    private static <T> Setting<T> defineSetting(
            String key, String defaultText, Function<String, T> parser, String description) {
        Setting<T> setting = new Setting<>(key, defaultText, parser, description);
        ALL.add(setting);
        return setting;
    }

    private static long parseLimit(String text) {
        return text.equalsIgnoreCase(NONE) ? Long.MAX_VALUE : SIZE.apply(text);
    }

    private static String formatDuration(Duration duration) {
        return duration.toSeconds() + " s";
    }

    private static String describeAutomaticSize(long bytes) {
        return " `auto` is " + Units.formatSize(bytes) + ", and down to a quarter of that if `memory.size` is under "
                + Units.formatSize(NodeConfig.SMALL_POOL_BYTES) + ".";
    }
}
