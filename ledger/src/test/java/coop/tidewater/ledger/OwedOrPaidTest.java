package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.BEYOND_CLAIM;
import static coop.tidewater.protocol.action.Verdict.CLAIM_EXISTS;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.access.RentStop;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every way of paying gets the same answer to whether something is owed or paid. */
class OwedOrPaidTest extends TenantAndLandlord {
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
        assertThat(byHand(30, "Rent")).as("while it is still January somewhere").isEqualTo(ALREADY_PAID);
        passUntil("1970-02-01T00:00-12:00");
        assertThat(byHand(30, "Rent")).isEqualTo(DONE);
    }

    @Test
    void aRowThatBearsItsRunsNamePaysTheArrearsOfAnEndedRent() {
        grant("Rent", 30, JANUARY);
        passUntil(FEBRUARY);
        cancel("Rent");

        assertThat(byRow("Rent", 60, "")).isEqualTo(DONE);
        assertThat(owedToLandlord()).isEmpty();
    }

    @Test
    void theNextSuchRowDoesNotGoOnToAnInvoiceOfThatName() {
        bill(LANDLORD, TENANT, "Rent", 5);
        byHand(5, "Rent");
        grant("Rent", 30, JANUARY);
        cancel("Rent");
        passUntil(FEBRUARY);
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
    void anyNumberOfRentsStayPaidForOneMonth() {
        for (int round = 0; round < 2; round++) {
            for (int each = 0; each < 40; each++) {
                String name = "Shed " + each;
                assertThat(List.of(grant(name, 1, JANUARY), byHand(1, name)))
                        .isEqualTo(round == 0 ? List.of(DONE, DONE) : List.of(NOT_DUE, ALREADY_PAID));
                vote(new Motion.Cancel(name));
            }
        }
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
        assertThat(monthsOwed()).containsExactly(FEBRUARY);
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
                        .map(tenant -> town.action(tenant, FRESH, new Operation.Transfer(LANDLORD, 60, "Rent")))
                        .toArray(Action[]::new));

        assertThat(IntStream.range(0, paid.size()).mapToObj(paid::outcome)).containsOnly(Outcome.DONE);
        assertThat(received()).isEqualTo(60L * tenants.size());
        assertThat(owedToLandlord()).isEmpty();
    }

    @Test
    void aRentThatADelayedMotionHasEndedLeavesItsLandlordsList() {
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        grant("Rent", 30, JANUARY);
        becomeTreasury();
        assertThat(landlordsTenancies()).hasSize(1);
        town.pass(DELAY.toMillis());
        bill(LANDLORD, 9, "No. 7", 1);

        assertThat(landlordsTenancies()).isEmpty();
    }

    @Test
    void oneThatARecoveryHasHeldIsListedAsHeldHoweverLongTheNetworkStalled() {
        vote(new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY)));
        grant("Rent", 30, JANUARY);
        Stream.of(5L, 6L).forEach(guardian -> perform(guardian, recovery(TENANT)));
        passDays(20);
        bill(LANDLORD, 9, "No. 7", 1);
        assertThat(landlordsTenancies()).map(Tenancy::held).containsExactly(false);

        town.pass(DELAY.toMillis());
        bill(LANDLORD, 9, "No. 8", 1);
        assertThat(landlordsTenancies()).map(Tenancy::held).containsExactly(true);
    }

    @Test
    void oneWhoseMotionIsWithdrawnStays() {
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        grant("Rent", 30, JANUARY);
        becomeTreasury();
        vote(Motion.WITHDRAW);
        town.pass(DELAY.toMillis());
        bill(LANDLORD, 9, "No. 7", 1);

        assertThat(landlordsTenancies()).hasSize(1);
    }

    @Test
    void soDoesOneWhoseRecoveryRestedOnAGuardiansLostKey() {
        vote(new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY)));
        grant("Rent", 30, JANUARY);
        perform(5, new Operation.AddKey(NewKey.forRotation(Town.key("tablet"), 5)));
        Stream.of(5L, 6L).forEach(guardian -> perform(guardian, recovery(TENANT)));
        perform(5, new Operation.Vote(5, new Motion.Revoke(Town.keyOf(5).publicKey())));
        town.pass(DELAY.toMillis());
        bill(LANDLORD, 9, "No. 7", 1);

        assertThat(landlordsTenancies()).map(Tenancy::held).containsExactly(false);
    }

    @Test
    void aMotionFromBeforeTheUpgradeEndsItToo() {
        foundIn(3);
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        grant("Rent", 30, JANUARY);
        becomeTreasury();
        upgrade();
        assertThat(landlordsTenancies()).hasSize(1);
        town.pass(DELAY.toMillis());

        assertThat(landlordsTenancies()).isEmpty();
    }

    /** From the landlord's tree alone, as the protocol tells a client to read it. */
    private List<Tenancy> landlordsTenancies() {
        Map<ClaimKey, RentStop> stops = Town.list(ledger, Sorts.RENT_STOPS, LANDLORD, ClaimKey.firstOf(0));
        return Town.list(ledger, Sorts.TENANTS, LANDLORD).getOrDefault(TENANT, List.of()).stream()
                .flatMap(rent -> switch (stops.get(ClaimKey.of(TENANT, rent.name(), 0))) {
                    case RentStop stop
                    when stop.dueMillis() <= town.nowMillis() ->
                        stop.ends() ? Stream.empty() : Stream.of(rent.onHold());
                    case null, default -> Stream.of(rent);
                })
                .toList();
    }

    @Test
    void aTenantWhoHasBecomeATreasuryPaysItsArrearsOnce() {
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        grant("Rent", 30, JANUARY);
        passUntil(FEBRUARY);
        becomeTreasury();
        town.pass(DELAY.toMillis());

        assertThat(byOfficers(new Operation.PayRequest(LANDLORD, 60, "Rent", 0), 60))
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
                .isEqualTo(CLAIM_EXISTS);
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
    void anInvoiceStaysPaidForEver() {
        bill(LANDLORD, TENANT, "No. 7", 4);
        assertThat(byHand(4, "No. 7")).isEqualTo(DONE);

        for (int days : List.of(0, 402, 4_000)) {
            passDays(days);
            sweepSettledClaimsOf(LANDLORD);
            assertThat(List.of(
                            byHand(4, "No. 7"), byRow("Bills " + days, 4, "No. 7"), bill(LANDLORD, TENANT, "No. 7", 5)))
                    .containsExactly(ALREADY_PAID, ALREADY_PAID, CLAIM_EXISTS);
        }
    }

    @Test
    void theWordCheckedDoesNotPayItAgain() {
        bill(LANDLORD, TENANT, "No. 7", 4);
        assertThat(byHand(4, "No. 7")).isEqualTo(DONE);
        becomeTreasury();

        assertThat(byOfficersThenChecked("No. 7", 4)).containsOnly(ALREADY_PAID);
    }

    @Test
    void aRefundIsNotOwedAgainHoweverOldItIs() {
        payAndRefund(20, 20);
        passDays(401);
        sweepSettledClaimsOf(TENANT);

        assertThat(refund(20)).isEqualTo(CLAIM_EXISTS);
    }

    @Test
    void norWhileItsInvoiceIsStillOpen() {
        payAndRefund(50, 20);
        passDays(401);
        sweepSettledClaimsOf(TENANT);

        assertThat(refund(20)).isEqualTo(CLAIM_EXISTS);
    }

    @Test
    void arrearsUnderALongNameCanBePaid() {
        String name = "Rent and service charge, Flat 12, Harbour V😀 Housing Co-operative";
        grant(name, 30, JANUARY);
        assertThat(byHand(10, ClaimReference.of(name))).isEqualTo(DONE);
        passUntil(MARCH);
        cancel(name);
        becomeTreasury();

        assertThat(byOfficers(new Operation.PayRequest(LANDLORD, 80, ClaimReference.of(name), 0), 80))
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
    void thatWordIsNoPartOfWhatItsMarkStandsFor() {
        byRow("Bills", 1, "No. 8");
        becomeTreasury();

        assertThat(Stream.of("No. 8 (checked)", "No. 9 (checked)", "No. 9")
                        .map(name ->
                                byOfficers(new Operation.PayRequest(LANDLORD, 1, name, town.nowMillis() / 1000), 0)))
                .containsExactly(ALREADY_PAID, DONE, ALREADY_PAID);
    }

    @Test
    void norDoesItPayASettledInvoiceAgain() {
        bill(LANDLORD, TENANT, "No. 7", 4);
        assertThat(byHand(4, "No. 7")).isEqualTo(DONE);
        becomeTreasury();

        assertThat(Stream.of("No. 7", "No. 7 (checked)")
                        .map(name ->
                                byOfficers(new Operation.PayRequest(LANDLORD, 4, name, town.nowMillis() / 1000), 0)))
                .containsExactly(ALREADY_PAID, ALREADY_PAID);
    }

    @Test
    void aRowDoesNotPayAnInvoiceAgainAfter400Days() {
        bill(LANDLORD, TENANT, "No. 7", 4);
        assertThat(byHand(4, "No. 7")).isEqualTo(DONE);
        passDays(402);

        assertThat(byRow("Old bills", 4, "No. 7")).isEqualTo(ALREADY_PAID);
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
        assertThat(ledger.account(TENANT).orElseThrow().accessAt(0).votes())
                .map(Access.Vote::motion)
                .containsExactly(other.motion());

        assertThat(List.of(perform(6, new Operation.PayFrom(TENANT, payment, 0)), perform(6, other)))
                .containsExactly(ALREADY_PAID, DONE);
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

    /** A limit in the guarantees: only its name makes a payment a rent. */
    @Test
    void rentThatWasPaidUnderAnotherNameStaysOwed() {
        grant("Rent", 30, JANUARY);
        byHand(30, "Flat");

        assertThat(collect(30, JANUARY)).isEqualTo(DONE);
    }

    @Test
    void noMonthLapsesForWantOfRoom() {
        oweTwoYearsWithoutRoom();
        cancel("Rent");

        assertThat(leftToLandlord()).isEqualTo(25 * 200);
    }

    @Test
    void norIfTheRentIsHeldFirst() {
        holdTwoYearsWithoutRoom();
        assertThat(withFreshKey(new Motion.Cancel("Rent"))).contains(DONE);

        assertThat(leftToLandlord()).isEqualTo(25 * 200);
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

        assertThat(Stream.of(JANUARY, 25L).map(month -> forgive("Rent", ClaimKey.slotOf(month), 200)))
                .containsExactly(DONE, Verdict.MANDATE_HELD);
    }

    @Test
    void norIsOneOwedTwiceOnceItIsConfirmed() {
        holdTwoYearsWithoutRoom();
        assertThat(withFreshKey(new Motion.Grant(rent("Rent", 200, JANUARY).confirmedBy(FRESH.publicKey()))))
                .contains(DONE);
        withFreshKey(new Motion.Cancel("Rent"));

        assertThat(leftToLandlord()).isEqualTo(27 * 200);
    }

    @Test
    void norAfterTenYears() {
        grant("Rent", 1, JANUARY);
        passUntil(121);
        cancel("Rent");

        assertThat(leftToLandlord()).isEqualTo(122);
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
    void aLandlordCanDismissATenant() {
        grant("Rent", 30, JANUARY);
        collect(30, JANUARY);

        assertThat(perform(LANDLORD, new ChangeRent(LANDLORD, RentChange.end(TENANT, "Rent", 30))))
                .isEqualTo(DONE);
        assertThat(ledger.account(TENANT).orElseThrow().extended()).isEmpty();
        assertThat(Town.list(ledger, Sorts.TENANTS, LANDLORD)).isEmpty();
        assertThat(Town.list(ledger, Sorts.ACCEPTED_TENANTS, LANDLORD)).isEmpty();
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

    @Test
    void aPartThatIsOwedIsNotCalledPaid() {
        grant("Rent", 30, JANUARY);
        perform(TENANT, new Operation.PayRequest(LANDLORD, 10, "Rent", town.nowMillis() / 1000));
        byHand(20, "Rent");
        passUntil(FEBRUARY);
        byHand(20, "Rent");

        assertThat(perform(TENANT, new Operation.PayRequest(LANDLORD, 10, "Rent", town.nowMillis() / 1000)))
                .isEqualTo(CLAIM_EXISTS);
    }

    @Test
    void aLandlordsTreeSaysWhatIsOwedOfARentHeldWithoutRoom() {
        holdTwoYearsWithoutRoom();
        assertThat(leftByMonth()).hasSize(25).containsKeys(JANUARY, 24L);

        withFreshKey(new Motion.Cancel("Rent"));

        assertThat(leftByMonth()).hasSize(25).containsKeys(JANUARY, 24L);
    }

    @Test
    void monthsThatHadNoRoomAreStillPaidOneByOneAndKeepTheirAmountUnderANewMandate() {
        grant("Rent", 2, JANUARY);
        IntStream.range(0, 2).forEach(_ -> town.spendShare(ledger, TENANT));
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
        passUntil(24);
        cancel("Rent");
        assertThat(pay(new Debt.Month(LANDLORD, "Rent", JANUARY), 0, 2)).isEqualTo(DONE);
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE));
        passUntil(26);

        assertThat(grant("Rent", 1, 26)).isEqualTo(DONE);
        assertThat(leftByMonth()).hasSize(25).containsEntry(24L, 2L).containsEntry(26L, 1L);
        assertThat(List.of(byHand(50, "Rent"), byHand(49, "Rent"))).containsExactly(BEYOND_CLAIM, DONE);
        assertThat(Town.list(ledger, Sorts.RENTS, LANDLORD, ClaimKey.firstOf(0)))
                .isEmpty();
    }
}
