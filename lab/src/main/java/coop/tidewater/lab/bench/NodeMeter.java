package coop.tidewater.lab.bench;

import static java.util.stream.Collectors.toMap;

import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.report.NodeUsage;
import coop.tidewater.lab.report.StageTimes;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.DoublePredicate;
import java.util.regex.Pattern;

/** Reads one node's /metrics every second, and more often while it comes back from a fault. Its totals run on through restarts. */
final class NodeMeter {
    /** Among 300, all of a node's metrics are a third of a megabyte. */
    static final String PATH =
            "/metrics?only=process_,jvm_gc_,commons_peer_sent,commons_peer_received,commons_api_sent,"
                    + "commons_halted,commons_serving,commons_replica,commons_disk_used,commons_thread_cpu,commons_wait_stage";

    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration COMEBACK_PERIOD = Duration.ofMillis(200);
    /** A node may serve some time before it votes, and the run may be over by then. */
    private static final int MAX_OVERTIME_SAMPLES = 150;

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern THREAD_SECONDS =
            Pattern.compile("commons_thread_cpu_seconds_total\\{thread=\"(.*)\"} (\\S+)");

    /** A collector's cycles run beside the node's threads; only its pauses stop them. */
    private static final Pattern PAUSE_SECONDS =
            Pattern.compile("jvm_gc_collection_seconds_sum\\{gc=\".*(?<!Cycles)\"} (\\S+)");

    private final HttpClient http;
    private final HttpRequest request;
    private final RunClock clock;
    private final List<Double> faultEndSeconds;
    private final List<NodeUsage.Sample> samples = new CopyOnWriteArrayList<>();
    private final Semaphore requested = new Semaphore(0);
    private final DoublePredicate isPeak;
    private final Thread thread;
    private volatile boolean isStopping;
    private NodeUsage.Totals earlierLives = NodeUsage.Totals.NONE;
    private NodeUsage.Totals previous = NodeUsage.Totals.NONE;
    private StageTimes previousStages = StageTimes.NONE;
    private volatile StageTimes peakStages = StageTimes.NONE;
    private int restarts;
    private boolean answeredLast;

    NodeMeter(HttpClient http, URI metrics, RunClock clock, List<Double> faultEndSeconds, DoublePredicate isPeak) {
        this.isPeak = isPeak;
        this.http = http;
        this.clock = clock;
        this.faultEndSeconds = faultEndSeconds;
        request = HttpRequest.newBuilder(metrics).timeout(TIMEOUT).build();
        thread = Thread.ofVirtual().start(this::watch);
    }

    void sampleNow() {
        requested.release();
    }

    /** Takes a last sample, and stops: at once, unless the node has yet to vote after a fault. */
    void stop() {
        isStopping = true;
        sampleNow();
    }

    void awaitStop() throws InterruptedException {
        thread.join();
    }

    NodeUsage usage() {
        return new NodeUsage(List.copyOf(samples));
    }

    StageTimes peakStages() {
        return peakStages;
    }

    /** Whether the node answered the last time. Ask only after {@link #awaitStop}. */
    boolean answeredLast() {
        return answeredLast;
    }

    private void watch() {
        try {
            sample();
            for (int overtime = 0;
                    !isStopping || (answeredLast && isComingBack() && overtime++ < MAX_OVERTIME_SAMPLES); ) {
                var _ = requested.tryAcquire(
                        (isComingBack() ? COMEBACK_PERIOD : PERIOD).toMillis(), TimeUnit.MILLISECONDS);
                sample();
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isComingBack() {
        return faultEndSeconds.stream()
                .anyMatch(end -> end <= clock.seconds() + PERIOD.toSeconds()
                        && Double.isInfinite(new NodeUsage(samples).secondsToVote(end)));
    }

    private void sample() throws InterruptedException {
        try {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            answeredLast = response.statusCode() == 200;
            if (answeredLast) {
                add(response.body());
            }
        } catch (IOException down) {
            // A node that is down or paused uses nothing that the next sample will not show.
            answeredLast = false;
        }
    }

    private void add(String metrics) {
        var totals = new NodeUsage.Totals(
                sum(metrics, "process_cpu_seconds_total"),
                sum(metrics, "commons_peer_sent_bytes_total"),
                sum(metrics, "commons_peer_received_bytes_total"),
                sum(metrics, "commons_api_sent_bytes_total"));
        if (totals.cpuSeconds() < previous.cpuSeconds() || totals.sentBytes() < previous.sentBytes()) {
            earlierLives = previous.plus(earlierLives);
            previousStages = StageTimes.NONE;
            restarts++;
        }
        StageTimes stages = StageTimes.in(metrics);
        if (isPeak.test(clock.seconds())) {
            StageTimes soFar = peakStages;
            peakStages = soFar.plus(stages.minus(previousStages));
        }
        previousStages = stages;
        previous = totals;
        samples.add(new NodeUsage.Sample(
                clock.seconds(),
                totals.plus(earlierLives),
                restarts,
                sum(metrics, "commons_halted") > 0,
                sum(metrics, "commons_serving") > 0,
                sum(metrics, "commons_replica_total{what=\"events_created\"}"),
                sum(metrics, "process_resident_memory_bytes"),
                sum(metrics, "commons_disk_used_bytes"),
                THREAD_SECONDS
                        .matcher(metrics)
                        .results()
                        .collect(toMap(found -> found.group(1), found -> Double.parseDouble(found.group(2)))),
                PAUSE_SECONDS
                        .matcher(metrics)
                        .results()
                        .mapToDouble(found -> Double.parseDouble(found.group(1)))
                        .sum()));
    }

    private static double sum(String metrics, String name) {
        return metrics.lines()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
