package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.BEYOND_CLAIM;
import static coop.tidewater.protocol.action.Verdict.CANNOT_TELL;
import static coop.tidewater.protocol.action.Verdict.CLAIM_EXISTS;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_CLAIM;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every way of paying gets the same answer to whether something is owed or paid, and a refusal where the ledger does not know. */
class OwedOrPaidTest {
    private static final long TENANT = 4;
    private static final long LANDLORD = 0;
    private static final long JANUARY = 0;
    private static final long FEBRUARY = 1;
    private static final long MARCH = 2;
    private static final Duration DELAY = Duration.ofDays(3);
    private static final SigningKey FRESH = Town.key("fresh");

    private Town town = new Town().withLongestGap(DELAY);
    private Ledger ledger = town.open();

    @Test
    void aMonthStaysPaidWhenItsMandateEnds() {
        grant("Rent", 30, JANUARY);
        collect(30, JANUARY);
        cancel("Rent");

        assertThat(List.of(
                        byHand(30, "rent"),
                        perform(TENANT, new Operation.PayRequest(LANDLORD, 30, "Rent", 5)),
                        byRow("Bills", 30, "Rent"),
                        byRow("Rent", 30, "")))
                .containsOnly(ALREADY_PAID);
        assertThat(List.of(byHand(1, "Eggs"), perform(TENANT, new Operation.Transfer(5, 1, "Rent"))))
                .containsOnly(DONE);

        passUntil("1970-02-01T00:00Z");
        assertThat(byHand(30, "Rent")).as("while it is still January somewhere").isEqualTo(CANNOT_TELL);
        passUntil("1970-02-01T00:00-12:00");
        assertThat(byHand(30, "Rent")).isEqualTo(DONE);
    }

    @Test
    void alsoOneThatVersion2HasMarked() {
        town = Town.inVersion(Version.SECOND);
        ledger = town.open();
        grant("Rent", 30, JANUARY);
        collect(30, JANUARY);
        cancel("Rent");
        assertThat(byHand(1, "Rent"))
                .as("version 2's blocks replay as they were")
                .isEqualTo(DONE);
        town.vote(ledger, new Change.Upgrade(Version.THIRD, 0));

        assertThat(List.of(byHand(30, "rent"), grant("Rent", 30, JANUARY), grant("Gas", 1, JANUARY)))
                .containsExactly(ALREADY_PAID, NOT_DUE, DONE);
    }

    @Test
    void aRowThatBearsItsRunsNamePaysTheArrearsOfAnEndedRent() {
        grant("Rent", 30, JANUARY);
        passUntil(FEBRUARY);
        cancel("Rent");

        assertThat(byRow("Rent", 30, "")).isEqualTo(DONE);
        assertThat(owedToLandlord()).isEmpty();
    }

    @Test
    void theNextSuchRowDoesNotGoOnToAnInvoiceOfThatName() {
        bill(LANDLORD, TENANT, "Rent", 5);
        byHand(5, "Rent");
        grant("Rent", 30, JANUARY);
        passUntil(FEBRUARY);
        cancel("Rent");
        var row = new Operation.Transfer(LANDLORD, 30);

        assertThat(town.perform(ledger, TENANT, new PaymentRun("Rent", List.of(row, row)).batch(0)))
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void oneRentSaysNothingOfAnother() {
        IntStream.range(0, 16).forEach(each -> {
            grant("Shed " + each, 1, JANUARY);
            byHand(1, "Shed " + each);
        });
        cancel("Shed 0");
        assertThat(grant("Gas", 1, JANUARY)).as("after sixteen").isEqualTo(DONE);

        cancel("Gas");
        passUntil("1970-02-01T00:00Z");
        assertThat(List.of(byHand(1, "Shed 1"), grant("Shed 0", 1, JANUARY), grant("Gas", 1, JANUARY)))
                .as("once one is paid for the later of two open months")
                .containsExactly(DONE, NOT_DUE, DONE);
    }

    @Test
    void aMonthThatCouldNotBeRememberedIsNotPaidUntilItIsOver() {
        IntStream.range(0, Collected.MAX_MARKS_OF_MONTH).forEach(each -> {
            assertThat(List.of(grant("Shed " + each, 1, JANUARY), byHand(1, "Shed " + each)))
                    .containsOnly(DONE);
            cancel("Shed " + each);
        });
        grant("Rent", 30, JANUARY);
        assertThat(collect(30, JANUARY)).isEqualTo(Verdict.OVER_BUDGET);

        passUntil(FEBRUARY);
        assertThat(List.of(collect(30, JANUARY), collect(30, JANUARY))).containsExactly(DONE, NOT_DUE);
    }

    @Test
    void aRentThatHasNotBegunTakesNoPayment() {
        grant("Rent", 30, FEBRUARY);
        assertThat(List.of(byHand(30, "Rent"), byHand(10, "rent"), byRow("Bills", 30, "Rent")))
                .containsOnly(NOT_DUE);

        passUntil(FEBRUARY);
        collect(30, FEBRUARY);
        assertThat(received()).isEqualTo(30);
    }

    @Test
    void aMonthThatIsSettledAfterARecoveryStaysSettled() {
        vote(new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY)));
        grant("Rent", 30, JANUARY);
        byHand(20, "Rent");
        passUntil(FEBRUARY);
        Stream.of(5L, 6L).forEach(guardian -> perform(guardian, recovery(TENANT)));
        town.pass(DELAY.toMillis());

