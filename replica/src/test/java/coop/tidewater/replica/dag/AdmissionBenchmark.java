package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.verify.Vouching;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What one of 300 nodes spends on each peer's event and its vouch, but for the signature and the payload. It is the source of the
 * simulator's cost of a parent. Run it with {@code ./commons test -Dtest=AdmissionBenchmark}.
 */
class AdmissionBenchmark {
    private static final int SEATS = 300;
    private static final int ROUNDS = 100;
    private static final int PASSES = 3;
    private static final int BACKLOG_ROUNDS = 18;
    private static final int BACKLOG_PASSES = 12;

    /** A real node's thread wakes for about this many events at a time, and other threads have had the cache meanwhile. */
    private static final int EVENTS_PER_TURN = 10;

    private static final int CACHE_BYTES = 4 << 20;

    /** An event comes too late to be a source at this share of the nodes, which name it in the round after if they miss the next too. */
    private static final double LATE_SHARE = 0.15;

    private final TestGraph node = new TestGraph(SEATS, Rules.standard(SEATS));
    private final Vouching vouching = vouchingOf(node);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<List<Event>> rounds = new ArrayList<>();
    private final byte[] otherWork = new byte[CACHE_BYTES];
    private boolean isBehind;
    private long wireBytes;
    private long decodingNanos;
    private long eventNanos;
    private long vouchNanos;

    @Test
    void measure() {
        for (int pass = 0; pass < PASSES; pass++) {
            wireBytes = decodingNanos = eventNanos = vouchNanos = 0;
            IntStream.range(0, ROUNDS).forEach(_ -> playRound());
            double events = (double) ROUNDS * (SEATS - 1);
            System.out.printf(
                    "%.0f bytes beside the payload. Microseconds: decoding %.1f, the event %.1f, its vouch %.1f%n",
                    wireBytes / events,
                    decodingNanos / events / 1e3,
                    eventNanos / events / 1e3,
                    vouchNanos / events / 1e3);
        }
    }

    /** As a node that follows blocks: it lacks the bottom of the graph, so every event waits until it is pruned, and no pull is answered. */
    @Test
    void measureWhileBehind() {
        isBehind = true;
        measure();
        System.out.printf("%d pulls in all%n", node.host.counters.count(Mark.EVENTS_PULLED));
    }

    /** As after a pause of two seconds: each link has many rounds to be read, and is read to its end before the next. */
    @Test
    void measureABacklog() {
        for (int pass = 0; pass < BACKLOG_PASSES; pass++) {
            int first = rounds.size();
            for (int round = 0; round < BACKLOG_ROUNDS; round++) {
                rounds.add(IntStream.range(0, SEATS).mapToObj(this::nextEventOf).toList());
            }
            List<List<Event>> backlog = rounds.subList(first, rounds.size());
            eventNanos = 0;
            for (int creator = 0; creator < SEATS; creator++) {
                int link = creator;
                receive(backlog.stream().map(events -> events.get(link)).toList(), 1);
            }
            eventNanos += nanosOf(() -> {
                while (node.buffer.size() > 0) {
                    node.buffer.tick(true);
                }
                node.graph.takeOrdered();
                node.buffer.certifiedThrough(node.graph.decidedRound());
            });
            node.admitted.clear();
            System.out.printf("Microseconds: an event of a backlog %.1f%n", eventNanos / 1e3 / SEATS / BACKLOG_ROUNDS);
        }
    }

    private void playRound() {
        int round = rounds.size();
        List<Event> events =
                IntStream.range(0, SEATS).mapToObj(this::nextEventOf).toList();
        rounds.add(events);
        if (isBehind && round == 0) {
            return;
        }
        eventNanos += nanosOf(() -> {
            node.buffer.sweep(true);
            if (isBehind) {
                node.buffer.certifiedThrough(round - 2);
                return;
            }
            node.availability.affordable(events.getFirst().parents());
            node.buffer.recover(events.getFirst());
            node.graph.takeOrdered();
            node.buffer.certifiedThrough(node.graph.decidedRound());
        });
        events.stream()
                .skip(1)
                .gather(Gatherers.windowFixed(EVENTS_PER_TURN))
                .forEach(some -> receive(some, Pace.usualEventMillis(SEATS) * EVENTS_PER_TURN / SEATS));
        node.admitted.clear();
        node.host.called.clear();
        node.host.sent.clear();
        if (round > 1) {
            rounds.set(round - 2, List.of());
        }
    }

    private Event nextEventOf(int creator) {
        var parents = new ArrayList<EventRef>();
        for (int other = 0; other < SEATS; other++) {
            int round = rounds.size() - 1;
            while (other != creator && random.nextDouble() < LATE_SHARE) {
                round--;
            }
            if (round >= Math.max(0, rounds.size() - 2)) {
                parents.add(rounds.get(round).get(other).ref());
            }
        }
        parents.sort(Comparator.comparing(parent -> parent.creator() != creator));
        return TestGraph.event(new Slot(creator, rounds.size(), 0), parents, 0, TestGraph.kibibytes(1));
    }

    private void receive(List<Event> events, int millis) {
        List<Message> arrived =
                overTheWire(events.stream().map(CompactEvent::bare).toList());
        List<Message> vouches = overTheWire(events.stream().map(this::vouchWith).toList());
        wireBytes -=
                events.stream().mapToLong(event -> event.payload().sizeBytes()).sum();
        Arrays.fill(otherWork, (byte) random.nextInt());
        int before = node.admitted.size();
        eventNanos += nanosOf(() -> {
            for (Message message : arrived) {
                var event = (CompactEvent) message;
                node.buffer.receive(event.ref().creator(), event);
            }
            node.host.pass(millis);
            node.buffer.tick(true);
            node.admitted.subList(before, node.admitted.size()).forEach(event -> vouching.admitted(event, 0));
        });
        vouchNanos += nanosOf(() -> IntStream.range(0, events.size())
                .forEach(i -> vouching.receive(events.get(i).creator(), (Vouch) vouches.get(i))));
    }

    /** For those of its parents whose creators are just before its own on the ring. */
    private Vouch vouchWith(Event event) {
        return Vouch.of(
                0,
                event.parents().stream()
                        .filter(parent -> Math.floorMod(event.creator() - parent.creator(), SEATS)
                                < Vouch.vouchersWanted(node.roster))
                        .toList());
    }

    private List<Message> overTheWire(List<? extends Message> messages) {
        var decoded = new ArrayList<Message>();
        var frames = new ArrayList<byte[]>();
        for (Message message : messages) {
            var out = new Encoder();
            message.encode(out);
            frames.add(out.toBytes());
            wireBytes += out.size();
        }
        decodingNanos += nanosOf(() ->
                frames.forEach(frame -> decoded.add(Decoder.whole(frame, in -> Message.decode(in, Hash.ZERO)))));
        return decoded;
    }

    private static long nanosOf(Runnable work) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }

    private static Vouching vouchingOf(TestGraph node) {
        TestNode host = node.host;
        Hash none = Hash.ZERO;
        var first = new BlockHeader(0, 0, 0, 0, 0, 0, none, none, none, none, none, Optional.empty());
        var certifier = new Certifier(
                TestNode.ALL_SIGNATURES_HOLD,
                new Durability(host.effects),
                host.peers,
                host.effects,
                host,
                host.counters,
                first,
                host.lineage);
        return new Vouching(
                node.roster,
                Pace.standard(SEATS).withSharedChecking(),
                node.graph,
                node.tips,
                certifier,
                host.peers,
                host.effects,
                host,
                host.counters);
    }
}
