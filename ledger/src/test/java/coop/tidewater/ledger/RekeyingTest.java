package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.operator;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Mending;
import coop.tidewater.protocol.state.NewNodeKeys;
import coop.tidewater.protocol.state.Proposal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An operator mends its own seat, and gains nothing else by it. */
class RekeyingTest {
    private static final Item GARBAGE = new Item(new byte[] {1, 2, 3});
    private static final long MINUTE = 60_000;

    private Chamber chamber = new Chamber(7);
    private final Map<Integer, String> generations = new HashMap<>();
    private int made;

    @AfterEach
    void theBlocksReplay() {
        chamber.checkReplay();
    }

    private static NewNodeKeys signed(Seat seat, String generation) {
        return NewNodeKeys.sign(seat, Town.key(generation + seat.id()), Town.blockKey(generation, seat.id()));
    }

    static NewNodeKeys keys(int id, String generation) {
        return signed(Town.candidate(id, generation).seat(), generation);
    }

    private Verdict rekey(int id) {
        String generation = "generation" + made++ + "of";
        Verdict verdict = chamber.as(id, new Operation.Rekey(keys(id, generation)));
        if (verdict == Verdict.DONE) {
            generations.put(id, generation);
        }
        return verdict;
    }

    private Item forkOf(int id) {
        return new ForkProof(eventOf(id).signedHeader(), eventOf(id, GARBAGE).signedHeader()).toItem();
    }

    private Event eventOf(int id, Item... items) {
        return chamber.town.event(
                chamber.ledger.committee(), id, Town.key(generations.getOrDefault(id, "node") + id), 9, items);
    }

    private void forkAndWait(int id) {
        chamber.town.order(chamber.ledger, 0, forkOf(id));
        chamber.idleFor(MINUTE);
        chamber.idleFor(MINUTE);
    }

    @Test
    void aLostMachineReturnsWithNoVoteAndKeepsItsApprovals() {
        Proposal waiting = chamber.propose(new Change.Issue(1, 1), 1, 2, 3, 6);

        assertThat(chamber.as(6, new Operation.Rekey(keys(6, "new")))).isEqualTo(Verdict.DONE);

        assertThat(chamber.ledger.roster().epoch()).isEqualTo(1);
        assertThat(chamber.ledger.roster().seats())
                .hasSize(7)
                .contains(Town.candidate(6, "new").seat());
        assertThat(chamber.enact(waiting)).isEqualTo(Verdict.DONE);
    }

    @Test
    void aRepeatIsNotToldToAskForAVote() {
        var rekeying = new Operation.Rekey(keys(6, "new"));

        assertThat(chamber.as(6, rekeying)).isEqualTo(Verdict.DONE);
        assertThat(chamber.as(6, rekeying)).isEqualTo(Verdict.KEY_IN_USE);
    }

    @Test
    void oneSeatAMinuteAndEachTwiceAYear() {
        assertThat(rekey(6)).isEqualTo(Verdict.DONE);
        assertThat(rekey(5)).isEqualTo(Verdict.TOO_SOON);
        chamber.idleFor(MINUTE);
        assertThat(rekey(5)).isEqualTo(Verdict.DONE);

        chamber.idleFor(Mending.BETWEEN_KEYS.toMillis() - 2 * MINUTE);
        assertThat(rekey(6)).isEqualTo(Verdict.NEEDS_A_VOTE);
        chamber.idleFor(MINUTE);
        assertThat(rekey(6)).isEqualTo(Verdict.DONE);
    }

    @Test
    void oneDoubleSignatureAYearIsMendedThoughTheKeysWereNew() {
        rekey(6);
        forkAndWait(6);
        assertThat(chamber.seats()).doesNotContain(6);
        assertThat(chamber.as(6, new Operation.Rekey(keys(6, generations.get(6)))))
                .isEqualTo(Verdict.KEY_DISGRACED);
        assertThat(rekey(6)).isEqualTo(Verdict.DONE);
        assertThat(chamber.seats()).contains(6);

        forkAndWait(6);

        assertThat(rekey(6)).isEqualTo(Verdict.NEEDS_A_VOTE);
    }

