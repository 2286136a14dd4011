package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.BEYOND_CLAIM;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_CLAIM;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.PaidLink;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A payment that names its debt, and what is paid of it, is made once from any number of devices. */
class NamedDebtsTest extends TenantAndLandlord {
    private static final Debt INVOICE = new Debt.Invoice(LANDLORD, "No. 7", TENANT, 0);
    private static final long FRIEND = 9;

    @Test
    void aPartIsPaidOnceFromTwoDevices() {
        bill(LANDLORD, TENANT, "No. 7", 80);
        var part = new Operation.PayDebt(TENANT, INVOICE, 0, 30, false);

        assertThat(Stream.of(part, part).map(each -> town.perform(ledger, TENANT, each)))
                .containsExactly(Outcome.DONE, new Outcome(Verdict.PAID_MEANWHILE, OptionalLong.of(30)));
        assertThat(List.of(pay(INVOICE, 30, 51), pay(INVOICE, 30, 30), pay(INVOICE, 60, 20), pay(INVOICE, 80, 1)))
                .containsExactly(BEYOND_CLAIM, DONE, DONE, ALREADY_PAID);
        assertThat(received()).isEqualTo(80);
    }

    @Test
    void soIsOneSumForSeveralMonths() {
        assertThat(vote(new Motion.Grant(
                        new Mandate.Monthly(Town.keyOf(TENANT).publicKey(), "Rent", LANDLORD, 10, JANUARY))))
                .isEqualTo(DONE);
        passUntil(MARCH + 2);
        var sum = Operation.PayFrom.ofOwn(TENANT, new Operation.Transfer(LANDLORD, 20, "rent"), 50);

        assertThat(List.of(perform(TENANT, sum), perform(TENANT, sum), perform(FRIEND, sum)))
                .containsExactly(DONE, Verdict.NO_SUCH_CLAIM, Verdict.NO_MANDATE);
        assertThat(received()).isEqualTo(20);
    }

    @Test
    void aDialogThatWasOpenWhileItWasPaidByHandPaysNothing() {
        bill(LANDLORD, TENANT, "No. 7", 80);
        byHand(30, "no.7");

        assertThat(pay(INVOICE, 0, 30)).isEqualTo(Verdict.PAID_MEANWHILE);
    }

    @Test
    void anInvoiceStaysPayableForEver() {
        bill(LANDLORD, TENANT, "No. 7", 80);
        passDays(4_000);

        assertThat(pay(INVOICE, 0, 80)).isEqualTo(DONE);
    }

    @Test
    void theDebtorSeesWhatHasEnded() {
        payAndRefund(20, 20);

        assertThat(Stream.of(TENANT, LANDLORD).flatMap(debtor -> paidBy(debtor).keySet().stream()))
                .containsExactly(
                        ClaimKey.of(LANDLORD, "No. 7", ClaimKey.INVOICE),
                        ClaimKey.of(TENANT, "No. 7", ClaimKey.REFUND));
    }

    @Test
    void onlyWhoeverHasItsLinkLearnsWhatIsPaidOfAnInvoice() {
        bill(LANDLORD, TENANT, "No. 7", 80);
        pay(INVOICE, 0, 30);
        int secret = owedToLandlord().values().iterator().next().secret();

        assertThat(Stream.of(0, secret ^ 1, secret)
                        .map(given -> new Debt.Invoice(LANDLORD, "No. 7", TENANT, given))
                        .map(debt -> perform(FRIEND, new Operation.PayDebt(FRIEND, debt, 0, 50, false))))
                .containsExactly(NO_SUCH_CLAIM, NO_SUCH_CLAIM, Verdict.PAID_MEANWHILE);
        assertThat(perform(FRIEND, new Operation.PayDebt(TENANT, INVOICE, 0, 50, false)))
                .isEqualTo(Verdict.NO_MANDATE);
    }

    @Test
    void aTreasuryPaysAnInvoiceToAnybody() {
        becomeTreasury();
        bill(LANDLORD, ClaimKey.ANYBODY, "No. 7", 80);
        int secret = owedToLandlord().values().iterator().next().secret();
        var payment = new Operation.PayDebt(
                TENANT, new Debt.Invoice(LANDLORD, "No. 7", ClaimKey.ANYBODY, secret), 0, 80, false);

        assertThat(LongStream.of(TENANT, 5, 6, 5).mapToObj(signer -> perform(signer, payment)))
                .containsExactly(Verdict.NO_MANDATE, Verdict.APPROVED, DONE, ALREADY_PAID);
    }

