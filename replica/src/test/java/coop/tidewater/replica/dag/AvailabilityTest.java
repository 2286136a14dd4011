package coop.tidewater.replica.dag;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.ReplayLimit;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Both ends of one rule, at node 0 in a round that is stuck: what it builds on, and what it takes from the bottom up. */
class AvailabilityTest {
    private static final int LIAR = 6;

    /** Of the longest events, so many fit into a pledge. */
    private static final int FITTING = 12;

    private final Node node = new Node(7);
    private long serial;

    @Test
    void aNodeBuildsOnNoMoreOfACreatorsEventsThanItsPeersTakeOnItsWord() {
        List<Event> hoard = node.isPushed(chain(LIAR, FITTING + 1));
        Event cover = node.isPushed(List.of(event(5, hoard.getLast()))).getFirst();

        assertThat(node.mayBuildOn(cover)).isFalse();
        assertThat(node.mayBuildOn(hoard.getLast())).isFalse();
        assertThat(node.mayBuildOn(hoard.get(FITTING - 1))).isTrue();
    }

    /** Peers count headers too. A creator that counted only its payload overdrew in one slow round, and nobody built on it. */
    @Test
    void aCreatorThatCarriesAllItMayLeavesItsPeersRoomForTheStepsOfAnElection() {
        var creator = new Node(300);
        var peer = new Node(300);
        var item = new Item(new byte[998]);
        var payloads = new ArrayList<Payload>();
        for (List<EventRef> parent = List.of(); creator.availability.payloadRoomBytes() >= 5 * item.encodedBytes(); ) {
            Payload payload = Payload.of(Collections.nCopies(5, item));
            Event own = event(new Slot(0, 0, payloads.size()), parent, payload);
            creator.buffer.recover(own);
            payloads.add(payload);
            parent = List.of(own.ref());
        }
        assertThat(payloads).hasSizeGreaterThan(10);
        payloads.addAll(Collections.nCopies(8, Payload.EMPTY));

        List<EventRef> parent = List.of();
        for (int index = 0; index < payloads.size(); index++) {
            Event seen = event(new Slot(1, 0, index), parent, payloads.get(index));
            peer.buffer.recover(seen);
            assertThat(peer.mayBuildOn(seen)).as("event %d", index).isTrue();
            parent = List.of(seen.ref());
        }
    }

    /** Or a few stragglers' questions would use up every pledge, until the events are pruned. */
    @Test
    void itPledgesOnlyWhatItLists() {
        List<Event> hoard = node.isPushed(chain(LIAR, FITTING + 1));
        Event own = event(0, hoard.get(FITTING - 1));
        node.buffer.recover(own);
        node.availability.pledge(List.of(hoard.getFirst().ref()));
        IntStream.of(1, 2, 3, 4).forEach(peer -> node.availability.answered(peer, own.ref(), true));

        assertThat(node.mayBuildOn(hoard.getLast())).isTrue();
    }

    /** A whole pledge would take it minutes to hand out. */
    @Test
    void behindAThinUplinkItBuildsOnLess() {
        var thin = new Availability(
                node.roster,
                Pace.of(7, 25, 100_000, true),
                0,
                node.graph,
                node.tips,
                node.durability,
                node.host.counters);
        List<Event> hoard = node.isPushed(chain(LIAR, 2));
        hoard.forEach(thin::admitted);

        assertThat(thin.affordable(List.of(hoard.getLast().ref()))).isEmpty();
        assertThat(thin.affordable(List.of(hoard.getFirst().ref()))).isNotEmpty();
    }

    /** Or a liar could keep it off its honest peers' events, by showing it a dead end. */
    @Test
    void whatItHasNotBuiltOnTakesNoRoom() {
        node.isPushed(chain(LIAR, FITTING + 1));
        Event fork = heavy(new Slot(LIAR, 0, 0), List.of());
        Event honest = event(1, fork);
        node.buffer.recover(fork);
        node.buffer.recover(honest);

        assertThat(node.mayBuildOn(honest)).isTrue();
    }

