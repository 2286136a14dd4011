package coop.tidewater.ledger;

import static coop.tidewater.protocol.action.Verdict.ALREADY_PAID;
import static coop.tidewater.protocol.action.Verdict.APPROVED;
import static coop.tidewater.protocol.action.Verdict.BEYOND_CLAIM;
import static coop.tidewater.protocol.action.Verdict.CLAIM_EXISTS;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static coop.tidewater.protocol.action.Verdict.NOT_DUE;
import static coop.tidewater.protocol.action.Verdict.NO_MANDATE;
import static coop.tidewater.protocol.action.Verdict.NO_SUCH_CLAIM;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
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
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Invoices, rents and refunds stay owed until they are paid or forgiven, and are never paid beyond their amounts. */
class ClaimsTest {
    private static final long DEBTOR = 4;
    private static final long CREDITOR = 9;
    private static final long FRIEND = 3;
    private static final long JANUARY = 0;
    private static final long FEBRUARY = 1;
    private static final long MARCH = 2;
    private static final long APRIL = 3;

    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @AfterEach
    void bothPartiesSeeTheSame() {
        var ofCreditors = new HashSet<List<?>>();
        var ofDebtors = new HashSet<List<?>>();
        for (long account : LongStream.range(0, Town.MEMBERS).toArray()) {
            list(Sorts.CLAIMS, account).forEach((key, claim) -> ofCreditors.add(List.of(account, key, claim)));
            Stream.of(Sorts.DEBTS, Sorts.OFFERS)
                    .forEach(sort -> list(sort, account)
                            .forEach((key, claim) ->
                                    ofDebtors.add(List.of(key.party(), key.withParty(account), claim))));
        }
        ofCreditors.removeIf(entry -> ((ClaimKey) entry.get(1)).party() == ClaimKey.ANYBODY);
        assertThat(ofDebtors).isEqualTo(ofCreditors);
    }

    @Test
    void januarysBouncedRentIsStillOwedInFebruary() {
        grant(30, JANUARY);
        perform(DEBTOR, new Operation.Transfer(FRIEND, 90));
        assertThat(collect(30, JANUARY)).isEqualTo(Verdict.PAYER_SHORT);
        passUntil(FEBRUARY);
        perform(FRIEND, new Operation.Transfer(DEBTOR, 90));

        assertThat(collect(30, FEBRUARY)).isEqualTo(DONE);
        assertThat(rentsLeft()).isEqualTo(Map.of(JANUARY, 30L));
        assertThat(List.of(collect(30, JANUARY), collect(30, JANUARY), collect(30, FEBRUARY)))
                .containsExactly(DONE, NOT_DUE, NOT_DUE);
        assertThat(received()).isEqualTo(60);
        assertThat(list(Sorts.DEBTS, DEBTOR)).isEmpty();
    }

    @Test
    void aTenantWhoPaidHalfIsDebitedTheRest() {
        grant(30, JANUARY);

        assertThat(List.of(
                        byHand(14, "rent"),
                        byHand(17, "Rent"),
                        collect(30, JANUARY),
                        collect(15, JANUARY),
                        collect(16, JANUARY),
                        byHand(16, "Rent")))
                .containsExactly(DONE, BEYOND_CLAIM, BEYOND_CLAIM, NO_MANDATE, DONE, ALREADY_PAID);
        assertThat(received()).isEqualTo(30);
    }

    @Test
    void monthsThatNobodyTouchedAreOwedAndTheOldestIsPaidFirst() {
        grant(30, JANUARY);
        passUntil(APRIL);
        assertThat(rentsLeft()).as("no sweep").isEmpty();

        assertThat(List.of(byHand(40, "Rent"), collect(30, APRIL))).containsOnly(DONE);
        assertThat(rentsLeft()).isEqualTo(Map.of(FEBRUARY, 20L, MARCH, 30L));
        var rows = Stream.of(25L, 26L)
                .map(amount -> new Operation.Transfer(CREDITOR, amount, "Rent"))
                .toList();
        assertThat(town.perform(ledger, DEBTOR, new PaymentRun("Bills", rows).batch(0)))
                .isEqualTo(Outcome.skipping(Map.of(1, BEYOND_CLAIM)));
        assertThat(rentsLeft()).isEqualTo(Map.of(MARCH, 25L));
    }

