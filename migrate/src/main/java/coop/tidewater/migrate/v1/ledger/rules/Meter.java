package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.action.Outcome;
import coop.tidewater.migrate.v1.protocol.quota.Budget;
import coop.tidewater.migrate.v1.protocol.quota.Quota;
import coop.tidewater.migrate.v1.protocol.quota.Unarchived;
import coop.tidewater.migrate.v1.protocol.quota.Usage;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Coop;
import coop.tidewater.migrate.v1.protocol.state.NumberPage;
import coop.tidewater.migrate.v1.protocol.state.UsedNumbers;

/** Books what accounts and co-ops consume. It refuses nothing: that is for a {@link Charge}, beforehand. */
final class Meter {
    private final Records records;
    private final long timeMillis;

    Meter(Records records, long timeMillis) {
        this.records = records;
        this.timeMillis = timeMillis;
    }

    Charge chargeFor(Action action, Account signer) {
        return new Charge(
                action, signer, coopOf(signer), records.governance(), this::page, records.runs()::get, timeMillis);
    }

    NumberPage page(long number) {
        return records.numberPages().get(number).orElseThrow();
    }

    void useNumber(ActingAccount signer, long number, boolean mayAddPage) {
        var pages = new UsedNumbers.Pages() {
            @Override
            public NumberPage get(long page) {
                return page(page);
            }

            @Override
            public void set(long page, NumberPage changed) {
                records.numberPages().set(page, changed);
            }

            @Override
            public long add(NumberPage page) {
                holdForCoop(signer.account().coop(), Prices.NUMBER_PAGE_BYTES);
                return records.numberPages().add(page);
            }
        };
        signer.account().used().add(number, pages, mayAddPage);
        records.accounts().set(signer.number(), signer.account());
    }

    /** Draws an action's bytes, once it has taken its position. A reserve is the account's alone. */
    void draw(Action action, Quota allowance, Outcome outcome, int wardsRead) {
        Account signer = records.accounts().get(action.signer()).orElseThrow();
        Coop coop = coopOf(signer);
        // Others can lengthen those lists, so one action takes no more for them than the allowance holds.
        // The reserve is small, and must last a guardian who has all their places in use.
        int charged = wardsRead - (allowance == Quota.RESERVE ? Account.MAX_WARDS_OF_KEY : 0);
        long forWards = charged <= 0
                ? 0
                : Math.min(
                        Prices.WARD_BYTES * charged,
                        coop.budget().ofAccount(allowance).bytes());
        long bytes = Prices.historyBytes(action, outcome) + forWards;
        Usage own = signer.usage().at(timeMillis, coop.budget()::ofAccount).plus(allowance, bytes);
        if (allowance != Quota.RESERVE) {
            Usage coops = coop.usageAt(timeMillis).plus(allowance, bytes);
            if (!outcome.succeeded()) {
                own = own.plus(Quota.FAILURES, bytes);
                coops = coops.plus(Quota.FAILURES, bytes);
            }
            Unarchived unarchived =
                    coop.unarchived().plus(Prices.diskFor(action.operation()), Prices.diskBytes(action, outcome));
            records.coops()
                    .set(
                            signer.coop(),
                            new Coop(coop.budget(), coops, unarchived, heaviest(coop, action.signer(), own)));
        }
        records.accounts().set(action.signer(), signer.withUsage(own));
    }

    private Coop.Heaviest heaviest(Coop coop, long account, Usage usage) {
        Coop.Heaviest heaviest = coop.heaviest();
        for (Quota quota : Quota.SHARED) {
            long percent = coop.budget().ofAccount(quota).percentUsedBy(usage.of(quota));
            if (heaviest.yieldsTo(percent, timeMillis)) {
                heaviest = new Coop.Heaviest(account, quota, percent, timeMillis);
            }
        }
        return heaviest;
    }

    /** For memory whose size only the rule itself can tell. A {@link Charge} has seen to all the rest. */
    boolean hasRoom(Account account, long bytes) {
        Coop coop = coopOf(account);
        return account.usage().of(Quota.MEMORY) + bytes
                        <= coop.budget().ofAccount(Quota.MEMORY).bytes()
                && coop.usage().of(Quota.MEMORY) + bytes <= Charge.coopsMemoryFor(account, bytes, coop.budget());
    }

    /** Makes an account and its co-op answer for so much more memory, or less. */
    void hold(long account, long bytes) {
        Account holder = records.accounts().get(account).orElseThrow();
        records.accounts().set(account, holder.withUsage(holder.usage().plus(Quota.MEMORY, bytes)));
        holdForCoop(holder.coop(), bytes);
    }

    /** Gives the new account's number. The first account of a co-op brings the co-op into being. */
    long open(Account account) {
        while (records.coops().get(account.coop()).isEmpty()) {
            records.coops().add(Coop.NEW);
        }
        holdForCoop(account.coop(), Prices.ACCOUNT_BYTES);
        return records.accounts().add(account);
    }

    boolean hasCoop(int coop) {
        return records.coops().get(coop).filter(Coop::exists).isPresent();
    }

    void setBudget(int coop, Budget budget) {
        records.coops()
                .change(
                        coop,
                        found -> found.withUsage(found.usageAt(timeMillis)).withBudget(budget));
    }

    private void holdForCoop(int coop, long bytes) {
        records.coops().change(coop, found -> found.withUsage(found.usage().plus(Quota.MEMORY, bytes)));
    }

    private Coop coopOf(Account account) {
        return records.coops().get(account.coop()).orElseThrow();
    }
}
