package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the package protocol.access says of a trustee's keys. */
class TrusteesKeysTest {
    private static final long WARD = 4;
    private static final Duration DELAY = Duration.ofDays(3);
    private static final SigningKey NEW_PHONE = Town.key("new phone");
    private static final SigningKey STOLEN = Town.key("a guardian's second");
    private static final Motion REMOVAL = new Motion.Revoke(Town.keyOf(5).publicKey());
    private static final Operation RECOVERY = new Operation.Recover(WARD, NewKey.forRotation(NEW_PHONE, WARD));

    private final Town town = new Town().withLongestGap(Duration.ofDays(1));
    private final Ledger ledger = town.open();

    @Test
    void theVoteOfAStolenKeyEndsWhenItsOwnerReplacesThatKey() {
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        var takeover = new Operation.Vote(WARD, new Motion.Appoint(Board.ofOfficers(trustees(6, 8), 2)));
        // A thief votes with officer 5's key, which 5 then replaces.
        perform(5, takeover);
        changeKey(5);
        town.run(ledger, Duration.ofDays(365).toMillis());

        perform(6, takeover);

        assertThat(account().accessAt(town.nowMillis()).board().trustees())
                .as("the officers, after one of them alone has voted")
                .extracting(Board.Trustee::account)
                .containsExactly(5L, 6L, 7L);
    }

    @Test
    void aThiefWithAnOfficersSecondPhoneHasNoVote() {
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        var takeover = new Operation.Vote(WARD, new Motion.Appoint(Board.ofOfficers(trustees(6, 8), 2)));

        assertThat(perform(5, STOLEN, takeover)).contains(Verdict.NO_VOTE);
        perform(6, takeover);
        town.run(ledger, Duration.ofDays(365).toMillis());

        assertThat(account().accessAt(town.nowMillis()).board().trustees()).isEqualTo(trustees(5, 6, 7));
    }

    @Test
    void norByRotatingItOrAddingOthersOrLockingTheAccount() {
        nameAnOfficerWithAStolenKeyAndANewPhone();
        SigningKey next = Town.key("the thief's next");
        SigningKey added = Town.key("the thief's other");
        perform(5, STOLEN, new Operation.RotateKey(NewKey.forRotation(next, 5)));
        perform(5, next, new Operation.AddKey(NewKey.forRotation(added, 5)));
        assertThat(List.of(next, added)).noneMatch(this::hasTheVote);

        perform(6, new Operation.Vote(WARD, Motion.HALT));
        perform(5, next, new Operation.Vote(5, Motion.HALT));

        var removal = new Operation.Vote(WARD, new Motion.Revoke(Town.keyOf(6).publicKey()));
        assertThat(perform(5, next, removal)).contains(Verdict.NO_VOTE);
        assertThat(perform(5, removal)).contains(Verdict.DONE);
    }

    @Test
    void norByMovingToRemoveTheKeyThatHasItIfTheOwnerObjects() {
        nameAnOfficerWithAStolenKeyAndANewPhone();
        perform(5, STOLEN, new Operation.Vote(5, REMOVAL));
        town.run(ledger, DELAY.toMillis() - 10_000);
        assertThat(hasTheVote(STOLEN)).isFalse();

        perform(5, new Operation.Vote(5, Motion.HALT));
        town.run(ledger, DELAY.toMillis());

        assertThat(hasTheVote(STOLEN)).isFalse();
    }

    @Test
    void theVotePassesAfterTheDelayToTheKeyThatMovedTheRemovalThoughAnOlderOneSecondsIt() {
        nameAnOfficerWithAStolenKeyAndANewPhone();
        perform(5, NEW_PHONE, new Operation.Vote(5, REMOVAL));
        perform(5, STOLEN, new Operation.Vote(5, REMOVAL));
        assertThat(hasTheVote(NEW_PHONE)).isFalse();

        town.run(ledger, DELAY.toMillis());

        assertThat(hasTheVote(STOLEN)).isFalse();
        assertThat(hasTheVote(NEW_PHONE)).isTrue();
    }

