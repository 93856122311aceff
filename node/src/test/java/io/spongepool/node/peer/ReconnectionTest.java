package io.spongepool.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.peer.addressing.HostResolver;
import io.spongepool.node.peer.codec.Frame;
import io.spongepool.node.peer.codec.Preamble;
import io.spongepool.node.peer.codec.RoutingMessage;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node regains contact with a peer whatever the resolver and its old connections do. */
class ReconnectionTest {
    private static final PeerMessage PROBE = new PeerMessage.Probe(7);
    private static final String FIREWALLED_ADDRESS = "[firewalled]:7420";
    private static final HostResolver.NameService LOOPBACK = host -> InetAddress.getAllByName("127.0.0.1");

    private final NodeAllocator allocator = new NodeAllocator();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final BlockingQueue<Runnable> pendingLookups = new LinkedBlockingQueue<>();
    private PeerSettings holderSettings;
    private String holderAddress;

    @BeforeEach
    void chooseHolderPort() throws IOException {
        holderSettings = TestPeer.createSettings(0, 0);
        holderAddress = "holder:" + holderSettings.bindAddress().getPort();
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        allocator.close();
    }

    @Test
    void retriesKnownIpAddressWhileLookupIsPending() throws Exception {
        TestPeer owner = startOwner(new HostResolver(LOOPBACK, pendingLookups::add));
        owner.network.getAddressBook().restoreEntries(Map.of(holderAddress, "127.0.0.1"));
        owner.network.send(holderAddress, PROBE);
        assertThat(owner.takeDisconnect()).isEqualTo(holderAddress);

        waitForDelivery(owner, startPeer(holderAddress, holderSettings, new HostResolver()));
        assertThat(pendingLookups).hasSize(1);
    }

    @Test
    void usesLookupThatOutlastedItsDial() throws Exception {
        TestPeer holder = startPeer(holderAddress, holderSettings, new HostResolver());
        TestPeer owner = startOwner(new HostResolver(LOOPBACK, pendingLookups::add));
        owner.sendTo(holder, PROBE);
        assertThat(owner.takeDisconnect()).isEqualTo(holderAddress);

        pendingLookups.take().run();
        waitForDelivery(owner, holder);
    }

    @Test
    void dialsAgainAfterResolverThreadFailedToStart() throws Exception {
        AtomicBoolean threadLimitReached = new AtomicBoolean(true);
        TestPeer holder = startPeer(holderAddress, holderSettings, new HostResolver());
        TestPeer owner = startOwner(new HostResolver(LOOPBACK, task -> {
            if (threadLimitReached.get()) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            task.run();
        }));
        owner.sendTo(holder, PROBE);
        assertThat(owner.takeDisconnect()).isEqualTo(holderAddress);

        threadLimitReached.set(false);
        waitForDelivery(owner, holder);
    }

