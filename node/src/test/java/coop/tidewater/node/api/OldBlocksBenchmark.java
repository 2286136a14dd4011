package coop.tidewater.node.api;

import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Signature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Eight connections ask for state hashes within old blocks of the peak's size, while one retries recent actions. Run it with
 * {@code mvn test -pl node -am -Dtest=OldBlocksBenchmark -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class OldBlocksBenchmark {
    private static final int BLOCKS = 140;
    private static final int ACTIONS_PER_BLOCK = 12_000;
    private static final int OLD_BLOCKS = 90;
    private static final int RECENT_BLOCKS = 20;
    private static final int FLOODERS = 8;
    private static final int FLOOD_PAUSE_MILLIS = 1;
    private static final Duration WARMING_UP = Duration.ofSeconds(10);
    private static final Duration MEASURED = Duration.ofSeconds(10);

    private final AtomicInteger stateHashes = new AtomicInteger();
    private volatile boolean isOver;

    @Test
    void recentReceiptsDuringAFloodOfStateHashes() throws Exception {
        try (var node = new ScriptedNode();
                var transport = new Transport(1)) {
            List<Action> oneOfEachBlock = IntStream.range(0, BLOCKS)
                    .mapToObj(block -> order(node, block))
                    .toList();
            var verifier = new Verifier(node.network);
            for (int flooder = 0; flooder < FLOODERS; flooder++) {
                NodeClient client = transport.connect(node.api.address(), verifier);
                Thread.startVirtualThread(() -> flood(client));
            }
            NodeClient honest = transport.connect(node.api.address(), verifier);
            List<Action> recent = oneOfEachBlock.subList(BLOCKS - RECENT_BLOCKS, BLOCKS);
            retryFor(WARMING_UP, honest, recent);

            stateHashes.set(0);
            Duration cpuBefore = cpu();
            List<Double> millis = retryFor(MEASURED, honest, recent);
            isOver = true;
            System.out.printf(
                    "%d retries, p50 %.1f ms, p99 %.1f ms; %d state hashes; %.2f cores, clients included%n",
                    millis.size(),
                    millis.get(millis.size() / 2),
                    millis.get(millis.size() * 99 / 100),
                    stateHashes.get(),
                    (double) cpu().minus(cpuBefore).toMillis() / MEASURED.toMillis());
        }
    }

    private static Action order(ScriptedNode node, int block) {
        var unchecked = Signature.of(new byte[Signature.BYTES]);
        List<Action> actions = IntStream.range(0, ACTIONS_PER_BLOCK)
                .mapToObj(index -> Action.create(
                        node.network,
                        0,
                        ScriptedNode.KEY.publicKey(),
                        (long) block * ACTIONS_PER_BLOCK + index,
                        Action.NO_EXPIRY,
                        new Operation.Transfer(1, 1),
                        _ -> unchecked))
                .toList();
        node.order(actions);
        return actions.getLast();
    }

    private void flood(NodeClient client) {
        try {
            while (!isOver) {
                long position = ThreadLocalRandom.current().nextLong(OLD_BLOCKS * (long) ACTIONS_PER_BLOCK);
                stateHashes.addAndGet(client.stateHashAt(position)
                        .handle((_, failure) -> failure == null ? 1 : 0)
                        .join());
                Thread.sleep(FLOOD_PAUSE_MILLIS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Any refusal fails the run. */
    private static List<Double> retryFor(Duration time, NodeClient client, List<Action> recent)
            throws InterruptedException {
        var millis = new ArrayList<Double>();
        for (long endNanos = System.nanoTime() + time.toNanos(); System.nanoTime() < endNanos; Thread.sleep(20)) {
            long sentNanos = System.nanoTime();
            client.repeat(anyOf(recent)).join();
            millis.add((System.nanoTime() - sentNanos) / 1e6);
        }
        return millis.stream().sorted().toList();
    }

    private static Action anyOf(List<Action> actions) {
        return actions.get(ThreadLocalRandom.current().nextInt(actions.size()));
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
