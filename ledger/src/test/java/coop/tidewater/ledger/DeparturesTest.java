package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ACCOUNT_CLOSED;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NO_MANDATE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member moves to another co-op, or closes the account. */
class DeparturesTest {
    private static final long MEMBER = 4;
    private static final long FRIEND = 9;
    private static final int NEW_COOP = 2;
    private static final OptionalInt MOVE = OptionalInt.of(NEW_COOP);
    private static final OptionalInt CLOSE = OptionalInt.empty();
    private static final SigningKey PHONE = Town.keyOf(MEMBER);
    private static final SigningKey STOLEN = Town.key("stolen");
    private static final long DELAY_MILLIS = 1000L * Board.USUAL_DELAY_SECONDS;

    private final Town town = new Town().withLongestGap(Duration.ofDays(1));
    private final MemoryStore store = town.founded.copy();
    private Ledger ledger = open();
    private final long newSteward = town.perform(
                    ledger,
                    Town.operator(NEW_COOP),
                    new Operation.AppointSteward(NewKey.forEnrolment(Town.keyOf(Town.operator(4)))))
            .created()
            .orElseThrow();

    @Test
    void aMoveTakesTheMemberAndTheNewStewardAndTakesItsRoomAlong() {
        town.spendShare(ledger, MEMBER);
        perform(MEMBER, new Operation.CreateSpace("", true));
        perform(MEMBER, rent());
        List<Long> before = List.of(memoryOf(Town.COOP), memoryOf(NEW_COOP));
        assertThat(depart(newSteward, MOVE)).isEqualTo(NO_MANDATE);

        wish(PHONE, MOVE);

        assertThat(List.of(
                        depart(MEMBER, MOVE),
                        depart(Town.STEWARD, MOVE),
                        depart(MEMBER, CLOSE),
                        depart(newSteward, MOVE),
                        depart(newSteward, MOVE)))
                .containsExactly(Verdict.NOT_A_STEWARD, Verdict.ANOTHER_COOP, NO_MANDATE, DONE, NO_MANDATE);
        long bytes = Prices.ACCOUNT_BYTES + Prices.beyondShare(member().usage().of(Quota.MEMORY));
        assertThat(List.of(memoryOf(Town.COOP) + bytes, memoryOf(NEW_COOP) - bytes))
                .isEqualTo(before);
        assertThat(Town.list(ledger, Sorts.ACCOUNTS, NEW_COOP)).containsKey(MEMBER);
        assertThat(Town.list(ledger, Sorts.ACCOUNTS, Town.COOP)).doesNotContainKey(MEMBER);
        assertThat(perform(FRIEND, new Operation.Collect(MEMBER, "Rent", FRIEND, 30)))
                .isEqualTo(DONE);
        assertThat(perform(Town.operator(NEW_COOP), new Operation.SetFrozen(MEMBER, true)))
                .isEqualTo(DONE);
    }

