package io.spongepool.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class SendProgressTest {
    @Test
    void countsOnlySecondsInWhichSocketTakesNoByte() {
        EmbeddedChannel channel = new EmbeddedChannel();
        SendProgress progress = new SendProgress(channel);
        var unused = channel.write(Unpooled.wrappedBuffer(new byte[1 << 20]));
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        buffer.addFlush();
        assertThat(progress.updateStalledSeconds()).isEqualTo(1);
        assertThat(progress.updateStalledSeconds()).isEqualTo(2);

        buffer.removeBytes(1000);
        assertThat(channel.isWritable()).isFalse();
        assertThat(progress.updateStalledSeconds()).isZero();
        assertThat(progress.updateStalledSeconds()).isEqualTo(1);
        channel.finishAndReleaseAll();
    }
}
