package io.spongepool.node.peer;

import static io.spongepool.node.peer.TestMessages.consumePayload;
import static io.spongepool.node.peer.TestMessages.createRandomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.core.api.Payload;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.status.Metric;
import io.spongepool.node.buffer.BufferPayload;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.peer.codec.Frame;
import io.spongepool.node.security.CredentialFiles;
import io.spongepool.node.security.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PayloadLinkTest {
    private static final int MIB = 1 << 20;

    private final NodeAllocator allocator = new NodeAllocator();
    private final List<TestPeer> peers = new ArrayList<>();
    private Credentials credentials;

    @BeforeEach
    void generateCredentials(@TempDir Path directory) throws IOException {
        CredentialFiles.generate(directory);
        credentials = Credentials.load(directory);
    }

    @AfterEach
    void closeAndCheckForLeaks() {
        for (TestPeer peer : peers) {
            peer.close();
            peer.deliveries.forEach(delivery -> delivery.message().release());
        }
        allocator.close();
        assertThat(allocator.hasLiveBuffers()).as("leaked buffers").isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "50, 0", "0, 50"})
    void carriesOnlyCiphertextInBothDirections(int sendMibPerSecond, int receiveMibPerSecond) throws Exception {
        TestPeer dialer = startPeer(sendMibPerSecond, receiveMibPerSecond);
        TestPeer acceptor = startPeer(sendMibPerSecond, receiveMibPerSecond);
        establishLink(dialer, acceptor);
        Random random = new Random(1);
        for (List<TestPeer> pair : List.of(List.of(dialer, acceptor), List.of(acceptor, dialer))) {
            long expectedBytes = pair.get(0).getMetric(Metric.PEER_PAYLOAD_SOCKET_BYTES_TOTAL);
            Set<Long> pendingLengths = new HashSet<>();
            while (pendingLengths.size() < 60) {
                int length = pendingLengths.isEmpty() ? 4 * MIB : 1 + random.nextInt(1 << (14 + random.nextInt(7)));
                boolean encrypted = random.nextInt(4) > 0;
                if (pendingLengths.add((long) length)) {
                    pair.get(0).sendTo(pair.get(1), createReply(length, encrypted));
                    expectedBytes += encrypted && length >= Frame.MIN_DETACHED_BYTES ? length : 0;
                }
            }
            while (!pendingLengths.isEmpty()) {
                assertThat(pendingLengths.remove(takeVerifiedReply(pair.get(1))))
                        .isTrue();
            }
            assertThat(pair.get(0).getMetric(Metric.PEER_PAYLOAD_SOCKET_BYTES_TOTAL))
                    .isEqualTo(expectedBytes);
            assertThat(pair.get(0).disconnects).isEmpty();
            assertThat(pair.get(0).getMetric(Metric.PEER_CONNECTIONS)).isEqualTo(1);
        }
    }

    @Test
    void deliversBatchesOfPutsWithChecksumsOfReceivedBytes() throws Exception {
        TestPeer sender = startPeer(0, 0);
        TestPeer receiver = startPeer(0, 0);
        establishLink(sender, receiver);
        List<Integer> lengths = List.of(MIB, MIB + 1, Frame.MIN_DETACHED_BYTES, 700_001, 4 * MIB, MIB - 1, 40_000);

        sender.core.execute(() -> lengths.forEach(length -> sender.sendTo(receiver, createPut(length))));

        for (int length : lengths) {
            PeerMessage.Put put = (PeerMessage.Put) receiver.takeDelivery().message();
            byte[] expected = createRandomBytes(length, length);
            CRC32C checksum = new CRC32C();
            checksum.update(expected);
            assertThat(((BufferPayload) put.data()).findChecksum()).hasValue((int) checksum.getValue());
            BufferPayload part = (BufferPayload) put.data().slice(0, length - 1);
            assertThat(part.findChecksum()).isEmpty();
            part.release();
            assertThat(Arrays.mismatch(consumePayload(put), expected)).isEqualTo(-1);
        }
        assertThat(receiver.getMetric(Metric.PEER_PARTIAL_BYTES)).isZero();
    }

    /** The first put arrives within milliseconds, and the second takes 4 s. */
    @Test
    void releasesIncompleteBatchAfterSenderStops() throws Exception {
        TestPeer sender = startPeer(1, 0);
        TestPeer receiver = startPeer(0, 0);
        establishLink(sender, receiver);
        sender.core.execute(() -> {
            sender.sendTo(receiver, createPut(Frame.MIN_DETACHED_BYTES));
            sender.sendTo(receiver, createPut(4 * MIB - Frame.MIN_DETACHED_BYTES));
        });
        await().until(() -> receiver.getMetric(Metric.PEER_PARTIAL_BYTES) > MIB);

        sender.close();

        assertThat(receiver.takeDisconnect()).isEqualTo(sender.node.address());
        receiver.deliveries.forEach(delivery -> delivery.message().release());
        receiver.deliveries.clear();
        await().until(() -> receiver.getMetric(Metric.PEER_PARTIAL_BYTES) == 0 && !allocator.hasLiveBuffers());
    }

    /** The receive threshold must not hide the progress of a payload that takes longer than the stall timeout. */
    @Test
    void receivesPayloadThatTakesEightSeconds() throws Exception {
        TestPeer sender = new TestPeer(TestPeer.createSettings(MIB / 8, 0), credentials, allocator);
        peers.add(sender);
        TestPeer receiver = startPeer(0, 0);
        establishLink(sender, receiver);

        sender.sendTo(receiver, createReply(MIB, true));

        assertThat(takeVerifiedReply(receiver)).isEqualTo(MIB);
        assertThat(receiver.disconnects).isEmpty();
    }

    /** The batch takes 7 s, and its first reply an eighth of a second. */
    @Test
    void deliversTheFirstReplyOfASlowBatchBeforeTheLast() throws Exception {
        TestPeer sender = new TestPeer(TestPeer.createSettings(MIB / 8, 0), credentials, allocator);
        peers.add(sender);
        TestPeer receiver = startPeer(0, 0);
        establishLink(sender, receiver);
        long startBytes = receiver.getMetric(Metric.PEER_RECEIVED_BYTES_TOTAL);

        sender.core.execute(() -> {
            sender.sendTo(receiver, createReply(Frame.MIN_DETACHED_BYTES, true));
            sender.sendTo(receiver, createReply(MIB / 8 * 7, true));
        });

        assertThat(takeVerifiedReply(receiver)).isEqualTo(Frame.MIN_DETACHED_BYTES);
        assertThat(receiver.getMetric(Metric.PEER_RECEIVED_BYTES_TOTAL) - startBytes)
                .isLessThan(MIB / 8 * 7);
    }

    @ParameterizedTest
    @CsvSource({"3.10.0-1160.el7.x86_64, false", "4.9.0, false", "4.18.0-553.el8, true", "6.1, true", "unknown, false"})
    void setsReceiveThresholdFromLinux418(String kernelRelease, boolean expected) {
        assertThat(ReceiveThreshold.isSupported(kernelRelease)).isEqualTo(expected);
    }

    @Test
    void deliversControlMessageBeforePayloadInTransit() throws Exception {
        TestPeer sender = startPeer(0, 0);
        TestPeer receiver = startPeer(0, 2);
        establishLink(sender, receiver);
        sender.sendTo(receiver, createReply(4 * MIB, true));
        await().until(() -> receiver.getMetric(Metric.PEER_PARTIAL_BYTES) > 0);
        sender.sendTo(receiver, new PeerMessage.Probe(1));

        assertThat(receiver.takeDelivery().message()).isEqualTo(new PeerMessage.Probe(1));
        assertThat(takeVerifiedReply(receiver)).isEqualTo(4 * MIB);
    }

    @Test
    void reportsPayloadInTransit() throws Exception {
        TestPeer sender = startPeer(0, 0);
        TestPeer receiver = startPeer(0, 1);
        establishLink(sender, receiver);
        sender.sendTo(receiver, createReply(4 * MIB, true));
        await().until(() -> receiver.network.isTransferring(sender.node.address()));

        assertThat(takeVerifiedReply(receiver)).isEqualTo(4 * MIB);
        await().until(() -> !receiver.network.isTransferring(sender.node.address()));
    }

    /** The idle timeout of either side ends the connection while payloads wait for the rate cap. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void losesNoPayloadInOrderlyClose(boolean senderCloses) throws Exception {
        TestPeer sender = startPeer(0, 0);
        TestPeer receiver = startPeer(0, 4);
        establishLink(sender, receiver);
        for (int index = 0; index < 3; index++) {
            sender.sendTo(receiver, createReply(MIB + index, true));
        }
        (senderCloses ? sender : receiver).network.closeConnectionsInOrder();

        for (int index = 0; index < 3; index++) {
            assertThat(takeVerifiedReply(receiver)).isEqualTo(MIB + index);
        }
        for (TestPeer peer : peers) {
            await().until(() -> peer.getMetric(Metric.PEER_CONNECTIONS) == 0);
            assertThat(peer.getMetric(Metric.PEER_FAILED_CONNECTIONS_TOTAL)).isZero();
        }
    }

    @Test
    void releasesPartialPayloadAfterSenderStops() throws Exception {
        TestPeer sender = startPeer(1, 0);
        TestPeer receiver = startPeer(0, 0);
        establishLink(sender, receiver);
        sender.sendTo(receiver, createReply(4 * MIB, true));
        await().until(() -> receiver.getMetric(Metric.PEER_PARTIAL_BYTES) > 0);
        sender.close();

        assertThat(receiver.takeDisconnect()).isEqualTo(sender.node.address());
        await().until(() -> receiver.getMetric(Metric.PEER_PARTIAL_BYTES) == 0 && !allocator.hasLiveBuffers());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsPayloadsInTlsAfterConnectionFailsDuringTransfer(boolean senderRedials) throws Exception {
        TestPeer sender = startPeer(1, 0);
        TestPeer receiver = startPeer(0, 0);
        establishLink(sender, receiver);
        sender.sendTo(receiver, createReply(4 * MIB, true));
        await().until(() -> receiver.getMetric(Metric.PEER_PARTIAL_BYTES) > 0);
        sender.network.changeIdentity(sender.node);
        assertThat(receiver.takeDisconnect()).isEqualTo(sender.node.address());
        if (!senderRedials) {
            receiver.sendTo(sender, new PeerMessage.Probe(1));
            sender.takeDelivery();
        }
        for (int index = 0; index < 30; index++) {
            sender.sendTo(receiver, createReply(Frame.MIN_DETACHED_BYTES, true));
            takeVerifiedReply(receiver);
        }
        long socketBytes = sender.getMetric(Metric.PEER_PAYLOAD_SOCKET_BYTES_TOTAL);
        sender.sendTo(receiver, createReply(Frame.MIN_DETACHED_BYTES, true));
        takeVerifiedReply(receiver);
        assertThat(sender.getMetric(Metric.PEER_PAYLOAD_SOCKET_BYTES_TOTAL)).isEqualTo(socketBytes);
    }

    @Test
    void rejectsSocketWithUnknownToken() throws Exception {
        TestPeer dialer = startPeer(0, 0);
        TestPeer acceptor = startPeer(0, 0);
        dialer.sendTo(acceptor, new PeerMessage.Probe(1));
        acceptor.takeDelivery();
        try (Socket socket = new Socket()) {
            socket.connect(acceptor.settings.bindAddress());
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(PayloadLink.PREAMBLE_BYTES)
                            .putInt(PayloadLink.MAGIC)
                            .array());

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        await().until(() -> acceptor.getMetric(Metric.PEER_REJECTED_CONNECTIONS_TOTAL) == 1);
        establishLink(dialer, acceptor);
    }

    private void establishLink(TestPeer dialer, TestPeer acceptor) throws InterruptedException {
        while (dialer.getMetric(Metric.PEER_PAYLOAD_SOCKET_BYTES_TOTAL) == 0) {
            dialer.sendTo(acceptor, createReply(Frame.MIN_DETACHED_BYTES, true));
            takeVerifiedReply(acceptor);
        }
    }

    private PeerMessage createPut(int length) {
        Payload data = TestMessages.createPayload(allocator, createRandomBytes(length, length));
        return new PeerMessage.Put(length, 1, length, PeerMessage.PutTarget.MEMORY, 1000, 0, 0, 0, data, true);
    }

    private PeerMessage createReply(int length, boolean encrypted) {
        return new PeerMessage.GetReply(
                length,
                TestMessages.LOAD,
                TestMessages.createPayload(allocator, createRandomBytes(length, length)),
                encrypted);
    }

    /** Returns the length of the reply. */
    private static long takeVerifiedReply(TestPeer receiver) throws InterruptedException {
        PeerMessage.GetReply reply =
                (PeerMessage.GetReply) receiver.takeDelivery().message();
        int length = (int) reply.requestId();
        assertThat(Arrays.mismatch(consumePayload(reply), createRandomBytes(length, length)))
                .isEqualTo(-1);
        return length;
    }

    private TestPeer startPeer(long sendMibPerSecond, long receiveMibPerSecond) throws IOException {
        TestPeer peer = new TestPeer(
                TestPeer.createSettings(sendMibPerSecond * MIB, receiveMibPerSecond * MIB), credentials, allocator);
        peers.add(peer);
        return peer;
    }
}
