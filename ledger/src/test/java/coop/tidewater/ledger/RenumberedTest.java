package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.state.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** A rescue gives up a newcomer's enrolment and a payment to her, and another newcomer is enrolled. */
class RenumberedTest {
    private static final long MINUTE_MILLIS = 60_000;

    private Town town = new Town();

    @Test
    void theLostPaymentDoesNotPayHim() {
        assertThat(hisBalanceAfterLosing(1)).isZero();
    }

    @Test
    void norIfThousandsWereLost() {
        assertThat(hisBalanceAfterLosing(2_500)).isZero();
    }

    @Test
    void noneOfThousandsOfLostNumbersIsGivenOutAgain() {
        List<Long> lost = enrolMany(2_500, town.open());

        assertThat(enrolMany(2_500, rescued())).doesNotContainAnyElementsOf(lost);
    }

    @Test
    void norAfterARescueFromBeforeSeveralThatFollowedOneAnother() {
        var given = new ArrayList<Long>();
        for (int branch = 0; branch < 5; branch++) {
            Ledger ledger = town.open();
            for (int rescue = 0; rescue < 4; rescue++) {
                ledger.certify(Town.certified(ledger.restart(Hash.of(new byte[branch]))));
                given.add(enrol("newcomer " + rescue, ledger));
            }
            assertThat(given.subList(4 * branch, given.size()))
                    .isSorted()
                    .allMatch(each -> ledger.account(each).isPresent());
        }

        assertThat(given).doesNotHaveDuplicates();
    }

    @Test
    void aRescueAddsNoRecord() {
        assertThat(rescued().books().state().certifiedSummary().accounts())
                .isEqualTo(town.open().books().state().certifiedSummary().accounts());
    }

    @Test
    void anActionThatWasSignedBeforeTheRescueNamesNothingThatWasMadeAfterIt() {
        Ledger ledger = rescued();
        town.pass(MINUTE_MILLIS);

        assertOnlyNewActionsCanDo(onNewThings("erin", ledger), HistoryId.FIRST, 10 * MINUTE_MILLIS, ledger);
    }

    @Test
    void norIfItsSignersClockWasFast() {
        Ledger ledger = rescued();

        assertOnlyNewActionsCanDo(onNewThings("erin", ledger), HistoryId.FIRST, 1_000 * MINUTE_MILLIS, ledger);
    }

