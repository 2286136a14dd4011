package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.APPROVED;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.LAPSED;
import static coop.tidewater.protocol.action.Verdict.NOT_APPROVED;
import static coop.tidewater.protocol.action.Verdict.NO_MANDATE;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_ESCROW;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_SCHEDULE;
import static coop.tidewater.protocol.action.Verdict.NO_VOTE;
import static coop.tidewater.protocol.action.Verdict.PAYER_LOCKED;
import static coop.tidewater.protocol.action.Verdict.PAYER_SHORT;
import static coop.tidewater.protocol.action.Verdict.RUN_DIFFERS;
import static coop.tidewater.protocol.action.Verdict.TOO_EARLY;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** It is 1 January 1970, and every member holds 100. */
class SchedulesTest {
    private static final long ANN = 1;
    private static final long BEN = 2;
    private static final long JUDGE = 3;
    private static final long STRANGER = 4;
    private static final long SHOP = 5;
    private static final List<Long> OFFICERS = List.of(6L, 7L, 8L);

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    /** @param legs none if the list is long */
    static List<ScheduledBatch> schedule(
            long owner,
            String name,
            long firstDay,
            long lastDay,
            List<Schedule.Leg> legs,
            List<Operation.Transfer> rows) {
        var run = new PaymentRun(name, rows);
        var schedule = new Schedule(owner, run.id(), firstDay, lastDay, 7, legs);
        return IntStream.range(0, run.id().batches())
                .mapToObj(index -> new ScheduledBatch(schedule, run.batch(index)))
                .toList();
    }

    private static Schedule.Leg by(long payer) {
        return new Schedule.Leg(payer, Optional.empty());
    }

    private static ScheduledBatch single(long payer, String name, long firstDay, long lastDay, Operation.Transfer row) {
        return schedule(payer, name, firstDay, lastDay, List.of(by(payer)), List.of(row))
                .getFirst();
    }

    private static ScheduledBatch swap(long annsPart, long bensPart) {
        return schedule(
                        ANN,
                        "Swap",
                        0,
                        9,
                        List.of(by(ANN), by(BEN)),
                        List.of(new Operation.Transfer(BEN, annsPart), new Operation.Transfer(ANN, bensPart)))
                .getFirst();
    }

    @Test
    void wagesThatOfficersApproveArePaidOnceFromTheirDayByAnybody() {
        becomeATreasury();
        ScheduledBatch wages = single(SHOP, "Wages", 31, 40, new Operation.Transfer(ANN, 30));

        assertThat(List.of(
                        propose(STRANGER, wages),
                        propose(SHOP, wages),
                        approve(SHOP, SHOP, wages),
                        approve(6, SHOP, wages),
                        approve(6, SHOP, wages)))
                .containsExactly(NO_VOTE, DONE, NO_VOTE, APPROVED, APPROVED);
        assertThat(List.of(approve(7, SHOP, wages), approve(8, SHOP, wages), send(wages), perform(SHOP, wages.batch())))
                .containsExactly(DONE, DONE, TOO_EARLY, NO_MANDATE);
        town.pass(Duration.ofDays(31).toMillis() - town.nowMillis() - 60_000);
        assertThat(send(wages)).isEqualTo(TOO_EARLY);
        town.pass(60_000);

        assertThat(List.of(send(wages), send(wages), propose(6, wages), approve(6, SHOP, wages)))
                .containsExactly(DONE, ALREADY_PAID, ALREADY_PAID, ALREADY_PAID);
        assertThat(balancesOf(SHOP, ANN)).containsExactly(70L, 130L);
        assertThat(account(SHOP).accessAt(0).mandates()).isEmpty();
        assertThat(account(SHOP).accessAt(0).votes()).isEmpty();
    }

