package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.CANNOT_TELL;
import static coop.tidewater.protocol.action.Verdict.CLAIM_EXISTS;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What older versions recorded holds after the upgrade. What they lost is paid only on the word that the statement was searched. */
class LostRecordsTest extends TenantAndLandlord {
    @Test
    void aMonthThatVersion2SettledStaysPaid() {
        town = Town.inVersion(Version.SECOND);
        ledger = town.open();
        grant("Rent", 30, JANUARY);
        collect(30, JANUARY);
        cancel("Rent");
        assertThat(byHand(1, "Rent"))
                .as("version 2's blocks replay as they were")
                .isEqualTo(DONE);
        upgrade();

        assertThat(List.of(byHand(30, "rent"), grant("Rent", 30, JANUARY), grant("Gas", 1, JANUARY)))
                .containsExactly(ALREADY_PAID, NOT_DUE, DONE);
    }

    @Test
    void aNewInvoiceInheritsNoRefund() {
        foundIn(Version.THIRD);
        bill(LANDLORD, TENANT, "No. 7", 20);
        byHand(20, "No. 7");
        refund(20);
        passDays(401);
        sweepSettledClaimsOf(LANDLORD);
        upgrade();

        assertThat(bill(LANDLORD, TENANT, "No. 7", 20)).isEqualTo(CLAIM_EXISTS);
    }

