package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.node.config.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The rate of the mirror's port, on four private nodes: {@code ./commons test PortBenchmark}. It checks the answers against the balances. */
class PortBenchmark {
    private static final int TILLS = 100;
    private static final int SECONDS = Integer.getInteger("seconds", 15);

    private final AtomicLong keys = new AtomicLong();
    private final AtomicLongArray paid = new AtomicLongArray(TILLS);

    private TillNetwork network;
    private Process mirror;
    private PortCaller caller;

    @Test
    void run() throws IOException, InterruptedException {
        try (var tills = new TillNetwork(4, TILLS, 0)) {
            network = tills;
            int port = LoopbackPorts.firstOf(1);
            var command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx1g",
                    "--enable-native-access=ALL-UNNAMED"));
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), Commons.class.getName(), "mirror"));
            command.addAll(List.of("--account=carol", "--dir=" + network.folder, "--pay-port=" + port));
            network.tills.forEach(till -> command.add("--pay-as=" + till.name()));
            mirror = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            network.processes.add(mirror);
            assertThat(mirror.inputReader().readLine()).startsWith("Taking");
            caller = new PortCaller(network.folder, port);
            measure("warming up", 20, 100, TILLS, false);
            measure("warming up", 1_000, 1, TILLS, true);
            measure("one at a time", 1, 1, TILLS, false);
            measure("1,000 connections", 1_000, 1, TILLS, false);
            measure("batches of 100", 20, 100, TILLS, false);
            measure("batches of 1,000, from one account", 3, 1_000, 1, false);
            measure("batches of 100, with sealed references", 20, 100, TILLS, true);
            Thread.sleep(Duration.ofSeconds(2));
            assertThat(network.balances())
                    .isEqualTo(IntStream.range(0, TILLS)
                            .mapToObj(till -> TillNetwork.FUNDS - paid.get(till))
                            .toList());
            long bytes = Files.size(network.folder.resolve("port.db"));
            System.out.printf("%d bytes on the disk for each key%n", bytes / keys.get());
        }
    }

    private void measure(String name, int lanes, int batch, int payers, boolean isSealed) {
        var waits = new Waits();
        Map<String, Integer> outcomes = new TreeMap<>();
        long startNanos = System.nanoTime();
        long firstKey = keys.get();
        Duration cpuBefore = mirror.info().totalCpuDuration().orElseThrow();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int lane = 0; lane < lanes; lane++) {
                var _ = threads.submit(() -> {
                    for (long sent; (sent = System.nanoTime()) - startNanos < SECONDS * 1e9; ) {
                        List<JsonNode> answers = pay(batch, payers, isSealed);
                        synchronized (waits) {
                            waits.add((System.nanoTime() - sent) / 1e9);
                            answers.forEach(answer ->
                                    outcomes.merge(answer.path("detail").asString(), 1, Integer::sum));
                        }
                    }
                    return waits;
                });
            }
        }
        long count = keys.get() - firstKey;
        System.out.printf(
                "%s: %.0f a second, p50 %.0f ms, p99 %.0f ms, %d us of the mirror's processor time each, %s%n",
                name,
                count * 1e9 / (System.nanoTime() - startNanos),
                waits.millisAt(50),
                waits.millisAt(99),
                mirror.info().totalCpuDuration().orElseThrow().minus(cpuBefore).toNanos() / 1_000 / count,
                outcomes);
    }

    /** The first tills are the busiest. */
    private List<JsonNode> pay(int count, int payers, boolean isSealed) throws InterruptedException {
        long firstKey = keys.getAndAdd(count);
        int[] tills = ThreadLocalRandom.current()
                .doubles(count)
                .mapToInt(draw -> (int) (draw * draw * payers))
                .toArray();
        List<String> bodies = IntStream.range(0, count)
                .mapToObj(at -> PortCaller.transfer(
                        network.tills.get(tills[at]).account().orElseThrow(),
                        (firstKey + at) % 2,
                        1,
                        isSealed ? ", \"reference\": \"order " + (firstKey + at) + "\"" : ""))
                .toList();
        List<JsonNode> answers = count == 1
                ? List.of(caller.insist("/v1/operations", "k" + firstKey, bodies.getFirst()))
                : caller.insist(
                                "/v1/batch",
                                "",
                                IntStream.range(0, count)
                                        .mapToObj(at -> "{\"key\": \"k%d\", \"operation\": %s}"
                                                .formatted(firstKey + at, bodies.get(at)))
                                        .collect(Collectors.joining(",", "[", "]")))
                        .valueStream()
                        .toList();
        IntStream.range(0, count)
                .filter(at -> answers.get(at).path("status").asInt() == 200)
                .forEach(at -> paid.incrementAndGet(tills[at]));
        return answers;
    }
}