    @Test
    void officersAgreeOnlyOnTheSameMonthAndPart() {
        rentAsTreasury();
        passUntil(FEBRUARY);

        assertThat(List.of(approve(5, JANUARY, 0, 10), approve(6, FEBRUARY, 0, 10), approve(6, JANUARY, 0, 20)))
                .containsOnly(Verdict.APPROVED);
        assertThat(approve(6, JANUARY, 0, 10)).isEqualTo(DONE);
        assertThat(ledger.account(TENANT).orElseThrow().accessAt(0).votes())
                .as("the approval of January's other part can never be carried")
                .map(Access.Vote::motion)
                .containsExactly(new Motion.PayDebt(month(FEBRUARY), 0, 10));
        assertThat(List.of(approve(5, JANUARY, 0, 10), approve(5, JANUARY, 10, 10), approve(6, JANUARY, 10, 10)))
                .containsExactly(Verdict.PAID_MEANWHILE, Verdict.APPROVED, DONE);
    }

    @Test
    void whatOfficersHavePaidByNamingItIsNotPaidAgainByItsTerms() {
        rentAsTreasury();
        bill(LANDLORD, TENANT, "No. 7", 80);
        passUntil(FEBRUARY);
        assertThat(List.of(
                        byQuorum(new Operation.PayDebt(TENANT, INVOICE, 0, 20, false)),
                        byQuorum(new Operation.PayDebt(TENANT, month(JANUARY), 0, 30, false))))
                .containsOnly(DONE);
        passDays(1);
        long code = new ClaimCode(TENANT, 0).asMade();
        var part = new Operation.PayRequest(LANDLORD, 20, "no.7", code);

        assertThat(List.of(
                        byOfficers(part, 0),
                        byOfficers(new Operation.PayRequest(LANDLORD, 20, "No. 7", 0), 0),
                        byOfficers(new Operation.PayRequest(LANDLORD, 30, "Rent", code), 0)))
                .containsOnly(Verdict.CLAIM_EXISTS);
        assertThat(List.of(byOfficers(part, 60), byQuorum(new Operation.PayDebt(TENANT, INVOICE, 40, 20, false))))
                .as("equal parts that say what is left, or paid")
                .containsOnly(DONE);
        assertThat(received()).isEqualTo(90);
    }

    @Test
    void norDoThoseTermsPayADebtOfAnotherKindUnderThatName() {
        bill(TENANT, LANDLORD, "No. 7", 10);
        perform(LANDLORD, new Operation.Transfer(TENANT, 10, "No. 7"));
        assertThat(perform(TENANT, new Operation.ChangeClaim(TENANT, ClaimChange.refund(LANDLORD, "No. 7", 10))))
                .isEqualTo(DONE);
        bill(LANDLORD, TENANT, "No. 7", 10);
        becomeTreasury();
        assertThat(byQuorum(new Operation.PayDebt(TENANT, INVOICE, 0, 10, false)))
                .isEqualTo(DONE);
        passDays(1);

        assertThat(byOfficers(new Operation.PayRequest(LANDLORD, 10, "No. 7", new ClaimCode(TENANT, 0).asMade()), 0))
                .isEqualTo(Verdict.CLAIM_EXISTS);
        assertThat(byQuorum(new Operation.PayDebt(TENANT, new Debt.Refund(LANDLORD, "No. 7"), 0, 10, false)))
                .isEqualTo(DONE);
    }

    private Verdict approve(long officer, long month, long paid, long amount) {
        return perform(officer, new Operation.PayDebt(TENANT, month(month), paid, amount, false));
    }

    @Test
    void aRefundIsPaidInPartsAndRaised() {
        bill(LANDLORD, TENANT, "No. 7", 80);
        pay(INVOICE, 0, 30);
        refund(10);
        var part = new Operation.PayDebt(LANDLORD, new Debt.Refund(TENANT, "No. 7"), 0, 10, false);

        assertThat(List.of(perform(LANDLORD, part), perform(LANDLORD, part), refund(25), perform(LANDLORD, part)))
                .containsExactly(DONE, ALREADY_PAID, DONE, Verdict.PAID_MEANWHILE);
        assertThat(paidBy(LANDLORD)).isEmpty();
    }

