package io.spongepool.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.node.buffer.NodeAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes listen on one port, each on its own loopback address. */
class RoutingProtocolTest {
    private static final PeerMessage PROBE = new PeerMessage.Probe(7);

    /** The JDK rejects this host without asking a name server. */
    private static final String UNRESOLVABLE_HOST = "[unresolvable]";

    private final NodeAllocator allocator = new NodeAllocator();
    private final List<AutoCloseable> resources = new ArrayList<>();
    private int port;
    private String seedAlias;
    private TestPeer seed;

    @BeforeEach
    void startSeed() throws IOException {
        port = TestPeer.createSettings(0, 0, false).bindAddress().getPort();
        seedAlias = "localhost:" + port;
        seed = startPeer("127.0.0.1", "127.0.0.1");
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        allocator.close();
    }

    @Test
    void seedReachesItselfByAlias() throws Exception {
        connectToSeed(seed);
    }

    @Test
    void reachesNodeWhoseNameDoesNotResolve() throws Exception {
        TestPeer holder = connectToSeed(startPeer(UNRESOLVABLE_HOST, "127.0.0.2"));
        TestPeer owner = connectToSeed(startPeer("127.0.0.3", "127.0.0.3"));
        waitForDelivery(owner, holder);
    }

    @Test
    void reachesNodeWhoseNameResolvesToAnotherNode() throws Exception {
        TestPeer bystander = startPeer("bystander", "127.0.0.4");
        TestPeer holder = connectToSeed(startPeer("127.0.0.4", "127.0.0.2"));
        TestPeer owner = connectToSeed(startPeer("127.0.0.3", "127.0.0.3"));
        waitForDelivery(owner, holder);
        assertThat(bystander.deliveries).isEmpty();
        assertThat(bystander.disconnects).isEmpty();
    }

    @Test
    void tellsDuplicateToChangeItsAddressAndKeepsTheOriginal() throws Exception {
        TestPeer original = connectToSeed(startPeer("127.0.0.2", "127.0.0.2"));
        original.handler = (sender, message) -> {
            if (message instanceof PeerMessage.Probe probe) {
                original.network.send(
                        sender.address(), new PeerMessage.LoadReply(probe.requestId(), TestMessages.LOAD));
            }
        };
        assertConflict(startPeer("127.0.0.2", "127.0.0.3"));
        seed.sendTo(original, PROBE);
        assertThat(seed.takeDelivery().message()).isEqualTo(new PeerMessage.LoadReply(7, TestMessages.LOAD));
        assertThat(original.disconnects).isEmpty();
    }

    @Test
    void tellsDuplicateOfItselfToChangeItsAddress() throws Exception {
        assertConflict(startPeer("127.0.0.1", "127.0.0.3"));
    }

    @Test
    void duplicateOfTheOnlySeedFindsTheOriginal() throws Exception {
        String address = seed.node.address();
        PeerSettings settings =
                new PeerSettings(new InetSocketAddress("127.0.0.3", port), List.of(address), 1, 0, 0, false);
        CompletableFuture<String> conflict = new CompletableFuture<>();
        PeerNetwork duplicate = PeerNetwork.bind(seed.node, settings, null, allocator, seed.core);
        resources.add(0, duplicate);
        duplicate.setConflictHandler((conflictAddress, ipAddress) -> conflict.complete(conflictAddress));
        duplicate.start(seed);
        assertThat(conflict.get(30, TimeUnit.SECONDS)).isEqualTo(address);
    }

    @Test
    void givesAddressOfUnresponsiveConnectionToNewProcess() throws Exception {
        Socket stale = new Socket(seed.settings.bindAddress().getAddress(), port);
        resources.add(stale);
        byte[] stream = TestMessages.encodeStream(Frame.encodeMessage(PROBE));
        stream[Preamble.BYTES - 1] = 1;
        stale.getOutputStream().write(stream);
        seed.takeDelivery();

        TestPeer restarted = startPeer(TestMessages.NODE.address(), new InetSocketAddress("127.0.0.2", port));
        restarted.network.setConflictHandler((address, ipAddress) -> {
            throw new AssertionError("Unexpected conflict for " + address);
        });
        waitForDelivery(restarted, seed);
    }

    @Test
    void reportsThatPeersCannotConnect() throws Exception {
        TestPeer reachable = connectToSeed(startPeer("127.0.0.2", "127.0.0.2"));
        int closedPort = TestPeer.createSettings(0, 0, false).bindAddress().getPort();
        TestPeer unreachable =
                connectToSeed(startPeer("127.0.0.3:" + closedPort, new InetSocketAddress("127.0.0.3", port)));
        waitUntil(() -> unreachable.network.findReachabilityProblem().isPresent());
        assertThat(unreachable.network.findReachabilityProblem().orElseThrow().message())
                .contains(seed.node.address(), "cannot connect to this node");
        waitUntil(() -> reachable.getMetric(Metric.PEER_OPENED_CONNECTIONS_TOTAL) >= 2);
        assertThat(reachable.network.findReachabilityProblem()).isEmpty();
    }

    private void assertConflict(TestPeer duplicate) throws Exception {
        CompletableFuture<String> conflict = new CompletableFuture<>();
        duplicate.network.setConflictHandler(
                (address, ipAddress) -> conflict.complete(address + " " + ipAddress.getHostAddress()));
        duplicate.network.send(seedAlias, PROBE);
        assertThat(conflict.get(30, TimeUnit.SECONDS)).isEqualTo(duplicate.node.address() + " 127.0.0.3");
        assertThat(seed.deliveries).isEmpty();

        NodeInfo substitute = new NodeInfo("127.0.0.3:" + port, "127.0.0.3", "/rack");
        duplicate.network.changeIdentity(substitute);
        duplicate.network.send(seedAlias, PROBE);
        assertThat(seed.takeDelivery().sender()).isEqualTo(substitute);
    }

    private TestPeer connectToSeed(TestPeer peer) throws InterruptedException {
        peer.network.send(seedAlias, PROBE);
        assertThat(seed.takeDelivery()).isEqualTo(new TestPeer.Delivery(peer.node, PROBE));
        return peer;
    }

    /** Repeats the send, as the state machines do after a disconnect. */
    private static void waitForDelivery(TestPeer sender, TestPeer receiver) throws InterruptedException {
        waitUntil(() -> {
            sender.sendTo(receiver, PROBE);
            return !receiver.deliveries.isEmpty();
        });
        assertThat(receiver.takeDelivery()).isEqualTo(new TestPeer.Delivery(sender.node, PROBE));
    }

    private TestPeer startPeer(String host, String bindHost) throws IOException {
        return startPeer(host + ":" + port, new InetSocketAddress(bindHost, port));
    }

    private TestPeer startPeer(String address, InetSocketAddress bindAddress) throws IOException {
        TestPeer peer = new TestPeer(
                address, new PeerSettings(bindAddress, List.of(seedAlias), 1, 0, 0, false), null, allocator);
        resources.add(peer);
        return peer;
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().pollInSameThread().atMost(Duration.ofSeconds(60)).until(condition);
    }
}
