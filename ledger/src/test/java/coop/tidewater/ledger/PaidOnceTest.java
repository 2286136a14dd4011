package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What has a name happens once, however it is spelt and whoever sends it. */
class PaidOnceTest {
    private static final long TENANT = 4;
    private static final long LANDLORD = 9;
    private static final long JANUARY = 0;
    private static final long FEBRUARY = 1;
    static final Cadence EVERY_BLOCK = new Cadence(1, 1, 1 << 20, 1 << 20);

    private final Town town = new Town();
    private final MemoryStore store = town.founded.copy();
    private Ledger ledger = open();

    @Test
    void aRequestIsPaidOnceFromAnyDevice() {
        SigningKey tablet = Town.key("tablet");
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(tablet, TENANT)));
        assertThat(perform(TENANT, request("Invoice 7", 0))).isEqualTo(Verdict.DONE);

        assertThat(town.attempt(ledger, TENANT, tablet, request(" INVOICE7", 500)))
                .contains(Verdict.ALREADY_PAID);

        assertThat(tenant().balance()).isEqualTo(Town.BALANCE - 1);
        assertThat(perform(5, request("Invoice 7", 0))).as("another payer's").isEqualTo(Verdict.DONE);
        assertThat(perform(TENANT, request("Invoice 7", 0).transfer()))
                .as("on purpose")
                .isEqualTo(Verdict.DONE);
    }

    @Test
    void alsoIfARunsRowHasPaidIt() {
        Operation.PayRequest invoice = request("Invoice 7", 0);
        perform(TENANT, new PaymentRun("Suppliers", List.of(invoice.transfer())).batch(0));

        assertThat(perform(TENANT, invoice)).isEqualTo(Verdict.ALREADY_PAID);
    }

    @Test
    void orOneThatBoreItsRunsName() {
        perform(TENANT, new PaymentRun("Invoice 7", List.of(new Operation.Transfer(LANDLORD, 1))).batch(0));

        assertThat(perform(TENANT, request("invoice 7", 0))).isEqualTo(Verdict.REQUEST_TOO_OLD);
    }

    @Test
    void aRowThatIsPaidAlreadyIsSkippedAndStopsNoOther() {
        grant("Rent", 30);
        perform(TENANT, request("Invoice 7", 0));
        var wage = new Operation.Transfer(1, 2, "Wage");
        var rent = new Operation.Transfer(LANDLORD, 30, "RENT");
        var run = new PaymentRun(
                "January", List.of(wage, request("invoice 7", 0).transfer(), rent, rent, rent, rent, wage));

        Outcome outcome = town.perform(ledger, TENANT, run.batch(0));

        assertThat(outcome).isEqualTo(Outcome.skipping(List.of(1, 3, 4, 5)));
        ledger = open();
        assertThat(tenant().balance()).isEqualTo(Town.BALANCE - 1 - 30 - 2 * 2);
        assertThat(Town.read(ledger, new Query.OfRun(TENANT, "January"))
                        .orElseThrow()
                        .skipping()
                        .get(0))
                .isTrue();
        assertThat(collect(JANUARY)).isEqualTo(Verdict.NOT_DUE);
        assertThat(town.perform(ledger, TENANT, new PaymentRun("February", List.of(wage)).batch(0)))
                .as("the same wage in another run")
                .isEqualTo(Outcome.DONE);
    }

    @Test
    void oneWithoutANameIsKnownByItsTimeAndOneThatFailedStaysPayable() {
        var dear = new Operation.PayRequest(LANDLORD, Town.BALANCE + 1, "", 5);
        assertThat(perform(TENANT, dear)).isEqualTo(Verdict.INSUFFICIENT_FUNDS);
        perform(5, new Operation.Transfer(TENANT, 3));

        assertThat(List.of(dear, dear, request("", 5), request("", 6), request("", 1_000_000)).stream()
                        .map(each -> perform(TENANT, each)))
                .containsExactly(Verdict.DONE, Verdict.ALREADY_PAID, Verdict.DONE, Verdict.DONE, Verdict.NOT_DUE);
    }

    @Test
    void noRequestIsPaidTwiceAndNoNewOneRefusedHoweverManyThereAre() {
        assertThat(payAThousandRequests()).containsExactly(Verdict.ALREADY_PAID);

        assertThat(Town.list(ledger, Sorts.REQUESTS, TENANT)).hasSize(1_000);
    }

    @Test
    void norOnceThePayersPartOfTheBudgetIsUsed() {
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(coopsBytes() + (8 << 10))));

        assertThat(payAThousandRequests()).containsExactlyInAnyOrder(Verdict.ALREADY_PAID, Verdict.OVER_BUDGET);

        assertThat(Town.list(ledger, Sorts.REQUESTS, TENANT)).hasSizeBetween(513, 900);
    }

    @Test
    void norInACoopThatHasNoMemoryLeft() {
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));

        assertThat(payAThousandRequests()).containsExactlyInAnyOrder(Verdict.ALREADY_PAID, Verdict.OVER_BUDGET);

        assertThat(Town.list(ledger, Sorts.REQUESTS, TENANT))
                .hasSize((int) (Prices.SHARE_BYTES / Prices.REQUEST_BYTES));
        assertThat(perform(TENANT, new Operation.Transfer(LANDLORD, 1, "Invoice 1000")))
                .isEqualTo(Verdict.DONE);
    }

    private long coopsBytes() {
        return Town.read(ledger, new Query.OfCoop(Town.COOP))
                .orElseThrow()
                .usage()
                .of(Quota.MEMORY);
    }

    /** Each is followed by a repeat of one that was paid, which must say so. It gives the refusals. */
    private Set<Verdict> payAThousandRequests() {
        town.vote(ledger, new Change.Issue(TENANT, 10_000));
        var random = new Random(1);
        var paid = new ArrayList<Operation>();
        var refusals = new HashSet<>(Set.of(Verdict.ALREADY_PAID));
        for (int count = 0; count < 1_000; count++) {
            town.pass(60_000);
            Operation next = request("Invoice " + count, town.nowMillis() / 1000 - random.nextInt(1_000));
            Verdict verdict = perform(TENANT, next);
            if (verdict == Verdict.DONE) {
                paid.add(next);
            } else {
                refusals.add(verdict);
            }
            assertThat(perform(TENANT, paid.get(random.nextInt(paid.size())))).isEqualTo(Verdict.ALREADY_PAID);
        }
        return refusals;
    }

    @Test
    void aRunIsPaidUnderOneSpellingEvenAfterARestart() {
        town.vote(ledger, new Change.Issue(TENANT, 10_000));
        List<Operation.Transfer> rows = Collections.nCopies(300, new Operation.Transfer(1, 1));
        var wages = new PaymentRun("Wages, January", rows);
        var again = new PaymentRun("wages,january ", rows);
        perform(TENANT, wages.batch(0));

        for (int starts = 0; starts < 2; starts++, ledger = open()) {
            assertThat(Town.read(ledger, new Query.OfRun(TENANT, again.id().name()))
                            .map(RunRecord::id))
                    .contains(wages.id());
            assertThat(perform(TENANT, again.batch(0))).isEqualTo(Verdict.ALREADY_PAID);
            assertThat(perform(TENANT, again.batch(1))).isEqualTo(Verdict.RUN_DIFFERS);
            assertThat(perform(TENANT, new PaymentRun("WAGES, JANUARY", rows.subList(0, 1)).batch(0)))
                    .isEqualTo(Verdict.RUN_DIFFERS);
        }

        assertThat(perform(TENANT, wages.batch(1))).isEqualTo(Verdict.DONE);
        assertThat(perform(5, again.batch(1))).as("another payer's").isEqualTo(Verdict.DONE);
    }

    @Test
    void aKeyOpensOneAccountEvenAfterItHasLeftItAndTheNodeHasRestarted() {
        SigningKey first = Town.key("first phone");
        var enrolment = new Operation.Enrol(NewKey.forEnrolment(first));
        long opened = town.perform(ledger, Town.STEWARD, enrolment).created().orElseThrow();
        var known = new Outcome(Verdict.ALREADY_ENROLLED, OptionalLong.of(opened));
        assertThat(town.perform(ledger, Town.STEWARD, enrolment)).isEqualTo(known);

        assertThat(town.attempt(
                        ledger, opened, first, new Operation.RotateKey(NewKey.forRotation(Town.key("next"), opened))))
                .contains(Verdict.DONE);
        ledger = open();

        assertThat(town.perform(ledger, Town.STEWARD, enrolment)).isEqualTo(known);
        assertThat(town.perform(ledger, Town.STEWARD, new Operation.Enrol(NewKey.forEnrolment(Town.keyOf(TENANT)))))
                .as("a founding member's")
                .isEqualTo(new Outcome(Verdict.ALREADY_ENROLLED, OptionalLong.of(TENANT)));
    }

    @Test
    void anotherCoopThatEnrolsACodeFirstKeepsNobodyOut() {
        NewKey code = NewKey.forEnrolment(Town.key("newcomer"));
        assertThat(perform(Town.operator(0), new Operation.AppointSteward(code)))
                .isEqualTo(Verdict.DONE);

        assertThat(perform(Town.STEWARD, new Operation.Enrol(code))).isEqualTo(Verdict.DONE);
    }

    @Test
    void aRentHasOneMandateAndOneMonthUnderAllItsSpellings() {
        grant("Rent", 30);
        assertThat(grant("rent", 30)).isEqualTo(Verdict.MANDATE_EXISTS);
        assertThat(collect(JANUARY)).isEqualTo(Verdict.DONE);
        assertThat(perform(TENANT, new Operation.Vote(TENANT, new Motion.Cancel("RENT"))))
                .isEqualTo(Verdict.DONE);

        assertThat(grant("rent ", 30)).isEqualTo(Verdict.NOT_DUE);
    }

    @Test
    void aRentIsPaidByHandOrCollectedButNotBoth() {
        grant("Rent", 30);
        var byHand = new Operation.Transfer(LANDLORD, 30, "rent");
        assertThat(perform(TENANT, byHand)).isEqualTo(Verdict.DONE);
        assertThat(collect(JANUARY)).isEqualTo(Verdict.NOT_DUE);

        passUntil("1970-02-10T00:00Z");
        assertThat(collect(FEBRUARY)).isEqualTo(Verdict.DONE);
        assertThat(perform(TENANT, byHand)).isEqualTo(Verdict.ALREADY_PAID);
        assertThat(perform(TENANT, new Operation.PayRequest(LANDLORD, 30, "Rent", 0)))
                .isEqualTo(Verdict.ALREADY_PAID);
        assertThat(perform(TENANT, new Operation.Transfer(LANDLORD, 30, "Deposit")))
                .isEqualTo(Verdict.DONE);
    }

    @Test
    void aMonthCanBePaidOnceItHasBegunAnywhere() {
        grant("Rent", 30);
        passUntil("1970-01-31T23:59:59+14:00");
        assertThat(collect(FEBRUARY)).isEqualTo(Verdict.NOT_DUE);

        passUntil("1970-01-31T23:30-08:00");
        assertThat(collect(JANUARY)).isEqualTo(Verdict.DONE);
        assertThat(collect(JANUARY)).as("a repeat, in February by UTC").isEqualTo(Verdict.NOT_DUE);
        assertThat(collect(FEBRUARY)).isEqualTo(Verdict.DONE);

        passUntil("1970-04-01T00:00-12:00");
        assertThat(collect(FEBRUARY + 1)).as("one that was missed").isEqualTo(Verdict.DONE);
    }

    @Test
    void aRentThatBouncesIsOnTheTenantsStatement() {
        grant("Rent", 30);
        perform(TENANT, new Operation.Transfer(1, 90));
        LineChain before = tenant().lines();

        assertThat(collect(JANUARY)).isEqualTo(Verdict.PAYER_SHORT);

        var line = new StatementLine(
                ledger.applied().position(),
                town.nowMillis(),
                StatementLine.NOT_SIGNED,
                Verdict.PAYER_SHORT,
                StatementLine.Flow.UNMOVED,
                LANDLORD,
                30,
                "Rent");
        var written = new Encoder();
        assertThat(tenant().lines()).isEqualTo(before.extend(line, written));
        assertThat(StatementLine.decode(new Decoder(written.toBytes()), before.position()))
                .isEqualTo(line);
        perform(1, new Operation.Transfer(TENANT, 90));
        assertThat(collect(JANUARY)).isEqualTo(Verdict.DONE);
    }

    private Ledger open() {
        return Ledger.open(town.genesis, store, Runnable::run, EVERY_BLOCK);
    }

    private static Operation.PayRequest request(String name, long madeSecond) {
        return new Operation.PayRequest(LANDLORD, 1, name, madeSecond);
    }

    private Verdict grant(String name, long amount) {
        var rent = new Mandate.Monthly(Town.keyOf(TENANT).publicKey(), name, LANDLORD, amount, JANUARY);
        return perform(TENANT, new Operation.Vote(TENANT, new Motion.Grant(rent)));
    }

    private Verdict collect(long month) {
        return perform(LANDLORD, new Operation.Collect(TENANT, "Rent", LANDLORD, 30, month));
    }

    private void passUntil(String time) {
        town.pass(OffsetDateTime.parse(time).toInstant().toEpochMilli() - town.nowMillis());
    }

    private Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    private Account tenant() {
        return Town.read(ledger, new Query.OfAccount(TENANT)).orElseThrow();
    }
}
