package coop.tidewater.node.metrics;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.SeatHealth;
import coop.tidewater.node.config.Disks;
import coop.tidewater.node.net.PeerTraffic;
import coop.tidewater.node.runtime.HistoryKeeper;
import coop.tidewater.node.runtime.QueuedLog;
import coop.tidewater.node.runtime.RealEffects;
import coop.tidewater.node.runtime.ReplicaLoop;
import coop.tidewater.node.signatures.SpotChecker;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.verifier.VectorUnit;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** What a node shows at /metrics. Each figure is read when asked for, so none costs anything in between. */
public record Metrics(PrometheusRegistry registry) {
    public void watch(RealEffects parts, Counters tally, Ledger ledger) {
        watchProcess();
        new QuotaMetrics(ledger, registry).register();
        watchReplica(parts.loop(), tally, ledger);
        gauge("commons_log_backlog_bytes", "Events not yet in the log", parts.log()::backlogBytes);
        gauge("commons_events_unapplied", "Events with payload not yet applied", parts.signatures()::eventsHeld);
        counter(
                "commons_ledger_write_stall_seconds_total",
                "How long RocksDB has held writes back, because flushes or compactions lagged",
                () -> ledger.writeStalls().toNanos() / 1e9);
        counter(
                "commons_rule_failures_total",
                "Actions that were undone because a rule threw an exception",
                ledger::failedActions);
        gauge(
                "commons_position",
                "The newest certified position",
                () -> ledger.certified().header().position());
        gauge(
                "commons_durable_height",
                "The newest block on disk",
                () -> ledger.durable().header().height());
    }

    public void watch(SpotChecker spotChecker) {
        counter("commons_spot_checks_total", "Signatures checked although others vouched", spotChecker::checkedCount);
        counter("commons_spot_check_forgeries_total", "Of those, the bad ones", spotChecker::forgedCount);
    }

    public void watch(HistoryKeeper history) {
        gauge(
                "commons_history_unsealed",
                "Periods that too few seats hold yet",
                () -> history.health().unsealed());
        gauge(
                "commons_history_unimported",
                "Of those, the ones that still rest on version 1's archives. NaN until the node has looked",
                () -> history.health().isKnown() ? history.health().unimported() : Double.NaN);
        gauge(
                "commons_history_uncopied",
                "Released periods that this node is to keep whole, and has yet to check or fetch. NaN until the node has looked",
                () -> history.health().isKnown() ? history.health().uncopied() : Double.NaN);
        gauge(
                "commons_history_lacking",
                "Sealed periods of which this node lacks its shards",
                () -> history.health().lacking());
        gauge(
                "commons_history_lost",
                "Of those, the ones that too few seats still hold",
                () -> history.health().lost());
        gauge(
                "commons_history_failing_seats",
                "Seats that do not give their shards. The log names them",
                () -> history.health().failingSeats().size());
        gauge(
                "commons_history_margin",
                "How many more holders the thinnest period could lose",
                () -> history.health().periodsByMargin().keySet().stream()
                        .mapToDouble(Integer::doubleValue)
                        .min()
                        .orElse(Double.NaN));
        GaugeWithCallback.builder()
                .name("commons_history_periods")
                .help("Sealed periods, by how many more holders each could lose")
                .labelNames("margin")
                .callback(report -> history.health()
                        .periodsByMargin()
                        .forEach((margin, periods) -> report.call(periods.doubleValue(), margin.toString())))
                .register(registry);
    }

    public void watch(VectorUnit vectors) {
        gauge("commons_signature_lanes", "The width of the vectors that check signatures, or 0", vectors::lanes);
        gauge(
                "commons_signature_batches_wrong",
                "1 if the library has overruled a batch",
                () -> vectors.hasBeenWrong() ? 1 : 0);
        counter("commons_signatures_batched_total", "Signatures checked on vectors", vectors::checkedCount);
    }

