package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No poll or delay runs while the network stands still. */
class RunningTimeTest {
    private static final long SPACE = Town.COMMONS;
    private static final long OWNER = 4;
    private static final long POLL = 1;
    private static final long LENGTH_MILLIS = 120_000;
    private static final long STALL_MILLIS = 3_600_000;
    private static final long GAP_MILLIS = Genesis.STANDARD_LONGEST_GAP_MILLIS;
    private static final Operation HALT = new Operation.Vote(OWNER, Motion.HALT);

    private Town town = new Town();
    private Ledger ledger = town.open();

    /** The liar's node dates its event back into the round that stalled. Nothing tells that ballot from a timely one. */
    @Test
    void ifALiarsBallotCountsAfterAStallJustBeforeTheCloseThenSoDoesEverybodys() {
        openPoll();
        town.run(ledger, LENGTH_MILLIS - 5_000);
        assertThat(vote(3)).isEqualTo(DONE);

        town.pass(STALL_MILLIS);

        assertThat(vote(5)).isEqualTo(DONE);
        town.pass(4_999);
        assertThat(vote(6)).isEqualTo(DONE);
        town.pass(1);
        assertThat(vote(7)).isEqualTo(Verdict.POLL_CLOSED);
    }

    @Test
    void aReaderIsToldWhenItEndsNowAndWhatWasAnnounced() {
        town.order(ledger);
        stall();
        long announcedMillis = town.nowMillis() + LENGTH_MILLIS;
        openPoll();
        steal();
        assertThat(deadlines()).containsOnly(announcedMillis);

        stall();

        assertThat(deadlines()).containsOnly(announcedMillis + STALL_MILLIS);
        assertThat(poll().announcedMillis()).isEqualTo(announcedMillis);
    }

    @Test
    void anOwnerCanStillObjectAndTheDoorSaysSo() {
        steal();
        stall();
        Action halt = town.action(OWNER, HALT);

        assertThat(ledger.standing(halt)).isEqualTo(Standing.OPEN);
        assertThat(town.order(ledger, halt).outcome(0).verdict()).isEqualTo(DONE);
    }

    @Test
    void whatHasEndedIsNotRevived() {
        openPoll();
        steal();
        town.run(ledger, LENGTH_MILLIS);
        town.order(ledger);
        stall();

        assertThat(vote(3)).isEqualTo(Verdict.POLL_CLOSED);
        assertThat(town.attempt(ledger, OWNER, Town.keyOf(OWNER), HALT)).isEmpty();
    }

    @Test
    void onlyAGapBeyondTheLongestIsAStallAndTakesAPosition() {
        steal();
        long dueMillis = dueMillisOf(OWNER);
        town.pass(GAP_MILLIS);
        assertThat(town.order(ledger).size()).isZero();
        town.pass(GAP_MILLIS + 1);
        assertThat(town.order(ledger).size()).isOne();

        assertThat(dueMillisOf(OWNER)).isEqualTo(dueMillis + GAP_MILLIS + 1);
    }

    @Test
    void anInvitationLapsesWhenItWasSaidTo() {
        var offer = new Operation.OfferAccount(NewKey.forEnrolment(Town.key("ticket")), 60, OptionalLong.empty());
        long account = town.perform(ledger, Town.STEWARD, offer).created().orElseThrow();
        long lapsesMillis = town.nowMillis() + 60_000;
        stall();

        assertThat(dueMillisOf(account)).isEqualTo(lapsesMillis);
    }

    @Test
    void aForecastThatHadAStallLeavesNoneBehind() {
        steal();
        long dueMillis = dueMillisOf(OWNER);
        ledger.prepare(0, ledger.applied().nextRound(), town.nowMillis() + STALL_MILLIS, 0, List.of());
        town.order(ledger);

        assertThat(dueMillisOf(OWNER)).isEqualTo(dueMillis);
    }

