package io.spongepool.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.spongepool.core.message.Load;
import io.spongepool.core.message.NodeInfo;
import io.spongepool.core.message.NodeSummary;
import io.spongepool.core.status.HolderState;
import io.spongepool.protocol.TierBytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusReportTest {
    @ParameterizedTest
    @CsvSource({"0, 60", "4, 64", "1000, 256"})
    void showsOnlyLendLimitThatDisksCanBack(long diskFreeBytes, long expectedBytes) {
        Load load = new Load(1, 256, 0, 0, diskFreeBytes, 0, 0, 1, 0, 0);
        NodeSummary summary = new NodeSummary(
                new NodeInfo("node:1", "m", "r"),
                load,
                HolderState.ACTIVE,
                60,
                0,
                TierBytes.ZERO,
                TierBytes.ZERO,
                0,
                0,
                "",
                0,
                null);

        assertThat(StatusReport.NodeRow.from(summary).lendLimitBytes()).isEqualTo(expectedBytes);
    }
}
