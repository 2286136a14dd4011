package coop.tidewater.node.metrics;

import coop.tidewater.node.metrics.StageTimer.Stage;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;

/** Where the wait for a receipt goes, in the stages that the simulator reports. */
public final class StageMetrics {
    private final Histogram seconds = Histogram.builder()
            .name("commons_wait_stage_seconds")
            .help("The stages of the wait for a receipt, for a sample of the actions taken here")
            .labelNames("stage")
            .classicOnly()
            .classicUpperBounds(
                    0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.6, 0.8, 1, 1.25, 1.5, 2, 3, 5, 10,
                    30)
            .withoutExemplars()
            .build();

    void register(PrometheusRegistry registry) {
        for (Stage stage : Stage.values()) {
            seconds.initLabelValues(stage.label());
        }
        registry.register(seconds);
    }

    public void observe(Map<Stage, Long> millis) {
        millis.forEach((stage, length) -> seconds.labelValues(stage.label()).observe(length / 1e3));
    }
}
