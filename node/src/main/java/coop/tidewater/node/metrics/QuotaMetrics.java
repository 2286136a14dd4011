package coop.tidewater.node.metrics;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Coop;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** Who uses what, by co-op and quota, as of the newest certified block. */
record QuotaMetrics(Ledger ledger, PrometheusRegistry registry) {
    void register() {
        gauge(
                "commons_quota_limit_bytes",
                "What a co-op may use",
                (coop, quota) -> coop.budget().ofCoop(quota).bytes());
        gauge(
                "commons_quota_used_bytes",
                "What a co-op is using",
                (coop, quota) -> coop.used(quota, ledger.certified().header().timeMillis()));
    }

    private void gauge(String name, String help, ToLongBiFunction<Coop, Quota> bytes) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("coop", "quota")
                .callback(report -> IntStream.iterate(0, id -> ledger.coop(id).isPresent(), id -> id + 1)
                        .forEach(id -> ledger.coop(id).filter(Coop::exists).ifPresent(coop -> {
                            for (Quota quota : Quota.OF_COOP) {
                                report.call((double) bytes.applyAsLong(coop, quota), String.valueOf(id), quota.slug());
                            }
                        })))
                .register(registry);
    }
}
