package io.spongepool.core.holder;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.common.Durations;
import io.spongepool.core.message.Priority;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriterRankingTest {
    private final WriterRanking ranking = new WriterRanking();

    @ParameterizedTest
    @CsvSource({"0, 0", "10, 0", "20, 10", "30, 20", "49, 30", "50, 40", "100, 40", "500, 40"})
    void admitsFewerOwnersAsCongestionRises(int congestionPercent, long expectedMinPriority) {
        List.of(30, 10, 40, 20).forEach(priority -> ranking.recordPut(priority, priority, 0));
        ranking.update(0);

        assertThat(ranking.getMinPriority(congestionPercent)).isEqualTo(expectedMinPriority);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 22", "50, 30", "94, 37", "100, 38", "500, 40"})
    void admitsOwnersOneByOneAtTheEndOfPeak(int congestionPercent, long expectedMinPriority) {
        LongStream.rangeClosed(1, 40).forEach(priority -> ranking.recordPriority(priority, priority, 0));
        ranking.update(0);

        assertThat(ranking.getFinalMinPriority(congestionPercent)).isEqualTo(expectedMinPriority);
    }

    @Test
    void ranksWaitingOwnersWithoutCountingThemAsWriters() {
        ranking.recordPut(1, 40, 0);
        ranking.recordPriority(2, 30, 0);
        ranking.recordPriority(3, 20, 0);
        ranking.update(0);

        assertThat(ranking.getMinPriority(49)).isEqualTo(30);
        assertThat(ranking.getWriterCount()).isOne();

        ranking.update(2 * Durations.SECOND);
        assertThat(ranking.getMinPriority(100)).isEqualTo(Priority.LOWEST);
    }

    @Test
    void forgetsOwnerThatStopsWriting() {
        ranking.recordPut(1, 40, 0);
        ranking.recordPut(2, 10, Durations.SECOND);
        ranking.update(2 * Durations.SECOND);

        assertThat(ranking.getMinPriority(100)).isEqualTo(10);
    }

    @Test
    void letsNoOwnerClaimThePriorityOfTheHolder() {
        ranking.recordPut(1, Priority.HOLDER, 0);
        ranking.update(0);

        assertThat(ranking.getMinPriority(100)).isEqualTo(Priority.URGENT);
    }
}
