package io.spongepool.node.admin;

import io.spongepool.core.status.Metric;
import java.util.Locale;
import java.util.Map;

/** One value of a metric. */
public record MetricSample(Metric metric, Map<String, String> labels, long value) {
    static final String TIER_LABEL = "tier";

    /** Returns a unique name for formats without labels, such as {@code PLACED_LOCAL_DISK_BYTES_TOTAL}. */
    public String getFlatName() {
        String tier = labels.get(TIER_LABEL);
        return tier == null
                ? metric.name()
                : metric.name().replace("_BYTES", "_" + tier.toUpperCase(Locale.ROOT) + "_BYTES");
    }

    public String getPrometheusName() {
        return "spongepool_" + metric.name().toLowerCase(Locale.ROOT);
    }
}
