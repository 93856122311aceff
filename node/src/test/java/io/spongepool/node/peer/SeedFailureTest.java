package io.spongepool.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.spongepool.core.message.PeerMessage;
import io.spongepool.core.port.Network.DialFailure;
import io.spongepool.node.buffer.NodeAllocator;
import io.spongepool.node.security.CredentialFiles;
import io.spongepool.node.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeedFailureTest {
    @TempDir
    Path directory;

    @Test
    void distinguishesForeignCredentialsFromStoppedSeed() throws IOException {
        PeerSettings seedSettings = TestPeer.createSettings(0, 0);
        String seedAddress = "127.0.0.1:" + seedSettings.bindAddress().getPort();
        try (NodeAllocator allocator = new NodeAllocator();
                TestPeer member = new TestPeer(
                        new PeerSettings(TestPeer.createSettings(0, 0).bindAddress(), List.of(seedAddress), 1, 0, 0),
                        generateCredentials("member"),
                        allocator)) {
            assertThat(member.network.getDialFailure(seedAddress)).isEqualTo(DialFailure.UNKNOWN);
            try (TestPeer seed = new TestPeer(seedSettings, generateCredentials("seed"), allocator)) {
                assertThat(seed.network.rejectsHandshakes()).isFalse();
                await().atMost(Duration.ofMinutes(1)).until(() -> {
                    member.network.send(seedAddress, new PeerMessage.SummaryRequest(1));
                    return member.network.getDialFailure(seedAddress) == DialFailure.REJECTED
                            && seed.network.rejectsHandshakes();
                });
            }
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                member.network.send(seedAddress, new PeerMessage.SummaryRequest(1));
                return member.network.getDialFailure(seedAddress) == DialFailure.REFUSED;
            });
            assertThat(member.network.rejectsHandshakes()).isFalse();
        }
    }

    private Credentials generateCredentials(String name) throws IOException {
        CredentialFiles.generate(directory.resolve(name));
        return Credentials.load(directory.resolve(name));
    }
}