    @Test
    void endingAMandateEndsNoDebtButOnlyItsPayerCanThenPayIt() {
        grant(200, JANUARY);
        passUntil(FEBRUARY);
        collect(200, FEBRUARY);
        vote(new Motion.Cancel("Rent"));
        assertThat(rentsLeft()).isEqualTo(Map.of(JANUARY, 200L, FEBRUARY, 200L));

        grant(5, MARCH);
        assertThat(collect(200, JANUARY)).as("under a smaller mandate").isEqualTo(NO_MANDATE);
        vote(new Motion.Cancel("Rent"));
        assertThat(List.of(
                        forgive("Rent", ClaimKey.slotOf(JANUARY), 200),
                        forgive("Rent", ClaimKey.slotOf(FEBRUARY), 150)))
                .containsOnly(DONE);
        assertThat(List.of(asDebtor(50, "Rent"), asDebtor(50, "Rent"), grant(30, FEBRUARY)))
                .containsExactly(DONE, ALREADY_PAID, NOT_DUE);
        assertThat(account(DEBTOR).usage().of(Quota.MEMORY))
                .as("the records of two settled months")
                .isEqualTo(2 * Prices.of(Claim.ofRent("Rent", 200, 0).withPayment(200)));
    }

    @Test
    void aMandateOwesNothingFromBeforeItsGrant() {
        passUntil(MARCH);
        grant(30, JANUARY);

        assertThat(collect(30, FEBRUARY)).isEqualTo(NOT_DUE);
        vote(new Motion.Cancel("Rent"));
        assertThat(rentsLeft()).isEqualTo(Map.of(MARCH, 30L));
    }

    @Test
    void aHeldMandateRunsUpNoDebtUnlessItIsConfirmed() {
        grant(30, JANUARY);
        vote(new Motion.Grant(new Mandate.Monthly(Town.keyOf(DEBTOR).publicKey(), "Gas", FRIEND, 1, JANUARY)));
        passUntil(FEBRUARY);
        SigningKey fresh = Town.key("fresh");
        perform(DEBTOR, new Operation.Recover(DEBTOR, NewKey.forRotation(fresh, DEBTOR)));
        passUntil(APRIL);

        assertThat(Stream.of(1, 30).map(part -> forgive("Rent", ClaimKey.slotOf(APRIL), part)))
                .as("or the rest would be written down as owed")
                .containsOnly(Verdict.MANDATE_HELD);
        for (Motion motion : List.of(
                new Motion.Cancel("Rent"),
                new Motion.Grant(new Mandate.Monthly(fresh.publicKey(), "Gas", FRIEND, 1, JANUARY)))) {
            assertThat(town.attempt(ledger, DEBTOR, fresh, new Operation.Vote(DEBTOR, motion)))
                    .contains(DONE);
        }
        assertThat(rentsLeft()).isEqualTo(Map.of(JANUARY, 30L, FEBRUARY, 30L));
        assertThat(perform(FRIEND, new Operation.Collect(DEBTOR, "Gas", FRIEND, 1, MARCH)))
                .isEqualTo(DONE);
    }

    @Test
    void payingAHeldRentByHandPassesOverNoMonth() {
        grant(30, JANUARY);
        SigningKey fresh = Town.key("fresh");
        perform(DEBTOR, new Operation.Recover(DEBTOR, NewKey.forRotation(fresh, DEBTOR)));
        passUntil(MARCH);

        assertThat(Stream.generate(() -> new Operation.Transfer(CREDITOR, 30, "Rent"))
                        .limit(4)
                        .map(rent -> town.attempt(ledger, DEBTOR, fresh, rent).orElseThrow()))
                .containsExactly(DONE, DONE, DONE, ALREADY_PAID);
    }

