package coop.tidewater.lab.bench;

import coop.tidewater.lab.played.PlayedNodes;
import coop.tidewater.node.runtime.Priority;
import java.io.IOException;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** For {@link ReturnBenchmark}: the real node's host takes much of its processor, and then the node is needed. */
final class NeededNode {
    private static final int WATCHED_MILLIS = 12_000;

    @Option(names = "--stolen", description = "The share of the time for which the node is stopped, in slices.")
    private double stolenShare;

    @Option(names = "--stolen-from", description = "Seconds.")
    private int stolenFromSeconds = 10;

    @Option(names = "--needed-at", description = "Seconds after which all spare peers die.")
    private int neededAtSeconds;

    void begin(LocalNetwork network) {
        if (stolenShare > 0) {
            inBackground(() -> steal(network.nodes().getFirst().pid()));
        }
        if (neededAtSeconds > 0) {
            inBackground(() -> killAndWatch(network.played().orElseThrow()));
            inBackground(() -> showCounters(
                    network.endpoints().getFirst().direct().orElseThrow().resolve()));
        }
    }

    private static void inBackground(Callable<Void> work) {
        Thread.ofPlatform().daemon().start(new FutureTask<>(work));
    }

    /** A rented host slows each thread alike, which a quota for the whole process does not. */
    private Void steal(long pid) throws IOException, InterruptedException {
        Thread.sleep(1000L * stolenFromSeconds);
        Priority.GRAPH.adopt();
        String signalling = "while read signal; do kill -$signal $0 || exit; done; kill -CONT $0";
        Process shell = new ProcessBuilder("sh", "-c", signalling, String.valueOf(pid)).start();
        var random = new SplittableRandom(1);
        try (Writer signals = shell.outputWriter()) {
            while (shell.isAlive()) {
                int periodMillis = random.nextInt(15, 45);
                signals.append("STOP\n").flush();
                Thread.sleep(Math.round(periodMillis * stolenShare));
                signals.append("CONT\n").flush();
                Thread.sleep(Math.round(periodMillis * (1 - stolenShare)));
            }
        }
        return null;
    }

    private Void killAndWatch(PlayedNodes played) throws InterruptedException {
        Thread.sleep(1000L * neededAtSeconds);
        ReturnBenchmark.say("all spare peers die");
        long beganMillis = System.currentTimeMillis();
        played.killAllThatAreSpare();
        long movedMillis = beganMillis;
        long longestMillis = 0;
        for (long position = 0; movedMillis < beganMillis + WATCHED_MILLIS; Thread.sleep(10)) {
            if (played.certifiedPosition() > position) {
                position = played.certifiedPosition();
                longestMillis = Math.max(longestMillis, System.currentTimeMillis() - movedMillis);
                movedMillis = System.currentTimeMillis();
            }
        }
        ReturnBenchmark.say("the longest time without a block was " + longestMillis + " ms");
        return null;
    }

    private Void showCounters(InetSocketAddress api) throws IOException, InterruptedException {
        URI metrics =
                URI.create("http://%s:%d/metrics?only=commons_replica,commons_round,commons_events_,commons_thread_cpu"
                        .formatted(api.getHostString(), api.getPort()));
        Map<String, Double> before = new TreeMap<>();
        for (; ; Thread.sleep(500)) {
            try (var in = metrics.toURL().openStream()) {
                ReturnBenchmark.say(new String(in.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> !line.startsWith("#"))
                        .map(line -> changeIn(line, before))
                        .collect(Collectors.joining()));
            }
        }
    }

    private static String changeIn(String line, Map<String, Double> before) {
        int split = line.lastIndexOf(' ');
        double now = Double.parseDouble(line.substring(split));
        double change = now - before.getOrDefault(line.substring(0, split), 0.0);
        before.put(line.substring(0, split), now);
        String name = line.substring(0, split).replaceAll("commons_|.*=\"|\"}", "");
        return change == 0 ? "" : " %s=%.2f".formatted(name, line.contains("_total") ? change : now);
    }
}