    @Test
    void replacesConnectionThatIsSilentBehindProxy() throws Exception {
        TestProxy proxy = new TestProxy();
        resources.push(proxy);
        TestPeer holder = startPeer(proxy.getAddress(), holderSettings, new HostResolver());
        proxy.startRelay(holderSettings.bindAddress());
        TestPeer owner = startOwner(new HostResolver());
        owner.sendTo(holder, PROBE);
        holder.takeDelivery();

        proxy.muteOpenConnections();
        long startNanos = System.nanoTime();
        waitForDelivery(owner, holder);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(40));
    }

    @Test
    void keepsConnectionWhosePeerAnswersOnlyKeepAliveRequests() throws Exception {
        TestPeer holder = startPeer(holderAddress, holderSettings, new HostResolver());
        TestPeer owner = startOwner(new HostResolver(LOOPBACK, Runnable::run));
        owner.sendTo(holder, PROBE);
        holder.takeDelivery();
        for (int count = 0; count < 3; count++) {
            long receivedBytes = owner.getMetric(Metric.PEER_RECEIVED_BYTES_TOTAL);
            waitUntil(() -> {
                owner.sendTo(holder, PROBE);
                return owner.getMetric(Metric.PEER_RECEIVED_BYTES_TOTAL) > receivedBytes;
            });
        }
        assertThat(owner.getMetric(Metric.PEER_OPENED_CONNECTIONS_TOTAL)).isOne();
        assertThat(owner.disconnects).isEmpty();
    }

    @Test
    void repliesOnOlderConnectionAfterNewerOneHasClosed() throws Exception {
        TestPeer holder =
                startPeer("127.0.0.1:" + holderSettings.bindAddress().getPort(), holderSettings, new HostResolver());
        try (Socket older = connectAsFirewalledNode(holder)) {
            connectAsFirewalledNode(holder).close();
            assertThat(holder.takeDisconnect()).isEqualTo(FIREWALLED_ADDRESS);

            writeFrames(older, Unpooled.buffer(), Frame.encodeMessage(PROBE));
            holder.takeDelivery();
            PeerMessage reply = new PeerMessage.Probe(0x4142434445464748L);
            holder.network.send(FIREWALLED_ADDRESS, reply);
            StringBuilder received = new StringBuilder();
            waitUntil(() -> {
                InputStream input = older.getInputStream();
                received.append(new String(input.readNBytes(input.available()), StandardCharsets.ISO_8859_1));
                return received.indexOf("ABCDEFGH") >= 0;
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesNodeThatAnsweredForSeedOnceSeedResolvesElsewhere(boolean answeredItself) throws Exception {
        int port = holderSettings.bindAddress().getPort();
        String seedAddress = "seed:" + port;
        TestPeer bystander = startPeer("bystander:" + port, holderSettings, new HostResolver());
        TestPeer seed = startPeer(
                seedAddress,
                new PeerSettings(new InetSocketAddress("127.0.0.2", port), List.of(), 1, 0, 0),
                new HostResolver());
        AtomicReference<String> seedIpAddress = new AtomicReference<>(answeredItself ? "127.0.0.3" : "127.0.0.1");
        TestPeer member = startPeer(
                "127.0.0.3:" + port,
                new PeerSettings(new InetSocketAddress("127.0.0.3", port), List.of(seedAddress), 1, 0, 0),
                new HostResolver(host -> InetAddress.getAllByName(seedIpAddress.get()), Runnable::run));
        PeerMessage request = new PeerMessage.SummaryRequest(8);
        member.network.send(seedAddress, request);
        (answeredItself ? member : bystander).takeDelivery();

        seedIpAddress.set("127.0.0.2");
        waitUntil(() -> {
            member.network.send(seedAddress, request);
            return !seed.deliveries.isEmpty();
        });
    }

    @Test
    void reportsErrorOfPeriodicTaskAsFatal() throws Exception {
        TestPeer owner = startOwner(new HostResolver());
        Error error = new OutOfMemoryError("Direct buffer memory");
        var unused = owner.network.schedulePeriodicTask(
                () -> {
                    throw error;
                },
                0,
                3600);
        assertThat(owner.fatalErrors.poll(30, TimeUnit.SECONDS)).isSameAs(error);
    }

    private static Socket connectAsFirewalledNode(TestPeer receiver) throws Exception {
        Socket socket = new Socket();
        socket.connect(receiver.settings.bindAddress());
        ByteBuf stream = Unpooled.buffer();
        Preamble.writeTo(stream);
        writeFrames(
                socket,
                stream,
                Frame.encodeHello(new NodeInfo(FIREWALLED_ADDRESS, "machine", "/rack")),
                new RoutingMessage.Introduction(1, List.of()).encodeFrame(),
                Frame.encodeMessage(PROBE));
        receiver.takeDelivery();
        return socket;
    }

    private static void writeFrames(Socket socket, ByteBuf stream, Frame... frames) throws IOException {
        for (Frame frame : frames) {
            frame.writeHeaderAndBody(stream);
            frame.release();
        }
        socket.getOutputStream().write(ByteBufUtil.getBytes(stream));
    }

    private TestPeer startOwner(HostResolver resolver) throws IOException {
        PeerSettings settings = TestPeer.createSettings(0, 0);
        return startPeer("127.0.0.1:" + settings.bindAddress().getPort(), settings, resolver);
    }

    private TestPeer startPeer(String address, PeerSettings settings, HostResolver resolver) throws IOException {
        TestPeer peer = new TestPeer(address, settings, null, allocator, resolver);
        resources.push(peer);
        return peer;
    }

    private static void waitForDelivery(TestPeer sender, TestPeer receiver) {
        waitUntil(() -> {
            sender.sendTo(receiver, PROBE);
            return !receiver.deliveries.isEmpty();
        });
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().pollInSameThread().atMost(Duration.ofSeconds(60)).until(condition);
    }
}
