package coop.tidewater.replica.dag;

import static coop.tidewater.replica.dag.TestGraph.kibibytes;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which forks a node takes. The last two of seven seats lie, and the very last is known to fork. */
class ForkSyncTest {
    private static final int HONEST = 1;
    private static final int FRONT = 5;
    private static final int FORKER = 6;
    private static final int ROUNDS = 12;

    private TestGraph node = new TestGraph(7);

    ForkSyncTest() {
        node.growTo(ROUNDS);
        IntStream.rangeClosed(0, ROUNDS).forEach(round -> node.add(node.make(FORKER, round)));
        node.showAForkBy(FORKER);
    }

    @Test
    void aForkIsNeitherPulledNorTakenMerelyBecauseItIsNeeded() {
        Event fork = node.make(FORKER, ROUNDS);
        holdUp(HONEST, fork);
        node.buffer.tick(true);
        node.buffer.receive(HONEST, CompactEvent.whole(fork));

        assertThat(node.sentTo(HONEST, Message.Pull.class)).isEmpty();
        assertThat(node.admitted).doesNotContain(fork);
    }

    @Test
    void aBranchThatAPeerClaimsComesBareFromTheBottomUp() {
        Event lower = node.make(FORKER, ROUNDS - 1);
        Event upper = node.make(FORKER, ROUNDS, lower);
        Event tip = holdUp(HONEST, upper);

        claim(HONEST, List.of(upper, lower));
        assertThat(node.sentTo(HONEST, Message.AskForks.class).getLast().wanted())
                .containsExactly(lower.ref(), upper.ref());
        node.buffer.receive(HONEST, CompactEvent.bare(lower));
        node.buffer.receive(HONEST, CompactEvent.bare(upper));

        assertThat(node.admitted).endsWith(lower, upper, tip);
    }

    @Test
    void itTakesAnAllowanceOnEachPeersWordAndNoMore() {
        assertThat(takenFrom(FRONT, forks(0, ROUNDS, Payload.EMPTY))).isEqualTo(EventLimits.ALLOWANCE_EVENTS);
        assertThat(takenFrom(HONEST, forks(0, ROUNDS, kibibytes(580)))).isEqualTo(2);
    }

    @Test
    void aRestartGivesNoRoomBackButPruningDoes() {
        Payload payload = kibibytes(580);
        assertThat(takenFrom(FRONT, forks(0, 2, payload))).isEqualTo(2);
        node = node.restarted();
        List<Event> more = forks(5, 7, payload);
        assertThat(takenFrom(FRONT, more)).isZero();

        node.buffer.certifiedThrough(node.graph.depth() + 1);
        assertThat(takenFrom(FRONT, more)).isEqualTo(1);
    }

    @Test
    void aForkersWordIsWorthNothing() {
        node.showAForkBy(FRONT);

        assertThat(takenFrom(FRONT, forks(0, 1, Payload.EMPTY))).isZero();
    }

    @Test
    void norThatOfAKeyWhichIsNotItsSeats() {
        Event fork = node.make(FORKER, ROUNDS);
        holdUp(HONEST, fork);
        node.host.peers.connected(HONEST, PublicKey.of(new byte[PublicKey.BYTES]));

        claim(HONEST, List.of(fork));
        node.buffer.receive(HONEST, CompactEvent.whole(fork));

        assertThat(node.admitted).doesNotContain(fork);
    }

    @Test
    void norAreItsOwnEventsTakenUnasked() {
        Event next = node.make(FORKER, ROUNDS + 1);

        node.buffer.receive(FORKER, CompactEvent.bare(next));
        assertThat(node.admitted).doesNotContain(next);

        node.buffer.receive(HONEST, CompactEvent.bare(next));
        assertThat(node.admitted).contains(next);
    }

    @Test
    void aForkAtTheFloorKeepsItsParentsNamesPacked() {
        Event fork = node.make(FORKER, 1);
        node.buffer.certifiedThrough(node.graph.depth() + 1);

        assertThat(takenFrom(HONEST, List.of(fork))).isOne();
        assertThat(node.admitted.getLast().parents())
                .isInstanceOf(PackedNames.class)
                .isEqualTo(fork.parents());
    }

