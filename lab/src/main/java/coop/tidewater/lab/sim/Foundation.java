package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.store.Books;
import coop.tidewater.lab.sim.store.Logbook;
import coop.tidewater.lab.sim.store.StandInHistory;
import coop.tidewater.lab.sim.store.StandInLogbook;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A founded network: its genesis, and a way to give each node its disk. */
record Foundation(Genesis genesis, Supplier<Books> books, Function<RandomGenerator, Logbook> logbooks) {
    /** Few, so that some transfers fail for want of funds, and the order matters. */
    static final long CREDITS_EACH = 3;

    private static final long FOUNDED_MILLIS = 1_800_000_000_000L;
    private static final String NAME = "simulated";

    static Foundation of(Plan plan) {
        var roster = new Roster(
                0,
                IntStream.range(0, plan.nodes()).mapToObj(CheapNotary::seatOf).toList());
        var genesis = new Genesis(NAME, roster, FOUNDED_MILLIS, Genesis.Discipline.STANDARD, Hash.ZERO);
        return new Foundation(
                genesis, new StandInHistory(genesis, CheapNotary::verifies)::newBooks, _ -> new StandInLogbook());
    }
}
