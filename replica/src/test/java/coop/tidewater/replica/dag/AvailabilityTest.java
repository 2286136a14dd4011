package coop.tidewater.replica.dag;

import static coop.tidewater.replica.dag.TestGraph.kibibytes;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.replica.Tuning;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a node builds on. Seats 0 to 2 make the rounds, and never name the liar unless a test has them. */
class AvailabilityTest {
    private static final int LIAR = 3;
    private static final int ROUNDS = 12;

    private TestGraph node = new TestGraph(4);

    AvailabilityTest() {
        node.growTo(ROUNDS);
    }

    @Test
    void aNodeBuildsOnNoMoreOfACreatorsEventsThanAnAllowance() {
        List<Event> hoard = hoard(EventLimits.ALLOWANCE_EVENTS + 1, Payload.EMPTY);

        assertThat(hoard.stream().filter(this::fits)).containsExactlyElementsOf(hoard.subList(0, hoard.size() - 1));
    }

    @Test
    void norOnMoreOfItsBytes() {
        assertThat(hoard(4, kibibytes(1_000)).stream().filter(this::fits)).hasSize(2);
    }

    @Test
    void behindAThinUplinkItBuildsOnLessButOnTheLongestPayload() {
        assertThat(EventLimits.allowanceBytes(4, 0.01))
                .isGreaterThan(Payload.MAX_BYTES)
                .isLessThan(EventLimits.allowanceBytes(4, 1) / 2);
    }

    @Test
    void itBuildsOnNoMoreForksThanFitThoughTheyLieBehindHonestTips() {
        leaveRoomForOneHeavyFork();
        EventRef one = behind(1, heavyFork()).ref();
        EventRef other = behind(2, heavyFork()).ref();

        assertThat(node.availability.affordable(List.of(one, other))).containsExactly(one);
        assertThat(node.availability.affordable(List.of(other, one))).containsExactly(other);
    }

    @Test
    void allButTwoEventsOfTheFullestSlotPayForTheirParentsNames() {
        long names = 300 * PackedNames.NAME_BYTES;
        var allowance = new Allowance(300, names + 100);
        EventRef elsewhere = node.make(LIAR, 1).ref();
        Stream.generate(this::fork).limit(2).forEach(fork -> allowance.charge(fork.ref(), 0));
        assertThat(allowance.hasRoomFor(elsewhere, names + 100)).isTrue();
        assertThat(allowance.hasRoomFor(fork().ref(), 100)).isTrue();
        assertThat(allowance.hasRoomFor(fork().ref(), 101)).isFalse();

        allowance.charge(fork().ref(), 0);
        assertThat(allowance.hasRoomFor(elsewhere, 100)).isTrue();
        assertThat(allowance.hasRoomFor(elsewhere, 101)).isFalse();
        assertThat(allowance.hasRoomFor(fork().ref(), 0)).isFalse();
    }

    @Test
    void roomComesBackOnceASupermajorityHasBuiltOnTheEvent() {
        leaveRoomForOneHeavyFork();
        Event first = heavyFork();
        Event second = heavyFork();
        behind(0, first);
        behind(1, first);
        behind(1, first);
        assertThat(fits(second)).as("a creator counts once").isFalse();

        behind(2, first);
        assertThat(fits(second)).isTrue();
    }

    @Test
    void butNotIfAPeerWasToldOfItEvenAfterARestart() {
        EventRef earlier = leaveRoomForOneHeavyFork();
        Event first = heavyFork();
        Event second = heavyFork();
        behind(0, first);
        node.forkServer.serve(1, new Message.AskForks(0, new BitSet(), List.of()));
        node.forkServer.tick();
        assertThat(node.sentTo(1, Message.Forks.class)).as("before the sync").isEmpty();
        node.finishSyncs();
        node.forkServer.tick();
        assertThat(node.sentTo(1, Message.Forks.class).getFirst().claims()).containsExactly(earlier, first.ref());

        behind(1, first);
        behind(2, first);
        assertThat(fits(second)).isFalse();
        node = node.restarted();
        assertThat(fits(second)).isFalse();
    }

    /** Stragglers' questions once used up the room for honest events, and 300 nodes crawled for minutes. */
    @Test
    void nothingIsClaimedOfACreatorThatHasNotForked() {
        behind(0, fork());

        node.forkServer.serve(1, new Message.AskForks(0, new BitSet(), List.of()));
        node.forkServer.tick();

        assertThat(node.sentTo(1, Message.Forks.class).getFirst().claims()).isEmpty();
    }

    @Test
    void aTipThatDoesNotFitIsBuiltOnOnceASupermajorityBacksIt() {
        Event tip = polledTip();

        node.answerPoll(false, 1, 2, LIAR);
        node.answerPoll(true, 1);
        assertThat(fits(tip)).isFalse();

        node.answerPoll(true, 2);
        assertThat(fits(tip)).isTrue();
        node = node.restarted();
        assertThat(fits(tip)).isTrue();
    }

    @Test
    void aKeyThatIsNotItsSeatsBacksNothing() {
        Event tip = polledTip();
        node.host.peers.connected(2, PublicKey.of(new byte[PublicKey.BYTES]));

        node.answerPoll(true, 1, 2);

        assertThat(fits(tip)).isFalse();
    }