        assertThat(forgive("Rent", ClaimKey.slotOf(JANUARY), 10)).isEqualTo(DONE);
        assertThat(owedToLandlord()).isEmpty();
    }

    @Test
    void howeverManyChangesOfKeysAreDueInABlock() {
        List<Long> tenants = LongStream.range(1, Town.MEMBERS).boxed().toList();
        for (long tenant : tenants) {
            var rent = new Mandate.Monthly(Town.keyOf(tenant).publicKey(), "Rent", LANDLORD, 30, JANUARY);
            perform(tenant, new Operation.Vote(tenant, new Motion.Grant(rent)));
            perform(tenant, new Operation.AddKey(NewKey.forRotation(FRESH, tenant)));
        }
        passUntil(FEBRUARY);
        tenants.forEach(tenant -> perform(tenant, recovery(tenant)));
        town.pass(DELAY.toMillis());

        Receipts paid = town.order(
                ledger,
                tenants.stream()
                        .map(tenant -> town.action(tenant, FRESH, new Operation.Transfer(LANDLORD, 30, "Rent")))
                        .toArray(Action[]::new));

        assertThat(IntStream.range(0, paid.size()).mapToObj(paid::outcome)).containsOnly(Outcome.DONE);
        assertThat(received()).isEqualTo(30L * tenants.size());
        assertThat(owedToLandlord()).isEmpty();
    }

    @Test
    void aTenantWhoHasBecomeATreasuryPaysItsArrearsOnce() {
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        grant("Rent", 30, JANUARY);
        passUntil(FEBRUARY);
        becomeTreasury();
        town.pass(DELAY.toMillis());

        assertThat(byOfficers(new Operation.PayRequest(LANDLORD, 30, "Rent", 0), 30))
                .isEqualTo(DONE);
        assertThat(owedToLandlord()).isEmpty();
    }

    @Test
    void aRowPaysAMonthThatIsDueThoughOfficersHavePaidAnEqualOne() {
        rentAsTreasury();
        byOfficers(new Operation.PayRequest(LANDLORD, 30, "Rent", new ClaimCode(TENANT, 0).asMade()), 30);
        passUntil(FEBRUARY);

        var run = new PaymentRun("Bills", List.of(new Operation.Transfer(LANDLORD, 30, "Rent")));
        byQuorum(new Operation.Vote(
                TENANT, new Motion.Grant(new Mandate.ForRun(Town.keyOf(TENANT).publicKey(), run.id(), 30))));

        assertThat(town.perform(ledger, TENANT, run.batch(0))).isEqualTo(Outcome.DONE);
        assertThat(received()).isEqualTo(60);
    }

    @Test
    void aRequestForAMonthThatIsDueIsNotCalledPaid() {
        grant("Rent", 30, JANUARY);
        var january = new Operation.PayRequest(LANDLORD, 30, "Rent", 5);
        perform(TENANT, january);
        passUntil(FEBRUARY);

        assertThat(perform(TENANT, january)).isEqualTo(ALREADY_PAID);
        assertThat(perform(TENANT, new Operation.PayRequest(LANDLORD, 30, "Rent", town.nowMillis() / 1000)))
                .isEqualTo(CANNOT_TELL);
    }

    @Test
    void aRowThatIsMoreThanItsInvoiceIsNotCalledPaid() {
        bill(LANDLORD, TENANT, "No. 7", 20);

        assertThat(byRow("Bills", 21, "No. 7")).isEqualTo(BEYOND_CLAIM);
    }

    @Test
    void anApprovalThatIsDatedAheadLeavesAMarkOfToday() {
        rentAsTreasury();
        byOfficers(new Operation.PayRequest(LANDLORD, 30, "Rent", 1L << 40), 30);

        assertThat(Town.list(ledger, Sorts.REQUESTS, TENANT).values())
                .map(mark -> mark.madeSecond())
                .containsExactly(town.nowMillis() / 1000);
    }

    @Test
    void anInvoicesNameIsFreeAfter400Days() {
        bill(LANDLORD, TENANT, "Dues", 20);
        byHand(20, "Dues");
        passDays(400);
        assertThat(List.of(byHand(5, "Dues"), bill(LANDLORD, TENANT, "Dues", 25)))
                .containsExactly(ALREADY_PAID, CLAIM_EXISTS);

        passDays(1);
        assertThat(List.of(byHand(5, "Dues"), bill(LANDLORD, TENANT, "Dues", 25)))
                .containsOnly(DONE);
        assertThat(owedToLandlord().values()).map(Claim::left).containsExactly(25L);
    }

    @Test
    void aRefundIsNotOwedAgainOnceItsInvoiceIsForgotten() {
        payAndRefund(20, 20);
        passDays(401);
        sweepSettledClaimsOf(TENANT);

        assertThat(refund(20)).isEqualTo(NO_SUCH_CLAIM);
    }

    @Test
    void norWhileItsInvoiceIsStillOpen() {
        payAndRefund(50, 20);
        passDays(401);
        sweepSettledClaimsOf(TENANT);

        assertThat(refund(20)).isEqualTo(CLAIM_EXISTS);
    }

    @Test
    void aNewInvoiceInheritsNoRefund() {
        bill(LANDLORD, TENANT, "No. 7", 20);
        byHand(20, "No. 7");
        refund(20);
        passDays(401);
        assertThat(bill(LANDLORD, TENANT, "No. 7", 20))
                .as("while the refund is owed")
                .isEqualTo(CLAIM_EXISTS);

        perform(LANDLORD, new Operation.Transfer(TENANT, 20, "No. 7"));
        passDays(401);
        assertThat(List.of(bill(LANDLORD, TENANT, "No. 7", 20), byHand(20, "No. 7"), refund(5)))
                .containsOnly(DONE);
        assertThat(claimsOf(TENANT).values()).map(Claim::left).containsExactly(5L);
    }

    @Test
    void norDoesOneThatVersion2Billed() {
        billAgainInVersion2(20);

        assertThat(refund(20)).isEqualTo(DONE);
        assertThat(claimsOf(TENANT).values()).map(Claim::left).containsExactly(20L);
    }

    @Test
    void whereTheOldRefundCouldBeItsOwnTheLedgerSaysThatItCannotTell() {
        billAgainInVersion2(30);

        assertThat(List.of(refund(20), refund(30), perform(LANDLORD, new Operation.Transfer(TENANT, 30, "No. 7"))))
                .containsOnly(CANNOT_TELL);
    }

    @Test
    @ExpectedToFail(value = "bug-model-8: version 2 has deleted the refund", withExceptions = AssertionError.class)
    void aRefundThatVersion2HasForgottenIsNotOwedAgain() {
        foundInVersion2();
        payAndRefund(50, 20);
        passDays(401);
        sweepSettledClaimsOf(TENANT);
        upgrade();

        assertThat(refund(20)).isNotEqualTo(DONE);
    }

    private void billAgainInVersion2(long amount) {
        foundInVersion2();
        payAndRefund(20, 20);
        passDays(401);
        sweepSettledClaimsOf(LANDLORD);
        assertThat(List.of(bill(LANDLORD, TENANT, "No. 7", amount), byHand(amount, "No. 7")))
                .containsOnly(DONE);
        upgrade();
    }

    @Test
    void arrearsUnderALongNameCanBePaid() {
        String name = "Rent and service charge, Flat 12, Harbour V😀 Housing Co-operative";
        grant(name, 30, JANUARY);
        assertThat(byHand(10, ClaimReference.of(name))).isEqualTo(DONE);
        passUntil(MARCH);
        cancel(name);
        becomeTreasury();

        assertThat(byOfficers(new Operation.PayRequest(LANDLORD, 50, ClaimReference.of(name), 0), 50))
                .isEqualTo(DONE);
        assertThat(owedToLandlord()).isEmpty();
    }

    @Test
    void anInvoiceThatIsCalledLikeAShortenedNamePaysNoOther() {
        String name = "Fee…#" + HexFormat.of().toHexDigits(ClaimKey.markOf("Extra"));
        bill(LANDLORD, TENANT, name, 20);
        bill(LANDLORD, TENANT, "Extra", 20);
        byHand(20, name);

        assertThat(owedToLandlord().values()).map(Claim::name).containsExactly("Extra");
    }

    @Test
    void aLongRunDoesNotPushOutTheRequestThatItsRowWouldPayAgain() {
        payRequestsWithoutRoom(1);
        var wages = IntStream.range(0, 40).mapToObj(each -> new Operation.Transfer(5, 1, "Wage " + each));
        assertThat(perform(TENANT, new PaymentRun("Wages", wages.toList()).batch(0)))
                .isEqualTo(DONE);

        assertThat(byRow("Bills", 1, "No. 0")).isEqualTo(ALREADY_PAID);
    }

    @Test
    void aRequestWhoseMarkHadNoRoomIsPaidNeitherByARowNorUnderANewDate() {
        payRequestsWithoutRoom(40);

        assertThat(List.of(byRow("Bills", 1, "No. 0"), byNewRequest("No. 0"))).containsOnly(CANNOT_TELL);
        assertThat(List.of(byNewRequest("No. 40"), byRow("May", 1, "Wage"), byRow("June", 1, "Wage")))
                .containsOnly(DONE);
    }

    @Test
    void norByARowIfVersion2HasDroppedIt() {
        dropSomeInVersion2();
        assertThat(byRow("Bills", 1, "No. 0")).isEqualTo(CANNOT_TELL);

        assertThat(List.of(byNewRequest("No. 40"), byRow("Wages", 1, ""), byRow("More bills", 1, "No. 0")))
                .containsExactly(DONE, DONE, CANNOT_TELL);
    }

    @Test
    void aRowWhoseMarkHadNoRoomStopsARequestThatIsMadeLater() {
        payRequestsWithoutRoom(32);
        byRow("Bills", 1, "No. 40");
        passDays(1);

        assertThat(List.of(byNewRequest("No. 40"), byNewRequest("No. 41"), byRow("More bills", 1, "No. 40")))
                .containsExactly(CANNOT_TELL, DONE, DONE);
    }

    @Test
    void aRequestThatARowsMarkHasStoppedStaysStoppedOnceThatIsDropped() {
        byRow("May", 1, "Dues");
        passDays(1);
        var request = new Operation.PayRequest(LANDLORD, 1, "Dues", town.nowMillis() / 1000);
        byRow("June", 1, "Dues");
        assertThat(perform(TENANT, request)).isEqualTo(ALREADY_PAID);

        payRequestsWithoutRoom(32);
        assertThat(perform(TENANT, request)).isEqualTo(CANNOT_TELL);
    }

    @Test
    @ExpectedToFail(value = "bug-k-17: version 2 kept only the dates", withExceptions = AssertionError.class)
    void aRequestThatVersion2HasDroppedIsNotPaidFromANewLink() {
        dropSomeInVersion2();

        assertThat(byNewRequest("No. 0")).isNotEqualTo(DONE);
    }

    private void dropSomeInVersion2() {
        foundInVersion2();
        payRequestsWithoutRoom(40);
        upgrade();
    }

    @Test
    void aSealedPaymentIsDoneOnlyIfItsSignerHasLookedAtVersion2sMarks() {
        foundInVersion2();
        grant("Rent", 30, JANUARY);
        forgive("Rent", ClaimKey.slotOf(JANUARY), 30);
        cancel("Rent");
        upgrade();
        Collected settled = ledger.account(TENANT).orElseThrow().collected();

        assertThat(Stream.of("rent", "Eggs").map(name -> settled.hasName(name, LANDLORD)))
                .containsExactly(true, false);
        assertThat(List.of(sealedBesides(List.of()), sealedBesides(settled.namesBesides(LANDLORD, List.of()))))
                .containsExactly(Verdict.UNSEEN_NAME, DONE);
    }

    private Verdict sealedBesides(List<Long> names) {
        var envelope = Operation.Publish.unsalted(Post.mailboxOf(LANDLORD), new byte[1]);
        return perform(TENANT, new SealedTransfer(1, Opening.of("Eggs").commitment(), names, envelope));
    }

    @Test
    void theDoubtNeverEndsAndStopsNoOtherRow() {
        payRequestsWithoutRoom(40);
        passDays(4_000);

        assertThat(List.of(byRow("Bills", 1, "No. 0"), byNewRequest("No. 0"), byRow("May", 1, "Wage")))
                .containsExactly(CANNOT_TELL, CANNOT_TELL, DONE);
    }

    @Test
    void aRunThatIsCalledCheckedPaysWhatIsInDoubtButNothingThatIsKnownAsPaid() {
        dropSomeInVersion2();
        passDays(4_000);

        assertThat(List.of(
                        byRow("May", 1, "Wage"),
                        byRow("May (Checked)", 1, "Wage"),
                        byRow("Bills (checked)", 1, "No. 39")))
                .containsExactly(CANNOT_TELL, DONE, ALREADY_PAID);
    }

    @Test
    void aTreasurysPaymentThatIsCalledSoIsMadeOnce() {
        dropSomeInVersion2();
        becomeTreasury();

        assertThat(Stream.of("No. 0", "No. 50 (checked)", "No. 50 (checked)")
                        .map(name ->
                                byOfficers(new Operation.PayRequest(LANDLORD, 1, name, town.nowMillis() / 1000), 0)))
                .containsExactly(CANNOT_TELL, DONE, ALREADY_PAID);
    }

    @Test
    void thatWordIsNoPartOfWhatItsMarkStandsFor() {
        byRow("Bills", 1, "No. 8");
        becomeTreasury();

        assertThat(Stream.of("No. 8 (checked)", "No. 9 (checked)", "No. 9")
                        .map(name ->
                                byOfficers(new Operation.PayRequest(LANDLORD, 1, name, town.nowMillis() / 1000), 0)))
                .containsExactly(ALREADY_PAID, DONE, ALREADY_PAID);
    }

    @Test
    void norOfTheNameOfTheInvoiceThatItPays() {
        dropSomeInVersion2();
        bill(LANDLORD, TENANT, "No. 50", 4);
        bill(LANDLORD, TENANT, "No. 50 (checked)", 4);
        becomeTreasury();

        assertThat(byOfficers(new Operation.PayRequest(LANDLORD, 4, "No. 50 (checked)", town.nowMillis() / 1000), 0))
                .isEqualTo(DONE);
        assertThat(owedToLandlord().values()).extracting(Claim::name).containsExactly("No. 50 (checked)");
    }

    @Test
    void anApprovalEndsWithTheMonthThatItWasFor() {
        rentAsTreasury();
        var payment = new Operation.PayRequest(LANDLORD, 30, "rent", 0);
        assertThat(perform(5, new Operation.PayFrom(TENANT, payment, 30))).isEqualTo(Verdict.APPROVED);
        assertThat(collect(30, JANUARY)).isEqualTo(DONE);
        perform(5, new Operation.Vote(TENANT, new Motion.Cancel("Rent")));
        passUntil(JANUARY + 1);

        assertThat(perform(6, new Operation.PayFrom(TENANT, payment, 0))).isEqualTo(Verdict.APPROVED);
        assertThat(received()).isEqualTo(30);
    }

    @Test
    void andWithAnInvoiceThatAnotherHasPaid() {
        becomeTreasury();
        bill(LANDLORD, TENANT, "No. 7", 30);
        var payment = new Operation.PayRequest(LANDLORD, 30, "No. 7", 0);
        var other = new Operation.PayFrom(TENANT, new Operation.PayRequest(LANDLORD, 30, "No. 8", 0), 0);
        perform(5, new Operation.PayFrom(TENANT, payment, 30));
        perform(5, other);
        var code = new ClaimCode(
                TENANT, owedToLandlord().values().iterator().next().secret());
        assertThat(perform(9, new Operation.PayRequest(LANDLORD, 30, "No. 7", code.asMade())))
                .isEqualTo(DONE);
        passDays(Claim.KEPT_DAYS + 1);

        assertThat(List.of(perform(6, new Operation.PayFrom(TENANT, payment, 0)), perform(6, other)))
                .containsExactly(Verdict.APPROVED, DONE);
    }

    @Test
    void orThatIsDeclined() {
        becomeTreasury();
        bill(LANDLORD, TENANT, "No. 7", 30);
        var payment = new Operation.PayRequest(LANDLORD, 30, "No. 7", 0);
        perform(5, new Operation.PayFrom(TENANT, payment, 30));
        perform(5, new Operation.ChangeClaim(TENANT, ClaimChange.decline(LANDLORD, "No. 7", 30)));

        assertThat(perform(6, new Operation.PayFrom(TENANT, payment, 0))).isEqualTo(Verdict.APPROVED);
    }

    private Verdict byNewRequest(String reference) {
        return perform(TENANT, new Operation.PayRequest(LANDLORD, 1, reference, town.nowMillis() / 1000));
    }

    private void foundInVersion2() {
        town = Town.inVersion(Version.SECOND);
        ledger = town.open();
    }

    private void upgrade() {
        assertThat(town.vote(ledger, new Change.Upgrade(Version.THIRD, 0))).isEqualTo(DONE);
    }

    @Test
    void aRequestFromVersion1IsPaidOnlyOnTheWordThatTheStatementWasSearched() {
        town = Town.inVersion(Version.FIRST);
        ledger = town.open();
        town.vote(ledger, new Change.Upgrade(Version.SECOND, 0));
        var undated = new Operation.PayRequest(LANDLORD, 1, "No. 0", 0);
        var unnamed = new Operation.PayRequest(LANDLORD, 1, "", town.nowMillis() / 1000);
        assertThat(perform(TENANT, undated.asSearched())).as("under version 2").isEqualTo(NOT_DUE);
        upgrade();
        passDays(1);

        for (Operation.PayRequest old : List.of(undated, unnamed)) {
            assertThat(Stream.of(old, old.asSearched(), old.asSearched(), old).map(each -> perform(TENANT, each)))
                    .containsExactly(CANNOT_TELL, DONE, ALREADY_PAID, ALREADY_PAID);
        }
        assertThat(byNewRequest("No. 1")).isEqualTo(DONE);
    }

    @Test
    @ExpectedToFail(
            value = "bug-k-17: version 1 paid a request by a plain transfer",
            withExceptions = AssertionError.class)
    void aRowDoesNotRepeatWhatVersion1SignedForARequest() {
        perform(TENANT, new Operation.PayRequest(LANDLORD, 1, "No. 0", 0).transfer());

        assertThat(byRow("Bills", 1, "No. 0")).isNotEqualTo(DONE);
    }

    @Test
    @ExpectedToFail(value = "bug-k-20: only its name makes a payment a rent", withExceptions = AssertionError.class)
    void rentThatWasPaidUnderAnotherNameIsNotCollected() {
        grant("Rent", 30, JANUARY);
        byHand(30, "Flat");

        assertThat(collect(30, JANUARY)).isNotEqualTo(DONE);
    }

    private void payRequestsWithoutRoom(int count) {
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
        for (int each = 0; each < count; each++) {
            perform(TENANT, new Operation.PayRequest(LANDLORD, 1, "No. " + each, town.nowMillis() / 1000));
            passDays(1);
        }
    }

    @Test
    void noMonthLapsesForWantOfRoom() {
        oweTwoYearsWithoutRoom();
        cancel("Rent");

        assertThat(leftToLandlord()).isEqualTo(24 * 200);
    }

    @Test
    void norIfTheRentIsHeldFirst() {
        holdTwoYearsWithoutRoom();
        assertThat(withFreshKey(new Motion.Cancel("Rent"))).contains(DONE);

        assertThat(leftToLandlord()).isEqualTo(24 * 200);
        assertThat(Town.list(ledger, Sorts.OWED_THROUGH, TENANT, ClaimKey.firstOf(LANDLORD)))
                .isEmpty();
    }

    @Test
    void norOneThatHasBounced() {
        rentWithoutRoom();
        assertThat(collect(200, JANUARY)).isEqualTo(Verdict.PAYER_SHORT);
        cancel("Rent");

        assertThat(leftToLandlord()).isEqualTo(200);
    }

    @Test
    void aMonthFromBeforeItWasHeldCanBeForgivenThoughItHasNoClaim() {
        holdTwoYearsWithoutRoom();

        assertThat(Stream.of(JANUARY, 24L).map(month -> forgive("Rent", ClaimKey.slotOf(month), 200)))
                .containsExactly(DONE, Verdict.MANDATE_HELD);
    }

    @Test
    void norIsOneOwedTwiceOnceItIsConfirmed() {
        holdTwoYearsWithoutRoom();
        assertThat(withFreshKey(new Motion.Grant(rent("Rent", 200, JANUARY).confirmedBy(FRESH.publicKey()))))
                .contains(DONE);
        withFreshKey(new Motion.Cancel("Rent"));

        assertThat(leftToLandlord()).isEqualTo(26 * 200);
    }

    @Test
    void norAfterTenYears() {
        grant("Rent", 1, JANUARY);
        passUntil(121);
        cancel("Rent");

        assertThat(leftToLandlord()).isEqualTo(121);
    }

    @Test
    @ExpectedToFail(value = "bug-k-5: one action writes down at most a century", withExceptions = AssertionError.class)
    void norAfterACentury() {
        grant("Rent", 1, JANUARY);
        passUntil(1_201);
        cancel("Rent");

        assertThat(owedToLandlord()).containsKey(ClaimKey.of(TENANT, "Rent", ClaimKey.slotOf(JANUARY)));
    }

    @Test
    @ExpectedToFail(value = "bug-k-95: each bounce has its line", withExceptions = AssertionError.class)
    void aMonthThatBouncesAgainAddsNoLineToTheTenantsStatement() {
        grant("Rent", 200, JANUARY);
        collect(200, JANUARY);
        Account before = ledger.account(TENANT).orElseThrow();
        collect(200, JANUARY);

        assertThat(ledger.account(TENANT).orElseThrow().lines()).isEqualTo(before.lines());
    }

    @Test
    @ExpectedToFail(value = "bug-k-95: only its payer can end a rent", withExceptions = AssertionError.class)
    void aLandlordCanDismissATenant() {
        grant("Rent", 30, JANUARY);

        assertThat(perform(LANDLORD, new Operation.Vote(TENANT, new Motion.Cancel("Rent"))))
                .isEqualTo(DONE);
    }

    private void holdTwoYearsWithoutRoom() {
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        oweTwoYearsWithoutRoom();
        assertThat(vote(new Motion.Revoke(Town.keyOf(TENANT).publicKey()))).isEqualTo(DONE);
        passUntil(26);
    }

    private Optional<Verdict> withFreshKey(Motion motion) {
        return town.attempt(ledger, TENANT, FRESH, new Operation.Vote(TENANT, motion));
    }

    @Test
    void theOfficersOfAClosedTreasuryNeitherBillNorRent() {
        becomeTreasury();
        var closing = new Mandate.Departure(Town.keyOf(TENANT).publicKey(), OptionalInt.empty());
        byQuorum(new Operation.Vote(TENANT, new Motion.Grant(closing)));
        assertThat(perform(TENANT, new Depart(TENANT, OptionalInt.empty()))).isEqualTo(DONE);

        assertThat(List.of(
                        perform(5, new Operation.ChangeClaim(TENANT, ClaimChange.bill(LANDLORD, "No. 7", 5, 0))),
                        perform(5, new Operation.Vote(TENANT, new Motion.Grant(rent("Rent", 30, JANUARY))))))
                .containsOnly(Verdict.ACCOUNT_CLOSED);
    }

    private void oweTwoYearsWithoutRoom() {
        rentWithoutRoom();
        passUntil(24);
    }

    private void rentWithoutRoom() {
        grant("Rent", 200, JANUARY);
        IntStream.range(0, 2).forEach(_ -> town.spendShare(ledger, TENANT));
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
    }

    private long leftToLandlord() {
        return owedToLandlord().values().stream().mapToLong(Claim::left).sum();
    }

    private void payAndRefund(long billed, long paid) {
        bill(LANDLORD, TENANT, "No. 7", billed);
        assertThat(List.of(
                        byHand(paid, "No. 7"),
                        refund(paid),
                        perform(LANDLORD, new Operation.Transfer(TENANT, paid, "No. 7"))))
                .containsOnly(DONE);
    }

    /** An invoice to anybody has the lowest key. */
    private void sweepSettledClaimsOf(long creditor) {
        bill(creditor, ClaimKey.ANYBODY, "Eggs", 3);
        var withdrawal = ClaimChange.forgive(ClaimKey.ANYBODY, "Eggs", ClaimKey.INVOICE, 3);
        assertThat(perform(creditor, new Operation.ChangeClaim(creditor, withdrawal)))
                .isEqualTo(DONE);
    }

    @Test
    void aPartThatIsOwedIsNotCalledPaid() {
        grant("Rent", 30, JANUARY);
        perform(TENANT, new Operation.PayRequest(LANDLORD, 10, "Rent", town.nowMillis() / 1000));
        byHand(20, "Rent");
        passUntil(FEBRUARY);
        byHand(20, "Rent");

        assertThat(perform(TENANT, new Operation.PayRequest(LANDLORD, 10, "Rent", town.nowMillis() / 1000)))
                .isEqualTo(CANNOT_TELL);
    }

    @Test
    void aLandlordsTreeSaysWhatIsOwedOfARentHeldWithoutRoom() {
        holdTwoYearsWithoutRoom();
        assertThat(Town.list(ledger, Sorts.CLAIMED_THROUGH, LANDLORD, ClaimKey.firstOf(0)))
                .isEqualTo(Map.of(ClaimKey.of(TENANT, "Rent", 0), 23L));

        withFreshKey(new Motion.Cancel("Rent"));
        assertThat(Town.list(ledger, Sorts.CLAIMED_THROUGH, LANDLORD, ClaimKey.firstOf(0)))
                .isEmpty();
    }

    private void becomeTreasury() {
        vote(new Motion.Appoint(Board.ofOfficers(trustees(5, 6), 2)));
    }

    private void rentAsTreasury() {
        becomeTreasury();
        byQuorum(new Operation.Vote(TENANT, new Motion.Grant(rent("Rent", 30, JANUARY))));
    }

    private Verdict byOfficers(Operation.PayRequest payment, long left) {
        return byQuorum(new Operation.PayFrom(TENANT, payment, left));
    }

    private Verdict byQuorum(Operation operation) {
        perform(5, operation);
        return perform(6, operation);
    }

    private static Operation recovery(long account) {
        return new Operation.Recover(account, NewKey.forRotation(FRESH, account));
    }

    private Verdict bill(long creditor, long debtor, String name, long amount) {
        return perform(creditor, new Operation.ChangeClaim(creditor, ClaimChange.bill(debtor, name, amount, 0)));
    }

    private Verdict refund(long inAll) {
        return perform(LANDLORD, new Operation.ChangeClaim(LANDLORD, ClaimChange.refund(TENANT, "No. 7", inAll)));
    }

    private Verdict forgive(String name, long slot, long inAll) {
        return perform(LANDLORD, new Operation.ChangeClaim(LANDLORD, ClaimChange.forgive(TENANT, name, slot, inAll)));
    }

    private Verdict byHand(long amount, String reference) {
        return perform(TENANT, new Operation.Transfer(LANDLORD, amount, reference));
    }

    private Verdict byRow(String run, long amount, String reference) {
        Action batch = town.action(
                TENANT, new PaymentRun(run, List.of(new Operation.Transfer(LANDLORD, amount, reference))).batch(0));
        Outcome outcome = town.order(ledger, batch).outcome(0);
        assertThat(outcome.verdict()).isEqualTo(DONE);
        return outcome.ofRow(0, batch.id()).verdict();
    }

    private static Mandate.Monthly rent(String name, long amount, long month) {
        return new Mandate.Monthly(Town.keyOf(TENANT).publicKey(), name, LANDLORD, amount, month);
    }

    private Verdict grant(String name, long amount, long month) {
        return vote(new Motion.Grant(rent(name, amount, month)));
    }

    private void cancel(String name) {
        assertThat(vote(new Motion.Cancel(name))).isEqualTo(DONE);
    }

    private Verdict vote(Motion motion) {
        return perform(TENANT, new Operation.Vote(TENANT, motion));
    }

    private Verdict collect(long amount, long month) {
        return perform(LANDLORD, new Operation.Collect(TENANT, "Rent", LANDLORD, amount, month));
    }

    private void passDays(int days) {
        town.pass(Duration.ofDays(days).toMillis());
    }

    private void passUntil(long month) {
        passUntil(Months.named(month).atDay(10) + "T00:00Z");
    }

    private void passUntil(String time) {
        town.pass(OffsetDateTime.parse(time).toInstant().toEpochMilli() - town.nowMillis());
    }

    private Map<ClaimKey, Claim> owedToLandlord() {
        return claimsOf(LANDLORD);
    }

    private Map<ClaimKey, Claim> claimsOf(long creditor) {
        return Town.list(ledger, Sorts.CLAIMS, creditor, ClaimKey.firstOf(ClaimKey.ANYBODY));
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private long received() {
        Account landlord = Town.read(ledger, new Query.OfAccount(LANDLORD)).orElseThrow();
        return landlord.balance() - Town.BALANCE;
    }
}