    /** What the alerts in deploy/ need. */
    public void watchHealth(Host host, Ledger ledger) {
        GaugeWithCallback.builder()
                .name("commons_phase")
                .help("1 for the phase that the node's status names")
                .labelNames("phase")
                .callback(report -> {
                    NodeStatus.Phase now = host.status().phase();
                    for (NodeStatus.Phase phase : NodeStatus.Phase.values()) {
                        report.call(phase == now ? 1 : 0, phase.words().replace(' ', '-'));
                    }
                })
                .register(registry);
        gauge(
                "commons_halted",
                "1 if the node has halted",
                () -> host.status().phase() == NodeStatus.Phase.HALTED ? 1 : 0);
        gauge(
                "commons_serving",
                "1 if the node answers reads and gives receipts",
                () -> host.status().givesReceipts() ? 1 : 0);
        gauge(
                "commons_back",
                "1 if the node also gets new blocks, and has its copy of every block and post that is not released",
                () -> host.status().isBack() ? 1 : 0);
        gauge(
                "commons_roster_size",
                "Seats in the roster",
                () -> ledger.head().nextRoster().size());
        gauge(
                "commons_block_time_seconds",
                "The newest certified block's time",
                () -> ledger.certified().header().timeMillis() / 1e3);
        gauge(
                "commons_protocol_version",
                "That the network runs",
                () -> ledger.head().nextRoster().version());
        gauge("commons_protocol_newest_version", "That this release speaks", Version::newest);
        bySeat(
                host,
                ledger,
                "commons_seat_lateness_seconds",
                "By how much its signatures of blocks follow the quickest third's",
                seat -> seat.latenessMillis() / 1e3);
        bySeat(
                host,
                ledger,
                "commons_seat_missed_ratio",
                "The share of the newest blocks that it did not sign",
                SeatHealth::missedShare);
        new CouncilMetrics(host.status().id(), ledger).register(registry);
        gauge(
                "commons_threads_stuck",
                "Working threads that have long finished no task. /ready names them",
                () -> host.stuckThreads().size());
    }

    public void watch(Disks disks, Path dataFolder) {
        GaugeWithCallback.builder()
                .name("commons_disk_free_bytes")
                .help("Room on each disk on which the node's files grow, by its first folder there")
                .labelNames("folder")
                .callback(report -> disks.oneOnEach().stream()
                        .filter(folder -> folder.use() != Disks.Use.RECORDS)
                        .forEach(folder -> report.call((double) folder.freeBytes(), folder.name())))
                .register(registry);
        GaugeWithCallback.builder()
                .name("commons_disk_writable")
                .help("1 if the node may write in that folder")
                .labelNames("folder")
                .callback(report ->
                        disks.folders().forEach(folder -> report.call(folder.isWritable() ? 1 : 0, folder.name())))
                .register(registry);
        gauge("commons_disk_used_bytes", "The size of the data folder", () -> bytesUnder(dataFolder.toFile()));
    }

