package io.spongepool.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spongepool.core.api.TenantPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantRulesTest {
    @TempDir
    Path directory;

    @Test
    void appliesMostSpecificRule() throws IOException {
        NodeConfig config = loadConfig("""
                tenants.weights = queue:root.*=2, queue:root.etl = 5 ,user:root=7,
                tenants.memory-limits = *=1 GiB, queue:*=2g, queue:root.etl=none
                tenants.total-limits = user:*=3 GiB, team:a=b=4 GiB
                tenants.claims = team:*=root, team:search=1000, team:search=1001
                """);

        assertThat(config.getTenantPolicy("queue:root.etl"))
                .isEqualTo(new TenantPolicy(5, Long.MAX_VALUE, Long.MAX_VALUE));
        assertThat(config.getTenantPolicy("queue:root.etl2")).isEqualTo(new TenantPolicy(2, 2L << 30, Long.MAX_VALUE));
        assertThat(config.getTenantPolicy("user:0")).isEqualTo(new TenantPolicy(7, 1L << 30, 3L << 30));
        assertThat(config.getTenantPolicy("team:a=b")).isEqualTo(new TenantPolicy(1, 1L << 30, 4L << 30));
        assertThat(config.getTenantRules().mayClaim(0, "team:any")).isTrue();
        assertThat(config.getTenantRules().mayClaim(1001, "team:search")).isTrue();
        assertThat(config.getTenantRules().mayClaim(1001, "team:searching")).isFalse();
        assertThat(config.getTenantRules().mayClaim(1002, "team:search")).isFalse();
    }

    @Test
    void hasEqualWeightsAndNoLimitsByDefault() throws IOException {
        NodeConfig config = loadConfig("");

        assertThat(config.getTenantPolicy("user:1")).isEqualTo(TenantPolicy.DEFAULT);
        assertThat(config.hasTenantLimits()).isFalse();
        assertThat(config.getTenantRules().mayClaim(1, "user:1")).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        tenants.weights = etl=2                        | KIND:NAME
        tenants.weights = queue:etl                    | TENANT=VALUE
        tenants.weights = queue:etl=0                  | between 1 and
        tenants.memory-limits = queue:a=1g, queue:a=2g | listed twice
        tenants.total-limits = queue:a=much            | much
        tenants.total-limits = user:no-such-user=1g    | tenants.total-limits
        """)
    void rejectsInvalidRule(String line, String expectedMessage) {
        assertThatThrownBy(() -> loadConfig(line))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    private NodeConfig loadConfig(String text) throws IOException {
        return NodeConfig.load(
                Files.writeString(directory.resolve("node.properties"), "node.host = localhost\n" + text));
    }
}