    @Test
    void norIfASecondRescueIsOverWithinSeconds() {
        Ledger ledger = rescued();
        town.pass(MINUTE_MILLIS);
        enrol("erin", ledger);
        HistoryId between = historyOf(ledger);
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));

        assertOnlyNewActionsCanDo(onNewThings("fred", ledger), between, 22 * MINUTE_MILLIS, ledger);
    }

    @Test
    void norIfASecondRescueFromTheSameBackupHasGivenUpTheFirst() {
        Ledger abandoned = rescued();
        var payment = new Operation.Transfer(enrol("erin", abandoned), 20);
        Action lost = sign(historyOf(abandoned), 1, Action.NO_EXPIRY, payment);
        Ledger ledger = town.open();
        ledger.certify(Town.certified(ledger.restart(Hash.of(new byte[1]))));

        enrol("fred", ledger);
        assertThat(town.order(ledger, lost).size()).isZero();
        assertThat(ledger.standing(lost))
                .as("this history cannot know that it is over")
                .isEqualTo(Standing.OTHER_HISTORY);
    }

    @Test
    void norDoesAnOldSheetPayAStrangerThen() {
        long inTheSheet = enrol("erin", rescued());
        Ledger ledger = town.open();
        ledger.certify(Town.certified(ledger.restart(Hash.of(new byte[1]))));
        long stranger = enrol("fred", ledger);

        town.order(ledger, sign(historyOf(ledger), 1, Action.NO_EXPIRY, new Operation.Transfer(inTheSheet, 20)));

        assertThat(ledger.account(stranger).orElseThrow().balance()).isZero();
    }

    @Test
    void norWithdrawsAnApprovalOfANewProposal() {
        Ledger ledger = rescued();
        long operator = Town.operator(0);
        long proposal = town.perform(ledger, operator, new Operation.Propose(new Change.Issue(1, 20)))
                .created()
                .orElseThrow();

        Action lost = sign(HistoryId.FIRST, operator, Action.NO_EXPIRY, new Operation.WithdrawApproval(proposal));

        assertThat(town.order(ledger, lost).size()).isZero();
    }

    @Test
    void anActionThatTheRescueHasKeptIsNotCalledExpired() {
        Ledger ledger = town.open();
        Action kept = town.action(1, new Operation.Transfer(2, 20));
        town.order(ledger, kept);
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));

        assertThat(ledger.standing(kept)).isEqualTo(Standing.NUMBER_USED);
    }

    @Test
    void aBlockFromBeforeTheRescueProvesNoActionExpired() {
        Ledger ledger = town.open();
        town.order(ledger);
        var old = new Response.Closed(ledger.read(new Query.OfNumber(1, 0)));
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
        var restart = new Response.Closed(ledger.read(new Query.OfNumber(1, 0)));
        town.order(ledger);
        var present = new Response.Closed(ledger.read(new Query.OfNumber(1, 0)));
        var payment = new Operation.Transfer(2, 20);
        Action before = Action.sign(town.genesis.hash(), 1, Town.keyOf(1), 0, payment);
        Action after =
                Action.sign(town.genesis.hash(), historyOf(ledger), 1, Town.keyOf(1), 0, Action.NO_EXPIRY, payment);

        assertThat(old.standingOf(before, ledger.lineage()))
                .as("a later block may have applied it")
                .isEqualTo(Standing.OPEN);
        assertThat(old.standingOf(after, ledger.lineage())).isEqualTo(Standing.OTHER_HISTORY);
        assertThat(restart.standingOf(before, ledger.lineage())).isEqualTo(Standing.EXPIRED);
        assertThat(present.standingOf(before, ledger.lineage())).isEqualTo(Standing.EXPIRED);
        assertThat(present.standingOf(after, ledger.lineage())).isEqualTo(Standing.OPEN);
    }

    @Test
    void aRescueUnderVersion3StopsNoProgramAfterTheUpgrade() {
        Town old = Town.inVersion(Version.THIRD);
        Ledger ledger = old.open();
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
        old.upgrade(ledger);

        assertThat(old.order(ledger, old.action(1, new Operation.Transfer(2, 20)))
                        .outcome(0)
                        .succeeded())
                .isTrue();
    }

    @Test
    void toTheNodesOfVersion3AnActionThatNamesAHistoryIsAForgery() {
        Town old = Town.inVersion(Version.THIRD);
        Ledger ledger = old.open();
        Action early = Action.sign(
                old.genesis.hash(),
                new HistoryId(7),
                1,
                Town.keyOf(1),
                0,
                Action.NO_EXPIRY,
                new Operation.Transfer(2, 20));

        var checked = CheckedEvent.of(old.event(ledger.committee(), 0, 0, early.toItem()), ledger.committee());

        assertThat(ledger.reads(early)).isFalse();
        assertThat(checked.actions()).isEmpty();
        assertThat(checked.evidence()).hasSize(1);
    }

    private void assertOnlyNewActionsCanDo(
            List<Operation> operations, HistoryId ended, long lifeMillis, Ledger ledger) {
        for (Operation operation : operations) {
            Action lost = sign(ended, 1, town.nowMillis() + lifeMillis, operation);

            assertThat(town.order(ledger, lost).size()).isZero();
            assertThat(ledger.standing(lost)).isEqualTo(Standing.EXPIRED);
            assertThat(town.perform(ledger, 1, operation).verdict()).isEqualTo(Verdict.DONE);
        }
    }

    private Action sign(HistoryId history, long signer, long expiryMillis, Operation operation) {
        return Action.sign(
                town.genesis.hash(),
                history,
                signer,
                Town.keyOf(signer),
                town.nextNumber(signer),
                expiryMillis,
                operation);
    }

    private static HistoryId historyOf(Ledger ledger) {
        return ledger.committee().histories().current();
    }

    /** Makes one of each thing that has a number, and gives what member 1 could do to them. */
    private List<Operation> onNewThings(String name, Ledger ledger) {
        ToLongFunction<Operation> make =
                operation -> town.perform(ledger, 1, operation).created().orElseThrow();
        long account = enrol(name, ledger);
        long space = make.applyAsLong(new Operation.CreateSpace(name, true));
        long post = make.applyAsLong(Operation.Publish.of(Town.COMMONS, new byte[1]));
        long roll = make.applyAsLong(rollOf(1));
        long poll = make.applyAsLong(new Operation.OpenPoll(
                Town.COMMONS, roll, Question.OF_ELECTION, 1, town.nowMillis() + 60 * MINUTE_MILLIS));
        long version = make.applyAsLong(
                writing(new RecordWrite.Put(name, SpaceRecord.ABSENT, new SpaceRecord.Content(new byte[1], 0, false))));
        return List.of(
                new Operation.Transfer(account, 20),
                rollOf(account),
                Operation.Publish.of(space, new byte[1]),
                new Operation.Erase(post, Optional.empty()),
                new Operation.CastBallot(Town.COMMONS, poll, roll, List.of(0)),
                writing(new RecordWrite.Delete(name, version)));
    }

    private static Operation rollOf(long account) {
        return new Operation.DrawRoll(Town.COMMONS, OptionalLong.empty(), List.of(account), true);
    }

    private static Operation writing(RecordWrite write) {
        return new WriteRecords(Town.COMMONS, List.of(write), Optional.empty(), OptionalLong.empty());
    }

    @Test
    void itsPayerKeepsTheMoney() {
        long hers = enrol("dana", town.open());

        assertThat(town.perform(rescued(), 1, new Operation.Transfer(hers, 20)).verdict())
                .isEqualTo(Verdict.NO_SUCH_ACCOUNT);
    }

    @Test
    void noStewardInvitesAnybodyIntoARetiredNumber() {
        long hers = enrol("dana", town.open());
        var offer = new Operation.OfferAccount(NewKey.forEnrolment(Town.key("ticket")), 600, OptionalLong.of(hers));

        assertThat(town.perform(rescued(), Town.STEWARD, offer).verdict()).isEqualTo(Verdict.NO_SUCH_ACCOUNT);
    }

    private long hisBalanceAfterLosing(int enrolments) {
        Ledger abandoned = town.open();
        enrolMany(enrolments - 1, abandoned);
        Action lost = town.action(1, new Operation.Transfer(enrol("dana", abandoned), 20));
        Ledger rescued = rescued();
        long his = enrol("erin", rescued);

        town.order(rescued, lost);

        return rescued.account(his).orElseThrow().balance();
    }

    private List<Long> enrolMany(int count, Ledger ledger) {
        return IntStream.range(0, count)
                .mapToObj(each -> enrol("other " + each, ledger))
                .toList();
    }

    private Ledger rescued() {
        Ledger ledger = town.open();
        ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
        return ledger;
    }

    private long enrol(String name, Ledger ledger) {
        return town.perform(ledger, Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(Town.key(name))))
                .created()
                .orElseThrow();
    }

    /** The frozen rules tell an old action by its expiry, and retire a thousand numbers. */
    @Nested
    class InVersion3 {
        private static final long LONGEST_LIFE_MILLIS = 21 * MINUTE_MILLIS;
        private static final int RETIRED_ACCOUNTS = 1_000;

        /** As late as a library makes it. */
        private final long oldExpiryMillis = town.nowMillis() + 20 * MINUTE_MILLIS + 33_000;

        InVersion3() {
            town = Town.inVersion(Version.THIRD);
        }

        @Test
        void theLostPaymentDoesNotPayHim() {
            assertThat(hisBalanceAfterLosing(1)).isZero();
        }

        @Test
        void norIfHundredsWereLost() {
            assertThat(hisBalanceAfterLosing(RETIRED_ACCOUNTS)).isZero();
        }

        @Test
        void anActionThatWasSignedBeforeTheRescueNamesNothingThatWasMadeAfterIt() {
            Ledger ledger = rescued();
            town.pass(MINUTE_MILLIS);

            assertOnlyNewActionsCanDo(onNewThings("erin", ledger), ledger);
        }

        @Test
        void norAfterASecondRescue() {
            Ledger ledger = rescued();
            town.pass(MINUTE_MILLIS);
            List<Operation> between = onNewThings("erin", ledger);
            ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
            town.pass(MINUTE_MILLIS);
            List<Operation> after = onNewThings("fred", ledger);

            assertOnlyNewActionsCanDo(between, ledger);
            assertOnlyNewActionsCanDo(after, ledger);
        }

        @Test
        void norWithdrawsAnApprovalOfANewProposal() {
            Ledger ledger = rescued();
            town.pass(MINUTE_MILLIS);
            long operator = Town.operator(0);
            long proposal = town.perform(ledger, operator, new Operation.Propose(new Change.Issue(1, 20)))
                    .created()
                    .orElseThrow();
            Action lost = Action.sign(
                    ledger.lineage().genesis().hash(),
                    operator,
                    Town.keyOf(operator),
                    town.nextNumber(operator),
                    oldExpiryMillis,
                    new Operation.WithdrawApproval(proposal));

            assertThat(town.order(ledger, lost).outcome(0).verdict()).isEqualTo(Verdict.NO_SUCH_PROPOSAL);
        }

        @Test
        void itStillNamesWhatIsOlder() {
            Ledger ledger = town.open();
            List<Operation> before = onNewThings("dana", ledger);
            ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));
            town.pass(MINUTE_MILLIS);
            onNewThings("erin", ledger);

            assertThat(verdictsOn(before, oldExpiryMillis, ledger)).containsOnly(Verdict.DONE);
        }

        @Test
        void aProgramThatKnowsOfNoRescueNamesNewThingsOnceTheOldActionsHaveExpired() {
            Ledger ledger = rescued();
            town.pass(MINUTE_MILLIS);
            List<Operation> operations = onNewThings("erin", ledger);
            town.pass(17 * MINUTE_MILLIS);

            assertThat(verdictsOn(operations, town.nowMillis() + 5 * MINUTE_MILLIS, ledger))
                    .containsOnly(Verdict.DONE);
        }

        @Test
        void whileBlockTimeStandsStillANewActionStillNamesWhatIsNew() {
            Ledger ledger = rescued();

            assertOnlyNewActionsCanDo(onNewThings("erin", ledger), ledger);
        }

        @Test
        void butOneFromBetweenTwoSuchRescuesDoesNot() {
            Ledger ledger = rescued();
            long expiryMillis = town.nowMillis() + LONGEST_LIFE_MILLIS + MINUTE_MILLIS;
            ledger.certify(Town.certified(ledger.restart(Hash.ZERO)));

            assertThat(verdictsOn(onNewThings("erin", ledger), expiryMillis, ledger))
                    .doesNotContain(Verdict.DONE);
        }

        private void assertOnlyNewActionsCanDo(List<Operation> operations, Ledger ledger) {
            assertThat(verdictsOn(operations, oldExpiryMillis, ledger))
                    .containsExactly(
                            Verdict.NO_SUCH_ACCOUNT,
                            Verdict.NO_SUCH_ACCOUNT,
                            Verdict.NO_SUCH_SPACE,
                            Verdict.NO_SUCH_POST,
                            Verdict.NO_SUCH_POLL,
                            Verdict.VERSION_DIFFERS);
            assertThat(verdictsOn(operations, town.nowMillis() + LONGEST_LIFE_MILLIS + 1, ledger))
                    .containsOnly(Verdict.DONE);
        }

        private List<Verdict> verdictsOn(List<Operation> operations, long expiryMillis, Ledger ledger) {
            return operations.stream()
                    .map(operation -> Action.sign(
                            ledger.lineage().genesis().hash(),
                            1,
                            Town.keyOf(1),
                            town.nextNumber(1),
                            expiryMillis,
                            operation))
                    .map(action -> town.order(ledger, action).outcome(0).verdict())
                    .toList();
        }

        @Test
        void itsPayerKeepsTheMoney() {
            long hers = enrol("dana", town.open());

            assertThat(town.perform(rescued(), 1, new Operation.Transfer(hers, 20))
                            .verdict())
                    .isEqualTo(Verdict.ACCOUNT_CLOSED);
        }

        @Test
        void noStewardInvitesAnybodyIntoARetiredNumber() {
            long hers = enrol("dana", town.open());
            var offer = new Operation.OfferAccount(NewKey.forEnrolment(Town.key("ticket")), 600, OptionalLong.of(hers));

            assertThat(town.perform(rescued(), Town.STEWARD, offer).verdict()).isEqualTo(Verdict.ACCOUNT_CLOSED);
        }
    }
}
