package coop.tidewater.node.metrics;

import coop.tidewater.replica.host.Spans;
import coop.tidewater.replica.host.Spans.Span;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.stream.DoubleStream;

/** Shows the replica's {@link Spans} as one histogram. */
record SpanMetrics(Spans spans) implements Collector {
    private static final double[] BOUNDS_SECONDS = DoubleStream.concat(
                    Spans.boundsMillis().mapToDouble(millis -> millis / 1e3), DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    @Override
    public HistogramSnapshot collect() {
        var histogram = HistogramSnapshot.builder()
                .name("commons_span_seconds")
                .help("Why rounds last as long as they do, and the age of this node's events at each stage");
        for (Span span : Span.values()) {
            histogram.dataPoint(HistogramDataPointSnapshot.builder()
                    .labels(Labels.of("span", span.label()))
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, spans.countsOf(span)))
                    .sum(spans.sumMillisOf(span) / 1e3)
                    .build());
        }
        return histogram.build();
    }
}
