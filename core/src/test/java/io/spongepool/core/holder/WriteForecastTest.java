package io.spongepool.core.holder;

import static io.spongepool.core.common.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.message.PeerMessage.AnnounceWrites;
import org.junit.jupiter.api.Test;

class WriteForecastTest {
    private final WriteForecast forecast = new WriteForecast();

    @Test
    void sumsLatestAnnouncementOfEachOwnerUntilItExpires() {
        forecast.addAnnouncement(new AnnounceWrites(1, 50, 0), 0);
        forecast.addAnnouncement(new AnnounceWrites(2, 7, 0), 0);
        forecast.addAnnouncement(new AnnounceWrites(1, 30, 0), SECOND);
        forecast.expireAnnouncements(SECOND);
        assertThat(forecast.getWriteNanos()).isEqualTo(37);

        forecast.expireAnnouncements(2 * SECOND);
        assertThat(forecast.getWriteNanos()).isEqualTo(30);
    }

    @Test
    void boundsInvalidAnnouncements() {
        forecast.addAnnouncement(new AnnounceWrites(1, Long.MIN_VALUE, 0), 0);
        assertThat(forecast.getWriteNanos()).isZero();

        forecast.addAnnouncement(new AnnounceWrites(2, Long.MAX_VALUE, 0), 0);
        forecast.addAnnouncement(new AnnounceWrites(3, Long.MAX_VALUE, 0), 0);
        assertThat(forecast.getWriteNanos()).isPositive();
    }
}
