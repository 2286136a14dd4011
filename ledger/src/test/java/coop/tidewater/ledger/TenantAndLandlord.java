package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static coop.tidewater.protocol.action.Verdict.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Two members of a town, and what they can do about their debts. */
abstract class TenantAndLandlord {
    static final long TENANT = 4;
    static final long LANDLORD = 0;
    static final long JANUARY = 0;
    static final long FEBRUARY = 1;
    static final long MARCH = 2;
    static final Duration DELAY = Duration.ofDays(3);
    static final SigningKey FRESH = Town.key("fresh");

    Town town = new Town().withLongestGap(DELAY);
    Ledger ledger = town.open();

    Verdict sealedBesides(List<Long> names) {
        var envelope = Operation.Publish.unsalted(Post.mailboxOf(LANDLORD), new byte[1]);
        return perform(TENANT, new SealedTransfer(1, Opening.of("Eggs").commitment(), names, envelope));
    }

    Verdict byNewRequest(String reference) {
        return perform(TENANT, new Operation.PayRequest(LANDLORD, 1, reference, town.nowMillis() / 1000));
    }

    void foundIn(int version) {
        town = Town.inVersion(version);
        ledger = town.open();
    }

    void upgrade() {
        town.upgrade(ledger);
    }

    List<Verdict> byOfficersThenChecked(String name, long amount) {
        return Stream.of(name, name + " (checked)")
                .map(each -> byOfficers(new Operation.PayRequest(LANDLORD, amount, each, town.nowMillis() / 1000), 0))
                .toList();
    }

    Debt.Request newLink(String name, long amount) {
        return new Debt.Request(LANDLORD, name, amount, town.nowMillis() / 1000);
    }

    Verdict byLink(Debt.Request link) {
        return perform(TENANT, Operation.PayDebt.of(TENANT, link));
    }

    Verdict pay(Debt debt, long paid, long amount) {
        return perform(TENANT, new Operation.PayDebt(TENANT, debt, paid, amount, false));
    }

    List<Long> monthsOwed() {
        return owedToLandlord().keySet().stream().map(ClaimKey::month).sorted().toList();
    }

    void payRequestsWithoutRoom(int count) {
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
        for (int each = 0; each < count; each++) {
            perform(TENANT, new Operation.PayRequest(LANDLORD, 1, "No. " + each, town.nowMillis() / 1000));
            passDays(1);
        }
    }

    void holdTwoYearsWithoutRoom() {
        perform(TENANT, new Operation.AddKey(NewKey.forRotation(FRESH, TENANT)));
        oweTwoYearsWithoutRoom();
        assertThat(vote(new Motion.Revoke(Town.keyOf(TENANT).publicKey()))).isEqualTo(DONE);
        passUntil(26);
    }

    Optional<Verdict> withFreshKey(Motion motion) {
        return town.attempt(ledger, TENANT, FRESH, new Operation.Vote(TENANT, motion));
    }

    void oweTwoYearsWithoutRoom() {
        rentWithoutRoom();
        passUntil(24);
    }

    void rentWithoutRoom() {
        grant("Rent", 200, JANUARY);
        IntStream.range(0, 2).forEach(_ -> town.spendShare(ledger, TENANT));
        town.vote(ledger, new Change.SetBudget(Town.COOP, Budget.BASE.withMemoryBytes(0)));
    }

    long leftToLandlord() {
        return leftByMonth().values().stream().mapToLong(Long::longValue).sum();
    }

    /** Of the tenant's one rent, by the landlord's claims and its record of the rent. A mandate that has no record adds nothing. */
    Map<Long, Long> leftByMonth() {
        var left = new TreeMap<Long, Long>();
        Town.list(ledger, Sorts.RENTS, LANDLORD, ClaimKey.firstOf(0))
                .values()
                .forEach(rent -> rent.months(Months.latestAt(town.nowMillis()))
                        .filter(rent::isAgreed)
                        .forEach(month ->
                                left.put(month, rent.month(month).orElseThrow().left())));
        owedToLandlord().forEach((key, claim) -> {
            if (key.isOfRent()) {
                left.put(key.month(), claim.left());
            }
        });
        return left;
    }