    private void watchReplica(ReplicaLoop loop, Counters tally, Ledger ledger) {
        loop.stageMetrics().register(registry);
        registry.register(new SpanMetrics(tally.spans()));
        CounterWithCallback.builder()
                .name("commons_seat_awaited_seconds_total")
                .help("How long this node's events have waited for that seat's, as their last source")
                .labelNames("seat")
                .callback(report -> {
                    var awaited = new TreeMap<>(tally.spans().awaitedMillisBySeat());
                    ledger.head().nextRoster().seats().forEach(seat -> awaited.putIfAbsent(seat.id(), 0L));
                    awaited.forEach((seat, millis) -> report.call(millis / 1e3, seat.toString()));
                })
                .register(registry);
        gauge("commons_replica_backlog", "Inputs waiting for the replica", loop::backlog);
        progress(loop, "commons_epoch", "The roster's epoch", Progress::epoch);
        progress(loop, "commons_round", "The highest round in the graph", Progress::round);
        progress(loop, "commons_decided_round", "The newest decided round", Progress::decidedRound);
        progress(loop, "commons_certified_height", "The newest certified block", Progress::certifiedHeight);
        progress(loop, "commons_network_height", "A height that an honest peer has", Progress::networkHeight);
        progress(
                loop,
                "commons_voting_only",
                "0, or while it is short of processor: 1 if it still executes, 2 if it follows blocks, 3 if its ledger rests, 4 if that catches up",
                now -> now.mode().ordinal());
        progress(loop, "commons_peers", "Peers with a link", Progress::peersConnected);
        progress(loop, "commons_events_held", "Events in the graph", Progress::eventsHeld);
        progress(loop, "commons_events_waiting", "Events waiting for a parent", Progress::eventsWaiting);
        progress(loop, "commons_mempool_bytes", "Actions taken and not yet settled", Progress::mempoolBytes);
        CounterWithCallback.builder()
                .name("commons_replica_total")
                .help("What the replica has done")
                .labelNames("what")
                .callback(report -> {
                    for (Counters.Mark mark : Counters.Mark.values()) {
                        report.call((double) tally.count(mark), mark.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
    }

    public void watchLinks(PeerTraffic traffic) {
        counter("commons_peer_sent_bytes_total", "Sent to peers", traffic.sentBytes::doubleValue);
        counter("commons_peer_received_bytes_total", "Received from peers", traffic.receivedBytes::doubleValue);
        counter("commons_peer_received_messages_total", "Received from peers", traffic.receivedMessages::doubleValue);
        counter("commons_peer_malformed_messages_total", "Each ends a link", traffic.malformedMessages::doubleValue);
        counter(
                "commons_peer_unknown_keys_total",
                "Events dropped for a key that they left out",
                traffic.unknownKeys::doubleValue);
        counter("commons_links_opened_total", "Links made", traffic.linksOpened::doubleValue);
        counter("commons_links_resumed_total", "Resumed without a handshake", traffic.linksResumed::doubleValue);
        counter("commons_links_refused_total", "Wrong key, version or message", traffic.linksRefused::doubleValue);
        counter("commons_links_overflowed_total", "Suspended with a full queue", traffic.linksOverflowed::doubleValue);
    }

    private void watchProcess() {
        ProcessMetrics.builder().register(registry);
        counter("commons_stderr_dropped_lines_total", "Lost while nothing read the log", QueuedLog::droppedLines);
        gauge(
                "commons_memory_limit_bytes",
                "From which the node's budgets derive",
                MemoryBudget.OF_THIS_PROCESS::limitBytes);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        CounterWithCallback.builder()
                .name("commons_thread_cpu_seconds_total")
                .help("Processor time by thread, on Linux")
                .labelNames("thread")
                .callback(report -> ThreadTimes.secondsByName().forEach((name, seconds) -> report.call(seconds, name)))
                .register(registry);
    }

    /** A file that is deleted meanwhile counts as empty. */
    private static long bytesUnder(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(Metrics::bytesUnder).sum();
    }

    private void progress(ReplicaLoop loop, String name, String help, ToLongFunction<Progress> figure) {
        gauge(
                name,
                help,
                () -> loop.progress().map(figure::applyAsLong).orElse(0L).doubleValue());
    }

    /** Not a number for a seat that has not been timed yet. */
    private void bySeat(Host host, Ledger ledger, String name, String help, ToDoubleFunction<SeatHealth> figure) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("seat")
                .callback(report -> {
                    var figures = new TreeMap<Integer, Double>();
                    ledger.head().nextRoster().seats().forEach(seat -> figures.put(seat.id(), Double.NaN));
                    host.seats().forEach(seat -> figures.replace(seat.seat(), figure.applyAsDouble(seat)));
                    figures.forEach((seat, value) -> report.call(value, seat.toString()));
                })
                .register(registry);
    }

    private void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(report -> report.call(value.getAsDouble()))
                .register(registry);
    }

    private void counter(String name, String help, DoubleSupplier value) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(report -> report.call(value.getAsDouble()))
                .register(registry);
    }
}