    @Test
    void aNameIsPaidOnceAmongSchedulesAndRuns() {
        ScheduledBatch first = agreed(single(ANN, "May", 0, 9, new Operation.Transfer(BEN, 5)));
        ScheduledBatch second = agreed(single(ANN, "June", 0, 9, new Operation.Transfer(BEN, 5)));

        assertThat(List.of(send(first), perform(ANN, first.batch()), perform(ANN, second.batch()), send(second)))
                .containsExactly(DONE, RUN_DIFFERS, DONE, RUN_DIFFERS);
        assertThat(propose(ANN, single(ANN, "MAY", 0, 10, new Operation.Transfer(BEN, 5))))
                .isEqualTo(RUN_DIFFERS);
        assertThat(balancesOf(BEN)).containsExactly(110L);
    }

    @Test
    void ofASwapBothSidesHappenOrNeither() {
        ScheduledBatch swap = swap(30, 110);
        propose(ANN, swap);

        assertThat(List.of(
                        approve(ANN, ANN, swap),
                        approve(ANN, BEN, swap),
                        send(swap),
                        approve(BEN, BEN, swap),
                        send(swap)))
                .containsExactly(DONE, NO_VOTE, NOT_APPROVED, DONE, PAYER_SHORT);
        assertThat(balancesOf(ANN, BEN)).containsExactly(100L, 100L);
        perform(JUDGE, new Operation.Transfer(BEN, 10));
        assertThat(send(swap)).isEqualTo(DONE);
        assertThat(balancesOf(ANN, BEN)).containsExactly(180L, 30L);
    }

    @Test
    void anApprovalCoversNoOtherTermsAndDoesNotOutliveACancellation() {
        long heldBytes = account(ANN).usage().of(Quota.MEMORY);
        ScheduledBatch fair = agreed(swap(30, 30));
        ScheduledBatch unfair = swap(1, 30);

        assertThat(List.of(propose(ANN, unfair), send(unfair), cancel(STRANGER, fair), cancel(BEN, fair)))
                .containsExactly(RUN_DIFFERS, NO_SUCH_SCHEDULE, NO_VOTE, DONE);
        assertThat(account(ANN).usage().of(Quota.MEMORY)).isEqualTo(heldBytes);
        assertThat(List.of(propose(ANN, fair), approve(ANN, ANN, fair), send(fair)))
                .containsExactly(DONE, DONE, NOT_APPROVED);
    }

    @Test
    void aRowSettlesItsInvoiceAndOneThatIsPaidStopsThemAll() {
        perform(BEN, new Operation.ChangeClaim(BEN, ClaimChange.bill(ANN, "No. 1", 20, 0)));
        List<Operation.Transfer> rows =
                List.of(new Operation.Transfer(BEN, 20, "No. 1"), new Operation.Transfer(ANN, 5));
        List<Schedule.Leg> legs = List.of(by(ANN), by(BEN));

        assertThat(Stream.of("One", "Two")
                        .map(name -> send(
                                agreed(schedule(ANN, name, 0, 9, legs, rows).getFirst()))))
                .containsExactly(DONE, Verdict.ROW_REFUSED);
        assertThat(balancesOf(ANN, BEN)).containsExactly(85L, 115L);
    }

    @Test
    @ExpectedToFail(
            value = "v4-trying-schedules: a payee's invoice stops a short list",
            withExceptions = AssertionError.class)
    void noPayeeStopsTheWagesOfTheOthers() {
        List<Operation.Transfer> rows =
                List.of(new Operation.Transfer(BEN, 20, "Wage"), new Operation.Transfer(JUDGE, 20, "Wage"));
        ScheduledBatch wages = agreed(
                schedule(ANN, "May", 0, 9, List.of(by(ANN), by(ANN)), rows).getFirst());
        perform(BEN, new Operation.ChangeClaim(BEN, ClaimChange.bill(ANN, "Wage", 1, 0)));

        assertThat(send(wages)).isEqualTo(DONE);
    }

