package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The steps that lead to each bug of version 4's rules. It is January 1970, and every member holds 100. */
abstract class BugsOfVersion4 extends TenantAndLandlord {
    static final long OPERATOR = Town.operator(0);
    static final long FAR_MONTH = 12;

    /** Each to its bitter end, for {@link RecordedLives}. */
    static final List<Consumer<BugsOfVersion4>> ALL = List.of(
            life -> {
                life.recoverBeforeAnOutage();
                life.withFreshKey(new Motion.Cancel("Rent"));
            },
            life -> {
                life.forgiveAheadAfterARecovery();
                life.payMarchAheadAndConfirm();
                life.collect(50, FEBRUARY);
            },
            life -> {
                life.forgiveAheadAfterARecovery();
                life.runUntil("02-10");
                life.withFreshKey(new Operation.Transfer(LANDLORD, 50, "Rent"));
            },
            life -> {
                life.agree(OPERATOR, LANDLORD, rentFrom("01-01", 30));
                life.perform(OPERATOR, new Operation.Vote(OPERATOR, new Motion.Cancel("Rent")));
            },
            life -> {
                life.forgiveAFarMonth();
                life.cancel("Rent");
                life.byRow("Rent", 50, "");
            },
            BugsOfVersion4::releaseByAPlainVote,
            life -> {
                life.acceptACheaperRentForLater();
                life.collect(30, JANUARY);
            },
            life -> {
                life.passTwoMonthsOver();
                life.byLandlord(RentChange.amend(TENANT, "Rent", 10, day("01-01")));
                life.byLandlord(RentChange.end(TENANT, "Rent", day("01-10")));
            },
            life -> {
                life.agree(TENANT, LANDLORD, rentFrom("01-01", 30));
                life.agree(TENANT, 7, rentFrom("01-01", 20));
            },
            life -> {
                life.grant("Rent", 200, JANUARY);
                life.collect(200, JANUARY);
                life.collect(200, JANUARY);
            });

    /** In the town of the recorded lives. */
    void beginIn(int version) {
        town = RecordedLives.townIn(version);
        ledger = town.open();
    }

    /** The mandate is held in its first month, and the outage lasts into the next. */
    void recoverBeforeAnOutage() {
        runUntil("01-20");
        grant("Rent", 40, JANUARY);
        recover();
        passUntil("1970-02-20T00:00Z");
        town.order(ledger);
    }

    /** Of February's 50, 30 are paid and 20 forgiven. */
    Verdict forgiveAheadAfterARecovery() {
        grant("Rent", 50, FEBRUARY);
        assertThat(pay(month(FEBRUARY), 0, 30)).isEqualTo(Verdict.DONE);
        recover();
        return forgive("Rent", ClaimKey.slotOf(FEBRUARY), 20);
    }

    void payMarchAheadAndConfirm() {
        runUntil("02-10");
        perform(1, new Operation.Transfer(TENANT, 100));
        assertThat(withFreshKey(new Operation.PayDebt(TENANT, month(MARCH), 0, 50, false)))
                .isEqualTo(Verdict.DONE);
        assertThat(withFreshKey(
                        new Motion.Grant(new Mandate.Monthly(FRESH.publicKey(), "Rent", LANDLORD, 50, MARCH + 1))))
                .contains(Verdict.DONE);
    }

    Verdict forgiveAFarMonth() {
        grant("Rent", 50, FAR_MONTH);
        assertThat(pay(month(FAR_MONTH), 0, 1)).isEqualTo(Verdict.DONE);
        cancel("Rent");
        assertThat(grant("Rent", 50, JANUARY)).isEqualTo(Verdict.DONE);
        return forgive("Rent", ClaimKey.slotOf(FAR_MONTH), 49);
    }

    /** The tenant is a treasury that holds 60 for the landlord. Its second officer signs a vote in place of the release. */
    Verdict releaseByAPlainVote() {
        var leg = new Schedule.Leg(TENANT, Optional.of(new Escrow.Terms(20, OptionalLong.empty())));
        ScheduledBatch deposit = SchedulesTest.schedule(
                        TENANT, "Deposit", 0, 9, List.of(leg), List.of(new Operation.Transfer(LANDLORD, 60)))
                .getFirst();
        perform(TENANT, new Operation.ProposeSchedule(deposit));
        perform(TENANT, new Operation.ApproveSchedule(TENANT, deposit.schedule(), 60));
        assertThat(perform(TENANT, new Operation.SendSchedule(deposit))).isEqualTo(Verdict.DONE);
        becomeTreasury();
        var payout = new Escrow.Payout(deposit.escrows().getFirst(), true, 60);
        assertThat(perform(5, new Operation.SettleEscrow(TENANT, payout))).isEqualTo(Verdict.APPROVED);
        return perform(6, new Operation.Vote(TENANT, new Motion.OfEscrow(payout)));
    }

    /** It costs 30 now, and 20 from March. */
    Verdict acceptACheaperRentForLater() {
        agree(TENANT, LANDLORD, rentFrom("01-01", 30));
        return agree(TENANT, LANDLORD, rentFrom("03-01", 20));
    }

    /** January and February, at 31 each, are unpaid, and March is collected. */
    void passTwoMonthsOver() {
        agree(TENANT, LANDLORD, rentFrom("01-01", 31));
        runUntil("03-10");
        assertThat(collect(31, MARCH)).isEqualTo(Verdict.DONE);
    }

    /** It takes effect, and no action writes that down. */
    void recover() {
        vote(new Motion.Appoint(Board.ofGuardians(trustees(5, 6), 2, DELAY)));
        assertThat(byQuorum(recovery(TENANT))).isEqualTo(Verdict.DONE);
        town.run(ledger, DELAY.plus(Duration.ofHours(1)).toMillis());
        town.order(ledger);
    }

    /** Gives what came of the acceptance. */
    Verdict agree(long tenant, long landlord, RentOffer terms) {
        assertThat(perform(landlord, new ChangeRent(landlord, RentChange.offer(tenant, terms))))
                .isEqualTo(Verdict.DONE);
        return perform(tenant, new ChangeRent(tenant, RentChange.accept(landlord, terms, terms.amount())));
    }

    Verdict byLandlord(RentChange change) {
        return perform(LANDLORD, new ChangeRent(LANDLORD, change));
    }

    Verdict withFreshKey(Operation operation) {
        return town.attempt(ledger, TENANT, FRESH, operation).orElseThrow();
    }

    /** Without a stall. */
    void runUntil(String monthAndDay) {
        long millis = OffsetDateTime.parse("1970-" + monthAndDay + "T00:00Z")
                .toInstant()
                .toEpochMilli();
        town.run(ledger, millis - town.nowMillis());
    }

    static RentOffer rentFrom(String monthAndDay, long amount) {
        return new RentOffer("Rent", amount, day(monthAndDay), Claim.LAST_DAY);
    }

    static long day(String monthAndDay) {
        return LocalDate.parse("1970-" + monthAndDay).toEpochDay();
    }

    static Debt.Month month(long month) {
        return new Debt.Month(LANDLORD, "Rent", month);
    }
}