    @Test
    void alsoByASeatThatHadToStayAmongFour() {
        chamber = new Chamber(4);
        forkAndWait(3);

        assertThat(rekey(3)).isEqualTo(Verdict.DONE);

        chamber.decide(new Change.Admit(Town.candidate(4, "node")));
        assertThat(chamber.seats()).hasSize(5);
    }

    @Test
    void noForgerComesBack() {
        chamber.town.order(chamber.ledger, 6, GARBAGE);
        assertThat(rekey(6)).isEqualTo(Verdict.NEEDS_A_VOTE);
        chamber.idleFor(MINUTE);

        assertThat(rekey(6)).isEqualTo(Verdict.NEEDS_A_VOTE);
    }

    /** Evidence is heard after the block's actions. */
    @Test
    void norOneWhoseNewKeysComeWithItsForgery() {
        Action rekeying = chamber.town.action(operator(6), new Operation.Rekey(keys(6, "new")));

        chamber.town.order(chamber.ledger, 6, rekeying.toItem(), GARBAGE);
        chamber.idleFor(MINUTE);

        assertThat(chamber.seats()).doesNotContain(6);
        assertThat(rekey(6)).isEqualTo(Verdict.NEEDS_A_VOTE);
    }

    @Test
    void norOneWhoForksFirst() {
        chamber.town.order(chamber.ledger, 0, forkOf(6));
        chamber.town.order(chamber.ledger, 6, GARBAGE);
        chamber.idleFor(MINUTE);

        assertThat(rekey(6)).isEqualTo(Verdict.NEEDS_A_VOTE);
    }

    @Test
    void aForkThatComesWithNewKeysUsesUpThePardon() {
        Action rekeying = chamber.town.action(operator(6), new Operation.Rekey(keys(6, "new")));
        chamber.town.order(chamber.ledger, 0, rekeying.toItem(), forkOf(6));
        chamber.idleFor(MINUTE);
        assertThat(rekey(6)).isEqualTo(Verdict.DONE);

        forkAndWait(6);

        assertThat(rekey(6)).isEqualTo(Verdict.NEEDS_A_VOTE);
    }

    @Test
    void aSeatCannotSaveTheOthersOnAListByGettingSuspendedFirst() {
        chamber = new Chamber(10);
        Proposal removal =
                chamber.approvedByAll(new Change.Bundle("", List.of(new Change.Remove(8), new Change.Remove(9))));
        chamber.town.order(chamber.ledger, 9, GARBAGE);
        chamber.idleFor(MINUTE);

        assertThat(chamber.enact(removal)).isEqualTo(Verdict.DONE);

        assertThat(chamber.seats()).hasSize(8);
    }

    @Test
    void norASeatThatIsRemovedBeforeOrAfterItsForkOrHasLeftItTooLong() {
        chamber = new Chamber(8);
        Proposal removal = chamber.approvedByAll(new Change.Remove(7));
        Action enactment = chamber.town.action(operator(0), new Operation.Enact(removal.number(), removal.change()));
        chamber.town.order(chamber.ledger, 0, enactment.toItem(), forkOf(7));
        forkAndWait(6);
        assertThat(chamber.decide(new Change.Remove(6))).isEqualTo(Verdict.DONE);
        assertThat(List.of(rekey(7), rekey(6))).containsOnly(Verdict.NEEDS_A_VOTE);

        forkAndWait(5);
        chamber.idleFor(Mending.REPRIEVE.toMillis());

        assertThat(rekey(5)).isEqualTo(Verdict.NEEDS_A_VOTE);
    }