    /** The liar's chain goes on without that branch. While rounds are quick, nobody asks who holds what. */
    @Test
    @ExpectedToFail(
            value = "order-11: a side branch keeps a node off its peers' tips until it is pruned",
            withExceptions = AssertionError.class)
    void aSideBranchThatItHasBuiltOnLeavesRoomForItsPeersTips() {
        List<Event> side = node.isPushed(chain(LIAR, FITTING + 1));
        List<Event> builtOn = side.stream().takeWhile(node::mayBuildOn).toList();
        node.buffer.recover(event(0, builtOn.getLast()));
        Event main = heavy(new Slot(LIAR, 0, FITTING + 1), List.of());
        Event honest = event(1, main);
        List.of(main, honest).forEach(node.buffer::recover);

        assertThat(node.mayBuildOn(honest)).isTrue();
    }

    @Test
    void itBuildsOnMoreOnceASupermajorityBacksIt() {
        Event tip = node.isPushed(chain(LIAR, FITTING + 1)).getLast();

        IntStream.of(1, 2, 3).forEach(peer -> node.availability.answered(peer, tip.ref(), true));
        node.availability.answered(4, tip.ref(), false);
        assertThat(node.availability.backs(tip.ref())).as("before the sync").isFalse();
        node.durability.synced(1);
        assertThat(node.availability.backs(tip.ref())).isTrue();
        assertThat(node.mayBuildOn(tip)).isFalse();

        node.availability.answered(4, tip.ref(), true);
        assertThat(node.mayBuildOn(tip)).isTrue();
    }

    /** A peer that has taken them on this node's word gets no room back when they are confirmed. */
    @Test
    void whatItHasPledgedStandsThoughItIsConfirmed() {
        List<Event> hoard = node.isPushed(chain(LIAR, FITTING + 1));
        Event own = event(0, hoard.get(FITTING - 1));
        node.buffer.recover(own);
        node.pledgesAll();
        IntStream.of(1, 2, 3, 4).forEach(peer -> node.availability.answered(peer, own.ref(), true));

        assertThat(node.mayBuildOn(hoard.getLast())).isFalse();
    }

    @Test
    void aHoardThatNobodyOrdersStopsGrowing() {
        chain(LIAR, FITTING + 1).forEach(node.buffer::recover);
        chain(LIAR, FITTING).forEach(node.buffer::recover);

        node.isPushed(List.of(event(LIAR)));

        assertThat(node.graph.size()).isEqualTo(2 * FITTING + 1);
    }

    /** Its lowest event comes last, so the others are all paid for while none counts. */
    @Test
    void alsoIfItsBottomIsKeptBack() {
        List<Event> hoard = chain(LIAR, 2 * FITTING);
        List<Event> earlier = IntStream.range(0, FITTING)
                .mapToObj(_ -> heavy(new Slot(LIAR, 0, 0), List.of()))
                .toList();
        node.isPushed(hoard.subList(1, hoard.size()));
        earlier.forEach(node.buffer::recover);

        node.buffer.recover(hoard.getFirst());

        assertThat(node.graph.holds(hoard.get(1).ref())).isTrue();
        assertThat(node.heldBytes).isLessThan(2 * EventLimits.pledgeBytes(7) + EventLimits.maxPayloadBytes(7));
    }

    @Test
    void itTakesAPledgesWorthOnEachPeersWordAndNoMore() {
        List<Event> first = chain(LIAR, FITTING + 5);
        List<Event> second = chain(LIAR, FITTING);

        node.isOffered(1, first, 0);
        assertThat(node.graph.size()).isEqualTo(FITTING);
        node.isOffered(2, second, 0);
        assertThat(node.graph.size()).isEqualTo(2 * FITTING);
        assertThat(node.buffer.size()).isZero();
    }

    @Test
    void andTheRestIfMoreBackItThanCanBeLying() {
        List<Event> hoard = chain(LIAR, FITTING + 5);

        node.isOffered(1, hoard, 1);
        assertThat(node.graph.size()).isEqualTo(FITTING);
        node.isOffered(1, hoard, 2);
        assertThat(node.graph.size()).isEqualTo(hoard.size());
    }

