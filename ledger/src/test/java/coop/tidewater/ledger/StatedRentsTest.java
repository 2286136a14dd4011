package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.APPROVED;
import static coop.tidewater.protocol.action.Verdict.BEYOND_CEILING;
import static coop.tidewater.protocol.action.Verdict.BEYOND_CLAIM;
import static coop.tidewater.protocol.action.Verdict.CLAIM_EXISTS;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static coop.tidewater.protocol.action.Verdict.NO_MANDATE;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_CLAIM;
import static coop.tidewater.protocol.action.Verdict.NO_VOTE;
import static coop.tidewater.protocol.action.Verdict.SHORT_NOTICE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.tree.Sorts;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A rent on its landlord's terms. It is January 1970, and the tenant holds 100. */
class StatedRentsTest extends TenantAndLandlord {
    private static final RentOffer TERMS = new RentOffer("Rent", 30, 0, Claim.LAST_DAY);

    @Test
    void anOfferOwesNothingAndTakesNoneOfTheTenantsRoom() {
        long heldBytes = heldBy(TENANT);

        assertThat(byLandlord(RentChange.offer(TENANT, TERMS))).isEqualTo(DONE);

        assertThat(collect(30, JANUARY)).isEqualTo(NO_MANDATE);
        assertThat(leftByMonth()).isEmpty();
        assertThat(heldBy(TENANT)).isEqualTo(heldBytes);
    }

    @Test
    void onlyTheTermsOnOfferAreAcceptedAndOnlyByTheTenant() {
        byLandlord(RentChange.offer(TENANT, TERMS));
        byLandlord(RentChange.offer(TENANT, new RentOffer("Rent", 35, 0, Claim.LAST_DAY)));

        assertThat(List.of(
                        byTenant(RentChange.accept(LANDLORD, TERMS, 40)),
                        perform(LANDLORD, new ChangeRent(TENANT, RentChange.accept(LANDLORD, TERMS, 40))),
                        byTenant(RentChange.decline(LANDLORD, "rent")),
                        byLandlord(RentChange.withdraw(TENANT, "Rent"))))
                .containsExactly(NO_SUCH_CLAIM, NO_VOTE, DONE, NO_SUCH_CLAIM);
    }

    @Test
    void aTenantCanNeitherLowerItNorCancelAMonth() {
        agree(TERMS, 40);
        cancel("Rent");
        assertThat(grant("Rent", 3, JANUARY)).isEqualTo(DONE);
        passUntil(FEBRUARY);

        assertThat(Stream.of(3L, 30L).map(amount -> collect(amount, FEBRUARY))).containsOnly(NO_MANDATE);
        assertThat(leftByMonth()).isEqualTo(Map.of(JANUARY, 30L, FEBRUARY, 30L));
        assertThat(Town.list(ledger, Sorts.ACCEPTED_TENANTS, LANDLORD)).containsOnlyKeys(TENANT);
    }

    @Test
    void norAcceptItAfterSettlingItsMonthsCheaply() {
        byLandlord(RentChange.offer(TENANT, TERMS));
        grant("Rent", 3, FEBRUARY);
        assertThat(pay(month(FEBRUARY), 0, 3)).isEqualTo(DONE);

        assertThat(byTenant(RentChange.accept(LANDLORD, TERMS, 30))).isEqualTo(NOT_DUE);
    }

    @Test
    void withoutAMandateItIsPaidByItsNameOnce() {
        agree(TERMS, 30);
        cancel("Rent");
        passUntil(FEBRUARY);

        assertThat(List.of(
                        sealedBesides(List.of()),
                        collect(30, JANUARY),
                        byHand(30, "rent"),
                        byRow("Rent", 30, ""),
                        byHand(30, "Rent")))
                .containsExactly(Verdict.UNSEEN_NAME, NO_MANDATE, DONE, DONE, ALREADY_PAID);
        passUntil(MARCH);
        assertThat(List.of(byTenant(RentChange.allow(LANDLORD, "Rent", 30)), collect(30, MARCH)))
                .containsOnly(DONE);
        assertThat(received()).isEqualTo(90);
    }

    @Test
    void aRaiseNeedsNoticeAndStaysUnderTheCeiling() {
        agree(TERMS, 40);

        assertThat(List.of(
                        byLandlord(RentChange.amend(TENANT, "Rent", 41, day("02-01"))),
                        byLandlord(RentChange.amend(TENANT, "Rent", 40, day("01-30"))),
                        byLandlord(RentChange.amend(TENANT, "Rent", 40, day("02-01"))),
                        byTenant(RentChange.allow(LANDLORD, "Rent", 39))))
                .containsExactly(BEYOND_CEILING, SHORT_NOTICE, DONE, BEYOND_CEILING);
        passUntil(FEBRUARY);
        assertThat(List.of(collect(40, JANUARY), collect(30, JANUARY), collect(40, FEBRUARY)))
                .containsExactly(BEYOND_CLAIM, DONE, DONE);
    }