    @Test
    void aNodeThatRestartsKnowsAMovedAccountsKeyAsOneThatDoesNot() {
        wish(PHONE, MOVE);
        depart(newSteward, MOVE);

        for (int starts = 0; starts < 2; starts++, ledger = open()) {
            assertThat(perform(Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(PHONE))))
                    .isEqualTo(Verdict.ALREADY_ENROLLED);
        }
    }

    @Test
    void nobodyEscapesADebtOrAFreezeOrOverfillsACoop() {
        town.vote(ledger, new Change.SetCeiling(List.of(Town.COOP), 50));
        perform(Town.STEWARD, new SetCreditLimit(MEMBER, 50));
        perform(MEMBER, new Operation.Transfer(FRIEND, Town.BALANCE + 1));
        wish(PHONE, MOVE);
        assertThat(depart(newSteward, MOVE)).isEqualTo(Verdict.IN_DEBT);

        perform(Town.STEWARD, new Operation.Transfer(MEMBER, 1));
        town.vote(ledger, new Change.SetFrozen(MEMBER, true));
        assertThat(depart(newSteward, MOVE)).isEqualTo(Verdict.PAYER_LOCKED);

        town.vote(ledger, new Change.SetFrozen(MEMBER, false));
        town.vote(
                ledger,
                new Change.SetBudget(
                        NEW_COOP, Budget.BASE.withMemoryBytes(memoryOf(NEW_COOP) + Prices.ACCOUNT_BYTES - 1)));
        assertThat(depart(newSteward, MOVE)).isEqualTo(Verdict.OVER_BUDGET);

        town.vote(ledger, new Change.SetBudget(NEW_COOP, Budget.BASE));
        assertThat(depart(newSteward, MOVE)).isEqualTo(DONE);
        assertThat(Town.read(ledger, new Query.OfCoop(Town.COOP))
                        .orElseThrow()
                        .backing()
                        .backed())
                .isZero();
    }

    @Test
    void aThiefsWishWaitsForTheDelayAndGoesWithTheKey() {
        perform(MEMBER, new Operation.AddKey(NewKey.forRotation(STOLEN, MEMBER)));
        wish(STOLEN, MOVE);
        town.run(ledger, DELAY_MILLIS - 1);
        assertThat(depart(newSteward, MOVE)).isEqualTo(NO_MANDATE);

        town.run(ledger, 1);
        assertThat(member().accessAt(town.nowMillis()).departure()).isPresent();
        perform(MEMBER, new Operation.Vote(MEMBER, new Motion.Revoke(STOLEN.publicKey())));
        for (int delays = 0; delays < 2; delays++, town.run(ledger, DELAY_MILLIS)) {
            assertThat(depart(newSteward, MOVE)).isEqualTo(NO_MANDATE);
        }
    }

    @Test
    void anObjectionStopsIt() {
        perform(
                MEMBER,
                new Operation.Vote(
                        MEMBER,
                        new Motion.Appoint(Board.ofGuardians(AccessTest.trustees(5, 6), 2, Duration.ofDays(1)))));
        wish(PHONE, MOVE);
        perform(5, new Operation.Vote(MEMBER, Motion.HALT));
        town.run(ledger, DELAY_MILLIS);

        assertThat(depart(newSteward, MOVE)).isEqualTo(NO_MANDATE);
    }

    @Test
    void aWishNeedsNoPlaceAmongTheMandatesThatAreGrantedWhileItWaits() {
        perform(MEMBER, new Operation.AddKey(NewKey.forRotation(STOLEN, MEMBER)));
        wish(PHONE, CLOSE);
        IntStream.range(0, Access.MAX_MANDATES)
                .forEach(each ->
                        perform(MEMBER, grant(new Mandate.Monthly(PHONE.publicKey(), "Fee " + each, FRIEND, 1, 0))));
        town.run(ledger, DELAY_MILLIS);

        assertThat(perform(MEMBER, new Operation.Transfer(FRIEND, 1))).isEqualTo(DONE);
        assertThat(member().extended().orElseThrow().mandates()).hasSize(Access.MAX_MANDATES + 1);
        assertThat(depart(MEMBER, CLOSE)).isEqualTo(DONE);
    }

    @Test
    void aClosedAccountWindsUpAndLosesNothing() {
        perform(5, new Operation.Vote(5, new Motion.Appoint(Board.ofOfficers(AccessTest.trustees(MEMBER, 6), 2))));
        perform(MEMBER, rent());
        perform(MEMBER, new Operation.ChangeClaim(MEMBER, ClaimChange.bill(FRIEND, "No. 7", 5, 0)));
        town.run(ledger, Duration.ofDays(40).toMillis());
        wish(PHONE, CLOSE);

        assertThat(List.of(depart(Town.STEWARD, CLOSE), depart(MEMBER, CLOSE))).containsExactly(NO_MANDATE, DONE);

        assertThat(List.of(
                        perform(FRIEND, new Operation.Transfer(MEMBER, 5)),
                        perform(FRIEND, new Operation.ChangeClaim(FRIEND, ClaimChange.bill(MEMBER, "No. 8", 5, 0))),
                        perform(MEMBER, new Operation.Join(Town.COMMONS)),
                        perform(MEMBER, rent())))
                .containsOnly(ACCOUNT_CLOSED);
        assertThat(Town.list(ledger, Sorts.ACCOUNTS, Town.COOP)).doesNotContainKey(MEMBER);
        assertThat(Town.list(ledger, Sorts.CLAIMS, FRIEND, ClaimKey.firstOf(0)).values())
                .as("January's rent, and that of the running month")
                .map(Claim::left)
                .containsExactly(30L, 30L);
        assertThat(List.of(
                        perform(FRIEND, new Operation.Transfer(MEMBER, 5, "No. 7")),
                        perform(FRIEND, new PaymentRun("Wages", List.of(new Operation.Transfer(MEMBER, 2))).batch(0)),
                        perform(MEMBER, new Operation.Vote(5, Motion.HALT)),
                        perform(MEMBER, new Operation.Transfer(FRIEND, Town.BALANCE + 7))))
                .containsOnly(DONE);

        wish(PHONE, MOVE);
        assertThat(List.of(depart(newSteward, MOVE), perform(FRIEND, new Operation.Transfer(MEMBER, 5))))
                .containsOnly(DONE);
    }

    private Ledger open() {
        return Ledger.open(town.genesis, store, Runnable::run, PaidOnceTest.EVERY_BLOCK);
    }

    private static Operation rent() {
        return grant(new Mandate.Monthly(PHONE.publicKey(), "Rent", FRIEND, 30, 0));
    }

    private static Operation grant(Mandate mandate) {
        return new Operation.Vote(MEMBER, new Motion.Grant(mandate));
    }

    private void wish(SigningKey key, OptionalInt coop) {
        assertThat(town.attempt(ledger, MEMBER, key, grant(new Mandate.Departure(key.publicKey(), coop))))
                .contains(DONE);
    }

    private Verdict depart(long signer, OptionalInt coop) {
        return perform(signer, new Depart(MEMBER, coop));
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private long memoryOf(int coop) {
        return Town.read(ledger, new Query.OfCoop(coop)).orElseThrow().usage().of(Quota.MEMORY);
    }

    private Account member() {
        return Town.read(ledger, new Query.OfAccount(MEMBER)).orElseThrow();
    }
}
