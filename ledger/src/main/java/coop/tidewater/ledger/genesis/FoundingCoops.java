package coop.tidewater.ledger.genesis;

import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Coop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts each co-op's founding members and what they hold, and divides the budgets in proportion. */
final class FoundingCoops {
    private static final class Tally {
        final IntStream.Builder numbers = IntStream.builder();
        int accounts;
        int declaredMembers;
        long memoryBytes;

        @Nullable
        Budget budget;

        int members() {
            return Math.max(accounts, declaredMembers);
        }
    }

    private final List<Tally> tallies = new ArrayList<>();

    void addAccount(int coop, int number) {
        tallyOf(coop).numbers.add(number);
        tallyOf(coop).accounts++;
        hold(coop, Prices.ACCOUNT_BYTES);
    }

    int accountCount(int coop) {
        return tallies.get(coop).accounts;
    }

    IntStream takeAccountsOf(int coop) {
        return tallies.get(coop).numbers.build();
    }

    void hold(int coop, long bytes) {
        tallyOf(coop).memoryBytes += bytes;
    }

    void declare(int coop, int members) {
        tallyOf(coop).declaredMembers = members;
    }

    void setBudget(int coop, Budget budget) {
        tallyOf(coop).budget = budget;
    }

    List<Coop> records() {
        long allMembers = tallies.stream().mapToLong(Tally::members).sum();
        return tallies.stream()
                .map(tally -> Coop.NEW
                        .withBudget(tally.budget == null ? share(tally, allMembers) : tally.budget)
                        .withUsage(Usage.NONE.plus(Quota.MEMORY, tally.memoryBytes)))
                .toList();
    }

    /** A federation that is founded too large for the usual heap needs a larger one anyway, so it still gets room to grow. */
    private static Budget share(Tally tally, long allMembers) {
        Budget share = Budget.founding(tally.members(), allMembers);
        long foundedBytes = tally.memoryBytes + (tally.members() - tally.accounts) * Prices.ACCOUNT_BYTES;
        long roomyBytes = foundedBytes + foundedBytes / 4 + Budget.BASE.memory().bytes();
        return share.withMemoryBytes(Math.max(share.memory().bytes(), roomyBytes));
    }

    private Tally tallyOf(int coop) {
        if (coop < 0 || coop > Seat.MAX_ID) {
            throw new IllegalArgumentException("a co-op's id is from 0 to " + Seat.MAX_ID);
        }
        while (tallies.size() <= coop) {
            tallies.add(new Tally());
        }
        return tallies.get(coop);
    }
}
