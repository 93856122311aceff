package io.spongepool.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.PeerListener;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.peer.addressing.HostResolver;
import io.spongepool.node.runtime.CoreExecutor;
import io.spongepool.node.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A network on a loopback port that records its events. */
final class TestPeer implements PeerListener, AutoCloseable {
    record Delivery(NodeInfo sender, PeerMessage message) {}

    final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    final BlockingQueue<String> disconnects = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
    final CoreExecutor core = new CoreExecutor(fatalErrors::add);
    final PeerSettings settings;
    final NodeInfo node;
    final PeerNetwork network;
    volatile BiConsumer<NodeInfo, PeerMessage> handler =
            (sender, message) -> deliveries.add(new Delivery(sender, message));

    TestPeer(PeerSettings settings, Credentials credentials, NodeAllocator allocator) throws IOException {
        this("127.0.0.1:" + settings.bindAddress().getPort(), settings, credentials, allocator);
    }

    TestPeer(String address, PeerSettings settings, Credentials credentials, NodeAllocator allocator)
            throws IOException {
        this(address, settings, credentials, allocator, new HostResolver());
    }

    TestPeer(
            String address,
            PeerSettings settings,
            Credentials credentials,
            NodeAllocator allocator,
            HostResolver resolver)
            throws IOException {
        this.settings = settings;
        node = new NodeInfo(address, "machine-" + address, "/rack");
        network = PeerNetwork.bind(new PeerContext(node, settings, allocator, resolver), credentials, core);
        network.start(this);
    }

    static PeerSettings createSettings(long sendRate, long receiveRate) throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new PeerSettings(
                    (InetSocketAddress) socket.getLocalSocketAddress(), List.of(), 4, sendRate, receiveRate);
        }
    }

    void sendTo(TestPeer receiver, PeerMessage message) {
        network.send(receiver.node.address(), message);
    }

    Delivery takeDelivery() throws InterruptedException {
        Delivery delivery = deliveries.poll(30, TimeUnit.SECONDS);
        assertThat(delivery).as("delivery").isNotNull();
        return delivery;
    }

    String takeDisconnect() throws InterruptedException {
        return disconnects.poll(30, TimeUnit.SECONDS);
    }

    long getMetric(Metric metric) {
        return network.getMetrics().get(metric);
    }

    @Override
    public void onMessage(NodeInfo sender, PeerMessage message) {
        handler.accept(sender, message);
    }

    @Override
    public void onDisconnect(String address) {
        disconnects.add(address);
    }

    @Override
    public void close() {
        network.close();
        core.close();
        assertThat(fatalErrors).isEmpty();
    }
}
