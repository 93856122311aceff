package io.spongepool.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class UnitsTest {
    @ParameterizedTest
    @CsvSource({
        "0,0",
        "4096,4096",
        "4g,4294967296",
        "4 GiB,4294967296",
        "4GB,4294967296",
        "4Gi,4294967296",
        "' 1.5 m ',1572864",
        ".5k,512",
        "12 bytes,12",
        "2T,2199023255552"
    })
    void parsesSize(String text, long expectedBytes) {
        assertThat(Units.parseSize(text)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "4 gigs", "1,5g", "g", "1e9", "9999999p", "50%"})
    void rejectsMalformedSize(String text) {
        assertThatThrownBy(() -> Units.parseSize(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("'" + text + "'");
    }

    @ParameterizedTest
    @CsvSource({
        "150 MiB/s,157286400",
        "150MB/s,157286400",
        "10 Gbit/s,1250000000",
        "10gbit,1250000000",
        "10Gbps,1250000000",
        "100 Mb/s,12500000",
        "1000,1000"
    })
    void parsesRateInBytesOrBits(String text, long expectedBytesPerSecond) {
        assertThat(Units.parseRate(text)).isEqualTo(expectedBytesPerSecond);
    }

    @ParameterizedTest
    @CsvSource({"500ms,500", "45 s,45000", "1.5 min,90000", "2m,120000", "1 Hour,3600000"})
    void parsesDuration(String text, long expectedMillis) {
        assertThat(Units.parseDuration(text)).hasMillis(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"0,0 B", "1023,1023 B", "1024,1 KiB", "1572864,1.5 MiB", "107374182400,100 GiB"})
    void formatsSize(long bytes, String expectedText) {
        assertThat(Units.formatSize(bytes)).isEqualTo(expectedText);
    }
}
