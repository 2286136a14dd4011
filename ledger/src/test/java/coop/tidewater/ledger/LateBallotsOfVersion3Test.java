package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.poll.Question;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The frozen rules make blocks until a network has voted for version 4, and must then hold back the ballots that its other nodes do. */
class LateBallotsOfVersion3Test {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Town town = Town.real(Version.THIRD);
    private final Ledger ledger = town.open();

    @Test
    void aBallotThatWasCarriedAfterTheCloseIsNotCountedByABlockThatLags() {
        assertThat(verdictOnABallotAfterTheClose()).isEqualTo(Verdict.POLL_CLOSED);
    }

    @Test
    void norIfItsCarriersClockStoodStill() {
        Action ballot = ballotInANewPoll();
        town.pass(HOUR_MILLIS - 20_000);

        orderJudgedLater(ballot, 20_000);
        town.pass(20_000);
        town.order(ledger, ballot);

        assertThat(ledger.receipt(ballot.id()).orElseThrow().outcome().verdict())
                .isEqualTo(Verdict.POLL_CLOSED);
    }

    @Test
    void aFastClockHoldsBackOnlyItsOwnCopyOfABallot() {
        Action ballot = ballotInANewPoll();

        orderCarriedLater(ballot, HOUR_MILLIS);
        assertThat(ledger.receipt(ballot.id())).isEmpty();
        orderCarriedLater(ballot, HOUR_MILLIS - 1);

        assertThat(ledger.receipt(ballot.id()).orElseThrow().outcome().verdict())
                .isEqualTo(DONE);
    }

    @Test
    void lyingJudgesCanDelayABallotButNotMakeItLate() {
        Action ballot = ballotInANewPoll();

        orderJudgedLater(ballot, HOUR_MILLIS);
        assertThat(ledger.receipt(ballot.id())).isEmpty();
        town.pass(HOUR_MILLIS - 19_999);
        orderJudgedLater(ballot, HOUR_MILLIS);

        assertThat(ledger.receipt(ballot.id()).orElseThrow().outcome().verdict())
                .isEqualTo(DONE);
        Ledger follower = town.open();
        ledger.blocks(1, 10, Long.MAX_VALUE).forEach(follower::replay);
        assertThat(follower.applied()).as("a replay needs no judge").isEqualTo(ledger.applied());
    }

    /** After a forecast of the same events under another judge. */
    private void orderJudgedLater(Action action, long millis) {
        long round = ledger.applied().nextRound();
        long nowMillis = town.nowMillis();
        var events =
                List.of(CheckedEvent.of(town.event(ledger.committee(), 0, round, action.toItem()), ledger.committee()));
        ledger.prepare(0, round, nowMillis, nowMillis, events);
        ledger.certify(Town.certified(
                ledger.apply(0, round, nowMillis, nowMillis + millis, events).orElseThrow()));
    }

    private Verdict verdictOnABallotAfterTheClose() {
        Action ballot = ballotInANewPoll();
        town.pass(HOUR_MILLIS - 5_000);
        orderCarriedLater(ballot, 5_000);
        town.pass(5_000);
        town.order(ledger, ballot);
        return ledger.receipt(ballot.id()).orElseThrow().outcome().verdict();
    }

    private Action ballotInANewPoll() {
        town.perform(ledger, 1, new Operation.DrawRoll(Town.COMMONS, OptionalLong.empty(), List.of(3L, 4L), true));
        town.perform(
                ledger,
                1,
                new Operation.OpenPoll(Town.COMMONS, 0, Question.OF_ELECTION, 2, town.nowMillis() + HOUR_MILLIS));
        return town.action(3, new Operation.CastBallot(Town.COMMONS, 1, 0, List.of(0)));
    }

    private void orderCarriedLater(Action action, long millis) {
        town.pass(millis);
        Event event = town.event(ledger.committee(), 0, ledger.applied().nextRound(), action.toItem());
        town.pass(-millis);
        ledger.certify(Town.certified(town.apply(ledger, List.of(CheckedEvent.of(event, ledger.committee())))));
    }
}
