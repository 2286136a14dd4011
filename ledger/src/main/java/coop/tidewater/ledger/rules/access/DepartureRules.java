package coop.tidewater.ledger.rules.access;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.payments.CreditRules;
import coop.tidewater.ledger.rules.quotas.MemoryLimits;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.Mend;
import coop.tidewater.protocol.Mends;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.Fence;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * Moving an account to another co-op, and closing it (docs/MEMBERS.md). Neither moves a credit, ends a claim, or changes who may act for the
 * account or for its wards. So a thief gains nothing by them, and a move undoes either.
 */
public final class DepartureRules {
    private final Records records;
    private final Trees trees;
    private final Meter meter;
    private final AccessRules accessRules;
    private final CreditRules credit;
    private final long timeMillis;

    public DepartureRules(
            Records records, Trees trees, Meter meter, AccessRules accessRules, CreditRules credit, long timeMillis) {
        this.records = records;
        this.trees = trees;
        this.meter = meter;
        this.accessRules = accessRules;
        this.credit = credit;
        this.timeMillis = timeMillis;
    }

    /** What a closed account needs to wind up its affairs, and to serve those who have named it until they name another. */
    public static boolean windsUp(long signer, Operation operation, Mends mends) {
        return switch (operation) {
            case Operation.Vote(long account, Motion.Grant(Mandate.Monthly _)) -> account != signer;
            case Operation.ChangeClaim(long account, ClaimChange change) ->
                account != signer || change.deed() != ClaimChange.Deed.BILL;
            case Operation.Publish post ->
                mends.has(Mend.KEY_NOTES_OF_A_CLOSED_ACCOUNT)
                        && post.seal()
                                .filter(seal -> seal.purpose() != Seal.Purpose.TEXT)
                                .isPresent();
            case WriteRecords asked -> asked.puts().isEmpty();
            case Operation.Transfer _,
                    SealedTransfer _,
                    ChangeRent _,
                    Fence _,
                    ShareReferences _,
                    Operation.PayRequest _,
                    Operation.PayDebt _,
                    Operation.PayFrom _,
                    Operation.PayBatch _,
                    Operation.OfSchedule _,
                    Operation.Collect _,
                    Operation.OfAccess _,
                    Operation.NameReader _,
                    Operation.CastBallot _,
                    Operation.ClearPoll _,
                    Operation.AdoptBylaws _,
                    Operation.Leave _,
                    Operation.SetRole _,
                    Operation.Erase _ -> true;
            default -> false;
        };
    }

    public Verdict close(ActingAccount signer, Depart wanted) {
        Verdict verdict = signer.number() == wanted.account() ? check(wanted) : Verdict.NO_MANDATE;
        if (verdict == Verdict.DONE) {
            leave(wanted.account(), _ -> true);
            records.accounts().change(wanted.account(), Account::closed);
        }
        return verdict;
    }

    public Verdict admit(int coop, Depart wanted) {
        Verdict verdict = wanted.coop().equals(OptionalInt.of(coop)) ? check(wanted) : Verdict.ANOTHER_COOP;
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        long number = wanted.account();
        Account account = records.accounts().get(number).orElseThrow();
        long coopsBytes = Prices.ACCOUNT_BYTES
                + account.used().pageCount() * Prices.NUMBER_PAGE_BYTES
                + trees.of(Sorts.REQUESTS_SUMMARY, number)
                        .get(true)
                        .map(Prices::of)
                        .orElse(0L);
        MemoryLimits asNewcomer = meter.limitsOf(Account.member(account.key(), coop, 0));
        if (coop != account.coop()
                && asNewcomer
                        .excess(account.usage().of(Quota.MEMORY), coopsBytes)
                        .isPresent()) {
            return Verdict.OVER_BUDGET;
        }
        leave(number, Mandate.Departure.class::isInstance);
        Account left = records.accounts().get(number).orElseThrow();
        long bytes = coopsBytes + MemoryLimits.beyondShare(left, 0);
        meter.holdForCoop(left.coop(), -bytes);
        meter.holdForCoop(coop, bytes);
        records.accounts().set(number, left.movedTo(coop));
        trees.of(Sorts.ACCOUNTS, coop).put(number, true);
        return Verdict.DONE;
    }

    /** The wish comes first, so that no steward learns of a stranger's debt. */
    private Verdict check(Depart wanted) {
        Account account = records.accounts().get(wanted.account()).orElse(null);
        if (account == null) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        Access access = account.accessAt(timeMillis);
        Optional<Mandate.Departure> wish = access.departure()
                .filter(found -> found.coop().equals(wanted.coop())
                        && (access.board().areOfficers() || access.keeps(found.key())));
        if (wish.isEmpty()) {
            return Verdict.NO_MANDATE;
        }
        if (account.frozen() || access.isLocked()) {
            return Verdict.PAYER_LOCKED;
        }
        // A co-op lists at most one.
        if (records.governance().archives().signingAs(wanted.account()).isPresent()) {
            return Verdict.UNFIT_CHANGE;
        }
        return account.balance() < 0 ? Verdict.IN_DEBT : Verdict.DONE;
    }

    private void leave(long number, Predicate<Mandate> ends) {
        Account account = records.accounts().get(number).orElseThrow();
        Access access = account.accessAt(timeMillis);
        for (Mandate ending : access.mandates().stream().filter(ends).toList()) {
            access = access.withMandate(ending.name(), Optional.empty());
        }
        accessRules.store(number, access);
        credit.end(number);
        trees.of(Sorts.ACCOUNTS, account.coop()).remove(number);
    }
}