    @Test
    void aMonthThatIsPaidAheadIsNotTakenAgain() {
        grant("Rent", 20, JANUARY);

        assertThat(List.of(pay(month(JANUARY), 0, 20), pay(month(FEBRUARY), 0, 20), pay(month(FEBRUARY), 0, 20)))
                .containsExactly(DONE, DONE, ALREADY_PAID);
        passUntil(FEBRUARY);
        assertThat(List.of(collect(20, FEBRUARY), byHand(20, "Rent"))).containsExactly(NOT_DUE, ALREADY_PAID);
        passUntil(MARCH);
        assertThat(collect(20, MARCH)).isEqualTo(DONE);
        assertThat(received()).isEqualTo(60);
    }

    @Test
    void norOnceItsMandateIsSetUpAgain() {
        grant("Rent", 20, FEBRUARY);
        pay(month(FEBRUARY), 0, 20);
        cancel("Rent");

        assertThat(List.of(grant("rent", 20, JANUARY), grant("Rent", 25, FEBRUARY), grant("Rent", 25, MARCH)))
                .containsExactly(NOT_DUE, NOT_DUE, DONE);
    }

    @Test
    void monthsAheadArePaidInTheirOrderAndNeverCollectedEarly() {
        grant("Rent", 20, JANUARY);

        assertThat(List.of(pay(month(MARCH), 0, 20), pay(month(FEBRUARY), 0, 5), pay(month(MARCH), 0, 20)))
                .containsExactly(NOT_DUE, DONE, NOT_DUE);
        assertThat(List.of(collect(15, FEBRUARY), byHand(35, "Rent"))).containsExactly(NOT_DUE, BEYOND_CLAIM);
        assertThat(List.of(pay(month(FEBRUARY), 5, 15), pay(month(MARCH), 0, 20)))
                .containsOnly(DONE);
        assertThat(monthsOwed()).containsExactly(JANUARY);
    }

    @Test
    void aMonthIsNotOwedAgainOnceItsRecordIsDropped() {
        grant("Rent", 1, JANUARY);
        for (long month = JANUARY; month < 40; month++) {
            passUntil(month);
            assertThat(collect(1, month)).isEqualTo(DONE);
        }
        cancel("Rent");

        assertThat(paidBy(TENANT)).hasSize(14);
        assertThat(List.of(pay(month(JANUARY), 0, 1), grant("Rent", 1, JANUARY)))
                .containsExactly(NO_SUCH_CLAIM, NOT_DUE);
        passUntil(41);
        assertThat(List.of(grant("Rent", 1, JANUARY), pay(month(JANUARY), 0, 1)))
                .containsExactly(DONE, NOT_DUE);
    }

    @Test
    void stoppingARentLeavesTheRunningMonthOwedAtItsAmount() {
        passDays(8);
        grant("Rent", 60, JANUARY);
        cancel("Rent");
        assertThat(grant("Rent", 6, JANUARY)).isEqualTo(DONE);

        assertThat(collect(6, JANUARY)).isEqualTo(Verdict.NO_MANDATE);
        assertThat(leftToLandlord()).isEqualTo(60);
    }

    @Test
    void butNotOneThatHasBegunOnlyElsewhere() {
        grant("Rent", 60, JANUARY);
        passUntil("1970-01-31T23:00-08:00");
        cancel("Rent");

        assertThat(monthsOwed()).containsExactly(JANUARY);
    }

    @Test
    void norDoesHoldingItWipeThatMonthUnlessItIsTheFirst() {
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        grant("Rent", 60, JANUARY);
        collect(60, JANUARY);
        passUntil(FEBRUARY);
        grant("By a thief", 1_000, FEBRUARY);
        vote(new Motion.Revoke(Town.keyOf(TENANT).publicKey()));

        assertThat(Stream.of("Rent", "By a thief").map(name -> withFreshKey(new Motion.Cancel(name))))
                .containsOnly(Optional.of(DONE));
        assertThat(leftToLandlord()).isEqualTo(60);
    }

