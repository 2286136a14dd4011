package coop.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.Deadline;
import coop.tidewater.client.Ending;
import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.protocol.action.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * How long a definite answer takes with a deadline of 8 s, on seven real nodes: {@code ./commons test DeadlineBenchmark}. Each co-op has a
 * client that begins at its own node, and one frozen till, whose every payment needs the proof. It checks each answer against the balances.
 */
class DeadlineBenchmark {
    private static final int NODES = 7;
    private static final int TILLS = 20 * NODES;
    private static final int RATE = Integer.getInteger("rate", 350);
    private static final int SECONDS = Integer.getInteger("seconds", 20);
    private static final Duration DEADLINE = Duration.ofSeconds(8);

    private interface Fault {
        void strike() throws IOException, InterruptedException;
    }

    private final List<LedgerClient> clients = new ArrayList<>();
    private final List<Member> members = new ArrayList<>();
    private final AtomicLongArray paid = new AtomicLongArray(TILLS);
    private final Random dice = new Random();

    @Test
    void run() throws IOException, InterruptedException {
        try (var network = new TillNetwork(NODES, TILLS, NODES)) {
            connect(network);
            measure("warming up", RATE, false, () -> {});
            measure("idle, frozen tills only", 1, true, () -> {});
            measure("healthy", RATE, false, () -> {});
            measure("two of seven paused", RATE, false, () -> {
                network.signal(5, "STOP");
                network.signal(6, "STOP");
            });
            measure("those back, then two killed", RATE, false, () -> {
                network.signal(5, "CONT");
                network.signal(6, "CONT");
                Thread.sleep(8_000);
                network.signal(0, "KILL");
                network.signal(1, "KILL");
            });
            measure("a third node paused for 12 s", RATE, false, () -> {
                network.signal(2, "STOP");
                Thread.sleep(12_000);
                network.signal(2, "CONT");
            });
            clients.forEach(LedgerClient::close);
            Thread.sleep(DEADLINE);
            assertThat(network.balances())
                    .isEqualTo(IntStream.range(0, TILLS)
                            .mapToObj(till -> TillNetwork.FUNDS - paid.get(till))
                            .toList());
        }
    }

    private void connect(TillNetwork network) {
        for (int coop = 0; coop < NODES; coop++) {
            List<Endpoint> nodes = new ArrayList<>(network.wallet.network().nodes());
            Collections.rotate(nodes, -coop);
            clients.add(LedgerClient.of(network.wallet.network().id(), nodes, Patience.STANDARD));
        }
        for (Wallet.Key till : network.tills) {
            members.add(clients.get(members.size() % NODES)
                    .member(till.account().orElseThrow(), till.secret())
                    .join());
        }
    }

    /** Each wait counts from when its payment was due. The fault strikes a second into the phase. */
    private void measure(String phase, int rate, boolean isAllFrozen, Fault fault) {
        List<Waits> byCoop = Stream.generate(Waits::new).limit(NODES).toList();
        Map<String, Integer> endings = new TreeMap<>();
        var all = new ArrayList<CompletableFuture<?>>();
        all.add(CompletableFuture.runAsync(() -> strikeSoon(fault), Thread::startVirtualThread));
        long startNanos = System.nanoTime();
        for (long payment = 0; payment < (long) rate * SECONDS; payment++) {
            long dueNanos = startNanos + payment * 1_000_000_000 / rate;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            int till = TILLS - 1 - (isAllFrozen ? dice.nextInt(NODES) : dice.nextInt(TILLS));
            all.add(clients.get(till % NODES)
                    .act(members.get(till), new Operation.Transfer(0, 1), Deadline.in(DEADLINE))
                    .thenAccept(ending -> {
                        boolean isPaid = ending instanceof Ending.Applied applied
                                && applied.receipt().outcome().succeeded();
                        paid.addAndGet(till, isPaid ? 1 : 0);
                        synchronized (endings) {
                            byCoop.get(till % NODES).add((System.nanoTime() - dueNanos) / 1e9);
                            String whose = till >= TILLS - NODES ? "frozen " : "";
                            endings.merge(
                                    whose + (ending instanceof Ending.Never ? ending : "APPLIED"), 1, Integer::sum);
                        }
                    }));
        }
        all.forEach(CompletableFuture::join);
        System.out.printf(
                "%s: p50 %.0f ms, worst co-op's p99.9 %.0f ms, longest %.0f ms, %s%n",
                phase,
                Waits.sum(byCoop).millisAt(50),
                byCoop.stream()
                        .mapToDouble(waits -> waits.millisAtPerMille(999))
                        .max()
                        .orElseThrow(),
                Waits.sum(byCoop).millisAt(100),
                endings);
    }

    private static void strikeSoon(Fault fault) {
        try {
            Thread.sleep(1_000);
            fault.strike();
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
