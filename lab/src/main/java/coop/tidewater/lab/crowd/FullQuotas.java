package coop.tidewater.lab.crowd;

import coop.tidewater.lab.workload.Population;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.UsedNumbers;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Founds a network whose co-ops have all spent their memory budgets, in the ways that cost a node most (docs/OPERATING.md).
 * For the processor, the busiest accounts have nearly all the roles that they may. For the heap, the rest is spent on
 * accounts, and every account has as many far-flung numbers as it can hold without being charged for a page.
 */
public final class FullQuotas {
    private static final int BUSIEST_ACCOUNTS = 1000;
    private static final int ROLES_OF_THE_BUSIEST = 960;
    /** The workload needs these two for the numbers that it counts up from 0. */
    private static final int RANGES_LEFT_FREE = 2;

    private FullQuotas() {}

    public static void add(Cast cast, Founding founding, IntFunction<PublicKey> keys) {
        CastFounding.add(cast, founding, keys, scattered(UsedNumbers.MAX_RECENT_RANGES - RANGES_LEFT_FREE));
        burdenTheBusiest(cast.population(), founding);
        List<Coop> coops = founding.coops();
        UsedNumbers used = scattered(UsedNumbers.MAX_RECENT_RANGES);
        for (int id = 0; id < coops.size(); id++) {
            Budget budget = coops.get(id).budget();
            long roomBytes = budget.memory().bytes() - coops.get(id).usage().of(Quota.MEMORY);
            Account filler = Account.member(keys.apply(0), id, 0).withUsed(used);
            LongStream.range(0, roomBytes / Prices.ACCOUNT_BYTES).forEach(_ -> founding.addAccount(filler));
            // The workload's own joins come on top of a full budget, as if a quarter more had been voted. An eighth of
            // that is only for modest accounts.
            founding.setBudget(id, budget.withMemoryBytes(budget.memory().bytes() * 5 / 4));
        }
    }

    private static void burdenTheBusiest(Population population, Founding founding) {
        long[] spaces = LongStream.range(0, ROLES_OF_THE_BUSIEST)
                .map(_ -> founding.addSpace("ballast", false))
                .toArray();
        IntStream treasuries = IntStream.range(population.members(), population.people());
        IntStream members = IntStream.range(0, Math.min(BUSIEST_ACCOUNTS, population.members()))
                .flatMap(rank -> IntStream.of(population.sender(rank), population.recipient(rank)));
        IntStream.concat(treasuries, members)
                .forEach(
                        account -> LongStream.of(spaces).forEach(space -> founding.grant(account, space, Role.MEMBER)));
    }

    private static UsedNumbers scattered(int ranges) {
        return UsedNumbers.of(
                LongStream.rangeClosed(1, ranges).map(i -> i << 57).toArray());
    }
}