    @Test
    void anInvoiceIsPaidBesideARentOfItsName() {
        grant("No. 7", 20, JANUARY);
        bill(LANDLORD, TENANT, "No. 7", 5);

        assertThat(pay(INVOICE, 0, 5)).isEqualTo(DONE);
        assertThat(pay(new Debt.Month(LANDLORD, "No. 7", JANUARY), 0, 20)).isEqualTo(DONE);
    }

    @Test
    void eachLinkOnTheSameTermsIsPaidOnce() {
        for (int week = 0; week < 3; week++) {
            passDays(7);
            Debt.Request eggs = newLink("Eggs", 12);
            assertThat(List.of(byLink(eggs), byLink(eggs.withName("EGGS ")))).containsExactly(DONE, ALREADY_PAID);
        }
    }

    @Test
    void whicheverFormOrRowPaysItFirst() {
        passDays(1);
        List<Debt.Request> links =
                Stream.of("A", "B", "C").map(name -> newLink(name, 1)).toList();
        passDays(1);
        assertThat(List.of(byLink(links.get(0)), byNewRequest("B"), byRow("Bills", 1, "C")))
                .containsOnly(DONE);

        assertThat(links).map(this::byLink).containsOnly(ALREADY_PAID);
        assertThat(Stream.of("A", "B", "C").map(this::byNewRequest)).containsOnly(ALREADY_PAID);
        assertThat(byRow("More bills", 1, "A")).isEqualTo(ALREADY_PAID);
        passDays(1);
        assertThat(Stream.of("A", "B", "C").map(name -> byLink(newLink(name, 1))))
                .containsOnly(DONE);
    }

    @Test
    void aRequestFromBeforeTheFoundingIsKnownByItsTermsAndNeverLapses() {
        passDays(500);
        var old = new Debt.Request(LANDLORD, "Order 17", 1, 5);

        assertThat(List.of(perform(TENANT, new Operation.PayRequest(LANDLORD, 1, "Order 17", 1)), byLink(old)))
                .containsExactly(DONE, ALREADY_PAID);
    }

    @Test
    void aLinksRecordGoesOnlyOnceNoFormOfItIsTaken() {
        town.vote(ledger, new Change.Issue(TENANT, 2_000));
        passDays(1);
        var links = new ArrayList<Debt.Request>();
        for (int day = 0; day < 1_200; day++) {
            links.add(newLink(day % 2 == 0 ? "Coffee" : "No. " + day, 1));
            assertThat(byLink(links.getLast())).isEqualTo(DONE);
            passDays(1);
        }

        assertThat(Town.list(ledger, Sorts.PAID_LINKS, TENANT, new PaidLink(0, 0)))
                .hasSizeBetween(400, 480);
        assertThat(links).map(this::byLink).containsOnly(Verdict.REQUEST_TOO_OLD, ALREADY_PAID);
        assertThat(links)
                .map(link -> perform(TENANT, new Operation.PayRequest(LANDLORD, 1, link.name(), link.madeSecond())))
                .containsOnly(ALREADY_PAID);
    }

    @Test
    void aRowDoesNotRepeatALinkOfOver400DaysAgo() {
        town.vote(ledger, new Change.Issue(TENANT, 2_000));
        passDays(1);
        byLink(newLink("Order 17", 1));
        passDays(401);
        for (int later = 0; later < 100; later++) {
            byLink(newLink("No. " + later, 1));
        }

        assertThat(Town.list(ledger, Sorts.PAID_LINKS, TENANT, new PaidLink(0, 0)))
                .hasSize(100);
        assertThat(List.of(byRow("Bills", 1, "Order 17"), byNewRequest("order 17")))
                .containsOnly(ALREADY_PAID);
        assertThat(byLink(newLink("Order 17", 1))).isEqualTo(DONE);
    }

    @Test
    void linksLeaveOneRecordOfTheirTermsForGoodAndNoneWithoutAName() {
        passDays(1);
        Debt.Request earlier = newLink("Eggs", 1);
        passDays(1);
        Debt.Request unnamed = newLink("", 1);
        assertThat(Stream.of(newLink("Eggs", 1), earlier, unnamed).map(this::byLink))
                .containsOnly(DONE);

        assertThat(Town.list(ledger, Sorts.REQUESTS, TENANT)).containsOnlyKeys(earlier.mark());
        var byItsTerms = new Operation.PayRequest(LANDLORD, 1, "", unnamed.madeSecond());
        assertThat(perform(TENANT, byItsTerms)).isEqualTo(ALREADY_PAID);
        passDays(401);
        IntStream.range(0, 100).forEach(later -> byLink(newLink("No. " + later, 1)));
        assertThat(perform(TENANT, byItsTerms)).isEqualTo(Verdict.REQUEST_TOO_OLD);
    }

