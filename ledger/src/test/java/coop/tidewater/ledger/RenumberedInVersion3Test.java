package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.state.Change;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** {@link RenumberedTest} under the frozen rules, which tell an old action by its expiry. */
class RenumberedInVersion3Test {
    private static final long MINUTE_MILLIS = 60_000;
    private static final long LONGEST_LIFE_MILLIS = 21 * MINUTE_MILLIS;
    private static final int RETIRED_ACCOUNTS = 1_000;

    private final Town town = Town.inVersion(Version.THIRD);

    /** As late as a library makes it. */
    private final long oldExpiryMillis = town.nowMillis() + 20 * MINUTE_MILLIS + 33_000;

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

        assertThat(town.perform(rescued(), 1, new Operation.Transfer(hers, 20)).verdict())
                .isEqualTo(Verdict.ACCOUNT_CLOSED);
    }

    @Test
    void noStewardInvitesAnybodyIntoARetiredNumber() {
        long hers = enrol("dana", town.open());
        var offer = new Operation.OfferAccount(NewKey.forEnrolment(Town.key("ticket")), 600, OptionalLong.of(hers));

        assertThat(town.perform(rescued(), Town.STEWARD, offer).verdict()).isEqualTo(Verdict.ACCOUNT_CLOSED);
    }

    private long hisBalanceAfterLosing(int enrolments) {
        Ledger abandoned = town.open();
        for (int other = 1; other < enrolments; other++) {
            enrol("other " + other, abandoned);
        }
        Action lost = town.action(1, new Operation.Transfer(enrol("dana", abandoned), 20));
        Ledger rescued = rescued();
        long his = enrol("erin", rescued);

        town.order(rescued, lost);

        return rescued.account(his).orElseThrow().balance();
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
}
