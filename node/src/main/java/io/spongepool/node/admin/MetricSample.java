package io.spongepool.node.admin;

import io.spongepool.protocol.Tier;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The value of one metric.
 *
 * @param name upper case, such as {@code LENT_BYTES}; the names of counters end in {@code _TOTAL}
 * @param tier the tier, for a metric that has one value for each
 */
public record MetricSample(String name, @Nullable Tier tier, String description, long value) {
    public boolean isCounter() {
        return name.endsWith("_TOTAL");
    }

    /** Returns a unique name for formats without labels, such as {@code PLACED_LOCAL_DISK_BYTES_TOTAL}. */
    public String getFlatName() {
        return tier == null ? name : name.replace("_BYTES", "_" + tier + "_BYTES");
    }

    public String getPrometheusName() {
        return "spongepool_" + name.toLowerCase(Locale.ROOT);
    }
}