    /** Around a change of keys a link may be of the other roster's key, which would be one liar more than is allowed for. */
    @Test
    void butAKeyThatIsNotItsSeatsBacksNothing() {
        List<Event> hoard = chain(LIAR, FITTING + 5);
        node.host.peers.connected(3, SigningKey.generate().publicKey());

        node.isOffered(1, hoard, 2);

        assertThat(node.graph.size()).isEqualTo(FITTING);
    }

    /** Its list would count as one backer, and use up the seat's pledge. */
    @Test
    void norIsItsListHeard() {
        List<Event> hoard = chain(LIAR, FITTING + 5);
        node.host.peers.connected(1, SigningKey.generate().publicKey());

        node.isOffered(1, hoard, 2);

        assertThat(node.graph.size()).isZero();
    }

    /** With the liars' word, all others would take it without a pledge. */
    @Test
    void aRestartDoesNotMakeANodeBackJunk() {
        Event junk = node.isPushed(chain(LIAR, 2)).getLast();

        assertThat(node.restarted().availability.backs(junk.ref())).isFalse();
    }

    @Test
    void norForgetWhatItBacks() {
        List<Event> hoard = node.isPushed(chain(LIAR, 3));
        IntStream.of(1, 2, 3, 4)
                .forEach(peer -> node.availability.answered(peer, hoard.get(1).ref(), false));

        Node again = node.restarted();

        assertThat(hoard).map(event -> again.availability.backs(event.ref())).containsExactly(true, true, false);
    }

    /** It built on a small hoard that nobody else has, and then on a large one that was confirmed by a poll. */
    @Test
    void norWhatWasConfirmed() {
        Event lone = chain(LIAR, 1).getFirst();
        List<Event> confirmed = chain(LIAR, FITTING);
        Event first = event(0, lone);
        List.of(lone, first).forEach(node.buffer::recover);
        confirmed.forEach(node.buffer::recover);
        EventRef top = confirmed.getLast().ref();
        IntStream.of(1, 2, 3, 4, 5).forEach(peer -> node.availability.answered(peer, top, true));
        node.buffer.recover(event(new Slot(0, 0, 1), List.of(first.ref(), top), Payload.EMPTY));

        Node again = node.restarted();
        again.pledgesAll();

        assertThat(again.availability.isPledged(lone.ref()))
                .as("before the sync")
                .isFalse();
        again.durability.synced(1);
        assertThat(again.availability.isPledged(lone.ref())).isTrue();
    }

    @Test
    void norWhatItHasPledged() {
        List<Event> hoard = node.isPushed(chain(LIAR, FITTING + 1));
        Event own = event(0, hoard.get(FITTING - 1));
        node.buffer.recover(own);
        node.pledgesAll();
        IntStream.of(1, 2, 3, 4).forEach(peer -> node.availability.answered(peer, own.ref(), true));

        assertThat(node.restarted().mayBuildOn(hoard.getLast())).isFalse();
    }

    @Test
    void norWhatItHasTakenOnAPeersWord() {
        node.isOffered(1, chain(LIAR, FITTING), 0);

        Node again = node.restarted();
        again.isOffered(1, chain(LIAR, FITTING), 0);

        assertThat(again.graph.size()).isEqualTo(FITTING);
        assertThat(again.availability.chargedBytes(Note.Kind.TAKEN, 0)).isEqualTo(again.heldBytes);
    }

    @Test
    void norWhatSponsorsHavePaid() {
        node.isPushed(chain(LIAR, 1));
        Event fork = chain(LIAR, 1).getFirst();
        node.isPushed(List.of(event(5, fork)));
        node.buffer.receive(5, CompactEvent.whole(fork));

        assertThat(node.restarted().availability.chargedBytes(Note.Kind.SPONSORED, 5))
                .isEqualTo(EventLimits.heapBytes(7, fork.payload()));
    }