    @Test
    void anInvoiceThatVersion3TookForForgottenIsNotRefundedAgain() {
        foundIn(Version.THIRD);
        payAndRefund(20, 20);
        passDays(401);
        sweepSettledClaimsOf(TENANT);
        upgrade();

        assertThat(refund(20)).isEqualTo(CANNOT_TELL);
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
    void aRefundThatVersion2HasForgottenIsNotOwedAgain() {
        foundIn(Version.SECOND);
        payAndRefund(50, 20);
        passDays(401);
        sweepSettledClaimsOf(TENANT);
        upgrade();

        assertThat(refund(20)).isEqualTo(CANNOT_TELL);
    }

    @Test
    void thatDoubtYieldsOnceToTheSellersWordAndStopsNoNewInvoice() {
        billAgainInVersion2(30);
        var searched = new Operation.ChangeClaim(
                LANDLORD, ClaimChange.refund(TENANT, "No. 7", 5).asSearched());

        assertThat(List.of(perform(LANDLORD, searched), perform(LANDLORD, searched), refund(6)))
                .containsExactly(DONE, CLAIM_EXISTS, DONE);
        assertThat(claimsOf(TENANT).values()).map(Claim::left).containsExactly(6L);
        bill(LANDLORD, TENANT, "No. 8", 5);
        byHand(5, "No. 8");
        assertThat(perform(LANDLORD, new Operation.ChangeClaim(LANDLORD, ClaimChange.refund(TENANT, "No. 8", 5))))
                .isEqualTo(DONE);
    }

    private void billAgainInVersion2(long amount) {
        foundIn(Version.SECOND);
        payAndRefund(20, 20);
        passDays(401);
        sweepSettledClaimsOf(LANDLORD);
        assertThat(List.of(bill(LANDLORD, TENANT, "No. 7", amount), byHand(amount, "No. 7")))
                .containsOnly(DONE);
        upgrade();
    }

    @Test
    void aRequestWhoseMarkHadNoRoomIsPaidNeitherByARowNorUnderANewDate() {
        foundIn(Version.THIRD);
        payRequestsWithoutRoom(40);
        upgrade();

        assertThat(List.of(byRow("Bills", 1, "No. 0"), byNewRequest("No. 0"))).containsOnly(CANNOT_TELL);
        assertThat(List.of(byNewRequest("No. 40"), byRow("May", 1, "Wage"), byRow("June", 1, "Wage")))
                .containsOnly(DONE);
    }

    @Test
    void norByARowIfVersion2HasDroppedIt() {
        dropSomeInVersion2();
        assertThat(byRow("Bills", 1, "No. 0")).isEqualTo(CANNOT_TELL);

        assertThat(List.of(byLink(newLink("No. 40", 1)), byRow("Wages", 1, ""), byRow("More bills", 1, "No. 0")))
                .containsExactly(DONE, DONE, CANNOT_TELL);
    }

    @Test
    void aRowWhoseMarkHadNoRoomStopsARequestThatIsMadeLater() {
        foundIn(Version.THIRD);
        payRequestsWithoutRoom(32);
        byRow("Bills", 1, "No. 40");
        upgrade();
        passDays(1);

        assertThat(List.of(byNewRequest("No. 40"), byNewRequest("No. 41"), byRow("More bills", 1, "No. 40")))
                .containsExactly(CANNOT_TELL, DONE, DONE);
    }

    @Test
    void aRequestThatARowsMarkHasStoppedStaysStoppedOnceThatIsDropped() {
        foundIn(Version.THIRD);
        byRow("May", 1, "Dues");
        passDays(1);
        var request = new Operation.PayRequest(LANDLORD, 1, "Dues", town.nowMillis() / 1000);
        byRow("June", 1, "Dues");
        assertThat(perform(TENANT, request)).isEqualTo(ALREADY_PAID);

        payRequestsWithoutRoom(32);
        upgrade();
        assertThat(perform(TENANT, request)).isEqualTo(CANNOT_TELL);
    }

    @Test
    void aRequestThatVersion2HasDroppedIsNotPaidUnderANewDate() {
        dropSomeInVersion2();

        assertThat(byNewRequest("No. 0")).isEqualTo(CANNOT_TELL);
    }

    private void dropSomeInVersion2() {
        foundIn(Version.SECOND);
        payRequestsWithoutRoom(40);
        upgrade();
        passDays(1);
    }

    @Test
    void aSealedPaymentIsDoneOnlyIfItsSignerHasLookedAtVersion2sMarks() {
        foundIn(Version.SECOND);
        passUntil(JANUARY);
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

    @Test
    void theDoubtNeverEndsAndStopsNoOtherRow() {
        foundIn(Version.THIRD);
        payRequestsWithoutRoom(40);
        upgrade();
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
    void aCheckedPaymentPaysNoInvoiceThatIsForgivenOrWasPaidByHand() {
        dropSomeInVersion2();
        bill(LANDLORD, TENANT, "No. 50", 4);
        bill(LANDLORD, TENANT, "No. 51", 4);
        assertThat(List.of(forgive("No. 50", ClaimKey.INVOICE, 4), byHand(4, "No. 51")))
                .containsOnly(DONE);
        becomeTreasury();

        assertThat(byOfficersThenChecked("No. 50", 4)).containsExactly(CANNOT_TELL, ALREADY_PAID);
        assertThat(byOfficersThenChecked("No. 51", 4)).containsExactly(CANNOT_TELL, ALREADY_PAID);
    }

    @Test
    void aPaymentThatNamesItsDebtIsInNoSuchDoubt() {
        dropSomeInVersion2();
        bill(LANDLORD, TENANT, "No. 50", 4);
        passDays(1);
        var byTerms = Operation.PayDebt.of(TENANT, new Debt.Request(LANDLORD, "No. 51", 1, 0));

        assertThat(List.of(pay(new Debt.Invoice(LANDLORD, "No. 50", TENANT, 0), 0, 4), byLink(newLink("No. 52", 1))))
                .containsOnly(DONE);
        assertThat(Stream.of(byTerms, byTerms.asSearched(), byTerms.asSearched())
                        .map(each -> perform(TENANT, each)))
                .containsExactly(CANNOT_TELL, DONE, ALREADY_PAID);
    }

    @Test
    void theEarlierOfTwoOpenMonthsThatVersion2DroppedIsInDoubtUntilItIsOver() {
        foundIn(Version.SECOND);
        grant("Rent", 30, JANUARY);
        collect(30, JANUARY);
        cancel("Rent");
        passUntil("1970-02-01T00:00Z");
        assertThat(List.of(grant("Gas", 1, FEBRUARY), byHand(1, "Gas"))).containsOnly(DONE);
        upgrade();

        assertThat(List.of(byHand(30, "Rent"), grant("Rent", 30, JANUARY))).containsOnly(CANNOT_TELL);
        var offer = RentChange.offer(TENANT, new RentOffer("Rent", 30, 0, Claim.LAST_DAY));
        assertThat(perform(LANDLORD, new ChangeRent(LANDLORD, offer))).isEqualTo(Verdict.NOT_DUE);
        passDays(1);
        assertThat(byHand(1, "Eggs")).isEqualTo(DONE);
    }

    @Test
    void anOlderLibrarysWordAboutVersion1LiftsNoOtherDoubt() {
        dropSomeInVersion2();

        assertThat(perform(TENANT, new Operation.PayRequest(LANDLORD, 1, "No. 0", 0).asSearched()))
                .isEqualTo(CANNOT_TELL);
    }

    @Test
    void aLinkFromBeforeTheUpgradeIsStillKnownByItsTerms() {
        foundIn(Version.THIRD);
        passDays(1);
        assertThat(byNewRequest("Eggs")).isEqualTo(DONE);
        passDays(1);
        Debt.Request paidByATransfer = newLink("Eggs", 1);
        Debt.Request unpaid = newLink("Milk", 1);
        upgrade();
        passDays(500);

        assertThat(Stream.of(paidByATransfer, unpaid, unpaid, newLink("Eggs", 1))
                        .map(this::byLink))
                .containsExactly(ALREADY_PAID, DONE, ALREADY_PAID, DONE);
    }

    @Test
    void whatVersion3NotedForWantOfRoomStaysOwed() {
        foundIn(Version.THIRD);
        holdTwoYearsWithoutRoom();
        assertThat(Town.list(ledger, Sorts.CLAIMED_THROUGH, LANDLORD, ClaimKey.firstOf(0)))
                .hasSize(1);
        upgrade();
        withFreshKey(new Motion.Cancel("Rent"));

        assertThat(leftToLandlord()).isEqualTo(24 * 200);
        assertThat(Town.list(ledger, Sorts.CLAIMED_THROUGH, LANDLORD, ClaimKey.firstOf(0)))
                .isEmpty();
        assertThat(Town.list(ledger, Sorts.OWED_THROUGH, TENANT, ClaimKey.firstOf(0)))
                .isEmpty();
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
}
