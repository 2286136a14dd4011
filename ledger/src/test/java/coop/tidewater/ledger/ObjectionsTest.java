package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Role;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one key can always do, and what it cannot do alone. */
class ObjectionsTest {
    private static final long OWNER = 4;
    private static final Duration DELAY = Duration.ofDays(3);
    private static final Operation HALT = new Operation.Vote(OWNER, Motion.HALT);

    private final Town town = new Town().withLongestGap(DELAY);
    private final Ledger ledger = town.open();

    @Test
    void aFrozenAccountCanBeHaltedThoughAThiefHasVotedWithTheSameKey() {
        attempt(new Operation.Vote(OWNER, new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY))));
        attempt(new Operation.Recover(OWNER, NewKey.forRotation(Town.key("thief"), OWNER)));
        assertThat(town.vote(ledger, new Change.SetFrozen(OWNER, true))).isEqualTo(Verdict.DONE);

        assertThat(attempt(HALT)).contains(Verdict.DONE);
        assertThat(attempt(HALT)).as("a second").isEmpty();
        town.pass(DELAY.toMillis());
        assertThat(Town.read(ledger, new Query.OfAccount(OWNER))
                        .orElseThrow()
                        .accessAt(town.nowMillis())
                        .keys())
                .containsExactly(Town.keyOf(OWNER).publicKey());
    }

    @Test
    void freeVotesCannotTakeTurnsWithoutEnd() {
        attempt(new Operation.AddKey(NewKey.forRotation(Town.key("tablet"), OWNER)));
        var junk = Operation.Publish.unsalted(99, new byte[16_000]);
        while (attempt(junk).isPresent()) {}
        var claim = new Operation.Recover(OWNER, NewKey.forRotation(Town.keyOf(OWNER), OWNER));

        assertThat(IntStream.range(0, 5_000)
                        .anyMatch(turn -> attempt(turn % 2 == 0 ? HALT : claim).isEmpty()))
                .isTrue();
    }

    @Test
    void aTreasurysOwnKeyNamesNoReader() {
        assertThat(attempt(new Operation.NameReader(8, true))).contains(Verdict.DONE);
        attempt(new Operation.Vote(OWNER, new Motion.Appoint(Board.ofOfficers(trustees(5, 6), 2))));

        assertThat(attempt(new Operation.NameReader(9, true))).contains(Verdict.NO_VOTE);
        assertThat(attempt(new Operation.NameReader(8, false))).contains(Verdict.DONE);
    }

    @Test
    void anOwnerCanStillObjectAfterAStallAsLongAsTheDelay() {
        Town real = Town.real(Version.THIRD);
        Ledger stalled = stalledDuringATheft(real, DELAY.toMillis());

        assertThat(real.attempt(stalled, OWNER, Town.keyOf(OWNER), HALT)).contains(Verdict.DONE);
    }

    @Test
    void aStallPutsADelayOffByItsLengthAndRevivesNone() {
        Town real = Town.real(Version.THIRD);
        Ledger stalled = stalledDuringATheft(real, 3 * DELAY.toMillis());
        long dueMillis = real.nowMillis() + DELAY.toMillis();

        while (real.nowMillis() < dueMillis) {
            assertThat(isStillTheOwners(real, stalled)).isTrue();
            real.pass(Duration.ofMinutes(10).toMillis());
        }
        assertThat(isStillTheOwners(real, stalled)).isFalse();
        real.pass(DELAY.toMillis());
        assertThat(isStillTheOwners(real, stalled)).isFalse();
    }

    @Test
    void inADemoOrUnderVersion2ALeapOfTheClocksEndsADelay() {
        assertThat(List.of(Town.inVersion(Version.THIRD), Town.real(Version.SECOND)))
                .noneMatch(each -> isStillTheOwners(each, stalledDuringATheft(each, DELAY.toMillis())));
    }

    @Test
    void anAccountThatAStallHasChangedIsAtAnotherPosition() {
        Town real = Town.real(Version.THIRD);
        Ledger stalled = stalledDuringATheft(real, DELAY.toMillis());
        long before = stalled.applied().position();

        real.order(stalled);

        assertThat(stalled.applied().position()).isGreaterThan(before);
    }

    @Test
    void thatPositionIsNoRestartForWhoeverReplaysIt() {
        Town real = Town.real(Version.THIRD);
        Ledger stalled = stalledDuringATheft(real, DELAY.toMillis());
        assertThat(real.order(stalled).size()).isOne();
        Ledger follower = real.open();

        for (Block block : stalled.blocks(1, 3, Long.MAX_VALUE)) {
            follower.replay(block);
            follower.certify(block.certified());
        }

        assertThat(follower.applied()).isEqualTo(stalled.applied());
        assertThat(follower.applied().isRestart()).isFalse();
    }

    @Test
    void aStallThatChangesNothingOrEndsWithAnActionTakesNoPosition() {
        Town real = Town.real(Version.THIRD);
        Ledger stalled = stalledDuringATheft(real, DELAY.toMillis());

        assertThat(real.order(real.open()).size()).isZero();
        assertThat(real.order(stalled, real.action(OWNER, HALT)).size()).isOne();
    }

    private static Ledger stalledDuringATheft(Town town, long millis) {
        Ledger ledger = town.open();
        town.perform(
                ledger,
                OWNER,
                new Operation.Vote(OWNER, new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY))));
        town.perform(ledger, OWNER, new Operation.Recover(OWNER, NewKey.forRotation(Town.key("thief"), OWNER)));
        town.pass(millis);
        return ledger;
    }

    /** After an empty block. */
    private static boolean isStillTheOwners(Town town, Ledger ledger) {
        town.order(ledger);
        return ledger.account(OWNER)
                .orElseThrow()
                .accessAt(town.nowMillis())
                .keys()
                .contains(Town.keyOf(OWNER).publicKey());
    }

    @Test
    void underVersion2ARemovalThatKeepsBansNamesNobody() {
        Town old = Town.inVersion(Version.SECOND);

        assertThat(old.perform(old.open(), 1, new Operation.Expel(Town.COMMONS, 3, false, true))
                        .verdict())
                .isEqualTo(Verdict.NO_SUCH_ACCOUNT);
    }

    @Test
    void aRemovalLiftsNoBanThatOvertookIt() {
        long space = town.perform(ledger, 1, new Operation.CreateSpace("Hall", true))
                .created()
                .orElseThrow();
        town.perform(ledger, 2, new Operation.Join(space));
        town.perform(ledger, 1, new Operation.SetRole(space, 2, Role.MODERATOR));
        attempt(new Operation.Join(space));
        Action removal = town.action(1, new Operation.Expel(space, OWNER, false, true));
        town.perform(ledger, 2, new Operation.Expel(space, OWNER, true));
        town.order(ledger, removal);

        assertThat(attempt(new Operation.Join(space))).contains(Verdict.BANNED);
    }

    private Optional<Verdict> attempt(Operation operation) {
        return town.attempt(ledger, OWNER, Town.keyOf(OWNER), operation);
    }
}