    /** A peer whose floor has passed those parents holds a copy of their names for each event. */
    @Test
    void parentsCountInAPledgeWhateverTheFloor() {
        var large = new Node(300);
        List<Event> parents = large.isPushed(
                IntStream.range(1, 150).mapToObj(creator -> event(creator)).toList());
        var hoard = new ArrayList<Event>();
        for (int index = 0; index < 300; index++) {
            var names = new ArrayList<>(parents.stream().map(Event::ref).toList());
            hoard.stream().skip(Math.max(0, index - 1)).forEach(before -> names.addFirst(before.ref()));
            hoard.add(event(new Slot(299, 0, index), names, Payload.EMPTY));
        }
        hoard.forEach(large.buffer::recover);

        long builtOn = hoard.stream().filter(large::mayBuildOn).count();

        assertThat(builtOn * (EventLimits.heapBytes(300, Payload.EMPTY) + 149 * EventLimits.NAME_HEAP_BYTES))
                .isBetween(EventLimits.pledgeBytes(300) / 2, EventLimits.pledgeBytes(300));
    }

    /** One branch was confirmed before the start, and the other is on no other node. It has lost its notes, which would tell which. */
    @Test
    void whatARestartedNodeCannotPledgeIsTakenAllTheSame() {
        List<Event> unconfirmed = chain(LIAR, FITTING);
        List<Event> confirmed = chain(LIAR, FITTING);
        var log = new ArrayList<>(confirmed);
        log.addAll(unconfirmed);
        log.add(event(1, confirmed.getLast()));
        log.add(event(0, log.getLast(), unconfirmed.getLast()));
        log.forEach(node.buffer::recover);
        node.pledgesAll();
        node.durability.synced(1);
        var peer = new Node(7);
        log.stream().map(Event::ref).filter(node.availability::isDoubted).forEach(peer.doubted::add);
        unconfirmed.forEach(event -> peer.unbacked.add(event.ref()));

        peer.isOffered(2, log, 2);

        assertThat(peer.doubted).hasSize(2 * FITTING);
        assertThat(peer.graph.size()).isEqualTo(log.size());
    }

    /** Behind this link polls are many seconds apart. */
    @Test
    void aPeerThatCallsAgainGoesToTheBackOfTheLineForPolls() {
        node.host.link.configure(1_000);
        List<EventRef> honest = List.of(event(2).ref());

        node.lists(1, honest);
        assertThat(node.nextPoll()).isEqualTo(honest);
        node.host.pass(1);
        node.lists(LIAR, List.of(event(LIAR).ref()));

        assertThat(node.nextPoll()).isEqualTo(honest);
    }

    /** Each gives every honest node a fork of its own, as much as one builds on. The other half of the room is for what they list themselves. */
    @Test
    void fifteenLiarsOfThreeHundredCannotHaveHonestPeersFillHalfOfTheRoom() {
        var large = new Node(300);
        Payload payload = filler(300);
        long builtOn = builtOnOf(new Node(300), chain(new Slot(299, 0, 0), 24, payload, _ -> List.of()));

        for (int victim = 1; victim < 285; victim++) {
            var forks = new ArrayList<Event>();
            for (int liar = 285; liar < 300; liar++) {
                forks.addAll(chain(new Slot(liar, 0, 0), builtOn, payload, _ -> List.of()));
            }
            large.isOffered(victim, forks, 0);

            assertThat(large.graph.holds(forks.getLast().ref())).isTrue();
            assertThat(large.heldBytes).isLessThan(Tuning.ANCESTOR_BYTES / 2);
        }
    }

    /** No other event would share their names. */
    @Test
    void norWithParentsThatAreMadeUp() {
        Node builder = largeAboveRoundZero();

        long builtOn = builtOnOf(builder, chain(new Slot(299, 1, 0), 24, Payload.EMPTY, _ -> ofRoundZero()));

        assertThat(builtOn * 298 * EventLimits.SHARED_NAME_HEAP_BYTES * 285 * 15)
                .isBetween(1L, Tuning.ANCESTOR_BYTES / 2);
    }

    @Test
    void norWithParentsThatOnlyTheTakerHasPruned() {
        Node large = largeAboveRoundZero();
        List<EventRef> old = ofRoundZero();

        for (int victim = 1; victim <= 2; victim++) {
            large.isOffered(victim, chain(new Slot(299, 1, 0), 20, Payload.EMPTY, _ -> copiesOf(old)), 0);
        }

        assertThat(large.admitted).hasSize(40);
        assertThat(large.admitted.getLast().parents().getLast())
                .isSameAs(large.admitted.getFirst().parents().getLast());
        assertThat(large.availability.chargedBytes(Note.Kind.TAKEN, 0))
                .isEqualTo(large.heldBytes + 298 * EventLimits.SHARED_NAME_HEAP_BYTES);
    }

