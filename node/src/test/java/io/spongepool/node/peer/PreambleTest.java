package io.spongepool.node.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.spongepool.node.peer.codec.Preamble;
import org.junit.jupiter.api.Test;

class PreambleTest {
    @Test
    void selectsHighestCommonVersion() {
        assertThat(negotiateWith(1, 5)).isEqualTo(3);
        assertThat(negotiateWith(1, 1)).isEqualTo(1);
    }

    @Test
    void namesBothRangesOnMismatch() {
        assertThatThrownBy(() -> negotiateWith(4, 5)).hasMessageContaining("versions 4 to 5 and this node 1 to 3");
    }

    private static int negotiateWith(int minVersion, int maxVersion) {
        ByteBuf preamble = Unpooled.buffer();
        Preamble.writeTo(preamble);
        return Preamble.negotiateVersion(preamble.setShort(4, minVersion).setShort(6, maxVersion));
    }
}
