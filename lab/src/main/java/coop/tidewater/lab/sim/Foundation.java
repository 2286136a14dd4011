package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.store.Books;
import coop.tidewater.lab.sim.store.Logbook;
import coop.tidewater.lab.sim.store.RealBooks;
import coop.tidewater.lab.sim.store.RealLogbook;
import coop.tidewater.lab.sim.store.StandInCourt;
import coop.tidewater.lab.sim.store.StandInHistory;
import coop.tidewater.lab.sim.store.StandInLogbook;
import coop.tidewater.lab.sim.store.Upkeep;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.ledger.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;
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

    /** Accounts without credits, after the workload's people. */
    static final int HOSTILE_MEMBERS = 3;

    static final long FOUNDED_MILLIS = 1_800_000_000_000L;
    private static final String NAME = "simulated";

    static Foundation of(Plan plan) {
        var roster = new Roster(
                0,
                IntStream.range(0, plan.membership().founders())
                        .mapToObj(CheapSigner::seatOf)
                        .toList());
        Genesis.Discipline discipline = plan.membership().discipline();
        return plan.isRealistic()
                ? real(plan.population(), roster, discipline, upkeepOf(plan.seed()))
                : standIn(roster, discipline);
    }

    static Upkeep upkeepOf(long seed) {
        return Upkeep.random(new SplittableRandom(~seed));
    }

    private static Foundation standIn(Roster roster, Genesis.Discipline discipline) {
        var genesis = new Genesis(NAME, roster, FOUNDED_MILLIS, discipline, Hash.ZERO);
        var court = new StandInCourt(discipline);
        var history = new StandInHistory(genesis, court, CheapSigner.checker(genesis.hash()));
        return new Foundation(
                genesis,
                ReplayLimit.STANDARD,
                _ -> history.newBooks(),
                _ -> history.newBooks(),
                _ -> new StandInLogbook(),
                Optional.of(court));
    }

    private static Foundation real(Population population, Roster roster, Genesis.Discipline discipline, Upkeep upkeep) {
        var store = new MemoryStore();
        try (Founding founding = Founding.inStore(store, FOUNDED_MILLIS)) {
            for (int person = 0; person < population.people(); person++) {
                founding.addAccount(Account.member(CheapSigner.keyOf(person), population.coopOf(person), CREDITS_EACH));
            }
            for (int hostile = 0; hostile < HOSTILE_MEMBERS; hostile++) {
                founding.addAccount(
                        Account.member(CheapSigner.keyOf(population.people() + hostile), population.coopOf(0), 0));
            }
            for (int space = 0; space < population.workload().spaces(); space++) {
                founding.addSpace("space " + space, true);
                founding.grant(population.adminOf(space), space, Role.ADMIN);
                for (int other = 0; other < population.othersIn(space); other++) {
                    founding.grant(population.otherIn(space, other), space, Role.MEMBER);
                }
            }
            for (int post = 0; post < OLD_POSTS; post++) {
                founding.addPost(0, post % population.members(), new byte[] {(byte) post});
            }
            Genesis genesis = founding.finish(NAME, roster, discipline);
            return new Foundation(
                    genesis,
                    upkeep.replayLimit(),
                    random -> new RealBooks(genesis, store.copy(), upkeep, CheapSigner.checker(genesis.hash()), random),
                    random -> new RealBooks(
                            genesis, new MemoryStore(), upkeep, CheapSigner.checker(genesis.hash()), random),
                    random -> new RealLogbook(genesis.hash(), random),
                    Optional.empty());
        }
    }
}
