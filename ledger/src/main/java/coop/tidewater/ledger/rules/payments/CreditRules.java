package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.CoopCredit;
import coop.tidewater.protocol.state.CreditLine;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Mutual credit (docs/MEMBERS.md). A payment into debt creates nothing: the balances still add up to the supply. The positive ones add up to no
 * more than the supply and all that the co-ops back, and that sum is kept within 63 bits, so no payment overflows.
 */
public final class CreditRules {
    private final Records records;
    private final Trees trees;
    private final Meter meter;
    private final long timeMillis;

    public CreditRules(Records records, Trees trees, Meter meter, long timeMillis) {
        this.timeMillis = timeMillis;
        this.records = records;
        this.trees = trees;
        this.meter = meter;
    }

    static boolean canPay(Account payer, long amount, Records records) {
        return amount <= Math.max(0, payer.balance())
                || (amount <= payer.spendable() && mayLend(payer.coop(), records));
    }

    private static boolean mayLend(int coop, Records records) {
        CoopCredit backing = records.coops().get(coop).orElseThrow().backing();
        return backing.room() >= 0 && !records.governance().hasLeft(coop);
    }

    public Verdict setLimit(ActingAccount steward, SetCreditLimit wanted) {
        Account account = records.accounts().get(wanted.account()).orElse(null);
        if (account == null || account.coop() != steward.account().coop()) {
            return account == null ? Verdict.NO_SUCH_ACCOUNT : Verdict.ANOTHER_COOP;
        }
        // Nobody could pay its debt in.
        if (account.isClosed()) {
            return Verdict.ACCOUNT_CLOSED;
        }
        Optional<CreditLine> line = CreditLine.of(wanted.limit(), account.balance(), steward.number());
        if (!fits(account, line)) {
            return Verdict.OVER_CEILING;
        }
        store(wanted.account(), line);
        return Verdict.DONE;
    }

    /** @param open opens the account, or says why not */
    public Outcome openWithBalance(ActingAccount steward, OfferWithBalance offer, Supplier<Outcome> open) {
        Account own = records.accounts().get(steward.number()).orElseThrow();
        Optional<CreditLine> line = CreditLine.of(offer.creditLimit(), offer.balance(), steward.number());
        // A repeat must learn its account, even once the funds are spent.
        if (records.accountOpenedWith(offer.newKey().key(), own.coop()).isEmpty()) {
            if (offer.balance() > 0 && own.accessAt(timeMillis).board().areOfficers()) {
                return Outcome.of(Verdict.NO_MANDATE);
            }
            if (!canPay(own, offer.balance(), records)) {
                return Outcome.of(Verdict.INSUFFICIENT_FUNDS);
            }
            if (!fits(Account.member(offer.newKey().key(), own.coop(), 0), line)) {
                return Outcome.of(Verdict.OVER_CEILING);
            }
        }
        Outcome opened = open.get();
        if (opened.succeeded()) {
            long number = opened.created().orElseThrow();
            store(number, line);
            records.accounts().change(number, account -> account.withBalance(offer.balance()));
            records.accounts()
                    .change(steward.number(), account -> account.withBalance(account.balance() - offer.balance()));
        }
        return opened;
    }

    /** Gives its part of the ceiling back to the co-op. The account is not in debt. */
    public void end(long account) {
        store(account, Optional.empty());
    }

    /** A line can always be lowered. */
    private boolean fits(Account account, Optional<CreditLine> line) {
        return account.withCreditLine(line).backed() - account.backed()
                <= Math.max(0, meter.coopOf(account).backing().room());
    }

    /** An account has one line at most, whose few bytes its own price covers. */
    private void store(long number, Optional<CreditLine> line) {
        Account before = records.accounts().get(number).orElseThrow();
        if (before.creditLine().equals(line)) {
            return;
        }
        Account after = before.withCreditLine(line);
        records.accounts().set(number, after);
        before.creditLine()
                .ifPresent(old -> trees.of(Sorts.CREDIT_LINES, old.steward()).remove(number));
        line.ifPresent(set -> trees.of(Sorts.CREDIT_LINES, set.steward()).put(number, set));
        records.coops()
                .change(
                        before.coop(),
                        coop -> coop.withBacking(new CoopCredit(
                                coop.backing().ceiling(),
                                meter.sum(coop.backing().backed(), after.backed() - before.backed()))));
    }

    /** Whether the supply can still be counted after so much is issued, and these co-ops, of which some may be new, get these ceilings. */
    public static boolean hasRoomFor(long issued, Map<Integer, Long> ceilings, Records records) {
        long room = roomInTheSupply(records) - issued;
        for (Map.Entry<Integer, Long> ceiling : ceilings.entrySet()) {
            if (room < 0) {
                return false;
            }
            int coop = ceiling.getKey();
            room -= Math.max(
                    0, ceiling.getValue() - (coop < records.coops().count() ? mostBackedBy(coop, records) : 0));
        }
        return room >= 0;
    }

    public static void enact(Change.SetCeiling change, Records records) {
        for (int number : change.coops()) {
            records.coops()
                    .change(
                            number,
                            coop -> coop.withBacking(new CoopCredit(
                                    change.ceiling(), coop.backing().backed())));
        }
    }

    /** How much more can be issued, or voted as ceilings. */
    private static long roomInTheSupply(Records records) {
        return Long.MAX_VALUE
                - records.governance().supply()
                - LongStream.range(0, records.coops().count())
                        .map(coop -> mostBackedBy(coop, records))
                        .sum();
    }

    private static long mostBackedBy(long coop, Records records) {
        CoopCredit backing = records.coops().get(coop).orElseThrow().backing();
        return Math.max(backing.ceiling(), backing.backed());
    }
}