    @Test
    void nobodyMendsAnothersSeatOrChangesItsOperator() {
        Seat own = Town.candidate(6, "new").seat();
        var handedOver =
                new Seat(6, own.nodeKey(), own.blockKey(), Town.key("thief").publicKey(), own.address());

        assertThat(chamber.as(5, new Operation.Rekey(keys(6, "new")))).isEqualTo(Verdict.NOT_AN_OPERATOR);
        assertThat(chamber.as(5, new Operation.Rekey(keys(9, "new")))).isEqualTo(Verdict.NOT_AN_OPERATOR);
        assertThat(chamber.as(6, new Operation.Rekey(signed(handedOver, "new"))))
                .isEqualTo(Verdict.KEY_HELD_BY_ROSTER);
        assertThat(chamber.as(6, new Operation.Rekey(keys(6, "node")))).isEqualTo(Verdict.KEY_IN_USE);
    }

    @Test
    void keysThatWereSeenOnTheirWayCannotBeTakenFirst() {
        NewNodeKeys seen = keys(6, "new");
        NewNodeKeys own = keys(5, "new");
        var withItsBlockKey = new Seat(
                5, own.seat().nodeKey(), seen.seat().blockKey(), own.seat().operatorKey(), "node5:1");
        var withItsNodeKey = new Seat(
                4,
                seen.seat().nodeKey(),
                Town.blockKey("new", 4).publicKey(),
                Town.candidate(4, "new").seat().operatorKey(),
                "node4:1");
        var first = new NewNodeKeys(
                new Candidate(withItsBlockKey, seen.candidate().possession()),
                signed(withItsBlockKey, "new").byNodeKey(),
                seen.byBlockKey());
        NewNodeKeys half = signed(withItsNodeKey, "new");

        assertThat(chamber.as(5, new Operation.Rekey(first))).isEqualTo(Verdict.POSSESSION_UNPROVED);
        assertThat(chamber.as(
                        4, new Operation.Rekey(new NewNodeKeys(half.candidate(), seen.byNodeKey(), half.byBlockKey()))))
                .isEqualTo(Verdict.POSSESSION_UNPROVED);

        assertThat(rekey(5)).as("a false proof uses up the turn").isEqualTo(Verdict.NEEDS_A_VOTE);
        assertThat(chamber.as(6, new Operation.Rekey(seen))).isEqualTo(Verdict.DONE);
    }

    @Test
    void anOperatorWhoWasGivenAnotherSeatDoesNotGetItsOldOneToo() {
        forkAndWait(6);
        Candidate other = Town.candidate(9, "node");
        var seat = new Seat(
                9,
                other.seat().nodeKey(),
                other.seat().blockKey(),
                Town.keyOf(operator(6)).publicKey(),
                "node9:1");
        assertThat(chamber.decide(new Change.Admit(new Candidate(seat, other.possession()))))
                .isEqualTo(Verdict.DONE);

        assertThat(rekey(6)).isEqualTo(Verdict.KEY_IN_USE);
    }

    /** They go one at a time, since those in one block would share an epoch. Each tries twice a minute, until none can do anything. */
    @Test
    void ninetyNineOfThreeHundredEndOneEpochAMinuteAndThenNoMore() {
        chamber = new Chamber(300);
        long beganMillis = chamber.town.nowMillis();
        for (int id = 201; id < 300; id++) {
            while (chamber.seats().contains(id)
                    || chamber.ledger
                            .council()
                            .details()
                            .mendingOf(id)
                            .reprieve()
                            .isPresent()) {
                if (rekey(id) == Verdict.NEEDS_A_VOTE) {
                    chamber.town.order(chamber.ledger, 0, forkOf(id));
                }
                chamber.idleFor(MINUTE / 2);
                assertThat(chamber.ledger.roster().epoch())
                        .isLessThanOrEqualTo(1 + (chamber.town.nowMillis() - beganMillis) / MINUTE);
            }
        }

        assertThat(chamber.ledger.roster().epoch()).isBetween(3 * 99L, 4 * 99L);
        assertThat(chamber.seats()).hasSize(201);
    }
}
