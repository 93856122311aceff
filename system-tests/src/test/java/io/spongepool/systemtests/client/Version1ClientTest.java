package io.spongepool.systemtests.client;

import static io.spongepool.systemtests.client.TestFiles.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.protocol.FrameHeader;
import io.spongepool.protocol.MessageType;
import io.spongepool.protocol.SessionId;
import io.spongepool.protocol.WireText;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class Version1ClientTest extends SharedClusterTest {
    @Test
    void transfersThroughSharedMemoryOfVersion1Sizes() throws IOException {
        ByteBuffer preamble = ByteBuffer.wrap(new byte[] {'S', 'P', 'G', 'C', 0, 1, 0, 1});
        byte[] expected = TestFiles.generateBytes(1, 0, MIB);
        byte[] actual = new byte[MIB];
        try (RawConnection connection = new RawConnection(owner.getSocket(), preamble)) {
            connection.sendIdentity(MessageType.OPEN_SESSION, new SessionId(1, 2), 3);
            connection.expectSuccess();
            String prefix = WireText.decodeText(sendRequest(connection, MessageType.CREATE_SHARED_MEMORY, 0, 0));
            try (RandomAccessFile appendArea = new RandomAccessFile(prefix + ".append", "rw");
                    RandomAccessFile readArea = new RandomAccessFile(prefix + ".read", "r")) {
                // A client maps only files of exactly its version's sizes.
                assertThat(appendArea.length()).isEqualTo(4L * MIB);
                assertThat(readArea.length()).isEqualTo(32L * MIB);
                sendRequest(connection, MessageType.CONFIRM_SHARED_MEMORY, FrameHeader.SHARED, 0);
                appendArea.write(expected);
                sendRequest(connection, MessageType.APPEND, FrameHeader.SHARED | FrameHeader.SEAL, MIB);
                connection.sendHeader(MessageType.READ, FrameHeader.SHARED, 0, MIB);
                connection.expectReply(MessageType.SUCCESS, FrameHeader.SHARED);
                readArea.readFully(actual);
            }
            sendRequest(connection, MessageType.CLOSE_SESSION, 0, 0);
        }
        assertThat(actual).isEqualTo(expected);
    }

    private static ByteBuffer sendRequest(RawConnection connection, MessageType type, int flags, int length)
            throws IOException {
        connection.sendHeader(type, flags, 0, length);
        return connection.expectSuccess();
    }
}