    @Test
    void aPartOfAMonthCostsItsDaysAndAllRoomComesBack() {
        long landlordsBytes = heldBy(LANDLORD);
        agree(new RentOffer("Rent", 30, day("01-22"), day("02-14")), 30);
        passUntil(MARCH);
        assertThat(leftByMonth()).isEqualTo(Map.of(JANUARY, 9L, FEBRUARY, 15L));

        assertThat(List.of(collect(15, FEBRUARY), collect(30, MARCH), collect(9, JANUARY)))
                .containsExactly(DONE, NOT_DUE, DONE);
        assertThat(ledger.account(TENANT).orElseThrow().extended()).isEmpty();
        assertThat(Town.list(ledger, Sorts.RENTS, LANDLORD, ClaimKey.firstOf(0)))
                .isEmpty();
        assertThat(Town.list(ledger, Sorts.ACCEPTED_TENANTS, LANDLORD)).isEmpty();
        assertThat(List.of(heldBy(LANDLORD), heldBy(TENANT))).containsExactly(landlordsBytes, landlordsBytes + 2 * 44);
    }

    @Test
    void aLastDayThatIsWorthLessThanACreditStillEndsIt() {
        agree(new RentOffer("Rent", 20, 0, day("02-01")), 20);
        passUntil(FEBRUARY);

        assertThat(List.of(collect(20, JANUARY), collect(1, FEBRUARY))).containsOnly(DONE);
        assertThat(ledger.account(TENANT).orElseThrow().extended()).isEmpty();
    }

    @Test
    void aTenantLeavesWithNoticeAndTheLandlordCannotExtendIt() {
        agree(TERMS, 30);

        assertThat(List.of(
                        byTenant(RentChange.giveNotice(LANDLORD, "Rent", day("01-30"))),
                        byTenant(RentChange.giveNotice(LANDLORD, "Rent", day("02-14"))),
                        byLandlord(RentChange.end(TENANT, "Rent", day("02-28"))),
                        byLandlord(RentChange.amend(TENANT, "Rent", 30, day("03-01")))))
                .containsExactly(SHORT_NOTICE, DONE, Verdict.UNFIT_CHANGE, NO_SUCH_CLAIM);
        passUntil(MARCH);
        assertThat(leftByMonth()).isEqualTo(Map.of(JANUARY, 30L, FEBRUARY, 15L));
    }

    @Test
    void aMonthThatIsPaidAheadKeepsItsAmountAndIsRefundedOnce() {
        agree(TERMS, 40);
        assertThat(List.of(pay(month(MARCH), 0, 30), collect(30, JANUARY), pay(month(FEBRUARY), 0, 30)))
                .containsExactly(NOT_DUE, DONE, DONE);
        byLandlord(RentChange.amend(TENANT, "Rent", 40, day("02-01")));
        passUntil(FEBRUARY);
        assertThat(collect(10, FEBRUARY)).isEqualTo(NOT_DUE);

        assertThat(byLandlord(RentChange.end(TENANT, "Rent", day("02-14")))).isEqualTo(DONE);
        assertThat(Stream.of(31L, 15L, 15L).map(this::refundFebruary))
                .containsExactly(BEYOND_CLAIM, DONE, CLAIM_EXISTS);
        assertThat(Stream.of(1, 2).map(_ -> perform(LANDLORD, new Operation.Transfer(TENANT, 15, "Rent (1970-02)"))))
                .containsExactly(DONE, ALREADY_PAID);
        passUntil(MARCH);
        assertThat(leftByMonth()).isEmpty();
        assertThat(received()).isEqualTo(45);
    }