    @Test
    void aNameWithTheSameMarkDoesNotTakeThePlaceOfWhatIsHeld() {
        List<ScheduledBatch> both = Stream.of("mpecacdkopiiblba", "gmefpgbdhdliiole")
                .map(name -> schedule(
                                ANN,
                                name,
                                0,
                                9,
                                List.of(new Schedule.Leg(ANN, Optional.of(new Escrow.Terms(20, OptionalLong.of(BEN))))),
                                List.of(new Operation.Transfer(BEN, 40)))
                        .getFirst())
                .toList();
        assertThat(both.getFirst().schedule().key())
                .isEqualTo(both.getLast().schedule().key());

        assertThat(both.stream().map(part -> send(agreed(part)))).containsExactly(DONE, RUN_DIFFERS);
        assertThat(release(BEN, both.getFirst().escrows().getFirst(), 40)).isEqualTo(DONE);
        assertThat(send(both.getLast())).isEqualTo(DONE);
        assertThat(balancesOf(ANN, BEN)).containsExactly(20L, 140L);
    }

    @Test
    void aRunWhoseNameHasAnothersMarkDoesNotMakeThatPayableAgain() {
        var first = new PaymentRun("eekjfafnbpkjlpnb", List.of(new Operation.Transfer(BEN, 5)));
        var second = new PaymentRun("cohnlopghledonln", List.of(new Operation.Transfer(BEN, 1)));
        assertThat(RunRecord.Key.of(first.id().name()))
                .isEqualTo(RunRecord.Key.of(second.id().name()));

        assertThat(Stream.of(first, second, first).map(run -> perform(ANN, run.batch(0))))
                .containsExactly(DONE, RUN_DIFFERS, ALREADY_PAID);
    }

    @Test
    void aLapsedScheduleIsNotPaidAndAnybodyClearsIt() {
        ScheduledBatch swap = agreed(swap(1, 2));
        town.pass(Duration.ofDays(10).toMillis());

        assertThat(List.of(send(swap), cancel(STRANGER, swap), propose(ANN, swap)))
                .containsExactly(LAPSED, DONE, LAPSED);
        assertThat(account(BEN).accessAt(0).mandates()).isEmpty();
    }

    @Test
    void aMembersApprovalWaitsWhileTheAccountIsLockedAndEndsWithItsKey() {
        ScheduledBatch gift = agreed(single(ANN, "Gift", 0, 9, new Operation.Transfer(BEN, 5)));
        SigningKey next = Town.key("next");
        perform(ANN, new Operation.Vote(ANN, Motion.HALT));
        assertThat(send(gift)).isEqualTo(PAYER_LOCKED);
        perform(ANN, new Operation.Vote(ANN, Motion.WITHDRAW));
        assertThat(perform(ANN, new Operation.RotateKey(NewKey.forRotation(next, ANN))))
                .isEqualTo(DONE);

        assertThat(send(gift)).isEqualTo(NOT_APPROVED);
        assertThat(town.attempt(ledger, ANN, next, new Operation.ApproveSchedule(ANN, gift.schedule(), 5)))
                .contains(DONE);
        assertThat(send(gift)).isEqualTo(DONE);
    }

    @Test
    void anOfficerCancelsWhileTheTreasuryIsLocked() {
        becomeATreasury();
        ScheduledBatch wages = single(SHOP, "Wages", 0, 9, new Operation.Transfer(ANN, 30));
        assertThat(List.of(propose(SHOP, wages), approve(6, SHOP, wages), approve(7, SHOP, wages)))
                .containsExactly(DONE, APPROVED, DONE);
        perform(7, new Operation.Vote(SHOP, Motion.HALT));
        assertThat(send(wages)).isEqualTo(PAYER_LOCKED);

        assertThat(perform(8, new Operation.CancelSchedule(SHOP, wages.schedule())))
                .isEqualTo(DONE);

        perform(7, new Operation.Vote(SHOP, Motion.WITHDRAW));
        assertThat(send(wages)).isEqualTo(NO_SUCH_SCHEDULE);
    }