    @Test
    void aKeyThatTakesOverThatMotionWaitsAWholeDelay() {
        nameAnOfficerWithAStolenKeyAndANewPhone();
        perform(5, NEW_PHONE, new Operation.Vote(5, REMOVAL));
        town.run(ledger, DELAY.toMillis() - 10_000);
        perform(5, STOLEN, new Operation.Vote(5, REMOVAL));
        perform(5, NEW_PHONE, new Operation.Vote(5, REMOVAL));

        town.run(ledger, DELAY.toMillis() - 10_000);

        assertThat(keysOf(5)).startsWith(Town.keyOf(5).publicKey());
    }

    @Test
    void aTrusteeIsNamedOnlyWithTheirFirstKey() {
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        var named =
                List.of(new Board.Trustee(5, STOLEN.publicKey()), trustees(6).getFirst());

        assertThat(perform(WARD, new Operation.Vote(WARD, new Motion.Appoint(Board.ofOfficers(named, 2)))))
                .contains(Verdict.UNFIT_CHANGE);
    }

    private void nameAnOfficerWithAStolenKeyAndANewPhone() {
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        perform(5, new Operation.AddKey(NewKey.forRotation(NEW_PHONE, 5)));
    }

    private boolean hasTheVote(SigningKey key) {
        return perform(5, key, new Operation.Vote(WARD, Motion.WITHDRAW)).equals(Optional.of(Verdict.DONE));
    }

    @Test
    void aGuardiansNewPhoneDoesNotKeepTheOthersFromRevokingASpitefulOne() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        changeKey(5);
        perform(7, new Operation.Vote(WARD, Motion.HALT));
        var removal = new Operation.Vote(WARD, new Motion.Revoke(Town.keyOf(7).publicKey()));
        perform(WARD, removal);
        perform(6, removal);
        perform(5, NEW_PHONE, removal);
        town.run(ledger, Duration.ofDays(365).toMillis());

