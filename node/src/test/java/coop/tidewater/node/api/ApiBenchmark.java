package coop.tidewater.node.api;

import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the API and the client cost, by thread, over loopback: transfers and balance reads at one rate each, every answer
 * verified, 2 million accounts, and a block every 100 ms. There is no gossip and no disk.
 *
 * <p>Arguments: requests of each kind a second, connections, and the client's linger in milliseconds.
 */
final class ApiBenchmark {
    private static final int ACCOUNTS = 2_000_000;
    private static final int WARM_SECONDS = 6;
    private static final int MEASURED_SECONDS = 6;

    private ApiBenchmark() {}

    static void main(String[] arguments) throws IOException {
        int rate = Integer.parseInt(arguments[0]);
        var linger = Duration.ofMillis(Long.parseLong(arguments[2]));
        try (var node = new ScriptedNode(ACCOUNTS);
                var transport = new Transport(4, linger);
                var orderer = Executors.newSingleThreadScheduledExecutor()) {
            var verifier = new Verifier(node.network);
            List<NodeClient> clients = Stream.generate(() -> transport.connect(node.api.address(), verifier))
                    .limit(Long.parseLong(arguments[1]))
                    .toList();
            List<Action> actions = IntStream.range(0, rate * (WARM_SECONDS + MEASURED_SECONDS))
                    .mapToObj(signer -> node.payment(signer % ACCOUNTS))
                    .toList();
            orderer.scheduleAtFixedRate(() -> orderAll(node), 0, 100, TimeUnit.MILLISECONDS);
            offer(actions.subList(0, rate * WARM_SECONDS), clients, rate);
            Map<String, Long> before = cpuNanosByPool();
            long startNanos = System.nanoTime();
            long verified = offer(actions.subList(rate * WARM_SECONDS, actions.size()), clients, rate);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            System.out.printf("%d of %d verified in %.1f s; cores:", verified, 2L * rate * MEASURED_SECONDS, seconds);
            cpuNanosByPool()
                    .forEach((pool, nanos) ->
                            System.out.printf(" %s %.2f", pool, (nanos - before.get(pool)) / 1e9 / MEASURED_SECONDS));
            System.out.println();
        }
    }

    private static void orderAll(ScriptedNode node) {
        var items = new ArrayList<Item>();
        node.submitted.drainTo(items);
        node.settled.clear();
        node.order(items.stream().map(item -> Action.of(item.bytes())).toList());
    }

    private static long offer(List<Action> actions, List<NodeClient> clients, int rate) {
        var random = new Random(1);
        var verified = new LongAdder();
        var done = new Semaphore(0);
        BiConsumer<Object, Throwable> count = (_, failure) -> {
            verified.add(failure == null ? 1 : 0);
            done.release();
        };
        long startNanos = System.nanoTime();
        for (int index = 0; index < actions.size(); index++) {
            LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
            clients.get(random.nextInt(clients.size()))
                    .submit(actions.get(index))
                    .whenComplete(count);
            clients.get(random.nextInt(clients.size()))
                    .read(new Query.OfAccount(random.nextInt(ACCOUNTS)), 0)
                    .whenComplete(count);
        }
        done.acquireUninterruptibly(2 * actions.size());
        return verified.sum();
    }

    private static Map<String, Long> cpuNanosByPool() {
        var nanos = new TreeMap<String, Long>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            String pool = thread.getName().replaceAll("-\\d+", "");
            if (pool.matches("api-.*|signatures|client")) {
                nanos.merge(pool, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()), Long::sum);
            }
        }
        return nanos;
    }
}