    @Test
    void aRecoveryHoldsItsCollectionButNotItsDebt() {
        vote(new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY)));
        agree(TERMS, 30);
        Stream.of(5L, 6L).forEach(guardian -> perform(guardian, recovery(TENANT)));
        town.pass(DELAY.toMillis());
        bill(LANDLORD, 9, "No. 7", 1);
        passUntil(FEBRUARY);

        assertThat(List.of(collect(30, JANUARY), forgive("Rent", ClaimKey.slotOf(FEBRUARY), 10)))
                .containsExactly(Verdict.MANDATE_HELD, DONE);
        assertThat(leftByMonth()).isEqualTo(Map.of(JANUARY, 30L, FEBRUARY, 20L));
    }

    @Test
    void oneOfficerStatesAndRaisesButOnlyAQuorumLowersOrEnds() {
        perform(LANDLORD, new Operation.Vote(LANDLORD, new Motion.Appoint(Board.ofOfficers(trustees(5, 6), 2))));
        agree(TERMS, 40);
        var lowering = new ChangeRent(LANDLORD, RentChange.amend(TENANT, "Rent", 3, 0));

        assertThat(Stream.of(
                                RentChange.amend(TENANT, "Rent", 40, day("02-01")),
                                RentChange.offer(TENANT, new RentOffer("Rent", 3, 0, Claim.LAST_DAY)),
                                RentChange.end(TENANT, "Rent", 0),
                                lowering.change())
                        .map(change -> perform(5, new ChangeRent(LANDLORD, change))))
                .containsExactly(DONE, APPROVED, APPROVED, APPROVED);
        assertThat(leftByMonth()).isEqualTo(Map.of(JANUARY, 30L));
        assertThat(List.of(perform(LANDLORD, lowering), perform(6, lowering))).containsExactly(NO_VOTE, DONE);
        assertThat(leftByMonth()).isEqualTo(Map.of(JANUARY, 3L));
    }

    @Test
    void aTreasuryAcceptsByItsQuorum() {
        becomeTreasury();
        byLandlord(RentChange.offer(TENANT, TERMS));
        var acceptance = new ChangeRent(TENANT, RentChange.accept(LANDLORD, TERMS, 30));

        assertThat(List.of(perform(5, acceptance), collect(30, JANUARY), perform(6, acceptance), collect(30, JANUARY)))
                .containsExactly(APPROVED, NO_MANDATE, DONE, DONE);
    }

    @Test
    void aMandateOfVersion3IsARentWithItsArrears() {
        foundIn(Version.THIRD);
        grant("Rent", 20, JANUARY);
        passUntil(MARCH);
        collect(20, JANUARY);
        upgrade();
        assertThat(byLandlord(RentChange.amend(TENANT, "Rent", 10, day("03-01"))))
                .isEqualTo(DONE);
        agree(new RentOffer("Rent", 30, day("04-01"), Claim.LAST_DAY), 30);
        passUntil(MARCH + 1);

        assertThat(leftByMonth()).isEqualTo(Map.of(FEBRUARY, 20L, MARCH, 10L, MARCH + 1, 30L));
        assertThat(List.of(collect(20, FEBRUARY), collect(10, MARCH), collect(30, MARCH + 1)))
                .containsOnly(DONE);
    }

    @Test
    void aMonthThatVersion3HasCollectedIsNotOfferedAgain() {
        foundIn(Version.THIRD);
        grant("Rent", 20, JANUARY);
        collect(20, JANUARY);
        upgrade();

        assertThat(byLandlord(RentChange.offer(TENANT, TERMS))).isEqualTo(NOT_DUE);
    }

    @Test
    void aRepeatedOfferSaysThatItIsAccepted() {
        agree(TERMS, 30);
        assertThat(byLandlord(RentChange.offer(TENANT, TERMS))).isEqualTo(CLAIM_EXISTS);
        collect(30, JANUARY);

        assertThat(byLandlord(RentChange.offer(TENANT, TERMS))).isEqualTo(CLAIM_EXISTS);
    }

    @Test
    void aHeldRentCanBeConfirmedHoweverOftenItsLandlordHasChangedIt() {
        grant("Rent", 30, JANUARY);
        for (int change = 1; change < Rent.MAX_STEPS; change++) {
            byLandlord(RentChange.amend(TENANT, "Rent", 30 - change, 10 * change));
        }
        byLandlord(RentChange.end(TENANT, "Rent", 200));
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        vote(new Motion.Revoke(Town.keyOf(TENANT).publicKey()));

        assertThat(withFreshKey(
                        new Motion.Grant(new Mandate.Monthly(FRESH.publicKey(), "Rent", LANDLORD, 30, JANUARY))))
                .contains(DONE);
        assertThat(collect(28, JANUARY)).isEqualTo(DONE);
    }

    private void agree(RentOffer terms, long ceiling) {
        assertThat(List.of(
                        byLandlord(RentChange.offer(TENANT, terms)),
                        byTenant(RentChange.accept(LANDLORD, terms, ceiling))))
                .containsOnly(DONE);
    }

    private Verdict byLandlord(RentChange change) {
        return perform(LANDLORD, new ChangeRent(LANDLORD, change));
    }

    private Verdict byTenant(RentChange change) {
        return perform(TENANT, new ChangeRent(TENANT, change));
    }

    private Verdict refundFebruary(long inAll) {
        return perform(
                LANDLORD, new Operation.ChangeClaim(LANDLORD, ClaimChange.refund(TENANT, "rent", FEBRUARY, inAll)));
    }

    private long heldBy(long account) {
        return ledger.account(account).orElseThrow().usage().of(Quota.MEMORY);
    }

    private static Debt month(long month) {
        return new Debt.Month(LANDLORD, "Rent", month);
    }

    private static long day(String monthAndDay) {
        return LocalDate.parse("1970-" + monthAndDay).toEpochDay();
    }
}