    @Test
    void aPeersOwnChainHasALimitToo() {
        Node liars = largeAboveRoundZero();
        Node honest = largeAboveRoundZero();

        liars.isOffered(299, chain(new Slot(299, 1, 0), 600, Payload.EMPTY, _ -> ofRoundZero()), 0);
        honest.isOffered(299, chain(new Slot(299, 1, 0), 600, Payload.EMPTY, _ -> List.of()), 0);

        assertThat(liars.availability.chargedBytes(Note.Kind.TAKEN, 0)).isBetween(1L, 7_000_000L);
        assertThat(honest.admitted).hasSize(600);
    }

    private static long builtOnOf(Node builder, List<Event> hoard) {
        hoard.forEach(builder.buffer::recover);
        return hoard.stream().filter(builder::mayBuildOn).count();
    }

    private static Node largeAboveRoundZero() {
        var large = new Node(300);
        large.buffer.certifiedThrough(large.graph.depth() + 1);
        return large;
    }

    private List<EventRef> ofRoundZero() {
        Hash hash = event(1).hash();
        return IntStream.range(1, 299)
                .mapToObj(creator -> new EventRef(new Slot(creator, 0, 0), hash))
                .toList();
    }

    private static List<EventRef> copiesOf(List<EventRef> names) {
        return names.stream()
                .map(name -> new EventRef(name.packedSlot(), name.hash()))
                .toList();
    }

