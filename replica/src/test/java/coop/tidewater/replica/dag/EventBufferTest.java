package coop.tidewater.replica.dag;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventBufferTest {
    private static final int SEATS = 4;
    private static final int DEPTH = 2;
    private static final int LIAR = 3;
    private static final Payload MEBIBYTE = TestGraph.kibibytes(1 << 10);

    private final TestGraph parts = new TestGraph(SEATS, Rules.standard(SEATS).withDepth(DEPTH));
    private final TestNode node = parts.host;
    private final EventBuffer buffer = parts.buffer;
    private final List<Event> admitted = parts.admitted;
    private long timeMillis;

    /** Or liars could send a stack of events early, hold back the lowest until the floor had passed, and cost a round trip for each. */
    @Test
    void aWaitingEventIsAskedForInFullAsSoonAsTheFloorPassesOneOfItsParents() {
        Event early = earlyEvent();
        buffer.receive(LIAR, CompactEvent.bare(early));
        assertThat(requests()).doesNotContain(EventRequest.parentsOf(early.ref()));

        buffer.certifiedThrough(DEPTH + 2);
        assertThat(requests()).contains(EventRequest.parentsOf(early.ref()));
    }

    /** Peers with a higher floor have taken the event unchecked, and may have built on it. */
    @Test
    void anEventWithANonexistentParentIsAdmittedAsSoonAsTheFloorPassesThat() {
        var others = new ArrayList<EventRef>();
        for (int round = 0; round <= 3; round++) {
            others.clear();
            for (int creator = 0; creator < LIAR; creator++) {
                Event event = parts.make(creator, round);
                parts.add(event);
                others.add(event.ref());
            }
        }
        others.addFirst(new EventRef(new Slot(LIAR, 1, 0), Hash.ZERO));
        Event haunted = event(new Slot(LIAR, 4, 0), others);
        buffer.receive(LIAR, CompactEvent.whole(haunted));

        buffer.certifiedThrough(DEPTH + 1);
        assertThat(admitted).doesNotContain(haunted);

        buffer.certifiedThrough(DEPTH + 2);
        assertThat(admitted).contains(haunted);
    }

    /** Or a liar that was first to send an event could keep its parents' hashes from this node. */
    @Test
    void whoeverHoldsADescendantIsAskedForThemToo() {
        Event early = earlyEvent();
        buffer.receive(1, CompactEvent.bare(event(new Slot(1, 5, 0), List.of(early.ref()))));
        buffer.receive(LIAR, CompactEvent.bare(early));
        buffer.sweep(true);

        buffer.certifiedThrough(DEPTH + 2);
        node.reputation.report(LIAR, Offence.FORGED_ANSWER);
        buffer.sweep(true);
        buffer.tick(true);

        assertThat(parts.sentTo(1, Message.Pull.class))
                .anyMatch(pull -> pull.wants().contains(EventRequest.parentsOf(early.ref())));
    }

    /** The honest peer holds another event in the decoy's slot. Its one useful pull once waited behind all the made-up ones. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000, 3_000, 10_000})
    void theAncestorsOfADecoyAreNotAskedOfAPeerThatBuiltOnItsRival(int unprovedMillis) {
        int top = 40;
        parts.growTo(top);
        Event decoy = null;
        for (int round = 1; round <= top; round++) {
            var parents = new ArrayList<>(decoy == null ? List.of() : List.of(decoy.ref()));
            for (int creator = 0; creator < LIAR; creator++) {
                parents.add(new EventRef(new Slot(creator, round - 1, 0), Hash.ZERO));
            }
            decoy = event(new Slot(LIAR, round, 0), parents);
            buffer.receive(LIAR, CompactEvent.whole(decoy));
        }
        Event child = parts.make(1, top + 1, parts.make(LIAR, top));
        node.peers.disconnected(LIAR);
        buffer.receive(1, CompactEvent.bare(child));
        sweepFor(unprovedMillis);
        parts.showAForkBy(LIAR);

        node.sent.clear();
        sweepFor(Tuning.STUCK_MILLIS);

        assertThat(parts.sentTo(1, Message.Pull.class))
                .anyMatch(pull -> pull.wants().contains(EventRequest.parentsOf(child.ref())));
    }

    private void sweepFor(int millis) {
        for (int passed = 0; passed < millis; passed += Tuning.SWEEP_MILLIS) {
            node.pass(Tuning.SWEEP_MILLIS);
            buffer.sweep(true);
            buffer.tick(true);
        }
    }

    /** It has an old self-parent, and waits for an event of seat 2, which has made none since round 0. */
    private Event earlyEvent() {
        for (int round = 0; round <= 4; round++) {
            for (int creator : round < 4 ? List.of(0, 1, LIAR) : List.of(0)) {
                parts.add(parts.make(creator, round));
            }
        }
        var selfParent = new EventRef(new Slot(LIAR, 1, 0), Hash.ZERO);
        return event(new Slot(LIAR, 4, 0), List.of(selfParent, new EventRef(new Slot(2, 3, 0), Hash.ZERO)));
    }

    /** Its sender has room for 128 of these 160 events. */
    @Test
    void aWalkDownThroughMoreThanFitsStillReachesTheBottom() {
        var holder = new TestGraph(SEATS);
        for (int round = 0; round < 40; round++) {
            for (int creator = 0; creator < SEATS; creator++) {
                holder.add(holder.make(creator, round, MEBIBYTE));
            }
        }

        holder.admitted.reversed().forEach(event -> buffer.receive(1, CompactEvent.bare(event)));

        assertThat(admitted).hasSizeBetween(128, 128 + SEATS);
    }

    /** Nodes of 300 that had fallen behind once spent all their time on the events that waited, and never caught up. */
    @Test
    void aWholeGraphThatWaitsIsAskedAboutOnlyAtItsBottomAndIsAdmittedOnceThatComes() {
        int seats = 40;
        var holder = new TestGraph(seats);
        var behind = new TestGraph(seats);
        for (int round = 0; round < 20; round++) {
            for (int creator = 1; creator < seats; creator++) {
                holder.add(holder.make(creator, round));
            }
        }
        Consumer<Event> push = event -> behind.buffer.receive(event.creator(), CompactEvent.bare(event));
        holder.admitted.stream().filter(event -> event.round() > 0).forEach(push);
        for (int sweep = 0; sweep < 30; sweep++) {
            behind.host.pass(Tuning.SWEEP_MILLIS);
            behind.buffer.sweep(true);
            behind.buffer.tick(true);
        }
        assertThat(behind.host.sent)
                .isNotEmpty()
                .flatMap(sent -> ((Message.Pull) sent.message()).wants())
                .allMatch(request -> request.round() == 0);

        holder.graph.eventsOf(0).forEach(push);
        assertThat(behind.admitted).containsExactlyInAnyOrderElementsOf(holder.admitted);
    }

    /** All its peers would walk down that chain, a round trip for each event. */
    @Test
    void aChainThatIsPushedAllAtOnceIsNotBuiltOnUnlessPeersHadItBefore() {
        parts.growTo(3);
        for (int round = 1; round <= 3; round++) {
            assertThat(parts.tips.mayChoose(LIAR)).isTrue();
            buffer.receive(LIAR, CompactEvent.bare(parts.make(LIAR, round)));
        }
        assertThat(parts.tips.mayChoose(LIAR)).isFalse();

        var repaired = new TestGraph(SEATS);
        admitted.forEach(event -> repaired.buffer.receive(event.creator() % LIAR, CompactEvent.bare(event)));
        admitted.forEach(event -> repaired.buffer.receive(event.creator(), CompactEvent.bare(event)));
        assertThat(repaired.tips.mayChoose(LIAR)).isTrue();
    }

    @Test
    void aSenderWithoutRoomCannotPutOutAWaitingEventBySendingItInFull() {
        Event parent = parts.make(LIAR, 0);
        Event child = childOf(parent);
        fillTheLiarsRoom();

        buffer.receive(2, CompactEvent.bare(child));
        buffer.receive(LIAR, CompactEvent.whole(child));
        buffer.receive(LIAR, CompactEvent.whole(parent));

        assertThat(admitted).contains(parent, child);
    }

    @Test
    void norBySendingItFirst() {
        Event parent = parts.make(LIAR, 0);
        Event child = childOf(parent);
        buffer.receive(LIAR, CompactEvent.whole(child));
        buffer.receive(2, CompactEvent.bare(child));

        fillTheLiarsRoom();
        buffer.receive(2, CompactEvent.bare(parent));

        assertThat(admitted).contains(parent, child);
    }

    /** Above all the liar's junk. */
    private Event childOf(Event parent) {
        parts.growTo(130);
        return parts.make(2, 131, parent);
    }

    private void fillTheLiarsRoom() {
        var nowhere = new EventRef(new Slot(1, 0, 0), Hash.ZERO);
        for (int round = 1; round <= 130; round++) {
            buffer.receive(LIAR, CompactEvent.whole(event(new Slot(LIAR, round, 0), List.of(nowhere), MEBIBYTE)));
        }
        assertThat(node.counters.count(Mark.EVENTS_OVER_LIMIT))
                .isEqualTo(130 - (MemoryBudget.STANDARD.bufferedBytes() / SEATS >> 20));
    }

    @Test
    void farAboveTheCertifiedRoundNoPayloadIsCarriedOrTaken() {
        int lastRound = DEPTH + EventLimits.PAYLOAD_ROUNDS;
        parts.growTo(lastRound);
        Event empty = parts.make(LIAR, lastRound + 1);

        buffer.receive(LIAR, CompactEvent.bare(parts.make(LIAR, lastRound + 1, MEBIBYTE)));
        buffer.receive(LIAR, CompactEvent.bare(empty));

        assertThat(parts.graph.eventsOf(lastRound + 1)).containsExactly(empty);
        assertThat(parts.availability.payloadRoomBytes(false)).isZero();
    }

    /** The peer that it names may hold the event without its parents, and must not be blamed if there are none. */
    @Test
    void aReferralIsFollowedAndTheReferrerAnswersForTheEvent() {
        parts.growTo(1);
        Event lowest = parts.make(LIAR, 0);
        Event hoarded = parts.make(LIAR, 1, lowest);
        var referrals = new Message.Referrals(0, List.of(new Message.Referral(hoarded.ref(), false, List.of(2))));
        buffer.receive(1, CompactEvent.bare(parts.make(1, 2, hoarded)));
        node.pass(Tuning.SWEEP_MILLIS);
        buffer.tick(true);

        buffer.receive(LIAR, referrals);
        assertThat(parts.sentTo(2, Message.ReferredPull.class))
                .as("the liar was not asked")
                .isEmpty();
        buffer.receive(1, referrals);
        assertThat(parts.sentTo(2, Message.ReferredPull.class)).hasSize(1);

        buffer.receive(2, CompactEvent.bare(hoarded));
        node.pass(Tuning.SWEEP_MILLIS);
        buffer.tick(true);
        assertThat(parts.sentTo(1, Message.Pull.class).getLast().wants())
                .contains(EventRequest.any(lowest.ref().packedSlot()));
        assertThat(parts.sentTo(2, Message.Pull.class)).isEmpty();
    }

    /** In a stall no floor passes the missing parent, and liars could fill their room anew every half minute. */
    @Test
    void anEventThatIsDroppedIsLetGoThoughOthersStillWaitForItsParent() {
        var nowhere = new EventRef(new Slot(2, 0, 0), Hash.ZERO);
        Event kept = event(new Slot(LIAR, 1, 0), List.of(nowhere));
        buffer.receive(LIAR, CompactEvent.bare(kept));
        Reference<Event> dropped = sent(event(new Slot(LIAR, 2, 0), List.of(nowhere)));
        node.pass(Tuning.BUFFER_MILLIS);
        buffer.receive(LIAR, CompactEvent.bare(event(new Slot(LIAR, 3, 0), List.of(kept.ref()))));

        node.pass(1);
        buffer.sweep(true);
        System.gc();

        assertThat(buffer.size()).isEqualTo(2);
        assertThat(dropped.get()).isNull();
    }

    /** A megabyte of them took over a second to check, and 880 MB of garbage. */
    @Test
    void anEventOfMoreItemsThanCouldBeSoundIsRefused() {
        Payload empties =
                Payload.of(Collections.nCopies(Payload.MAX_BYTES / Signature.BYTES + 1, new Item(new byte[0])));

        buffer.receive(LIAR, CompactEvent.bare(event(new Slot(LIAR, 0, 0), List.of(), empties)));

        assertThat(admitted).isEmpty();
    }

    private Reference<Event> sent(Event event) {
        buffer.receive(LIAR, CompactEvent.bare(event));
        return new WeakReference<>(event);
    }

    private List<EventRequest> requests() {
        buffer.tick(true);
        return node.sent.stream()
                .flatMap(sent -> sent.message() instanceof Message.Pull pull ? pull.wants().stream() : Stream.empty())
                .toList();
    }

    private Event event(Slot slot, List<EventRef> parents) {
        return event(slot, parents, Payload.EMPTY);
    }

    private Event event(Slot slot, List<EventRef> parents, Payload payload) {
        return TestGraph.event(slot, parents, ++timeMillis, payload);
    }
}
