package io.spongepool.node.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricMetadata;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.spongepool.core.status.Metric;
import io.spongepool.node.admin.MetricSample;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/** Writes metrics in the Prometheus text format. */
final class PrometheusFormat {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private PrometheusFormat() {}

    static byte[] formatSamples(List<MetricSample> samples) throws IOException {
        List<MetricSnapshot> families =
                samples.stream().collect(Collectors.groupingBy(MetricSample::metric)).values().stream()
                        .map(PrometheusFormat::createFamily)
                        .toList();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(families));
        return output.toByteArray();
    }

    private static MetricSnapshot createFamily(List<MetricSample> samples) {
        MetricSample first = samples.get(0);
        if (first.metric().isCounter()) {
            CounterSnapshot.Builder builder = CounterSnapshot.builder()
                    .name(first.getPrometheusName().replaceFirst("_total$", ""))
                    .help(first.metric().getDescription());
            samples.forEach(sample -> builder.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(createLabels(sample))
                    .value((double) sample.value())
                    .build()));
            return builder.build();
        }
        if (first.metric() == Metric.BUILD_INFO) {
            return new InfoSnapshot(
                    new MetricMetadata(
                            first.getPrometheusName().replaceFirst("_info$", ""),
                            first.metric().getDescription()),
                    List.of(new InfoSnapshot.InfoDataPointSnapshot(createLabels(first))));
        }
        GaugeSnapshot.Builder builder = GaugeSnapshot.builder()
                .name(first.getPrometheusName())
                .help(first.metric().getDescription());
        samples.forEach(sample -> builder.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(createLabels(sample))
                .value((double) sample.value())
                .build()));
        return builder.build();
    }

    private static Labels createLabels(MetricSample sample) {
        Labels.Builder builder = Labels.builder();
        sample.labels().forEach(builder::label);
        return builder.build();
    }
}
