package coop.tidewater.lab.bench;

import static java.util.stream.Collectors.toMap;

import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.report.Usage;
import coop.tidewater.node.config.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Reads one node's /metrics every second. Its totals run on through restarts. */
final class Meter {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern THREAD_SECONDS =
            Pattern.compile("commons_thread_cpu_seconds_total\\{thread=\"(.*)\"} (\\S+)");

    private final HttpClient http;
    private final HttpRequest request;
    private final RunClock clock;
    private final List<Usage.Sample> samples = new ArrayList<>();
    private final Semaphore requested = new Semaphore(0);
    private final Thread thread;
    private volatile boolean isStopping;
    private Usage.Sample earlierLives = Usage.Sample.NONE;
    private Usage.Sample previous = Usage.Sample.NONE;

    Meter(HttpClient http, Address api, RunClock clock) {
        this.http = http;
        this.clock = clock;
        request = HttpRequest.newBuilder(URI.create("http://" + api + "/metrics"))
                .timeout(TIMEOUT)
                .build();
        thread = Thread.ofVirtual().start(this::watch);
    }

    void sampleNow() {
        requested.release();
    }

    /** Takes a last sample, and stops. */
    void stop() {
        isStopping = true;
        sampleNow();
    }

    Usage usage() throws InterruptedException {
        thread.join();
        return new Usage(samples);
    }

    private void watch() {
        try {
            sample();
            while (!isStopping) {
                var _ = requested.tryAcquire(PERIOD.toMillis(), TimeUnit.MILLISECONDS);
                sample();
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private void sample() throws InterruptedException {
        try {
            HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() == 200) {
                add(response.body());
            }
        } catch (IOException down) {
            // A node that is down or paused uses nothing that the next sample will not show.
        }
    }

    private void add(String metrics) {
        Usage.Sample sample = new Usage.Sample(
                clock.seconds(),
                sum(metrics, "process_cpu_seconds_total"),
                sum(metrics, "process_resident_memory_bytes"),
                sum(metrics, "commons_peer_sent_bytes_total"),
                sum(metrics, "commons_peer_received_bytes_total"),
                THREAD_SECONDS
                        .matcher(metrics)
                        .results()
                        .collect(toMap(found -> found.group(1), found -> Double.parseDouble(found.group(2)))),
                sum(metrics, "jvm_gc_seconds_total"));
        if (sample.cpuSeconds() < previous.cpuSeconds() || sample.sentBytes() < previous.sentBytes()) {
            earlierLives = previous.after(earlierLives);
        }
        previous = sample;
        samples.add(sample.after(earlierLives));
    }

    private static double sum(String metrics, String name) {
        return metrics.lines()
                .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
