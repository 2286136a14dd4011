package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.quota.Quota;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the newest version's rules still get wrong. */
class OpenBugsOfDebtsTest extends BugsOfVersion4 {
    @BeforeEach
    void begin() {
        beginIn(Version.newest());
        runUntil("01-10");
    }

    @Test
    @ExpectedToFail(value = "v5-user-2: the command only names such months", withExceptions = AssertionError.class)
    void anEndTakesAwayAWhollyUnpaidMonthAfterIt() {
        passTwoMonthsOver();

        byLandlord(RentChange.end(TENANT, "Rent", day("01-31")));

        assertThat(monthsOwed()).containsExactly(JANUARY);
    }

    @Test
    @ExpectedToFail(value = "v5-user-3: an officer can have four approvals open", withExceptions = AssertionError.class)
    void anOfficerApprovesTheLoweringOfFiveRents() {
        List<Long> tenants = LongStream.range(7, 12).boxed().toList();
        tenants.forEach(tenant -> agree(tenant, TENANT, rentFrom("01-01", 30)));
        becomeTreasury();

        assertThat(tenants.stream()
                        .map(tenant ->
                                perform(5, new ChangeRent(TENANT, RentChange.amend(tenant, "Rent", 20, day("02-01"))))))
                .containsOnly(Verdict.APPROVED);
    }

    @Test
    @ExpectedToFail(value = "v5-user-7: each mandate needs a name of its own", withExceptions = AssertionError.class)
    void twoLandlordsCanBothSayRent() {
        agree(TENANT, LANDLORD, rentFrom("01-01", 30));

        assertThat(agree(TENANT, 7, rentFrom("01-01", 20))).isEqualTo(DONE);
    }

    @Test
    @ExpectedToFail(
            value = "v4-trying-rents: a recovery stops only the collection",
            withExceptions = AssertionError.class)
    void aRentThatAThiefHasAcceptedIsNotOwedAfterTheRecovery() {
        agree(TENANT, LANDLORD, rentFrom("01-01", 30));
        recover();

        withFreshKey(new Motion.Cancel("Rent"));

        assertThat(leftByMonth()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "v4-a-rent-is-a-repeating-invoice: that month is fixed",
            withExceptions = AssertionError.class)
    void oneCreditAheadDoesNotKeepAMonthAtItsOldPrice() {
        agree(TENANT, LANDLORD, rentFrom("03-01", 30));
        perform(TENANT, new ChangeRent(TENANT, RentChange.allow(LANDLORD, "Rent", 40)));
        pay(month(MARCH), 0, 1);

        byLandlord(RentChange.amend(TENANT, "Rent", 40, day("03-01")));

        assertThat(leftToLandlord()).isEqualTo(39);
    }

    @Test
    @ExpectedToFail(value = "v4-one-book-of-debts: the running month stays owed", withExceptions = AssertionError.class)
    void aMandateThatIsCancelledAtOnceLeavesNothingOwed() {
        grant("Rent", 30, JANUARY);
        cancel("Rent");

        assertThat(leftByMonth()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "v4-a-links-terms-stay: each takes room for ever", withExceptions = AssertionError.class)
    void linksThatHaveLapsedGiveTheirRoomBack() {
        long afterOneYear = heldAfterLinksOf(1970);

        assertThat(heldAfterLinksOf(1972)).isLessThanOrEqualTo(afterOneYear);
    }

    private long heldAfterLinksOf(int year) {
        passUntil(year + "-06-01T00:00Z");
        IntStream.range(0, 10).forEach(order -> byLink(newLink("Order " + year + "/" + order, 1)));
        return ledger.account(TENANT).orElseThrow().usage().of(Quota.MEMORY);
    }

    @Test
    @ExpectedToFail(value = "v4-running-time: only a longer gap is a stall", withExceptions = AssertionError.class)
    void anOutageJustShortOfAStallTakesNoTimeFromAnObjection() {
        town = Town.real(Version.newest());
        ledger = town.open();
        vote(new Motion.Appoint(Board.ofGuardians(AccessTest.trustees(5, 6), 2, DELAY)));
        byQuorum(recovery(TENANT));
        long dueMillis = dueMillis();

        town.pass(town.genesis.longestGapMillis());
        town.order(ledger);

        assertThat(dueMillis()).isGreaterThan(dueMillis);
    }

    private long dueMillis() {
        return ledger.account(TENANT)
                .orElseThrow()
                .accessAt(town.nowMillis())
                .pending()
                .orElseThrow()
                .dueMillis();
    }
}
