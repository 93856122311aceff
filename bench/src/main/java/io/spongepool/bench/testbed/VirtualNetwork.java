package io.spongepool.bench.testbed;

import io.spongepool.bench.scenario.NodeSpec;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** A network namespace for each node, joined by one bridge for each rack inside a namespace of their own. */
public final class VirtualNetwork {
    private final String switchNamespace = "spongepool-" + Long.toHexString(new SplittableRandom().nextLong() >>> 24);
    private final Cleanup cleanup;

    VirtualNetwork(Cleanup cleanup) {
        this.cleanup = cleanup;
    }

    /** Probes in a temporary namespace, because root in a container may lack the capabilities or the tools. */
    static boolean isSupported() {
        return TestbedCommands.tryScript(
                "unshare --net --mount sh -ec 'ip link add type veth; ip link add type bridge; tc qdisc add dev lo root tbf rate 1gbit latency 1ms burst 1m'");
    }

    /** Returns an address in the range that RFC 2544 reserves for benchmarks. */
    public static String getAddress(NodeSpec node) {
        return "198.18." + node.index() / 250 + "." + (1 + node.index() % 250);
    }

    public List<String> getCommandPrefix(NodeSpec node) {
        return List.of("nsenter", "--net=/run/netns/" + getNamespace(node));
    }

    public void setLinkRate(NodeSpec node, long bytesPerSecond) throws IOException {
        limitRate(getNamespace(node), "eth0", bytesPerSecond);
        limitRate(switchNamespace, "port" + node.index(), bytesPerSecond);
    }

    /** Attaches the node's port to its rack, or detaches it, which drops packets silently. */
    public void setConnected(NodeSpec node, boolean connected) throws IOException {
        runIp(
                switchNamespace,
                "link set port" + node.index() + (connected ? " up master rack" + node.rack() : " nomaster"));
    }

    /** Returns the bytes that all nodes have sent, headers and retransmissions included. */
    public long countSentBytes() throws IOException {
        return TestbedCommands.runCommand("nsenter --net=/run/netns/" + switchNamespace + " cat /proc/net/dev")
                .lines()
                .map(String::strip)
                .filter(line -> line.startsWith("port"))
                .mapToLong(line -> Long.parseLong(line.split("[:\\s]+", -1)[1]))
                .sum();
    }

    void create(List<NodeSpec> nodes, long uplinkRate) throws IOException, InterruptedException {
        createNamespace(switchNamespace);
        runIp(switchNamespace, "link add spine up mtu 9000 type bridge");
        for (int rack : nodes.stream().map(NodeSpec::rack).distinct().toList()) {
            runIp(switchNamespace, "link add rack" + rack + " up mtu 9000 type bridge");
            runIp(
                    switchNamespace,
                    "link add uplink" + rack + " mtu 9000 type veth peer name downlink" + rack + " mtu 9000");
            runIp(switchNamespace, "link set uplink" + rack + " up master rack" + rack);
            runIp(switchNamespace, "link set downlink" + rack + " up master spine");
            limitRate(switchNamespace, "uplink" + rack, uplinkRate);
            limitRate(switchNamespace, "downlink" + rack, uplinkRate);
        }
        Concurrency.runConcurrently(nodes, this::createHost);
    }

    private void createHost(NodeSpec node) throws IOException {
        String namespace = getNamespace(node);
        createNamespace(namespace);
        runIp(
                switchNamespace,
                "link add port" + node.index() + " mtu 9000 type veth peer name eth0 mtu 9000 netns " + namespace);
        runIp(namespace, "address add " + getAddress(node) + "/16 dev eth0");
        runIp(namespace, "link set eth0 up");
        runIp(namespace, "link set lo up");
        setConnected(node, true);
        setLinkRate(node, node.linkRate());
    }

    private void createNamespace(String namespace) throws IOException {
        cleanup.runSetUp(() -> {
            TestbedCommands.runCommand("ip netns add", namespace);
            cleanup.defer(() -> TestbedCommands.runCommand("ip netns delete", namespace));
            return namespace;
        });
    }

    private String getNamespace(NodeSpec node) {
        return switchNamespace + "-" + node.index();
    }

    private static void runIp(String namespace, String command) throws IOException {
        TestbedCommands.runCommand("ip -n " + namespace + " " + command);
    }

    private static void limitRate(String namespace, String device, long bytesPerSecond) throws IOException {
        if (bytesPerSecond > 0) {
            TestbedCommands.runCommand(
                    "tc -n " + namespace + " qdisc replace dev " + device + " root tbf rate " + 8 * bytesPerSecond
                            + "bit latency 30ms burst",
                    Math.max(128 << 10, bytesPerSecond / 500));
        }
    }
}