    void payAndRefund(long billed, long paid) {
        bill(LANDLORD, TENANT, "No. 7", billed);
        assertThat(List.of(
                        byHand(paid, "No. 7"),
                        refund(paid),
                        perform(LANDLORD, new Operation.Transfer(TENANT, paid, "No. 7"))))
                .containsOnly(DONE);
    }

    /** Older versions dropped the lapsed claims after one that ended. An invoice to anybody has the lowest key. */
    void sweepSettledClaimsOf(long creditor) {
        String name = "Eggs " + town.nowMillis();
        bill(creditor, ClaimKey.ANYBODY, name, 3);
        var withdrawal = ClaimChange.forgive(ClaimKey.ANYBODY, name, ClaimKey.INVOICE, 3);
        assertThat(perform(creditor, new Operation.ChangeClaim(creditor, withdrawal)))
                .isEqualTo(DONE);
    }

    void becomeTreasury() {
        vote(new Motion.Appoint(Board.ofOfficers(trustees(5, 6), 2)));
    }

    void rentAsTreasury() {
        becomeTreasury();
        byQuorum(new Operation.Vote(TENANT, new Motion.Grant(rent("Rent", 30, JANUARY))));
    }

    Verdict byOfficers(Operation.PayRequest payment, long left) {
        return byQuorum(new Operation.PayFrom(TENANT, payment, left));
    }

    Verdict byQuorum(Operation operation) {
        perform(5, operation);
        return perform(6, operation);
    }

    static Operation recovery(long account) {
        return new Operation.Recover(account, NewKey.forRotation(FRESH, account));
    }

    Verdict bill(long creditor, long debtor, String name, long amount) {
        return perform(creditor, new Operation.ChangeClaim(creditor, ClaimChange.bill(debtor, name, amount, 0)));
    }

    Verdict refund(long inAll) {
        return perform(LANDLORD, new Operation.ChangeClaim(LANDLORD, ClaimChange.refund(TENANT, "No. 7", inAll)));
    }

    Verdict forgive(String name, long slot, long inAll) {
        return perform(LANDLORD, new Operation.ChangeClaim(LANDLORD, ClaimChange.forgive(TENANT, name, slot, inAll)));
    }

    Verdict byHand(long amount, String reference) {
        return perform(TENANT, new Operation.Transfer(LANDLORD, amount, reference));
    }

    Verdict byRow(String run, long amount, String reference) {
        Action batch = town.action(
                TENANT, new PaymentRun(run, List.of(new Operation.Transfer(LANDLORD, amount, reference))).batch(0));
        Outcome outcome = town.order(ledger, batch).outcome(0);
        assertThat(outcome.verdict()).isEqualTo(DONE);
        return outcome.ofRow(0, batch.id()).verdict();
    }

    static Mandate.Monthly rent(String name, long amount, long month) {
        return new Mandate.Monthly(Town.keyOf(TENANT).publicKey(), name, LANDLORD, amount, month);
    }

    Verdict grant(String name, long amount, long month) {
        return vote(new Motion.Grant(rent(name, amount, month)));
    }

    void cancel(String name) {
        assertThat(vote(new Motion.Cancel(name))).isEqualTo(DONE);
    }

    Verdict vote(Motion motion) {
        return perform(TENANT, new Operation.Vote(TENANT, motion));
    }

    Verdict collect(long amount, long month) {
        return perform(LANDLORD, new Operation.Collect(TENANT, "Rent", LANDLORD, amount, month));
    }

    void passDays(int days) {
        town.pass(Duration.ofDays(days).toMillis());
    }

    void passUntil(long month) {
        passUntil(Months.named(month).atDay(10) + "T00:00Z");
    }

    void passUntil(String time) {
        town.pass(OffsetDateTime.parse(time).toInstant().toEpochMilli() - town.nowMillis());
    }

    Map<ClaimKey, Claim> owedToLandlord() {
        return claimsOf(LANDLORD);
    }

    Map<ClaimKey, Claim> claimsOf(long creditor) {
        return Town.list(ledger, Sorts.CLAIMS, creditor, ClaimKey.firstOf(ClaimKey.ANYBODY));
    }

    Verdict perform(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).verdict();
    }

    long received() {
        Account landlord = Town.read(ledger, new Query.OfAccount(LANDLORD)).orElseThrow();
        return landlord.balance() - Town.BALANCE;
    }
}