    @Test
    void itBacksWhatASupermajorityHoldsOnceThatIsOnItsDisk() {
        EventRef tip = polledTip().ref();
        node.answerPoll(true, 1);
        assertThat(node.restarted().availability.backing().backs(tip)).isFalse();

        node.answerPoll(false, 2);
        assertThat(node.restarted().availability.backing().backs(tip)).isTrue();
        node.answerPoll(true, 2);
        assertThat(node.availability.backing().backs(tip)).isFalse();
        node.finishSyncs();
        assertThat(node.availability.backing().backs(tip)).isTrue();
    }

    @Test
    void itAsksAboutATipThatBlocksAPeerAndTellsThatPeerWhenItBacksIt() {
        EventRef tip = fork().ref();
        node.pollServer.serve(1, new Message.AskHeld(0, 7, List.of(tip)));
        node.host.pass(Tuning.LATE_MILLIS);
        node.polls.review(true);

        node.answerPoll(false, 1, 2);
        node.finishSyncs();
        node.pollServer.review();

        assertThat(node.sentTo(1, Message.Held.class))
                .extracting(answer -> answer.backed().get(0))
                .containsExactly(false, true);
    }

    /** Or a side branch would keep the node that has built on it out of the order, until it was pruned. */
    @Test
    void aTipThatGoesOnNotFittingIsAskedAboutThoughRoundsAreQuick() {
        Event tip = hoard(EventLimits.ALLOWANCE_EVENTS + 1, Payload.EMPTY).getLast();
        assertThat(fits(tip)).isFalse();
        node.polls.review(true);
        assertThat(node.host.broadcast).isEmpty();

        node.host.pass(Tuning.LATE_MILLIS);
        node.add(node.make(1, ROUNDS + 1));
        node.polls.review(true);

        assertThat(((Message.AskHeld) node.host.broadcast.getLast()).events()).containsExactly(tip.ref());
    }

    @Test
    void aCostlyCreatorsItemsDoNotComeInBehindAnothersTipUntilTheRoundIsLate() {
        Event tip = behind(1, hoard(1, kibibytes(1)).getLast());
        node.tips.setCostly(LIAR, true);
        assertThat(fits(tip)).isFalse();

        node.host.pass(Tuning.LATE_MILLIS + 1);
        assertThat(fits(tip)).isTrue();
    }

    @Test
    void aCreatorThatCarriesAllItMayLeavesItsPeersRoomForItsNextEvent() {
        node = new TestGraph(300);
        var atAPeer = new Allowance(300, EventLimits.allowanceBytes(300, 1));
        for (int round = 0; round < 3; round++) {
            int roomBytes = node.availability.payloadRoomBytes(false);
            Event own = node.make(0, round, kibibytes(roomBytes >> 10));
            assertThat(atAPeer.hasRoomFor(own.ref(), EventLimits.chargedBytes(300, CompactEvent.bare(own))))
                    .isTrue();
            atAPeer.charge(own.ref(), EventLimits.chargedBytes(300, CompactEvent.bare(own)));
            // The others are a round ahead, so none of them builds on it.
            for (long ahead = node.graph.highestRound() + 1; ahead <= round + 1; ahead++) {
                for (int other = 1; other <= node.roster.supermajority(); other++) {
                    node.add(node.make(other, ahead));
                }
            }
            node.add(own);
        }
        assertThat(atAPeer.leftBytes()).isLessThan(2 << 10);
    }

    @Test
    void whenEverybodyIsNeededEveryEventMayBeFullAndItsPeersStillBuildOnIt() {
        node = new TestGraph(300);
        int others = node.roster.supermajority() - 1;
        Payload full = kibibytes((EventLimits.maxPayloadBytes(300) >> 10) - 1);
        for (int round = 0; round < 4; round++) {
            assertThat(node.availability.payloadRoomBytes(true)).isEqualTo(EventLimits.maxPayloadBytes(300));
            var made = new ArrayList<Event>();
            for (int creator = 0; creator <= others; creator++) {
                made.add(node.make(creator, round, creator < 2 ? full : Payload.EMPTY));
            }
            made.forEach(node::add);
            assertThat(fits(made.get(1))).isTrue();
        }
    }

    private Event polledTip() {
        Event tip = hoard(EventLimits.ALLOWANCE_EVENTS + 1, Payload.EMPTY).getLast();
        assertThat(fits(tip)).isFalse();
        node.host.pass(Tuning.LATE_MILLIS);
        node.polls.review(true);
        return tip;
    }

    /** A chain of the liar's that ends in the newest round. */
    private List<Event> hoard(int length, Payload payload) {
        var chain = new ArrayList<Event>();
        for (int round = ROUNDS - length + 1; round <= ROUNDS; round++) {
            chain.add(node.add(node.make(LIAR, round, payload)));
        }
        return chain;
    }

    private Event fork() {
        return node.add(node.make(LIAR, ROUNDS));
    }

    private Event heavyFork() {
        return node.add(node.make(LIAR, ROUNDS, kibibytes(1_000)));
    }

    private EventRef leaveRoomForOneHeavyFork() {
        var earlier = new Note(Note.Kind.CLAIMED, 0, node.make(LIAR, 1).ref(), 0, 1 << 20);
        node.host.notes.add(earlier);
        node.buffer.recover(earlier);
        return earlier.event();
    }

    private Event behind(int creator, Event parent) {
        return node.add(node.make(creator, ROUNDS + 1, parent));
    }

    private boolean fits(Event tip) {
        return !node.availability.affordable(List.of(tip.ref())).isEmpty();
    }
}
