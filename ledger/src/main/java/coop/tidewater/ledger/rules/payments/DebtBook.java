package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.access.AccessRules;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.Book;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sort;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds debts by the {@link Book}, and writes down what becomes of them, for one block.
 *
 * <p>A rent owes each month from its next one on, with no claim. A month is written down as owed only when it is paid or forgiven in
 * part, or is passed over; or, in a rent that its tenant set up, when it bounces or outlives its mandate. So no sweep is needed.
 */
public final class DebtBook {
    private final Records.Array<Account> accounts;
    private final ClaimBook claims;
    private final RentBook rents;
    private final AccessRules accessRules;
    private final Book.Source source;
    private final long timeMillis;
    private final Mends mends;
    private final long datedFromSecond;

    public DebtBook(Records records, Trees trees, RentBook rents, AccessRules accessRules, BlockContext block) {
        this.accounts = records.accounts();
        this.claims = rents.claims();
        this.rents = rents;
        this.accessRules = accessRules;
        this.source = new TreeSource(trees);
        this.timeMillis = block.timeMillis();
        this.mends = block.mends();
        this.datedFromSecond =
                Math.max(block.genesis().timeMillis(), block.versionEnds().lastMillis()) / 1000 + 1;
    }

    private record TreeSource(Trees trees) implements Book.Source {
        @Override
        public <K, V> Optional<Map.Entry<K, V>> first(Sort<K, V> sort, long owner, K key) {
            return trees.hasAccount(owner)
                    ? trees.of(sort, owner).from(key, 1).entries().stream().findFirst()
                    : Optional.empty();
        }

        @Override
        public <K, V> Optional<V> get(Sort<K, V> sort, long owner, K key) {
            return trees.hasAccount(owner) ? trees.of(sort, owner).get(key) : Optional.empty();
        }
    }

    ClaimBook claims() {
        return claims;
    }

    RentBook rents() {
        return rents;
    }

    Optional<Account> account(long number) {
        return accounts.get(number);
    }

    Optional<Rent> rent(long tenant, long landlord, String name) {
        return rents.find(tenant, landlord, name, accessOf(tenant).monthly(name, landlord));
    }

    AccessRules accessRules() {
        return accessRules;
    }

    Mends mends() {
        return mends;
    }

    long timeMillis() {
        return timeMillis;
    }

    Access accessOf(long account) {
        return accounts.get(account).orElseThrow().accessAt(timeMillis);
    }

    /** For requests. To read a claim, name it. */
    Book of(long payer) {
        return new Book(source, payer, accessOf(payer), timeMillis, datedFromSecond);
    }

    /** The one way to a debt's claim. What is due is written down first, since a motion whose time has come may have stopped its rent. */
    Book about(long payer, Debt.Claimed debt) {
        if (debt instanceof Debt.Month) {
            openRent(payer, debt.creditor(), debt.name());
            rents.dropIfSettled(debt.creditor(), debt.keyFor(payer));
        } else {
            accessRules.settleRents(payer, debt.creditor());
        }
        return of(payer);
    }

    /** The same before a rent is read or changed as a whole. */
    void openRent(long tenant, long landlord, String name) {
        accessRules.settleRents(tenant, landlord);
        rents.repair(tenant, landlord, name, accessOf(tenant).monthly(name, landlord));
    }

    /** Paying whole months that have begun, the oldest first, needs none. */
    boolean hasRoomFor(long creditor, ClaimKey key, Claim claim) {
        if (!key.isOfRent() || key.party() == ClaimKey.ANYBODY) {
            return true;
        }
        long passedOverBytes = settledRent(creditor, key, claim)
                .map(rent -> rents.bytesToAccrue(key.party(), creditor, rent, key.month() - 1))
                .orElse(0L);
        return claims.hasRoom(key.party(), passedOverBytes + bytesToWrite(creditor, key, claim));
    }

    long bytesToWrite(long creditor, ClaimKey key, Claim claim) {
        boolean isKept = key.isOfRent() && (claim.isOpen() || key.month() > Months.latestAt(timeMillis));
        return isKept && claims.find(creditor, key).isEmpty() ? Prices.of(claim) : 0;
    }

    /** The rent that would still owe that month, were it not told that it is settled. */
    private Optional<Rent> settledRent(long creditor, ClaimKey key, Claim claim) {
        return key.isOfRent() && !claim.isOpen() ? rent(key.party(), creditor, claim.name()) : Optional.empty();
    }

    /** For a claim that has been paid, forgiven or answered. */
    void put(long creditor, ClaimKey key, Claim claim) {
        long debtor = key.party();
        claims.put(creditor, key, claim);
        if (debtor == ClaimKey.ANYBODY) {
            return;
        }
        Access access = withoutStaleApprovals(accessOf(debtor), creditor, key, claim);
        Rent rent = settledRent(creditor, key, claim).orElse(null);
        if (rent == null) {
            store(debtor, access);
            return;
        }
        rents.accrue(debtor, creditor, rent, key.month() - 1);
        Optional<Mandate.Monthly> mandate = access.monthly(rent.name(), creditor);
        put(
                debtor,
                creditor,
                rent.notBefore(key.month() + 1),
                access.withMonthlies(
                        each -> mandate.equals(Optional.of(each)) ? each.notBefore(key.month() + 1) : each));
    }

    /** A mandate ends with its rent, once nothing is left to collect. */
    void put(long tenant, long landlord, Rent rent, Access access) {
        Optional<Mandate.Monthly> mandate = access.monthly(rent.name(), landlord);
        rents.put(tenant, landlord, rent, mandate);
        boolean isSpent = mandate.isPresent() && rent.isOver() && !claims.owesRent(tenant, landlord, rent.name());
        store(tenant, isSpent ? access.withMandate(mandate.get().name(), Optional.empty()) : access);
    }

    private void store(long account, Access access) {
        if (!access.equals(accessOf(account))) {
            accessRules.storePrepaid(account, access);
        }
    }

    /** One that can never be carried would keep an officer's place. One that gives only a name could one day help to pay something else. */
    private static Access withoutStaleApprovals(Access access, long creditor, ClaimKey key, Claim claim) {
        Access rest = access;
        for (Access.Vote vote : access.votes()) {
            boolean isStale = switch (vote.motion()) {
                case Motion.PayDebt(Debt.Claimed debt, long paid, long _) ->
                    debt.creditor() == creditor
                            && debt.keyFor(key.party()).equals(key)
                            && (paid != claim.paid() || !claim.isOpen());
                case Motion.Pay pay ->
                    !claim.isOpen() && pay.recipient() == creditor && names(pay.reference(), claim.name());
                default -> false;
            };
            rest = isStale ? rest.withoutVotesFor(vote.motion()) : rest;
        }
        return rest;
    }

    private static boolean names(String reference, String name) {
        return Stream.of(name, ClaimReference.of(name))
                .anyMatch(plain ->
                        PaymentName.same(reference, plain) || PaymentName.same(reference, plain + PaymentName.CHECKED));
    }
}
