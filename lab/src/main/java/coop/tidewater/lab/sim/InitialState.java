package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.Cast;
import coop.tidewater.lab.crowd.CastFounding;
import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.lab.sim.store.NodeLog;
import coop.tidewater.lab.sim.store.RealLedger;
import coop.tidewater.lab.sim.store.RealLog;
import coop.tidewater.lab.sim.store.Retention;
import coop.tidewater.lab.sim.store.StandInGovernance;
import coop.tidewater.lab.sim.store.StandInHistory;
import coop.tidewater.lab.sim.store.StandInLog;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.replica.host.ReplayLimit;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A founded network: its genesis, and a way to give each node its disk.
 *
 * @param emptyLedger lack even the founding state
 * @param erasureOf a founding post, as a client makes it that read the post at the genesis
 * @param governance changes the roster, if the ledgers are stand-ins
 */
record InitialState(
        Genesis genesis,
        ReplayLimit replayLimit,
        Function<RandomGenerator, NodeLedger> ledger,
        Function<RandomGenerator, NodeLedger> emptyLedger,
        Function<RandomGenerator, NodeLog> logs,
        LongFunction<Operation.Erase> erasureOf,
        Optional<StandInGovernance> governance) {
    /** Few, so that some transfers fail for want of funds, and the order matters. */
    static final long CREDITS_EACH = 3;

    /** Over two pages. The members wrote them in turn. */
    static final int OLD_POSTS = 600;

    /** Accounts without credits, after the cast's. */
    static final int HOSTILE_MEMBERS = 3;

    static final long FOUNDED_MILLIS = 1_800_000_000_000L;
    private static final int TARGET_MEMBERS = 2_000_000;
    private static final String NAME = "simulated";

    static InitialState of(Plan plan, Cast cast) {
        var roster = new Roster(
                0,
                plan.membership().foundingVersion(),
                IntStream.range(0, plan.membership().founders())
                        .mapToObj(StandInSigner::seatOf)
                        .toList());
        Genesis.Discipline discipline = plan.membership().discipline();
        return plan.isRealistic()
                ? real(cast, roster, discipline, retentionOf(plan), SimulatedArchives.Archiving.of(plan))
                : standIn(roster, discipline, membersInSnapshots(plan));
    }

    /** Where there are archives, the nodes keep as little as they may. */
    private static Retention retentionOf(Plan plan) {
        Retention drawn = retentionOf(plan.seed());
        return SimulatedArchives.Archiving.of(plan).kinds().isEmpty()
                ? drawn
                : new Retention(1 + drawn.blocksPerCheckpoint() % 4, 0, drawn.replayLimit());
    }

    static Retention retentionOf(long seed) {
        return Retention.random(new SplittableRandom(~seed));
    }

    /** An outdated state stands for a long absence from the target's peak, however few members the run itself has. */
    private static int membersInSnapshots(Plan plan) {
        boolean outdates = plan.faultWindows().stream().anyMatch(window -> window.fault() instanceof SimFault.LostDisk);
        return outdates ? TARGET_MEMBERS : plan.population().members();
    }

    private static InitialState standIn(Roster roster, Genesis.Discipline discipline, int members) {
        var genesis = new Genesis(NAME, roster, FOUNDED_MILLIS, discipline, Hash.ZERO);
        var governance = new StandInGovernance(discipline);
        var history = new StandInHistory(
                genesis, members, StandInSigner::keyOf, governance, StandInSigner.checker(genesis.hash()));
        return new InitialState(
                genesis,
                ReplayLimit.STANDARD.withAccounts(members),
                _ -> history.newLedger(),
                _ -> history.newLedger(),
                _ -> new StandInLog(),
                Operation.Erase::new,
                Optional.of(governance));
    }

    private static InitialState real(
            Cast cast,
            Roster roster,
            Genesis.Discipline discipline,
            Retention retention,
            SimulatedArchives.Archiving archiving) {
        var store = new MemoryStore();
        try (Founding founding = Founding.inStore(store, FOUNDED_MILLIS)) {
            CastFounding.add(cast, founding, StandInSigner::keyOf);
            for (int hostile = 0; hostile < HOSTILE_MEMBERS; hostile++) {
                founding.addAccount(Account.member(
                        StandInSigner.keyOf(cast.accounts() + hostile),
                        cast.population().coopOf(0),
                        0));
            }
            archiving.addTo(founding);
            for (int post = 0; post < OLD_POSTS; post++) {
                founding.addPost(0, post % cast.population().members(), new byte[] {(byte) post});
            }
            Genesis genesis = founding.finish(NAME, roster, discipline);
            Ledger founded = Ledger.open(genesis, store.copy());
            return new InitialState(
                    genesis,
                    retention.replayLimit(),
                    random -> new RealLedger(
                            genesis, store.copy(), retention, StandInSigner.checker(genesis.hash()), random),
                    random -> new RealLedger(
                            genesis, new MemoryStore(), retention, StandInSigner.checker(genesis.hash()), random),
                    random -> new RealLog(genesis.hash(), random),
                    post -> Operation.Erase.of(
                            post, founded.read(new Query.OfPostRecord(post)).proof()),
                    Optional.empty());
        }
    }
}
