package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.MOVING_MILLIS;
import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One node of a hundred has only been following blocks when a third die. Its way back is counted in round trips. */
class NeededNodeTest {
    private static final int SEATS = 100;
    private static final int TOP_ROUND = 40;
    private static final int CERTIFIED_ROUND = TOP_ROUND - 3;
    private static final int TRIP_MILLIS = 50;
    private static final int LIAR = 1;

    /** Their last events come ever later, so that as many rounds above the floor name a parent below it. */
    private static final int LATE_CREATORS = 6;

    private final TestGraph network = new TestGraph(SEATS);
    private final TestGraph node = new TestGraph(SEATS);

    /** Peers take turns, as on the replica's thread. */
    private final SequencedMap<Integer, Queue<CompactEvent>> unreadByPeer = new LinkedHashMap<>();

    private int answersPerTrip = Integer.MAX_VALUE;

    NeededNodeTest() {
        long floor = CERTIFIED_ROUND - node.graph.depth();
        var late = new ArrayList<Event>();
        for (int round = 0; round <= TOP_ROUND; round++) {
            int index = (int) (round - floor - 1);
            Event[] older = index >= 0 && index < LATE_CREATORS ? new Event[] {late.get(index)} : new Event[0];
            for (Event event : older) {
                network.add(event);
            }
            for (int creator = 1; creator < SEATS; creator++) {
                if (creator < SEATS - LATE_CREATORS || round < floor - 2) {
                    network.add(network.make(creator, round, Payload.EMPTY, older));
                } else if (round == floor - 2) {
                    late.add(network.make(creator, round));
                }
            }
        }
        node.buffer.certifiedThrough(CERTIFIED_ROUND);
    }

    @Test
    void theFewerSeatsAreSpareTheSoonerAStallIsLaidAtItsDoor() {
        int tolerated = node.roster.tolerated();
        assertThat(patienceWithout(tolerated - 10)).isEqualTo(STUCK_MILLIS);
        assertThat(patienceWithout(tolerated - 2)).isEqualTo(MOVING_MILLIS);
        assertThat(patienceWithout(tolerated)).isZero();
        assertThat(patienceWithout(tolerated + 1)).isEqualTo(STUCK_MILLIS);
    }

    @Test
    void itPullsTheWholeDepthInAFewRoundTrips() {
        assertThat(tripsToRejoin(_ -> true)).isLessThanOrEqualTo(8);
    }

    @Test
    void andAsksForParentsInFullOnlyAtTheFloorAndOnceForEachOtherName() {
        tripsToRejoin(_ -> true);

        assertThat(node.host.counters.count(Mark.EVENTS_PULLED_WHOLE)).isLessThanOrEqualTo(SEATS + LATE_CREATORS);
    }

    @Test
    void oneThatTakesSecondsToReadTheAnswersAsksForFewEventsTwice() {
        answersPerTrip = SEATS / 2;
        node.host.link.sawBusy(1);
        tripsToRejoin(_ -> true);

        assertThat(node.graph.highestRound()).isEqualTo(TOP_ROUND);
        assertThat(node.host.counters.count(Mark.EVENTS_DUPLICATE)
                        + unreadByPeer.values().stream().mapToInt(Queue::size).sum())
                .isLessThan(node.graph.size() / 10);
    }

    @Test
    void peersThatKeepChainsBackOnlyDelayIt() {
        assertThat(tripsToRejoin(peer -> peer % 3 > 0) * TRIP_MILLIS).isLessThan(STUCK_MILLIS);
    }

    /** Its own events come only from the others, and it keeps having a chain asked for that nobody holds. */
    @Test
    void aLiarsMadeUpChainDoesNotKeepItsRealEventsFromBeingPulled() {
        List<EventRef> madeUp = List.of(new EventRef(Slot.pack(LIAR, TOP_ROUND + 1, 0), Hash.ZERO));
        IntConsumer lie = trip -> node.buffer.receive(
                LIAR,
                CompactEvent.bare(TestGraph.event(new Slot(LIAR, TOP_ROUND + 2L + trip, 0), madeUp, 0, Payload.EMPTY)));

        assertThat(tripsToRejoin(_ -> true, lie) * TRIP_MILLIS).isLessThan(STUCK_MILLIS + SLOW_MILLIS);
    }