    @Test
    void aTenantWithoutRoomStillOwesAYearOnceTheMandateEnds() {
        grant(30, JANUARY);
        town.spendShare(ledger, DEBTOR);
        long usedBytes = Town.read(ledger, new Query.OfCoop(Town.COOP))
                .orElseThrow()
                .usage()
                .of(Quota.MEMORY);
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(usedBytes)));
        passUntil(12);

        vote(new Motion.Cancel("Rent"));

        assertThat(rentsLeft()).hasSize(13);
    }

    @Test
    void aTenantCannotUseUpTheLandlordsAllowanceForFailures() {
        grant(200, JANUARY);
        assertThat(collect(200, JANUARY)).isEqualTo(Verdict.PAYER_SHORT);
        perform(DEBTOR, new Operation.Recover(DEBTOR, NewKey.forRotation(Town.key("fresh"), DEBTOR)));
        assertThat(collect(200, JANUARY)).isEqualTo(Verdict.MANDATE_HELD);
        assertThat(account(CREDITOR).usage().of(Quota.FAILURES)).isZero();

        assertThat(collect(201, JANUARY)).isEqualTo(NO_MANDATE);
        assertThat(account(CREDITOR).usage().of(Quota.FAILURES)).isPositive();
    }

    @Test
    void aStrangerPutsNothingAmongALandlordsArrears() {
        grant(30, JANUARY);
        passUntil(MARCH);
        assertThat(List.of(
                        byHand(1, "Rent"),
                        perform(DEBTOR, new Operation.Collect(DEBTOR, "Rent", CREDITOR, 30, MARCH)),
                        vote(new Motion.Cancel("Rent")),
                        grant(Long.MAX_VALUE, APRIL)))
                .containsOnly(DONE);

        assertThat(Town.list(ledger, Sorts.ACCEPTED_TENANTS, CREDITOR)).isEmpty();
    }

    @Test
    void aTenantIsAcceptedFromTheFirstCollectionUntilNothingIsOwed() {
        grant(200, JANUARY);
        assertThat(collect(200, JANUARY)).isEqualTo(Verdict.PAYER_SHORT);
        vote(new Motion.Cancel("Rent"));
        assertThat(Town.list(ledger, Sorts.ACCEPTED_TENANTS, CREDITOR)).containsOnlyKeys(DEBTOR);

        forgive("Rent", ClaimKey.slotOf(JANUARY), 200);
        assertThat(Town.list(ledger, Sorts.ACCEPTED_TENANTS, CREDITOR)).isEmpty();

        passUntil(FEBRUARY);
        assertThat(List.of(grant(30, FEBRUARY), collect(30, FEBRUARY), vote(new Motion.Cancel("Rent"))))
                .containsOnly(DONE);
        assertThat(account(CREDITOR).tree()).isEmpty();
    }

    @Test
    void anInvoiceThatIsOnlyOfferedDoesNotCatchARefund() {
        bill(DEBTOR, "No. 7", 50);
        byHand(50, "No. 7");
        perform(CREDITOR, new Operation.ChangeClaim(CREDITOR, ClaimChange.refund(DEBTOR, "No. 7", 10)));
        perform(DEBTOR, new Operation.ChangeClaim(DEBTOR, ClaimChange.bill(CREDITOR, "No. 7", 90, 0)));

        assertThat(perform(CREDITOR, new Operation.Transfer(DEBTOR, 10, "No. 7")))
                .isEqualTo(DONE);

        assertThat(list(Sorts.DEBTS, CREDITOR)).isEmpty();
        assertThat(list(Sorts.OFFERS, CREDITOR).values()).map(Claim::left).containsExactly(90L);
    }

    @Test
    void anInvoiceOfTheRentsNameDoesNotCatchTheRent() {
        grant(30, JANUARY);
        bill(DEBTOR, "Rent", 1_000);

        assertThat(List.of(byHand(30, "Rent"), collect(30, JANUARY))).containsExactly(DONE, NOT_DUE);
    }

    @Test
    void anInvoiceIsPaidInPartsByAnyMeansAndNeverBeyondItsAmount() {
        assertThat(List.of(bill(DEBTOR, "No. 7", 50), bill(DEBTOR, "no.7", 60))).containsExactly(DONE, CLAIM_EXISTS);
        ClaimCode code = codeOf(DEBTOR, "No. 7");
        var row = new PaymentRun("Bills", List.of(new Operation.Transfer(CREDITOR, 10, "NO. 7")));

        assertThat(List.of(
                        byHand(10, "No. 7"), asDebtor(5, "No. 7"), asDebtor(5, "No. 7"), perform(DEBTOR, row.batch(0))))
                .containsOnly(DONE);
        assertThat(List.of(
                        byLink(FRIEND, 21, code),
                        byLink(FRIEND, 20, code),
                        byLink(DEBTOR, 20, code),
                        byHand(1, "No. 7"),
                        bill(DEBTOR, "No. 7", 50)))
                .containsExactly(BEYOND_CLAIM, DONE, ALREADY_PAID, ALREADY_PAID, CLAIM_EXISTS);
        assertThat(received()).isEqualTo(50);
    }

    @Test
    void ofTwoPayersInOneBlockOnePaysAndAStrangerLearnsNothing() {
        bill(ClaimKey.ANYBODY, "No. 7", 50);
        ClaimCode code = codeOf(ClaimKey.ANYBODY, "No. 7");
        var payment = new Operation.PayRequest(CREDITOR, 50, "No. 7", code.asMade());
        assertThat(byLink(FRIEND, 51, new ClaimCode(ClaimKey.ANYBODY, code.secret() - 1)))
                .isEqualTo(NO_SUCH_CLAIM);

        Receipts both = town.order(ledger, town.action(DEBTOR, payment), town.action(FRIEND, payment));

        assertThat(List.of(both.outcome(0).verdict(), both.outcome(1).verdict()))
                .containsExactly(DONE, ALREADY_PAID);
        assertThat(received()).isEqualTo(50);
    }

    @Test
    void nobodyCanBurdenAnother() {
        Account before = account(DEBTOR);

        assertThat(IntStream.range(0, 65)
                        .mapToObj(each -> bill(DEBTOR, "No. " + each, 5))
                        .toList())
                .containsOnlyOnce(Verdict.TOO_MANY_CLAIMS);
        assertThat(perform(CREDITOR, new Operation.ChangeClaim(DEBTOR, ClaimChange.accept(CREDITOR, "No. 7", 5))))
                .isEqualTo(Verdict.NO_VOTE);
        assertThat(perform(CREDITOR, new Operation.Collect(DEBTOR, "No. 7", CREDITOR, 5)))
                .isEqualTo(NO_MANDATE);
        assertThat(account(DEBTOR).withTree(Optional.empty()).bytes()).isEqualTo(before.bytes());
        assertThat(byHand(1, "No. 7")).isEqualTo(DONE);
        assertThat(list(Sorts.DEBTS, DEBTOR)).isEmpty();

        town.spendShare(ledger, CREDITOR);
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
        assertThat(bill(FRIEND, "No. 7", 5)).isEqualTo(Verdict.OVER_BUDGET);
        assertThat(byHand(4, "No. 7")).isEqualTo(DONE);
    }

    @Test
    void whatIsAcceptedCannotBeDeclinedAndWhatIsDeclinedCannotBePaid() {
        bill(DEBTOR, "No. 7", 50);
        bill(DEBTOR, "No. 8", 50);
        ClaimCode code = codeOf(DEBTOR, "No. 7");

        assertThat(Stream.of(
                                ClaimChange.accept(CREDITOR, "No. 8", 5),
                                ClaimChange.accept(CREDITOR, "No. 8", 50),
                                ClaimChange.decline(CREDITOR, "No. 8", 50),
                                ClaimChange.decline(CREDITOR, "No. 7", 50))
                        .map(change -> perform(DEBTOR, new Operation.ChangeClaim(DEBTOR, change))))
                .containsExactly(NO_SUCH_CLAIM, DONE, NO_SUCH_CLAIM, DONE);
        assertThat(byLink(FRIEND, 50, code)).isEqualTo(NO_SUCH_CLAIM);
        assertThat(list(Sorts.DEBTS, DEBTOR).values()).map(Claim::name).containsExactly("No. 8");
    }

    @Test
    void aRefundIsAClaimOfAtMostWhatWasPaid() {
        bill(DEBTOR, "No. 7", 50);
        byHand(40, "No. 7");
        LongFunction<Verdict> refund = inAll ->
                perform(CREDITOR, new Operation.ChangeClaim(CREDITOR, ClaimChange.refund(DEBTOR, "No. 7", inAll)));
        LongFunction<Verdict> payBack = amount -> perform(CREDITOR, new Operation.Transfer(DEBTOR, amount, "No. 7"));

        assertThat(List.of(
                        refund.apply(41),
                        refund.apply(10),
                        payBack.apply(11),
                        payBack.apply(10),
                        refund.apply(10),
                        payBack.apply(10)))
                .containsExactly(BEYOND_CLAIM, DONE, BEYOND_CLAIM, DONE, CLAIM_EXISTS, ALREADY_PAID);
        assertThat(refund.apply(25)).isEqualTo(DONE);
        assertThat(list(Sorts.DEBTS, CREDITOR).values()).map(Claim::left).containsExactly(15L);
    }

    @Test
    void aTreasuryBillsWithOneKeyButForgivesAndPaysOnlyByQuorum() {
        perform(
                CREDITOR,
                new Operation.Vote(CREDITOR, new Motion.Appoint(Board.ofOfficers(AccessTest.trustees(5, 6, 7), 2))));
        assertThat(bill(DEBTOR, "No. 7", 50)).isEqualTo(DONE);
        var forgiveness =
                new Operation.ChangeClaim(CREDITOR, ClaimChange.forgive(DEBTOR, "No. 7", ClaimKey.INVOICE, 50));

        assertThat(Stream.of(CREDITOR, DEBTOR, 5L, 5L).map(signer -> perform(signer, forgiveness)))
                .containsExactly(Verdict.NO_VOTE, Verdict.NO_VOTE, APPROVED, APPROVED);
        assertThat(list(Sorts.CLAIMS, CREDITOR)).hasSize(1);
        assertThat(List.of(perform(6, forgiveness), perform(7, forgiveness))).containsExactly(DONE, NO_SUCH_CLAIM);

        perform(FRIEND, new Operation.ChangeClaim(FRIEND, ClaimChange.bill(CREDITOR, "Flour", 20, 0)));
        var payment = new Operation.PayFrom(
                CREDITOR, new Operation.PayRequest(FRIEND, 15, "Flour", new ClaimCode(CREDITOR, 0).asMade()));
        assertThat(Stream.of(5L, 6L, 7L).map(officer -> perform(officer, payment)))
                .containsExactly(APPROVED, DONE, ALREADY_PAID);
        assertThat(perform(CREDITOR, payment.invoice())).isEqualTo(NO_MANDATE);
        assertThat(list(Sorts.CLAIMS, FRIEND).values()).map(Claim::left).containsExactly(5L);
    }

    @Test
    void anOfficerWhoAgreesAfterTheQuorumLeavesNoVote() {
        perform(
                DEBTOR,
                new Operation.Vote(DEBTOR, new Motion.Appoint(Board.ofOfficers(AccessTest.trustees(5, 6, 7), 2))));
        bill(DEBTOR, "Flour", 30);
        perform(DEBTOR, new Operation.ChangeClaim(DEBTOR, ClaimChange.bill(FRIEND, "Bread", 20, 0)));

        for (ClaimChange change : List.of(
                ClaimChange.accept(CREDITOR, "Flour", 30), ClaimChange.forgive(FRIEND, "Bread", ClaimKey.INVOICE, 5))) {
            assertThat(Stream.of(5L, 6L, 7L, DEBTOR)
                            .map(signer -> perform(signer, new Operation.ChangeClaim(DEBTOR, change))))
                    .containsExactly(APPROVED, DONE, DONE, Verdict.NO_VOTE);
        }
        assertThat(account(DEBTOR).accessAt(0).votes()).isEmpty();
    }

    @Test
    void aTreasuryPaysEqualPartsAndMonthsEachOnceByWhatIsLeft() {
        perform(
                DEBTOR,
                new Operation.Vote(DEBTOR, new Motion.Appoint(Board.ofOfficers(AccessTest.trustees(5, 6, 7), 2))));
        bill(DEBTOR, "Flour", 30);
        var rent = new Mandate.Monthly(Town.keyOf(DEBTOR).publicKey(), "Shop", CREDITOR, 10, JANUARY);
        Stream.of(5L, 6L).forEach(officer -> perform(officer, new Operation.Vote(DEBTOR, new Motion.Grant(rent))));

        assertThat(approveTen("Flour", 30)).containsExactly(APPROVED, DONE, NO_SUCH_CLAIM, NO_SUCH_CLAIM);
        assertThat(approveTen("Flour", 0)).containsOnly(ALREADY_PAID);
        assertThat(approveTen("Flour", 20)).containsExactly(APPROVED, DONE, NO_SUCH_CLAIM, NO_SUCH_CLAIM);
        assertThat(approveTen("Shop", 10)).containsExactly(APPROVED, DONE, NO_SUCH_CLAIM, NO_SUCH_CLAIM);
        passUntil(FEBRUARY);
        assertThat(approveTen("Shop", 10)).containsExactly(APPROVED, DONE, NO_SUCH_CLAIM, NO_SUCH_CLAIM);
        assertThat(received()).isEqualTo(40);
    }

    private List<Verdict> approveTen(String name, long left) {
        var part = new Operation.PayRequest(CREDITOR, 10, name, new ClaimCode(DEBTOR, 0).asMade());
        return Stream.of(5L, 6L, 7L, 5L)
                .map(officer -> perform(officer, new Operation.PayFrom(DEBTOR, part, left)))
                .toList();
    }

    @Test
    void noInvoiceIsForgotten() {
        for (int count = 0; count < 600; count++) {
            town.pass(Duration.ofDays(10).toMillis());
            bill(DEBTOR, "No. " + count, 1);
            assertThat(forgive("No. " + count, ClaimKey.INVOICE, 1)).isEqualTo(DONE);
        }

        assertThat(list(Sorts.SETTLED, CREDITOR)).hasSize(600);
    }

    private Verdict bill(long debtor, String name, long amount) {
        return perform(CREDITOR, new Operation.ChangeClaim(CREDITOR, ClaimChange.bill(debtor, name, amount, 0)));
    }

    private Verdict forgive(String name, long slot, long inAll) {
        return perform(CREDITOR, new Operation.ChangeClaim(CREDITOR, ClaimChange.forgive(DEBTOR, name, slot, inAll)));
    }

    private ClaimCode codeOf(long debtor, String name) {
        var query = new Query.OfEntry<>(Sorts.CLAIMS, CREDITOR, ClaimKey.of(debtor, name, ClaimKey.INVOICE));
        return new ClaimCode(debtor, Town.read(ledger, query).orElseThrow().secret());
    }

    private Verdict byLink(long payer, long amount, ClaimCode code) {
        return perform(payer, new Operation.PayRequest(CREDITOR, amount, "No. 7", code.asMade()));
    }

    private Verdict asDebtor(long amount, String name) {
        return perform(DEBTOR, new Operation.PayRequest(CREDITOR, amount, name, new ClaimCode(DEBTOR, 0).asMade()));
    }

    private Verdict byHand(long amount, String reference) {
        return perform(DEBTOR, new Operation.Transfer(CREDITOR, amount, reference));
    }

    private Verdict grant(long amount, long month) {
        return vote(
                new Motion.Grant(new Mandate.Monthly(Town.keyOf(DEBTOR).publicKey(), "Rent", CREDITOR, amount, month)));
    }

    private Verdict vote(Motion motion) {
        return perform(DEBTOR, new Operation.Vote(DEBTOR, motion));
    }

    private Verdict collect(long amount, long month) {
        return perform(CREDITOR, new Operation.Collect(DEBTOR, "Rent", CREDITOR, amount, month));
    }

    private void passUntil(long month) {
        town.pass(Duration.ofDays(Months.named(month).atDay(10).toEpochDay()).toMillis() - town.nowMillis());
    }

    private Map<Long, Long> rentsLeft() {
        return list(Sorts.CLAIMS, CREDITOR).entrySet().stream()
                .collect(Collectors.toMap(
                        entry -> entry.getKey().month(),
                        entry -> entry.getValue().left()));
    }

    private Map<ClaimKey, Claim> list(Sort<ClaimKey, Claim> sort, long owner) {
        return Town.list(ledger, sort, owner, ClaimKey.firstOf(ClaimKey.ANYBODY));
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private long received() {
        return account(CREDITOR).balance() - Town.BALANCE;
    }

    private Account account(long number) {
        return Town.read(ledger, new Query.OfAccount(number)).orElseThrow();
    }
}
