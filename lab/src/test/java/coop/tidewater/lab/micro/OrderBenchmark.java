package coop.tidewater.lab.micro;

import coop.tidewater.hashgraph.Admission;
import coop.tidewater.hashgraph.Draft;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Judges;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.hashgraph.TicketVerifier;
import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.protocol.event.Event;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** What ordering costs per wide event. The serial collector works on the measured time, so its cost is included. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(
        value = 1,
        jvmArgsAppend = {"-Xms2g", "-Xmx2g", "-XX:+UseSerialGC"})
@Warmup(iterations = 2, time = 2)
@Measurement(iterations = 5, time = 2)
public class OrderBenchmark {
    private static final int EVENTS = 30_000;
    private static final int SHARERS = 100;

    @Param("300")
    public int nodes;

    @Param("1")
    public int historiesPerForker;

    @Param("ANY")
    public Judges judges;

    private List<Event> events;
    private Hashgraph full;
    private int drafts;

    @Setup
    public void makeGraph() {
        events = WideGraph.of(nodes, historiesPerForker, EVENTS);
        long empty = heapBytes();
        full = order(1, Memo.NONE).getFirst();
        long alone = heapBytes();
        var memo = new Memo();
        List<Hashgraph> first = order(1, memo);
        long withFirst = heapBytes();
        List<Hashgraph> second = order(1, memo);
        long withSecond = heapBytes();
        Reference.reachabilityFence(List.of(first, second));
        System.out.printf(
                "%d rounds decided. Bytes per held event, besides the event itself: %d alone, %d sharing%n",
                full.decidedRound() + 1, (alone - empty) / full.size(), (withSecond - withFirst) / full.size());
    }

    /** Admission, elections, ordering and pruning. */
    @Benchmark
    @OperationsPerInvocation(EVENTS)
    public Object add() {
        return order(1, Memo.NONE);
    }

    /** As in the simulator, where nodes take turns. Each pays a hundredth of the shared work too. */
    @Benchmark
    @OperationsPerInvocation(EVENTS * SHARERS)
    public Object addWithSharedMemo() {
        return order(SHARERS, new Memo());
    }

    @Benchmark
    public Draft draft() {
        Event event = events.get(EVENTS - 1 - drafts++ % (4 * nodes));
        return full.draft(event.creator(), event.parents());
    }

    private List<Hashgraph> order(int sharers, Memo memo) {
        Rules rules = Rules.standard(nodes).withJudges(judges);
        List<Hashgraph> graphs = Stream.generate(() -> new Hashgraph(nodes, rules, memo, TicketVerifier.NONE))
                .limit(sharers)
                .toList();
        for (Event event : events) {
            for (Hashgraph graph : graphs) {
                if (graph.add(event) != Admission.ADDED) {
                    throw new IllegalStateException(event + " was not admitted");
                }
                for (OrderedRound round : graph.takeOrdered()) {
                    graph.certifiedThrough(round.round());
                }
            }
        }
        return graphs;
    }

    private static long heapBytes() {
        // The serial collector compacts fully only every fourth time.
        for (int i = 0; i < 4; i++) {
            System.gc();
        }
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