    /** A limit: the second of each pair is the same bytes as a payment that is meant. Only clients can ask. */
    @Test
    void aTransferNamesNoLinkSoNeitherStopsTheOther() {
        passDays(1);
        assertThat(List.of(byHand(1, "Eggs"), byLink(newLink("Eggs", 1)))).containsOnly(DONE);
        assertThat(List.of(byLink(newLink("Milk", 1)), byHand(1, "Milk"))).containsOnly(DONE);
        assertThat(List.of(byHand(1, "Dues"), byRow("Bills", 1, "Dues"))).containsOnly(DONE);
    }

    @Test
    @ExpectedToFail(
            value = "v5-payments-that-name-nothing: n-6, a row does not say which link it pays",
            withExceptions = AssertionError.class)
    void aRowForLastWeeksLinkDoesNotCountForThisWeeks() {
        passDays(7);
        Debt.Request thisWeeks = newLink("Eggs", 1);
        passDays(1);
        byRow("Last week's bills", 1, "Eggs");

        assertThat(byLink(thisWeeks)).isEqualTo(DONE);
    }

    @Test
    void withoutRoomANewRecordIsRefusedAndNothingIsForgotten() {
        passDays(1);
        Debt.Request paid = newLink("Eggs", 1);
        byLink(paid);
        byRow("Bills", 1, "Dues");
        rentWithoutRoom();
        town.vote(ledger, new Change.Issue(TENANT, 2_000));
        var run = new PaymentRun("More", List.of(new Operation.Transfer(LANDLORD, 1, "Tea")));

        assertThat(List.of(
                        byLink(newLink("Milk", 1)),
                        byNewRequest("Milk"),
                        perform(TENANT, run.batch(0)),
                        pay(month(FEBRUARY), 0, 200)))
                .containsOnly(Verdict.OVER_BUDGET);
        assertThat(List.of(byLink(paid), byNewRequest("Dues"))).containsOnly(ALREADY_PAID);
        assertThat(List.of(byHand(1, "Milk"), collect(200, JANUARY))).containsOnly(DONE);
    }

    @Test
    void aRentIsStillCollectedThenAndKeepsOneRecord() {
        rentWithoutRoom();
        town.vote(ledger, new Change.Issue(TENANT, 2_000));
        for (long month = JANUARY; month < 6; month++) {
            passUntil(month);
            assertThat(List.of(pay(month(month), 0, 50), collect(200, month)))
                    .containsExactly(Verdict.OVER_BUDGET, DONE);
        }
        cancel("Rent");

        assertThat(paidBy(TENANT)).hasSize(1);
        assertThat(byHand(200, "Rent")).isEqualTo(ALREADY_PAID);
    }

    @Test
    void aSealedTransferListsOnlyTheEndedDebtsThatItCouldRepeat() {
        for (int each = 0; each < 100; each++) {
            bill(LANDLORD, TENANT, "No. " + each, each == 7 ? 1 : 2);
            forgive("No. " + each, ClaimKey.INVOICE, each == 7 ? 1 : 2);
        }
        passDays(401);
        grant("Rent", 30, 0);
        byHand(30, "Rent");
        cancel("Rent");
        List<Long> both = Stream.of("No. 7", "Rent").map(ClaimKey::markOf).toList();

        assertThat(Stream.of(both.subList(0, 1), both.subList(1, 2), both).map(this::sealedBesides))
                .containsExactly(Verdict.UNSEEN_NAME, Verdict.UNSEEN_NAME, DONE);
    }

    private static Debt month(long month) {
        return new Debt.Month(LANDLORD, "Rent", month);
    }

    private Map<ClaimKey, Claim> paidBy(long debtor) {
        return Town.list(ledger, Sorts.PAID, debtor, ClaimKey.firstOf(0));
    }
}
