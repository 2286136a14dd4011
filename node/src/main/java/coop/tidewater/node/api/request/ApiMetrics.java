package coop.tidewater.node.api.request;

import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** What the API counts. */
public final class ApiMetrics {
    private final CounterDataPoint receipts;
    private final CounterDataPoint reads;
    private final Counter problems;
    private final Map<Problem.Code, CounterDataPoint> problemsByCode = new ConcurrentHashMap<>();
    private final CounterDataPoint sentBytes;
    private final Counter evictions;
    private final Histogram receiptWait;
    private volatile long connections;
    private volatile long memoryBytes;

    public ApiMetrics(PrometheusRegistry registry, LongSupplier pendingActions) {
        receipts = counter("commons_api_receipts_total", "Receipts given to clients")
                .register(registry);
        reads = counter("commons_api_reads_total", "Proved reads given to clients")
                .register(registry);
        problems = counter("commons_api_problems_total", "Requests answered with a problem")
                .labelNames("code")
                .register(registry);
        sentBytes = counter("commons_api_sent_bytes_total", "Sent to clients").register(registry);
        evictions = counter("commons_api_evictions_total", "Connections closed to make room, by what was short")
                .labelNames("short_of")
                .register(registry);
        // Or the first eviction would not show as an increase.
        evictions.initLabelValues("connections");
        evictions.initLabelValues("memory");
        receiptWait = Histogram.builder()
                .name("commons_api_receipt_wait_seconds")
                .help("From an action's arrival to its receipt")
                .classicOnly()
                .classicUpperBounds(0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 30)
                .withoutExemplars()
                .register(registry);
        gauge("commons_api_connections", "Clients connected", () -> connections, registry);
        gauge("commons_api_memory_bytes", "Held for clients, against their budget", () -> memoryBytes, registry);
        gauge("commons_api_pending_actions", "Actions taken here that have no receipt yet", pendingActions, registry);
    }

    private static Counter.Builder counter(String name, String help) {
        return Counter.builder().name(name).help(help).withoutExemplars();
    }

    private static void gauge(String name, String help, LongSupplier value, PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(sample -> sample.call((double) value.getAsLong()))
                .register(registry);
    }

    public void sent(int bytes) {
        sentBytes.inc(bytes);
    }

    public void tookRoom(String shortOf) {
        evictions.labelValues(shortOf).inc();
    }

    public void holding(long connectionCount, long bytes) {
        connections = connectionCount;
        memoryBytes = bytes;
    }

    public long receiptsGiven() {
        return receipts.getLongValue();
    }

    public double secondsWaitedForReceipts() {
        return receiptWait.collect().getDataPoints().stream()
                .mapToDouble(waits -> waits.getSum())
                .sum();
    }

    public void answered(Ticket ticket, Response response, long nowNanos) {
        switch (response) {
            case Response.Receipted _
            when ticket.request() instanceof Request.Submit -> {
                receipts.inc();
                receiptWait.observe((nowNanos - ticket.arrivalNanos()) / 1e9);
            }
            case Response.Value _ -> reads.inc();
            case Problem problem ->
                problemsByCode
                        .computeIfAbsent(problem.code(), code -> problems.labelValues(code.slug()))
                        .inc();
            default -> {}
        }
    }
}