    @Test
    void aLongListOfTheLongestRowsIsPaidBatchByBatchWithinItsApproval() {
        town.vote(ledger, new Change.Issue(ANN, 1L << 61));
        List<Operation.Transfer> rows = IntStream.range(0, 600)
                .mapToObj(row -> new Operation.Transfer(BEN, 1L << 50, "%044d".formatted(row)))
                .toList();
        List<ScheduledBatch> parts = schedule(ANN, "n".repeat(Schedule.MAX_NAME_BYTES), 0, 9, List.of(), rows);
        assertThat(parts.stream().map(part -> propose(ANN, part))).containsOnly(DONE);
        assertThat(ScheduledBatch.ofPieces(
                        parts.getFirst().schedule(), parts.getFirst().pieces()))
                .isEqualTo(parts.getFirst());
        perform(ANN, new Operation.ApproveSchedule(ANN, parts.getFirst().schedule(), 344L << 50));

        assertThat(Stream.of(2, 0, 0, 1).map(index -> send(parts.get(index))))
                .containsExactly(DONE, DONE, ALREADY_PAID, NOT_APPROVED);
        assertThat(List.of(propose(ANN, parts.getFirst()), approve(ANN, ANN, parts.get(1)), send(parts.get(1))))
                .containsExactly(ALREADY_PAID, DONE, DONE);
        assertThat(balancesOf(BEN)).containsExactly(100 + (600L << 50));
        assertThat(Town.list(ledger, Sorts.SCHEDULED_ROWS, ANN, ClaimKey.firstOf(0)))
                .isEmpty();
    }

    @Test
    void eachSideCanOnlyGiveWayAndAnArbiterDoEither() {
        Escrow held = hold(ANN, OptionalLong.of(JUDGE));
        assertThat(balancesOf(ANN, BEN)).containsExactly(40L, 100L);

        assertThat(List.of(
                        release(BEN, held, 60),
                        giveBack(ANN, held, 60),
                        release(STRANGER, held, 60),
                        perform(STRANGER, new Operation.SettleEscrow(JUDGE, new Escrow.Payout(held, true, 1)))))
                .containsOnly(NO_VOTE);
        assertThat(List.of(
                        release(ANN, held, 10),
                        release(ANN, held, 10),
                        giveBack(BEN, held.withAmount(50), 5),
                        release(JUDGE, held.withAmount(45), 15),
                        giveBack(JUDGE, held.withAmount(30), 30)))
                .containsExactly(DONE, NO_SUCH_ESCROW, DONE, DONE, DONE);
        assertThat(balancesOf(ANN, BEN, JUDGE)).containsExactly(75L, 125L, 100L);
        assertThat(Stream.of(ANN, BEN, JUDGE)
                        .map(party -> Town.list(ledger, Sorts.ESCROWS, party, ClaimKey.firstOf(0))))
                .allMatch(Map::isEmpty);
    }

    @Test
    void noEntryShowsHeldCreditsAsPaidToTheirRecipient() {
        Escrow held = hold(ANN, OptionalLong.empty());
        Block block =
                ledger.blocks(ledger.applied().height(), 1, Long.MAX_VALUE).getFirst();

        assertThat(BlockBody.of(block).leaves().stream().flatMap(leaf -> leaf.transaction().credit().stream()))
                .containsExactly(
                        new Operation.Credit(ANN, Operation.Credit.ESCROW, held.amount(), "Deposit (held)", BEN));
    }

    @Test
    void rowsAreChargedToTheirProposerAndNotToWhoeverSendsThem() {
        ScheduledBatch part = schedule(
                        ANN, "Many", 0, 9, List.of(), Collections.nCopies(100, new Operation.Transfer(BEN, 1)))
                .getFirst();
        assertThat(send(agreed(part))).isEqualTo(DONE);

        assertThat(account(ANN).usage().of(Quota.BUSINESS)).isGreaterThan(100 * Prices.PAYMENT_BYTES);
        assertThat(account(STRANGER).usage().of(Quota.BUSINESS)).isLessThan(10 * Prices.PAYMENT_BYTES);
    }

