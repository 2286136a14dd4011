package coop.tidewater.ledger.rules.quotas;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.quota.Unarchived;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.NumberPage;
import coop.tidewater.protocol.state.UsedNumbers;
import coop.tidewater.protocol.tree.Sorts;

/** Books what accounts and co-ops consume. It refuses nothing: that is for a {@link Charge}, beforehand. */
public final class Meter {
    private static final System.Logger LOG = System.getLogger(Meter.class.getName());

    private final Records records;
    private final Trees trees;
    private final long timeMillis;

    public Meter(Records records, Trees trees, long timeMillis) {
        this.trees = trees;
        this.records = records;
        this.timeMillis = timeMillis;
    }

    public NumberPage page(long number) {
        return records.numberPages().get(number).orElseThrow();
    }

    public void useNumber(ActingAccount signer, long number, boolean mayAddPage) {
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

    /** A reserve is the account's alone. */
    public void draw(long number, Charge.Bill bill) {
        Account signer = records.accounts().get(number).orElseThrow();
        Coop coop = coopOf(signer);
        Usage own = signer.usage().at(timeMillis, coop.budget()::ofAccount).plus(bill.allowance(), bill.bytes());
        if (bill.allowance() != Quota.RESERVE) {
            Usage coops = coop.usageAt(timeMillis).plus(bill.allowance(), bill.bytes());
            if (bill.hasFailed()) {
                own = own.plus(Quota.FAILURES, bill.bytes());
                coops = coops.plus(Quota.FAILURES, bill.bytes());
            }
            Unarchived unarchived = coop.unarchived().plus(bill.disk(), bill.diskBytes());
            records.coops()
                    .set(
                            signer.coop(),
                            new Coop(
                                    coop.budget(),
                                    coops,
                                    unarchived,
                                    heaviest(coop, number, own),
                                    coop.tree(),
                                    coop.backing()));
        } else if (bill.diskBytes() > 0) {
            records.coops()
                    .set(signer.coop(), coop.withUnarchived(coop.unarchived().plus(bill.disk(), bill.diskBytes())));
        }
        records.accounts().set(number, signer.withUsage(own));
    }

    private Coop.Heaviest heaviest(Coop coop, long account, Usage usage) {
        Coop.Heaviest heaviest = coop.heaviest();
        for (Quota quota : Quota.SHARED) {
            long percent =
                    usage.of(quota) == 0 ? 0 : coop.budget().ofAccount(quota).percentUsedBy(usage.of(quota));
            if (heaviest.yieldsTo(percent, timeMillis)) {
                heaviest = new Coop.Heaviest(account, quota, percent, timeMillis);
            }
        }
        return heaviest;
    }

    /** For memory whose size only the rule itself can tell. A {@link Charge} has seen to all the rest. */
    public MemoryLimits limitsOf(Account account) {
        return new MemoryLimits(account, coopOf(account));
    }

    /** Makes an account answer for so much more of the state, or less, and its co-op for what is beyond the account's own share. */
    public void hold(long account, long bytes) {
        Account holder = records.accounts().get(account).orElseThrow();
        records.accounts().set(account, holder.withUsage(withMemory(holder.usage(), bytes)));
        holdForCoop(holder.coop(), MemoryLimits.beyondShare(holder, bytes) - MemoryLimits.beyondShare(holder, 0));
    }

    /** The same if there is room for it. Otherwise it changes nothing, and says so. */
    public boolean tryToHold(long account, long bytes) {
        boolean hasRoom =
                limitsOf(records.accounts().get(account).orElseThrow()).allow(bytes);
        if (hasRoom) {
            hold(account, bytes);
        }
        return hasRoom;
    }

    /** Gives the new account's number. The first account of a co-op brings the co-op into being. */
    public long open(Account account) {
        while (records.coops().get(account.coop()).isEmpty()) {
            records.coops().add(Coop.NEW);
        }
        holdForCoop(account.coop(), Prices.ACCOUNT_BYTES);
        long number = records.accounts().add(account);
        trees.of(Sorts.ACCOUNTS, account.coop()).put(number, true);
        return number;
    }

    public boolean hasCoop(int coop) {
        return records.coops().get(coop).filter(Coop::exists).isPresent();
    }

    public void setBudget(int coop, Budget budget) {
        records.coops()
                .change(
                        coop,
                        found -> found.withUsage(found.usageAt(timeMillis)).withBudget(budget));
    }

    public void scaleBudgets(Quota quota, int percent) {
        for (int coop = 0; coop < records.coops().count(); coop++) {
            setBudget(coop, records.coops().get(coop).orElseThrow().budget().scaled(quota, percent));
        }
    }

    public void holdForCoop(int coop, long bytes) {
        records.coops().change(coop, found -> found.withUsage(withMemory(found.usage(), bytes)));
    }

    private Usage withMemory(Usage usage, long moreBytes) {
        long heldBytes = usage.of(Quota.MEMORY);
        return usage.plus(Quota.MEMORY, sum(heldBytes, moreBytes) - heldBytes);
    }

    /**
     * What is held of a quota after a change. To give back more than is held is a rule's mistake, and a negative sum could not be encoded.
     * It fails a test, but a node goes on from zero, as all the others do.
     */
    public long sum(long held, long more) {
        if (held + more >= 0) {
            return held + more;
        }
        String slip = "a rule gave back " + -more + " of a quota, of which only " + held + " was held";
        assert false : slip;
        LOG.log(System.Logger.Level.WARNING, slip + ". No balance is affected. Please report it");
        return 0;
    }

    public Coop coopOf(Account account) {
        return records.coops().get(account.coop()).orElseThrow();
    }
}
