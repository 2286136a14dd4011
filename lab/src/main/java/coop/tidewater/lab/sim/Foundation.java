package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.crowd.CastFounding;
import coop.tidewater.lab.sim.store.Books;
import coop.tidewater.lab.sim.store.Logbook;
import coop.tidewater.lab.sim.store.RealBooks;
import coop.tidewater.lab.sim.store.RealLogbook;
import coop.tidewater.lab.sim.store.StandInCourt;
import coop.tidewater.lab.sim.store.StandInHistory;
import coop.tidewater.lab.sim.store.StandInLogbook;
import coop.tidewater.lab.sim.store.Upkeep;
import coop.tidewater.ledger.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.replica.host.ReplayLimit;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A founded network: its genesis, and a way to give each node its disk.
 *
 * @param emptyBooks lack even the founding state
 * @param court changes the roster, if the ledgers are stand-ins
 */
record Foundation(
        Genesis genesis,
        ReplayLimit replayLimit,
        Function<RandomGenerator, Books> books,
        Function<RandomGenerator, Books> emptyBooks,
        Function<RandomGenerator, Logbook> logbooks,
        Optional<StandInCourt> court) {
    /** Few, so that some transfers fail for want of funds, and the order matters. */
    static final long CREDITS_EACH = 3;

    /** Over two pages. The members wrote them in turn. */
    static final int OLD_POSTS = 600;

    /** Accounts without credits, after the cast's. */
    static final int HOSTILE_MEMBERS = 3;

    static final long FOUNDED_MILLIS = 1_800_000_000_000L;
    private static final String NAME = "simulated";

    static Foundation of(Plan plan, Cast cast) {
        var roster = new Roster(
                0,
                IntStream.range(0, plan.membership().founders())
                        .mapToObj(CheapNotary::seatOf)
                        .toList());
        Genesis.Discipline discipline = plan.membership().discipline();
        return plan.isRealistic() ? real(cast, roster, discipline, upkeepOf(plan.seed())) : standIn(roster, discipline);
    }

    static Upkeep upkeepOf(long seed) {
        return Upkeep.random(new SplittableRandom(~seed));
    }

    private static Foundation standIn(Roster roster, Genesis.Discipline discipline) {
        var genesis = new Genesis(NAME, roster, FOUNDED_MILLIS, discipline, Hash.ZERO);
        var court = new StandInCourt(discipline);
        var history = new StandInHistory(genesis, court, CheapNotary.checker(genesis.hash()));
        return new Foundation(
                genesis,
                ReplayLimit.STANDARD,
                _ -> history.newBooks(),
                _ -> history.newBooks(),
                _ -> new StandInLogbook(),
                Optional.of(court));
    }

    private static Foundation real(Cast cast, Roster roster, Genesis.Discipline discipline, Upkeep upkeep) {
        var store = new MemoryStore();
        try (Founding founding = Founding.inStore(store, FOUNDED_MILLIS)) {
            CastFounding.add(cast, founding, CheapNotary::keyOf);
            for (int hostile = 0; hostile < HOSTILE_MEMBERS; hostile++) {
                founding.addAccount(Account.member(
                        CheapNotary.keyOf(cast.accounts() + hostile),
                        cast.population().coopOf(0),
                        0));
            }
            for (int post = 0; post < OLD_POSTS; post++) {
                founding.addPost(0, post % cast.population().members(), new byte[] {(byte) post});
            }
            Genesis genesis = founding.finish(NAME, roster, discipline);
            return new Foundation(
                    genesis,
                    upkeep.replayLimit(),
                    random -> new RealBooks(genesis, store.copy(), upkeep, CheapNotary.checker(genesis.hash()), random),
                    random -> new RealBooks(
                            genesis, new MemoryStore(), upkeep, CheapNotary.checker(genesis.hash()), random),
                    random -> new RealLogbook(genesis.hash(), random),
                    Optional.empty());
        }
    }
}