    @Test
    void afterItsLastDayItCanOnlyGoBackWhole() {
        Escrow held = hold(ANN, OptionalLong.of(BEN));
        town.pass(Duration.ofDays(21).toMillis());

        assertThat(List.of(
                        release(BEN, held, 60),
                        giveBack(STRANGER, held, 1),
                        giveBack(STRANGER, held.withAmount(61), 61),
                        giveBack(STRANGER, held, 60),
                        giveBack(ANN, held, 60)))
                .containsExactly(LAPSED, LAPSED, NO_SUCH_ESCROW, DONE, NO_SUCH_ESCROW);
        assertThat(balancesOf(ANN, BEN)).containsExactly(100L, 100L);
    }

    @Test
    void aTreasuryDecidesByItsQuorumAndStaleVotesGo() {
        becomeATreasury();
        Escrow held = hold(ANN, OptionalLong.of(SHOP));
        var part = new Operation.SettleEscrow(SHOP, new Escrow.Payout(held, true, 10));
        perform(8, new Operation.SettleEscrow(SHOP, new Escrow.Payout(held, false, 60)));

        assertThat(Stream.of(SHOP, 6L, 7L, 8L).map(signer -> perform(signer, part)))
                .containsExactly(NO_VOTE, APPROVED, DONE, NO_SUCH_ESCROW);
        assertThat(account(SHOP).accessAt(0).votes()).isEmpty();
        assertThat(balancesOf(BEN)).containsExactly(110L);
    }

    private Escrow hold(long payer, OptionalLong arbiter) {
        var leg = new Schedule.Leg(payer, Optional.of(new Escrow.Terms(20, arbiter)));
        ScheduledBatch deposit =
                agreed(schedule(payer, "Deposit", 0, 9, List.of(leg), List.of(new Operation.Transfer(BEN, 60)))
                        .getFirst());
        assertThat(send(deposit)).isEqualTo(DONE);
        return deposit.escrows().getFirst();
    }

    private void becomeATreasury() {
        List<Board.Trustee> trustees = OFFICERS.stream()
                .map(officer -> new Board.Trustee(officer, Town.keyOf(officer).publicKey()))
                .toList();
        assertThat(perform(SHOP, new Operation.Vote(SHOP, new Motion.Appoint(Board.ofOfficers(trustees, 2)))))
                .isEqualTo(DONE);
    }

    private ScheduledBatch agreed(ScheduledBatch part) {
        assertThat(propose(part.schedule().owner(), part)).isEqualTo(DONE);
        assertThat(part.schedule().payers().stream().map(payer -> approve(payer, payer, part)))
                .containsOnly(DONE);
        return part;
    }

    private Verdict propose(long signer, ScheduledBatch part) {
        return perform(signer, new Operation.ProposeSchedule(part));
    }

    private Verdict approve(long signer, long payer, ScheduledBatch part) {
        return perform(signer, new Operation.ApproveSchedule(payer, part.schedule(), part.creditsOf(payer)));
    }

    private Verdict cancel(long signer, ScheduledBatch part) {
        return perform(signer, new Operation.CancelSchedule(signer, part.schedule()));
    }

    private Verdict send(ScheduledBatch part) {
        return perform(STRANGER, new Operation.SendSchedule(part));
    }

    private Verdict release(long signer, Escrow escrow, long amount) {
        return perform(signer, new Operation.SettleEscrow(signer, new Escrow.Payout(escrow, true, amount)));
    }

    private Verdict giveBack(long signer, Escrow escrow, long amount) {
        return perform(signer, new Operation.SettleEscrow(signer, new Escrow.Payout(escrow, false, amount)));
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private Account account(long number) {
        return Town.read(ledger, new Query.OfAccount(number)).orElseThrow();
    }

    private List<Long> balancesOf(long... accounts) {
        return Arrays.stream(accounts)
                .mapToObj(number -> account(number).balance())
                .toList();
    }
}