    @Test
    void aReplayAndARestartFindTheSameState() {
        steal();
        stall();
        IntStream.range(0, 12).forEach(_ -> town.order(ledger));
        MemoryStore store = town.founded.copy();
        Ledger follower = Ledger.open(town.genesis, store, Runnable::run, new Cadence(3, 5, 1 << 20, 1 << 20));
        for (Block block : ledger.blocks(1, 99, Long.MAX_VALUE)) {
            follower.replay(block);
            follower.certify(block.certified());
        }

        assertThat(Checkpoint.read(store, town.genesis).stalledMillis()).isEqualTo(STALL_MILLIS);
        assertThat(Ledger.open(town.genesis, store).account(OWNER)).isEqualTo(ledger.account(OWNER));
    }

    @Test
    void whatVersion3HasBegunRunsOn() {
        town = Town.real(Version.THIRD);
        ledger = town.open();
        long endMillis = town.nowMillis() + LENGTH_MILLIS;
        openPoll();
        steal();
        town.upgrade(ledger);
        assertThat(deadlines()).containsOnly(endMillis);
        stall();

        assertThat(deadlines()).containsOnly(endMillis + STALL_MILLIS);
        assertThat(vote(3)).isEqualTo(DONE);
    }

    @Test
    void theGenesisSaysWhatAStallIsAndNotTheName() {
        Genesis usual = town.genesis;
        for (String name : List.of("Demo", "town")) {
            for (long gapMillis : List.of(GAP_MILLIS, Genesis.NO_LONGEST_GAP, 7L)) {
                var genesis =
                        new Genesis(name, usual.roster(), 0, usual.discipline(), Hash.ZERO, usual.unit(), gapMillis);
                assertThat(Genesis.fromBytes(genesis.bytes()).longestGapMillis())
                        .isEqualTo(gapMillis);
            }
        }
        town = town.withLongestGap(Duration.ofMillis(Genesis.NO_LONGEST_GAP));
        ledger = town.open();
        openPoll();
        town.pass(STALL_MILLIS);

        assertThat(vote(3)).isEqualTo(Verdict.POLL_CLOSED);
    }

    private void stall() {
        town.pass(STALL_MILLIS);
        town.order(ledger);
    }

    private void openPoll() {
        town.perform(ledger, 1, new Operation.DrawRoll(SPACE, OptionalLong.empty(), List.of(3L, 5L, 6L, 7L), true));
        town.perform(
                ledger, 1, new Operation.OpenPoll(SPACE, 0, Question.OF_ELECTION, 2, town.nowMillis() + LENGTH_MILLIS));
    }

    private void steal() {
        Board guardians = Board.ofGuardians(AccessTest.trustees(5, 6), 2, Duration.ofMillis(LENGTH_MILLIS));
        town.perform(ledger, OWNER, new Operation.Vote(OWNER, new Motion.Appoint(guardians)));
        town.perform(ledger, OWNER, new Operation.Recover(OWNER, NewKey.forRotation(Town.key("thief"), OWNER)));
    }

    /** By every kind of read. */
    private List<Long> deadlines() {
        return List.of(
                poll().closesMillis(),
                Town.list(ledger, Sorts.POLLS, SPACE).values().iterator().next().closesMillis(),
                dueMillisOf(OWNER),
                dueMillisIn(ledger.account(OWNER).orElseThrow().extended()),
                dueMillisIn(Town.read(ledger, new Query.OfNumber(OWNER, 0))
                        .orElseThrow()
                        .account()
                        .extended()),
                dueMillisIn(
                        Town.read(ledger, new Query.OfCard(OWNER)).orElseThrow().extended()),
                dueMillisIn(Town.read(ledger, new Query.OfAccess(OWNER))
                        .orElseThrow()
                        .extended()));
    }

    private long dueMillisOf(long account) {
        return dueMillisIn(
                Town.read(ledger, new Query.OfAccount(account)).orElseThrow().extended());
    }

    private static long dueMillisIn(Optional<Access> access) {
        return access.flatMap(Access::pending).orElseThrow().dueMillis();
    }

    private Poll poll() {
        return Town.read(ledger, new Query.OfEntry<>(Sorts.POLLS, SPACE, POLL)).orElseThrow();
    }

    private Verdict vote(long voter) {
        return town.perform(ledger, voter, new Operation.CastBallot(SPACE, POLL, 0, List.of(0)))
                .verdict();
    }
}