        assertThat(perform(WARD, new Operation.Transfer(1, 1)))
                .as("the owner's payment")
                .contains(Verdict.DONE);
    }

    @Test
    void aTreasuryOutlivesAnOfficersPhone() {
        perform(5, new Operation.Vote(5, new Motion.Appoint(Board.ofGuardians(trustees(8, 9), 2, DELAY))));
        perform(WARD, new Operation.Vote(WARD, new Motion.Appoint(Board.ofOfficers(trustees(5, 6), 2))));

        // The officer loses the phone, and their guardians give them their account back.
        perform(8, new Operation.Recover(5, NewKey.forRotation(NEW_PHONE, 5)));
        perform(9, new Operation.Recover(5, NewKey.forRotation(NEW_PHONE, 5)));
        town.run(ledger, DELAY.toMillis());
        assertThat(perform(5, NEW_PHONE, new Operation.Transfer(1, 1))).contains(Verdict.DONE);

        // Everybody who has anything to do with the treasury agrees to dissolve its board.
        var dissolve = new Operation.Vote(WARD, new Motion.Appoint(Board.NONE));
        perform(5, NEW_PHONE, dissolve);
        perform(6, dissolve);
        perform(WARD, dissolve);
        town.run(ledger, Duration.ofDays(365).toMillis());

        assertThat(perform(WARD, new Operation.Transfer(1, 1)))
                .as("the treasury's payment")
                .contains(Verdict.DONE);
    }

    @Test
    void aHostileOfficerCannotReviveAStolenKeysVoteByChangingKeysToo() {
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        var takeover = new Operation.Vote(WARD, new Motion.Appoint(Board.ofOfficers(trustees(8, 9), 2)));
        perform(5, takeover);
        changeKey(5);
        SigningKey other = Town.key("the hostile officer's next");
        perform(6, new Operation.RotateKey(NewKey.forRotation(other, 6)));

        assertThat(perform(6, other, takeover)).contains(Verdict.DONE);

        assertThat(account().accessAt(town.nowMillis()).board().trustees()).isEqualTo(trustees(5, 6, 7));
    }

    @Test
    void anOfficerWhoHasChangedKeysStillHasOnlyOneVote() {
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        changeKey(5);
        var dissolve = new Operation.Vote(WARD, new Motion.Appoint(Board.NONE));
        perform(5, NEW_PHONE, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));

        assertThat(perform(5, dissolve)).as("the key that was named").isEmpty();
        assertThat(perform(5, NEW_PHONE, dissolve)).contains(Verdict.DONE);
        assertThat(perform(5, STOLEN, dissolve)).contains(Verdict.NO_VOTE);
        assertThat(account().accessAt(town.nowMillis()).board().areOfficers())
                .as("after one officer's votes")
                .isTrue();
    }

    @Test
    void aGuardianWhoHasReplacedAStolenKeyStopsWhatItVotedFor() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        var theft = new Operation.Recover(WARD, NewKey.forRotation(Town.key("the thief's"), WARD));
        perform(5, theft);
        perform(6, theft);
        changeKey(5);

        assertThat(perform(5, NEW_PHONE, new Operation.Vote(WARD, Motion.WITHDRAW)))
                .contains(Verdict.DONE);

        town.run(ledger, 2 * DELAY.toMillis());
        assertThat(account().accessAt(town.nowMillis()).keys())
                .containsExactly(Town.keyOf(WARD).publicKey());
    }

    @Test
    void evenWithoutWithdrawing() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        var theft = new Operation.Recover(WARD, NewKey.forRotation(Town.key("the thief's"), WARD));
        perform(5, theft);
        perform(6, theft);

        changeKey(5);

        town.run(ledger, 2 * DELAY.toMillis());
        assertThat(account().accessAt(town.nowMillis()).keys())
                .containsExactly(Town.keyOf(WARD).publicKey());
    }

    /** The key leaves by the clock, and later than the theft would take effect. */
    @Test
    void orWhoseOwnRecoveryHasOnlyBegun() {
        perform(5, new Operation.Vote(5, new Motion.Appoint(Board.ofGuardians(trustees(8, 9), 2, DELAY))));
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        var theft = new Operation.Recover(WARD, NewKey.forRotation(Town.key("the thief's"), WARD));
        perform(5, theft);
        perform(6, theft);
        town.run(ledger, DELAY.toMillis() / 2);

        perform(8, new Operation.Recover(5, NewKey.forRotation(NEW_PHONE, 5)));
        perform(9, new Operation.Recover(5, NewKey.forRotation(NEW_PHONE, 5)));
        assertThat(perform(6, theft)).contains(Verdict.DONE);

        town.run(ledger, 2 * DELAY.toMillis());
        Access access = account().accessAt(town.nowMillis());
        assertThat(access.keys()).containsExactly(Town.keyOf(WARD).publicKey());
        assertThat(access.isLocked()).isTrue();
    }

    @Test
    void aRecoveryThatHasVotesToSpareKeepsItsTime() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        SigningKey found = Town.key("the owner's next");
        LongStream.of(5, 6, 7)
                .forEach(each -> perform(each, new Operation.Recover(WARD, NewKey.forRotation(found, WARD))));
        town.run(ledger, DELAY.toMillis() / 2);

        changeKey(5);

        town.run(ledger, DELAY.toMillis() / 2);
        assertThat(account().accessAt(town.nowMillis()).keys()).containsExactly(found.publicKey());
    }

    @Test
    void anOfficersKeyThatIsAboutToBeRemovedCarriesNothing() {
        appoint(Board.ofOfficers(trustees(5, 6, 7), 2));
        var takeover = new Operation.Vote(WARD, new Motion.Appoint(Board.ofOfficers(trustees(6, 8), 2)));
        perform(5, new Operation.AddKey(NewKey.forRotation(NEW_PHONE, 5)));
        perform(5, takeover);
        perform(5, NEW_PHONE, new Operation.Recover(5, NewKey.forRotation(NEW_PHONE, 5)));

        assertThat(perform(6, takeover)).contains(Verdict.DONE);

        assertThat(account().accessAt(town.nowMillis()).board().trustees()).isEqualTo(trustees(5, 6, 7));
    }

    @Test
    void aGuardianBacksMotionsOnOnlySoManyAccountsButCanAlwaysHalt() {
        var board = new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        var dismissal = new Motion.Appoint(Board.NONE);
        long ward = 0;
        for (int count = 0; count <= Account.MAX_WARDS_OF_KEY; count++) {
            SigningKey key = Town.key("ward " + count);
            ward = town.perform(ledger, Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(key)))
                    .created()
                    .orElseThrow();
            perform(ward, key, new Operation.Vote(ward, board));
            assertThat(perform(5, new Operation.Vote(ward, dismissal)))
                    .contains(count < Account.MAX_WARDS_OF_KEY ? Verdict.DONE : Verdict.UNFIT_CHANGE);
        }
        assertThat(perform(5, new Operation.Vote(ward, Motion.HALT))).contains(Verdict.DONE);

        perform(6, new Operation.Vote(ward - 1, dismissal));
        town.run(ledger, DELAY.toMillis());
        assertThat(perform(5, new Operation.Vote(ward, dismissal))).contains(Verdict.DONE);
    }

    @Test
    void aGuardianWithANewPhoneSecondsTheOwnerAgainstTheOnlyOtherOne() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        changeKey(5);
        perform(6, new Operation.Vote(WARD, Motion.HALT));
        var others = new Operation.Vote(WARD, new Motion.Appoint(Board.ofGuardians(trustees(7, 8), 2, DELAY)));

        perform(WARD, others);
        perform(5, NEW_PHONE, others);
        town.run(ledger, DELAY.toMillis());

        assertThat(perform(WARD, new Operation.Transfer(1, 1))).contains(Verdict.DONE);
    }

    @Test
    void aDelayStartsAgainWhenItsKeyIsKeptAfterAll() {
        beginARecoveryThatAThiefCanInterrupt();

        interrupt();

        town.run(ledger, DELAY.toMillis() - 1_000);
        assertThat(keysOf(WARD)).containsExactly(Town.keyOf(WARD).publicKey());
        town.run(ledger, 1_000);
        assertThat(keysOf(WARD)).containsExactly(NEW_PHONE.publicKey());
    }

    @Test
    void aGuardiansOtherKeyCannotPutARecoveryOffForEver() {
        beginARecoveryThatAThiefCanInterrupt();

        for (int round = 0; round < 10; round++) {
            interrupt();
            town.run(ledger, DELAY.toMillis() / 2);
        }

        assertThat(keysOf(WARD)).containsExactly(NEW_PHONE.publicKey());
    }

    @Test
    void itIsPutOffByJustTheTimeForWhichTheNamedKeyCouldNotSpend() {
        beginARecoveryThatAThiefCanInterrupt();
        town.run(ledger, DELAY.toMillis() / 2);

        // By way of a halt, which starts a whole delay. And the thief has the lost phone too.
        perform(5, STOLEN, new Operation.Vote(5, REMOVAL));
        assertThat(perform(WARD, new Operation.Vote(WARD, Motion.HALT))).contains(Verdict.DONE);
        town.run(ledger, DELAY.toMillis() / 2);
        perform(5, STOLEN, new Operation.Vote(5, Motion.HALT));
        town.run(ledger, DELAY.toMillis() / 4);
        interrupt();

        takesEffectIn(DELAY.dividedBy(2));
    }

    /** Here the named key is the stolen one. */
    @Test
    void aKeyThatObjectsToItsRemovalGetsAWholeDelayWhateverElseItsFriendsDo() {
        beginARecoveryThatAThiefCanInterrupt();
        SigningKey third = Town.key("a guardian's third");
        perform(5, new Operation.AddKey(NewKey.forRotation(third, 5)));
        town.run(ledger, DELAY.toMillis() - 60_000);
        perform(5, third, new Operation.Vote(5, REMOVAL));

        perform(5, STOLEN, new Operation.Vote(5, Motion.HALT));
        perform(5, third, new Operation.Vote(5, Motion.HALT));
        perform(5, STOLEN, new Operation.Vote(5, Motion.WITHDRAW));
        perform(6, new Operation.Vote(6, Motion.HALT));
        perform(6, new Operation.Vote(6, Motion.WITHDRAW));
        perform(6, RECOVERY);

        takesEffectIn(DELAY);
    }

    @Test
    void aDelayThatWouldHaveEndedDuringItsPauseStartsAnew() {
        beginARecoveryThatAThiefCanInterrupt();
        town.run(ledger, DELAY.toMillis() / 2);
        perform(5, STOLEN, new Operation.Vote(5, REMOVAL));
        perform(6, new Operation.Vote(WARD, Motion.WITHDRAW));
        perform(6, RECOVERY);

        perform(5, STOLEN, new Operation.Vote(5, Motion.WITHDRAW));

        takesEffectIn(DELAY);
    }

    @Test
    void andSoDoesOneThatRestedOnAKeyWhichHasLeft() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        perform(5, RECOVERY);
        perform(6, RECOVERY);
        town.run(ledger, DELAY.toMillis() / 2);
        changeKey(5);

        perform(7, RECOVERY);

        takesEffectIn(DELAY);
    }

    @Test
    void oneMotionsPauseDoesNotShortenAnothersDelay() {
        appoint(Board.ofGuardians(trustees(5, 6, 7, 8, 9), 2, DELAY));
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        var other = new Operation.Recover(WARD, NewKey.forRotation(Town.key("the owner's next"), WARD));
        LongStream.of(7, 8, 9).forEach(each -> perform(each, other));
        town.run(ledger, DELAY.toMillis() - 60_000);
        LongStream.of(5, 6).forEach(each -> perform(each, RECOVERY));
        LongStream.of(7, 8, 9).forEach(this::changeKey);

        interrupt();

        takesEffectIn(DELAY);
    }

    @Test
    void norDoesTimeThatRestedOnAKeyWhichLeavesDuringThePause() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        perform(5, new Operation.Vote(5, new Motion.Appoint(Board.ofGuardians(trustees(8, 9), 2, DELAY.dividedBy(2)))));
        perform(5, RECOVERY);
        perform(6, RECOVERY);
        town.run(ledger, DELAY.toMillis() - 60_000);
        LongStream.of(8, 9).forEach(each -> perform(each, new Operation.Recover(5, NewKey.forRotation(STOLEN, 5))));
        perform(7, RECOVERY);
        town.run(ledger, DELAY.toMillis() / 2);

        perform(6, new Operation.Vote(6, Motion.HALT));
        perform(6, new Operation.Vote(6, Motion.WITHDRAW));

        takesEffectIn(DELAY.dividedBy(2));
    }

    @Test
    void aRecoveryIsNotPutOffForEverThoughASpareBackerHasChangedKeys() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        LongStream.of(5, 6, 7).forEach(each -> perform(each, RECOVERY));
        changeKey(7);

        for (int round = 0; round < 10; round++) {
            interrupt();
            town.run(ledger, DELAY.toMillis() / 2);
        }

        assertThat(keysOf(WARD)).containsExactly(NEW_PHONE.publicKey());
    }

    @Test
    void itGainsNoTimeByThatAndTheDroppedVoteFreesItsMemory() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        var board = Board.ofGuardians(trustees(8, 9), 2, DELAY);
        LongStream.of(7, 5, 6).forEach(each -> perform(each, new Operation.Vote(WARD, new Motion.Appoint(board))));
        changeKey(7);
        town.run(ledger, DELAY.toMillis() / 2);

        perform(5, STOLEN, new Operation.Vote(5, REMOVAL));
        Access stopped = account().accessAt(town.nowMillis());
        assertThat(stopped.isLocked()).isTrue();
        assertThat(stopped.votes()).hasSize(2);
        assertThat(account().usage().of(Quota.MEMORY)).isEqualTo(Prices.of(stopped));
        town.run(ledger, DELAY.toMillis() / 4);
        perform(5, STOLEN, new Operation.Vote(5, Motion.WITHDRAW));

        town.run(ledger, DELAY.toMillis() / 2 - 10_000);
        assertThat(account().accessAt(town.nowMillis()).board()).isNotEqualTo(board);
        town.run(ledger, 10_000);
        assertThat(account().accessAt(town.nowMillis()).board()).isEqualTo(board);
    }

    /** Here 7's key is a thief's, and 6 backs the motion only once it has stopped. */
    @Test
    void aVoteThatWasNotSpareStillVoidsThePause() {
        appoint(Board.ofGuardians(trustees(5, 6, 7), 2, DELAY));
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        LongStream.of(5, 7).forEach(each -> perform(each, RECOVERY));
        town.run(ledger, DELAY.toMillis() - 60_000);
        changeKey(7);
        perform(6, RECOVERY);

        interrupt();

        takesEffectIn(DELAY);
    }

    private void takesEffectIn(Duration time) {
        town.run(ledger, time.toMillis() - 10_000);
        assertThat(keysOf(WARD)).containsExactly(Town.keyOf(WARD).publicKey());
        town.run(ledger, 10_000);
        assertThat(keysOf(WARD)).containsExactly(NEW_PHONE.publicKey());
    }

    @Test
    void aGuardianWhoHaltsTheirOwnAccountEndsTheInterruptions() {
        beginARecoveryThatAThiefCanInterrupt();
        perform(5, new Operation.Vote(5, Motion.HALT));

        town.run(ledger, DELAY.toMillis() / 2);
        interrupt();
        town.run(ledger, DELAY.toMillis() / 2);

        assertThat(keysOf(WARD)).containsExactly(NEW_PHONE.publicKey());
    }

    @Test
    void aRecoveryThatStartsAgainStopsWhatTheLostKeyHasVotedForMeanwhile() {
        perform(9, new Operation.Vote(9, new Motion.Appoint(Board.ofGuardians(trustees(WARD, 8), 2, DELAY))));
        beginARecoveryThatAThiefCanInterrupt();
        perform(5, STOLEN, new Operation.Vote(5, new Motion.Revoke(Town.keyOf(5).publicKey())));
        var theft = new Operation.Recover(9, NewKey.forRotation(STOLEN, 9));
        assertThat(perform(WARD, theft)).contains(Verdict.DONE);
        assertThat(perform(8, theft)).contains(Verdict.DONE);

        perform(5, new Operation.Vote(5, Motion.HALT));

        town.run(ledger, DELAY.toMillis());
        assertThat(keysOf(WARD)).containsExactly(NEW_PHONE.publicKey());
        assertThat(keysOf(9)).containsExactly(Town.keyOf(9).publicKey());
    }

    @Test
    void aGuardiansOtherKeyCannotTakeTheirPlaces() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        fillThePlacesOf(STOLEN);

        assertThat(perform(5, RECOVERY)).contains(Verdict.DONE);
    }

    @Test
    void andWhatKeysThatHaveLeftHaveTakenCanBeWithdrawn() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        long ward = 0;
        for (int count = 0; count < Account.MAX_WARDS / Account.MAX_WARDS_OF_KEY; count++) {
            SigningKey key = Town.key("stolen " + count);
            ward = fillThePlacesOf(key);
            perform(5, key, new Operation.Vote(5, new Motion.Revoke(key.publicKey())));
        }
        assertThat(perform(5, RECOVERY)).contains(Verdict.UNFIT_CHANGE);

        assertThat(perform(5, new Operation.Vote(ward, Motion.WITHDRAW))).contains(Verdict.DONE);

        assertThat(perform(5, RECOVERY)).contains(Verdict.DONE);
    }

    @Test
    void aVoteThatGoesThroughManyWardsPaysForThemAndABlockHoldsOnlySoMany() {
        assertThat(perform(6, new Operation.Vote(fillThePlacesOf(STOLEN), new Motion.Appoint(Board.NONE))))
                .contains(Verdict.DONE);
        perform(6, new Operation.AddKey(NewKey.forRotation(NEW_PHONE, 6)));
        perform(5, new Operation.Vote(5, Motion.HALT));
        long paidBefore = personalBytesOf(5);
        List<Motion> turns = List.of(new Motion.Revoke(STOLEN.publicKey()), Motion.WITHDRAW);
        var flood = new ArrayList<Action>();
        for (int count = 0; count < 1_000; count++) {
            flood.add(town.action(5, new Operation.Vote(5, turns.get(count % 2))));
        }
        Action firstHalt = town.action(6, new Operation.Vote(6, Motion.HALT));
        flood.add(firstHalt);
        flood.add(town.action(8, new Operation.Vote(8, Motion.HALT)));

        Receipts block = ledger.certify(Town.certified(town.applyUnchecked(ledger, flood)));

        assertThat(block.size()).isBetween(2, 1024 / Account.MAX_WARDS_OF_KEY + 1);
        assertThat(block.find(flood.getLast().id())).as("a vote without wards").isPresent();
        assertThat(block.find(firstHalt.id())).as("a guardian's first halt").isPresent();
        assertThat(personalBytesOf(5) - paidBefore).isGreaterThan(100 * 1024);
        assertThat(perform(5, new Operation.Vote(5, Motion.HALT)))
                .as("in the next block")
                .contains(Verdict.DONE);
    }

    @Test
    void aFrozenGuardianWithAllTheirPlacesInUseKeepsTheirVotes() {
        long ward = fillThePlacesOf(STOLEN);
        assertThat(town.vote(ledger, new Change.SetFrozen(5, true))).isEqualTo(Verdict.DONE);

        for (int count = 0; count < 20; count++) {
            assertThat(perform(5, STOLEN, new Operation.Vote(ward - count, Motion.HALT)))
                    .contains(Verdict.DONE);
        }
    }

    private long personalBytesOf(long account) {
        return Town.read(ledger, new Query.OfAccount(account))
                .orElseThrow()
                .usage()
                .of(Quota.PERSONAL);
    }

    /** Puts the key before guardian 5's own, and gives the last of the accounts on which it then votes. */
    private long fillThePlacesOf(SigningKey added) {
        perform(5, new Operation.RotateKey(NewKey.forRotation(added, 5)));
        perform(5, added, new Operation.AddKey(NewKey.forRotation(Town.keyOf(5), 5)));
        var named = List.of(new Board.Trustee(5, added.publicKey()), trustees(6).getFirst());
        long ward = 0;
        for (int count = 0; count < Account.MAX_WARDS_OF_KEY; count++) {
            SigningKey key = Town.key("ward " + count + " of " + added.publicKey());
            ward = town.perform(ledger, Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(key)))
                    .created()
                    .orElseThrow();
            perform(ward, key, new Operation.Vote(ward, new Motion.Appoint(Board.ofGuardians(named, 2, DELAY))));
            assertThat(perform(5, added, new Operation.Vote(ward, new Motion.Appoint(Board.NONE))))
                    .contains(Verdict.DONE);
        }
        return ward;
    }

    private void beginARecoveryThatAThiefCanInterrupt() {
        appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY));
        perform(5, new Operation.AddKey(NewKey.forRotation(STOLEN, 5)));
        perform(5, RECOVERY);
        perform(6, RECOVERY);
    }

    private void interrupt() {
        for (Motion motion : List.of(REMOVAL, Motion.WITHDRAW)) {
            assertThat(perform(5, STOLEN, new Operation.Vote(5, motion))).contains(Verdict.DONE);
        }
    }

    private List<PublicKey> keysOf(long account) {
        return Town.read(ledger, new Query.OfAccount(account))
                .orElseThrow()
                .accessAt(town.nowMillis())
                .keys();
    }

    private void appoint(Board board) {
        assertThat(perform(WARD, new Operation.Vote(WARD, new Motion.Appoint(board))))
                .contains(Verdict.DONE);
    }

    private void changeKey(long account) {
        assertThat(perform(account, new Operation.RotateKey(NewKey.forRotation(NEW_PHONE, account))))
                .contains(Verdict.DONE);
    }

    private Account account() {
        return Town.read(ledger, new Query.OfAccount(WARD)).orElseThrow();
    }

    private Optional<Verdict> perform(long signer, SigningKey key, Operation operation) {
        return town.attempt(ledger, signer, key, operation);
    }

    private Optional<Verdict> perform(long signer, Operation operation) {
        return perform(signer, Town.keyOf(signer), operation);
    }
}
