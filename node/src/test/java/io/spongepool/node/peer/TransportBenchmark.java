package io.spongepool.node.peer;

import io.spongepool.core.api.Payload;
import io.spongepool.core.message.PeerMessage;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.security.CredentialFiles;
import io.spongepool.node.security.Credentials;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the transport alone: an owner alternates puts and gets to holders in the same JVM. System properties: {@code
 * tls} (a credential directory), {@code holders}, {@code chunk}, {@code window}.
 */
public final class TransportBenchmark {
    private static final int SOURCE_BYTES = 256 << 20;
    private static final int CHUNK_BYTES = Integer.getInteger("chunk", 1 << 20);
    private static final int PHASE_SECONDS = 3;

    private TransportBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Credentials credentials = null;
        if (System.getProperty("tls") != null) {
            Path directory = Path.of(System.getProperty("tls"));
            if (!CredentialFiles.exists(directory)) {
                CredentialFiles.generate(directory);
            }
            credentials = Credentials.load(directory);
        }
        NodeAllocator allocator = new NodeAllocator();
        Payload source = TestMessages.createPayload(allocator, TestMessages.createRandomBytes(SOURCE_BYTES, 1));
        LongAdder roundTripBytes = new LongAdder();
        TestPeer owner = new TestPeer(TestPeer.createSettings(0, 0), credentials, allocator);
        owner.handler = (sender, message) -> {
            if (message instanceof PeerMessage.GetReply reply) {
                roundTripBytes.add(reply.data().length());
            }
            owner.network.send(sender.address(), createNextMessage(message, source));
        };
        for (int index = 0; index < Integer.getInteger("holders", 12); index++) {
            TestPeer holder = new TestPeer(TestPeer.createSettings(0, 0), credentials, allocator);
            holder.handler = (sender, message) -> holder.sendTo(owner, createNextMessage(message, source));
            for (int request = 0; request < Integer.getInteger("window", 8); request++) {
                owner.sendTo(holder, TestMessages.createPut(sliceChunk(source)));
            }
        }
        Thread.sleep(PHASE_SECONDS * 1000L);
        roundTripBytes.reset();
        double startCpuSeconds = getCpuSeconds();
        long startNanos = System.nanoTime();
        Thread.sleep(PHASE_SECONDS * 1000L);
        double gibibytes = roundTripBytes.sum() / (double) (1 << 30);
        System.out.printf(
                "%.3f GiB/s each way, %.2f core-s/GiB,  %d disconnects%n",
                gibibytes * 1e9 / (System.nanoTime() - startNanos),
                (getCpuSeconds() - startCpuSeconds) / gibibytes,
                owner.disconnects.size());
    }

    private static PeerMessage createNextMessage(PeerMessage received, Payload source) {
        received.release();
        if (received instanceof PeerMessage.Put) {
            return new PeerMessage.PutReply(1, TestMessages.LOAD, PeerMessage.PutResult.STORED_IN_MEMORY);
        } else if (received instanceof PeerMessage.PutReply) {
            return new PeerMessage.Get(1, 2, 3, 0, CHUNK_BYTES);
        } else if (received instanceof PeerMessage.Get) {
            return new PeerMessage.GetReply(1, TestMessages.LOAD, sliceChunk(source));
        }
        return TestMessages.createPut(sliceChunk(source));
    }

    private static Payload sliceChunk(Payload source) {
        return source.slice(ThreadLocalRandom.current().nextInt(SOURCE_BYTES / CHUNK_BYTES) * CHUNK_BYTES, CHUNK_BYTES);
    }

    private static double getCpuSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }
}