    @Test
    void aNewProofIsPassedOnUnasked() {
        assertThat(node.host.broadcast).singleElement().isInstanceOf(Message.ForkAlert.class);
    }

    @Test
    void aPeerThatLacksTheProofIsShownIt() {
        holdUp(HONEST, node.make(FORKER, ROUNDS));
        node.forkSync.review(true);
        node.host.pass(Tuning.LATE_MILLIS + 1);

        node.forkSync.receive(HONEST, new Message.Forks(0, new BitSet(), List.of()));

        assertThat(node.sentTo(HONEST, Message.ForkAlert.class)).hasSize(1);
    }

    @Test
    void aLiarThatClaimsAForkAndKeepsItOnlyDelaysIt() {
        Event fork = node.make(FORKER, ROUNDS);
        holdUp(FRONT, fork);
        holdUp(HONEST, fork);
        claim(FRONT, List.of(fork));
        claim(HONEST, List.of(fork));
        assertThat(node.sentTo(HONEST, Message.AskForks.class))
                .allMatch(ask -> ask.wanted().isEmpty());

        claim(HONEST, List.of());
        node.host.pass(Tuning.LATE_MILLIS);
        node.forkSync.review(true);

        assertThat(node.sentTo(HONEST, Message.AskForks.class).getLast().wanted())
                .containsExactly(fork.ref());
    }

    @Test
    void aForkThatMoreBackThanCanBeLyingIsTakenWithItsAncestors() {
        Event lower = node.make(FORKER, ROUNDS - 1);
        Event upper = node.make(FORKER, ROUNDS, lower);
        Event tip = holdUp(HONEST, upper);
        claim(HONEST, List.of());
        node.host.pass(Tuning.LATE_MILLIS);
        node.polls.review(true);

        node.answerPoll(true, FRONT, FORKER);
        node.buffer.receive(FRONT, CompactEvent.whole(upper));
        assertThat(node.buffer.lacks(upper.ref())).isTrue();

        node.answerPoll(true, HONEST);
        node.buffer.receive(FRONT, CompactEvent.whole(upper));
        node.buffer.receive(FRONT, CompactEvent.whole(lower));
        assertThat(node.admitted).endsWith(lower, upper, tip);
    }

    /** Each liar claims all that it can of those who have forked so far, and then forks too. */
    @Test
    void aThirdOfThreeHundredCannotFillTheHeapNorKeepAnHonestPeersForksOut() {
        node = new TestGraph(300);
        Payload payload = kibibytes(32);
        node.growTo(0);
        long taken = 0;
        for (int liar = 201; liar < 300; liar++) {
            taken += takenFrom(liar, forksOfAllBefore(liar, payload));
            node.add(node.make(liar, 0));
            node.add(node.make(liar, 1));
            node.showAForkBy(liar);
        }

        assertThat(taken).isEqualTo(99 * 98 / 2);
        assertThat(takenFrom(HONEST, forksOfAllBefore(300, payload))).isEqualTo(99);
    }

    private List<Event> forksOfAllBefore(int seat, Payload payload) {
        return IntStream.range(2 * 201, 2 * seat)
                .mapToObj(slot -> node.make(slot / 2, slot % 2, payload))
                .toList();
    }

    private List<Event> forks(int fromRound, int untilRound, Payload payload) {
        return IntStream.range(fromRound, untilRound)
                .mapToObj(round -> node.make(FORKER, round, payload))
                .toList();
    }

    private long takenFrom(int peer, List<Event> forks) {
        node.buffer.permits().claimed(peer, forks.stream().map(Event::ref).toList());
        forks.forEach(fork -> node.buffer.receive(peer, CompactEvent.whole(fork)));
        return forks.stream().map(Event::ref).filter(node.graph::holds).count();
    }

    private Event holdUp(int peer, Event fork) {
        Event tip = node.make(peer, ROUNDS + 1, fork);
        node.buffer.receive(peer, CompactEvent.whole(tip));
        return tip;
    }

    private void claim(int peer, List<Event> forks) {
        node.forkSync.review(true);
        node.forkSync.receive(
                peer,
                new Message.Forks(
                        0, node.tips.forkers(), forks.stream().map(Event::ref).toList()));
    }
}