    @Test
    void falseNamesBelowTheFloorCostRoundTripsAndAlterNoEvent() {
        long below = node.graph.floor() - 2;
        List<EventRef> madeUp = IntStream.range(SEATS - LATE_CREATORS, SEATS)
                .mapToObj(creator -> new EventRef(Slot.pack(creator, below, 0), Hash.ZERO))
                .toList();
        node.buffer.receive(
                LIAR, CompactEvent.whole(TestGraph.event(new Slot(LIAR, TOP_ROUND + 1, 0), madeUp, 0, Payload.EMPTY)));

        assertThat(tripsToRejoin(_ -> true) * TRIP_MILLIS).isLessThan(SLOW_MILLIS);
        assertThat(node.admitted)
                .allMatch(event ->
                        Event.hashOf(event.parents()).equals(event.header().parentsHash()));
    }

    private int patienceWithout(int dead) {
        IntStream.range(SEATS - dead, SEATS)
                .filter(node.host.peers::isConnected)
                .forEach(node.host.peers::disconnected);
        return node.host.peers.quorum().patienceMillis();
    }

    private int tripsToRejoin(IntPredicate servesChains) {
        return tripsToRejoin(servesChains, _ -> {});
    }

    private int tripsToRejoin(IntPredicate servesChains, IntConsumer beforeEachTrip) {
        patienceWithout(node.roster.tolerated());
        node.peersHaveCertified(CERTIFIED_ROUND);
        beforeEachTrip.accept(0);
        network.graph.eventsOf(TOP_ROUND).stream()
                .filter(event -> node.host.peers.isConnected(event.creator()) && !node.buffer.holdsUp(event.creator()))
                .forEach(event -> node.buffer.receive(event.creator(), CompactEvent.bare(event)));
        int trips = 0;
        for (; node.graph.highestRound() < TOP_ROUND && trips * TRIP_MILLIS < STALL_MILLIS; trips++) {
            node.host.pass(TRIP_MILLIS);
            beforeEachTrip.accept(trips + 1);
            if (node.host.nowMillis() % SWEEP_MILLIS == 0) {
                node.host.link.sawEcho(node.host.peers.get(1), TRIP_MILLIS);
                node.peersHaveCertified(CERTIFIED_ROUND);
                node.buffer.sweep(true);
            }
            tick();
            List<TestNode.Sent> pulls = List.copyOf(node.host.sent);
            node.host.sent.clear();
            for (TestNode.Sent sent : pulls) {
                ((Message.Pull) sent.message()).wants().forEach(request -> answer(sent.peer(), request, servesChains));
            }
            readAnswers();
        }
        return trips;
    }

    private void readAnswers() {
        for (int left = answersPerTrip; left > 0 && !unreadByPeer.isEmpty(); left--) {
            var turn = unreadByPeer.pollFirstEntry();
            node.buffer.receive(turn.getKey(), turn.getValue().remove());
            if (!turn.getValue().isEmpty()) {
                unreadByPeer.putLast(turn.getKey(), turn.getValue());
            }
        }
    }

    private void send(int peer, CompactEvent event) {
        unreadByPeer.computeIfAbsent(peer, _ -> new ArrayDeque<>()).add(event);
    }

    private void tick() {
        while (node.buffer.tick(true) <= node.host.nowMillis()) {
            // Each tick does a part.
        }
    }

    private void answer(int peer, EventRequest request, IntPredicate servesChains) {
        if (!(network.graph.first(request.packedSlot()) instanceof Event event)) {
            return;
        }
        if (request.kind() == EventRequest.Kind.BEFORE) {
            Event link = event;
            for (int left = Tuning.CHAIN_EVENTS; servesChains.test(peer) && left > 0 && link.round() > 0; left--) {
                EventRef before = link.parents().stream()
                        .filter(parent -> parent.creator() == event.creator())
                        .findFirst()
                        .orElseThrow();
                link = Objects.requireNonNull(network.graph.find(before));
                send(peer, CompactEvent.bare(link));
            }
        } else if (request.isMetBy(event.ref())) {
            send(peer, request.isExact() ? CompactEvent.whole(event) : CompactEvent.bare(event));
        }
    }
}
