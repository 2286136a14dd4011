package coop.tidewater.node.api;

import com.sun.management.ThreadMXBean;
import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the API and the client cost, by thread, over loopback: transfers and reads at one rate each, every answer verified, 2 million
 * accounts, and a block every 80 ms of which this node has brought a tenth. A third of the reads are of spaces' newest posts. There is no gossip
 * and no disk.
 *
 * <p>Arguments: requests of each kind a second, connections, and the client's linger in milliseconds.
 */
final class ApiBenchmark {
    private static final int ACCOUNTS = 2_000_000;
    private static final int WARM_SECONDS = 15;
    private static final int MEASURED_SECONDS = 10;
    private static final int SPACES = 3_000;
    private static final int OTHERS_PER_OWN = 9;
    private static final int BLOCK_MILLIS = 80;
    private static final Signature UNCHECKED = Signature.of(new byte[Signature.BYTES]);

    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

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
            var others = new Others(node);
            orderer.scheduleAtFixedRate(others::orderAll, 0, BLOCK_MILLIS, TimeUnit.MILLISECONDS);
            offer(actions.subList(0, rate * WARM_SECONDS), clients, rate);
            Map<String, Long> before = byPool(THREADS::getThreadCpuTime);
            Map<String, Long> bytesBefore = byPool(THREADS::getThreadAllocatedBytes);
            Map<String, Long> ioBefore = ioOfTheDoor();
            long startNanos = System.nanoTime();
            long verified = offer(actions.subList(rate * WARM_SECONDS, actions.size()), clients, rate);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            System.out.printf(
                    "%d of %d verified in %.1f s; microseconds and bytes allocated for an action and a read:",
                    verified, 2L * rate * MEASURED_SECONDS, seconds);
            long pairs = (long) rate * MEASURED_SECONDS;
            Map<String, Long> bytes = byPool(THREADS::getThreadAllocatedBytes);
            byPool(THREADS::getThreadCpuTime)
                    .forEach((pool, nanos) -> System.out.printf(
                            " %s %.1f %d",
                            pool,
                            (nanos - before.getOrDefault(pool, 0L)) / 1e3 / pairs,
                            (bytes.get(pool) - bytesBefore.getOrDefault(pool, 0L)) / pairs));

            Map<String, Long> io = ioOfTheDoor();
            System.out.printf(
                    "; %d writes a second, %d bytes for a receipt and a read%n",
                    (io.get("syscw") - ioBefore.get("syscw")) / MEASURED_SECONDS,
                    (io.get("wchar") - ioBefore.get("wchar")) / rate / MEASURED_SECONDS);
        }
    }

    /** The other nodes' clients, of whom one in nine posts. */
    private static final class Others {
        private final ScriptedNode node;
        private final Random random = new Random(2);
        private final long[] numbers = new long[ACCOUNTS];

        Others(ScriptedNode node) {
            this.node = node;
            node.order(IntStream.rangeClosed(1, SPACES)
                    .mapToObj(space -> act(ACCOUNTS - space, new Operation.CreateSpace("space " + space, true)))
                    .toList());
            node.order(IntStream.rangeClosed(1, SPACES).mapToObj(this::postIn).toList());
        }

        void orderAll() {
            var own = new ArrayList<Item>();
            node.submitted.drainTo(own);
            node.settled.clear();
            var all = new ArrayList<Action>();
            for (Item item : own) {
                all.add(Action.of(item.bytes()));
                all.add(postIn(spaceBy(random)));
                IntStream.range(1, OTHERS_PER_OWN)
                        .forEach(_ ->
                                all.add(act(random.nextInt(ACCOUNTS / 2, ACCOUNTS), new Operation.Transfer(1, 1))));
            }
            Collections.shuffle(all, random);
            node.order(all);
        }

        private Action postIn(int space) {
            return act(ACCOUNTS - space, Operation.Publish.of(space, new byte[120]));
        }

        private Action act(int signer, Operation operation) {
            return Action.create(
                    node.network,
                    signer,
                    ScriptedNode.KEY.publicKey(),
                    numbers[signer]++,
                    Action.NO_EXPIRY,
                    operation,
                    _ -> UNCHECKED);
        }
    }

    /** By Zipf's law. */
    private static int spaceBy(Random random) {
        return (int) Math.pow(SPACES, random.nextDouble());
    }

    /** Linux's counts for the threads that write to clients. */
    private static Map<String, Long> ioOfTheDoor() throws IOException {
        var sums = new HashMap<String, Long>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                if (Files.readString(thread.resolve("comm")).startsWith("api-io")) {
                    Files.readAllLines(thread.resolve("io")).stream()
                            .map(line -> line.split(": ", 2))
                            .forEach(words -> sums.merge(words[0], Long.valueOf(words[1]), Long::sum));
                }
            }
        }
        return sums;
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
            Query<?> query = index % 3 == 0
                    ? new Query.OfNewestPost(spaceBy(random))
                    : new Query.OfAccount(random.nextInt(ACCOUNTS));
            LockSupport.parkNanos(startNanos + index * 1_000_000_000L / rate - System.nanoTime());
            clients.get(random.nextInt(clients.size()))
                    .submit(actions.get(index))
                    .whenComplete(count);
            clients.get(random.nextInt(clients.size())).read(query, 0).whenComplete(count);
        }
        done.acquireUninterruptibly(2 * actions.size());
        return verified.sum();
    }

    private static Map<String, Long> byPool(LongUnaryOperator ofThread) {
        var sums = new TreeMap<String, Long>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            String pool = thread.getName().replaceAll("-\\d+", "");
            if (pool.matches("api-.*|signatures|client")) {
                sums.merge(pool, ofThread.applyAsLong(thread.threadId()), Long::sum);
            }
        }
        return sums;
    }
}