    @Test
    void amongThreeHundredPledgesDoNotFillTheHeap() {
        assertThat(afterAHundredPledges().heldBytes).isLessThan(Tuning.ANCESTOR_BYTES + Payload.MAX_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "order-6: in a large roster, liars can make honest nodes pledge more than a peer has room for",
            withExceptions = AssertionError.class)
    void andLeaveRoomForTheNextHonestPeer() {
        Node large = afterAHundredPledges();
        Event fork = event(299);

        large.isOffered(101, List.of(fork), 0);

        assertThat(large.graph.holds(fork.ref())).isTrue();
    }

    @Test
    void aRestartWithALargerHeapMakesThatRoom() {
        long heapBytes = 8L << 30;
        var settings = ReplicaSettings.standard(0, 1, true, ReplayLimit.STANDARD, heapBytes * 3 / 32);
        Node large = afterAHundredPledges().restartedWith(settings.ancestorBytes());
        Event fork = event(299);

        large.isOffered(101, List.of(fork), 0);

        assertThat(large.graph.holds(fork.ref())).isTrue();
    }

    /** Each of these peers was given forks of its own by 99 liars. They share one payload here, so that the test needs little memory. */
    private Node afterAHundredPledges() {
        var large = new Node(300);
        Payload payload = filler(300);
        for (int victim = 1; victim <= 100; victim++) {
            var forks = new ArrayList<Event>();
            for (int fork = 0; fork < 9 * 99; fork++) {
                forks.add(event(new Slot(201 + fork % 99, 0, 0), List.of(), payload));
            }
            large.isOffered(victim, forks, 0);
        }
        return large;
    }

    private List<Event> chain(int creator, int length) {
        return chain(new Slot(creator, 0, 0), length, filler(node.roster.size()), _ -> List.of());
    }

    private List<Event> chain(Slot first, long length, Payload payload, IntFunction<List<EventRef>> otherParents) {
        var events = new ArrayList<Event>();
        for (int index = 0; index < length; index++) {
            var parents = new ArrayList<>(otherParents.apply(index));
            if (index > 0) {
                parents.addFirst(events.getLast().ref());
            }
            events.add(event(new Slot(first.creator(), first.round(), index), parents, payload));
        }
        return events;
    }

    private static Payload filler(int seats) {
        var item = new Item(new byte[998]);
        return Payload.of(Collections.nCopies(EventLimits.maxPayloadBytes(seats) / item.encodedBytes(), item));
    }

    private Event heavy(Slot slot, List<EventRef> parents) {
        return event(slot, parents, filler(node.roster.size()));
    }

    private Event event(int creator, Event... parents) {
        return event(
                new Slot(creator, 0, 0),
                List.of(parents).stream().map(Event::ref).toList(),
                Payload.EMPTY);
    }

    private Event event(Slot slot, List<EventRef> parents, Payload payload) {
        return TestGraph.event(slot, parents, serial++, payload);
    }

    private static final class Node extends TestGraph {
        final AncestorSync sync;
        final Set<EventRef> doubted = new HashSet<>();
        final Set<EventRef> unbacked = new HashSet<>();
        long heldBytes;

        Node(int seats) {
            this(seats, Tuning.ANCESTOR_BYTES);
        }

        Node(int seats, long roomBytes) {
            super(seats, Rules.standard(seats));
            sync = new AncestorSync(
                    roster,
                    graph,
                    tips,
                    availability,
                    buffer,
                    host.peers,
                    host.sendQueue,
                    host,
                    host.counters,
                    roomBytes);
        }

        Node restarted() {
            return restartedWith(Tuning.ANCESTOR_BYTES);
        }

        Node restartedWith(long roomBytes) {
            var again = new Node(roster.size(), roomBytes);
            again.availability.recover(host.notes);
            admitted.forEach(again.buffer::recover);
            return again;
        }

        List<Event> isPushed(List<Event> events) {
            for (Event event : events) {
                host.pass(10_000);
                buffer.receive(event.creator(), CompactEvent.whole(event));
            }
            return events;
        }

        void pledgesAll() {
            availability.pledge(admitted.stream().map(Event::ref).toList());
        }

        boolean mayBuildOn(Event tip) {
            assertThat(graph.holds(tip.ref())).isTrue();
            return !availability.affordable(List.of(tip.ref())).isEmpty();
        }

        /** It pledges none of them. */
        void lists(int peer, List<EventRef> events) {
            sync.heardOf(peer, Slot.pack(peer, 1, 0));
            host.pass(Tuning.STUCK_MILLIS + 1);
            sync.sweep(true);
            sync.receive(peer, new Message.Ancestors(0, events, List.of(), List.of()));
        }

        List<EventRef> nextPoll() {
            host.pass(600_000);
            sync.sweep(true);
            return ((Message.AskHeld) host.broadcast.removeLast()).events();
        }

        /** The peer lists them and pledges them all, and so many others back them too. */
        void isOffered(int peer, List<Event> events, int otherBackers) {
            List<EventRef> names = events.stream().map(Event::ref).toList();
            sync.heardOf(peer, Slot.pack(peer, graph.floor() + 1, 0));
            for (int sweeps = 0; sweeps < 12; sweeps++) {
                host.pass(Tuning.STALL_MILLIS);
                sync.sweep(true);
                for (TestNode.Sent sent : List.copyOf(host.sent)) {
                    if (sent.peer() == peer && sent.message() instanceof Message.AskAncestors ask) {
                        events.stream()
                                .filter(event -> ask.wanted().contains(event.ref()))
                                .forEach(event -> sync.receive(peer, CompactEvent.whole(event)));
                        List<EventRef> page = names.stream()
                                .skip(names.indexOf(ask.after()) + 1)
                                .limit(Message.Ancestors.MAX_EVENTS)
                                .toList();
                        sync.receive(
                                peer,
                                new Message.Ancestors(
                                        0,
                                        page,
                                        page.stream()
                                                .filter(event -> !doubted.contains(event))
                                                .toList(),
                                        page.stream().filter(doubted::contains).toList()));
                    }
                }
                host.sent.clear();
                IntStream.rangeClosed(1, otherBackers)
                        .forEach(other -> sync.receive(
                                peer + other,
                                new Message.Held(
                                        0,
                                        names.stream()
                                                .filter(event -> !unbacked.contains(event))
                                                .toList(),
                                        List.of())));
            }
            host.peers.disconnected(peer);
            sync.sweep(true);
            host.peers.connected(peer, roster.seat(peer).nodeKey());
        }

        @Override
        public void admitted(Event event, boolean isLogged) {
            super.admitted(event, isLogged);
            heldBytes += EventLimits.heapBytes(roster.size(), event.payload());
        }
    }
}
