package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.net.Topology;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.replica.host.Pace;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** The run that a seed stands for. Its rules are often far tighter than a real network's, so that rare paths run. */
final class RandomPlan {
    @SuppressWarnings("InlineFormatString") // It would bury the draws.
    private static final String WORKLOAD = """
            {"name": "random", "seed": %d, "members": 40, "spaces": 4, "coops": %d, "coop_skew": 0.9, "state_gb": 0,
             "mix": {"transfer": 0.5, "from_treasury": 0.1, "to_treasury": 0.1, "post": 0.2, "join": 0.05, "role": 0.05},
             "zipf": {"senders": 0.8, "recipients": 1.0, "spaces": 1.1, "entry_nodes": 0.7}, "senders": 40,
             "post_bytes": {"median": 120, "p99": %d}, "home_share": 0.8,
             "reads_per_action": 0, "old_reads": 0, "confirm": 0.2,
             "retry": {"after": %d, "fanout": %d, "give_up": 3600},
             "hostile": {"resubmit": 0.1, "replay": 0.05, "double_spend": 0.05},
             "phases": [{"seconds": %d, "rate": %d}], "batches": [], "faults": []}
            """;

    /**
     * How much a plan may draw. A seed that has failed keeps the edition that it failed in, so a new kind of fault is drawn only in
     * the {@link #NEWEST}, with dice of its own.
     */
    enum Edition {
        BASIC,
        /** With {@link RandomHardships} and timed witnesses. */
        HARD,
        /** With {@link RandomPacing}, {@link RandomUpkeep} and archives. */
        PACED,
        /** With {@link RandomHoards} and bad disks for shards, in version 4. */
        HOARDING,
        /** With {@link RandomLag}. */
        LAGGING,
        /** In the newest version, or on the way to it. */
        NEWEST
    }

    private final Dice dice;
    private final int nodes;

    private RandomPlan(long seed, OptionalInt size) {
        dice = new Dice(new SplittableRandom(seed).split());
        int drawn = dice.chance(0.8)
                ? dice.oneOf(4, 4, 4, 5, 6, 7, 7)
                : dice.chance(0.85) ? dice.from(8, 13) : dice.from(14, 31);
        nodes = size.orElse(drawn);
    }

    static Plan of(long seed, OptionalInt size) {
        return new RandomPlan(seed, size).draw(seed, Edition.NEWEST);
    }

    static Plan of(long seed, Edition edition) {
        return new RandomPlan(seed, OptionalInt.empty()).draw(seed, edition);
    }

    private Plan draw(long seed, Edition edition) {
        boolean isHard = edition != Edition.BASIC;
        boolean isPaced = edition.compareTo(Edition.PACED) >= 0;
        // A few runs outlast the longest of a node's own timeouts.
        int seconds = nodes <= 7 && dice.chance(0.03) ? dice.from(35, 60) : dice.from(4, 14);
        Workload workload = Workload.parse(String.format(
                Locale.ROOT,
                WORKLOAD,
                seed,
                nodes,
                dice.oneOf(1_000, 16_000),
                dice.oneOf(1, 2, 4),
                dice.from(1, 4),
                seconds,
                Math.round(dice.scale(1, 100))));
        Pace pace = pace(isHard);
        Topology topology = topology();
        long startMicros = Micros.ofMillis(dice.from(0, 3_000));
        long endMicros = startMicros + Micros.ofSeconds(seconds);
        var faultWindows = new ArrayList<>(new RandomFaults(dice, nodes, topology, endMicros).draw());
        boolean losesDisks = dice.chance(0.4);
        // Dice of their own, so that a new kind of lie leaves the rest of each seed's plan as it was.
        var lies = new RandomLies(new Dice(new SplittableRandom(~seed).split()), nodes, endMicros, isHard);
        var hardships =
                new RandomHardships(new Dice(new SplittableRandom(seed << 32).split()), isHard, nodes, endMicros);
        List<Integer> liars;
        if (losesDisks) {
            List<Integer> shuffled = dice.shuffled(nodes);
            liars = shuffled.subList(0, hardships.liarsBesideLostDisks());
            faultWindows.addAll(new RandomDiskLosses(dice, nodes, endMicros, isPaced).draw(shuffled, liars.size()));
        } else {
            liars = lies.liars();
        }
        List<Plan.FaultWindow> told = lies.faultWindows(liars);
        if (isPaced) {
            var pacing = new RandomPacing(new Dice(new SplittableRandom(seed * 31 + 4).split()), nodes, endMicros);
            told = pacing.inPlaceOfSome(told);
            faultWindows.addAll(pacing.clocks());
        }
        if (edition.compareTo(Edition.HOARDING) >= 0) {
            told = new RandomHoards(new Dice(new SplittableRandom(seed * 31 + 6).split()), nodes)
                    .inPlaceOfSome(told, liars);
        }
        faultWindows.addAll(hardships.withUnreformedLiars(told));
        faultWindows.addAll(hardships.queueLimits());
        faultWindows.addAll(hardships.hostileMembers());
        var upkeep = new RandomUpkeep(new Dice(new SplittableRandom(seed * 31 + 20).split()), nodes, endMicros);
        if (isPaced) {
            faultWindows.addAll(upkeep.routers());
            var archives = new Dice(new SplittableRandom(seed * 31 + 19).split());
            if (archives.chance(0.35)) {
                faultWindows.add(new Plan.FaultWindow(1, endMicros, SimulatedArchives.Archiving.draw(archives)));
            }
        }
        int faulty = losesDisks ? (nodes - 1) / 3 : liars.size();
        if (edition.compareTo(Edition.HOARDING) >= 0) {
            badShardDisks(new Dice(new SplittableRandom(seed * 31 + 23).split()), faulty, endMicros)
                    .ifPresent(faultWindows::add);
        }
        if (edition.compareTo(Edition.LAGGING) >= 0) {
            faultWindows.addAll(new RandomLag(new Dice(new SplittableRandom(seed * 31 + 27).split()), nodes, endMicros)
                    .draw());
        }
        return new Plan(
                seed,
                new Population(workload, nodes),
                forAnySize(hardships.rules(rules())),
                forAnySize(pace),
                topology,
                new Costs(dice.micros(0.000_2, 0.03), dice.scale(5, 500), hardships.noise()),
                true,
                startMicros,
                faultWindows,
                0,
                dice.chance(0.2) ? 0.5 : 0,
                founded(
                        seed,
                        edition,
                        lies.membership(liars, nodes > Governance.MIN_SEATS && 3 * faulty < nodes - 1)
                                .with(isPaced ? upkeep.motions(liars) : List.of())));
    }

    private static Membership founded(long seed, Edition edition, Membership drawn) {
        if (edition != Edition.NEWEST) {
            return edition.compareTo(Edition.HOARDING) < 0 || drawn.isUpgraded()
                    ? drawn
                    : drawn.foundedIn(Version.FOURTH);
        }
        if (!drawn.isUpgraded()) {
            return drawn.foundedIn(Version.newest());
        }
        return new SplittableRandom(seed * 31 + 29).split().nextBoolean()
                ? drawn.foundedIn(Version.newest() - 1)
                : drawn;
    }

    /** Any number of disks may be full. A rotten one counts among the faulty. */
    private Optional<Plan.FaultWindow> badShardDisks(Dice own, int faulty, long endMicros) {
        boolean rots = own.chance(0.5) && faulty < (nodes - 1) / 3;
        List<Integer> owners = own.shuffled(nodes).subList(0, own.from(1, rots ? (nodes - 1) / 3 - faulty : nodes));
        long fromMicros = own.random().nextLong(1, endMicros);
        return Optional.of(new Plan.FaultWindow(fromMicros, endMicros, new SimulatedHistory.BadShardDisk(owners, rots)))
                .filter(_ -> rots || own.chance(0.2));
    }

    private static <T> IntFunction<T> forAnySize(T setting) {
        return _ -> setting;
    }

    private Rules rules() {
        Rules rules = Rules.standard(nodes)
                .withDepth(dice.oneOf(4, 6, 8, 12, 20, 40, 100))
                .withFirstDraw(dice.oneOf(4, 4, 4, 5, 6));
        // A setting that is gone. Without its draw, all that follows would be drawn otherwise.
        var _ = dice.chance(0.5);
        return rules;
    }

    /** Few parents make for split votes, and a narrow uplink for batches. */
    private Pace pace(boolean isHard) {
        long uplink = dice.chance(0.3)
                ? Math.round(nodes * dice.scale(20_000, 200_000))
                : Pace.TARGET_UPLINK_BYTES_PER_SECOND;

        Pace wide = Pace.standard(nodes);
        int eventMillis = (int) (wide.eventMillis() * dice.scale(nodes <= 13 ? 1 : 2, 4));
        int maxOtherParents = dice.chance(0.4) && nodes <= 13 ? dice.from(1, 3) : wide.maxOtherParents();
        if (!isHard) {
            // A setting that is gone. Without its draw, all that follows would be drawn otherwise.
            var _ = dice.oneOf(0, 1);
        }
        return new Pace(
                maxOtherParents,
                eventMillis,
                wide.heartbeatMillis(),
                dice.oneOf(5, wide.pullDelayMillis(), 200),
                uplink,
                dice.chance(0.9));
    }

    private Topology topology() {
        int shortestMicros = dice.oneOf(1_000, 5_000, 10_000);
        int longestMicros = shortestMicros * dice.oneOf(2, 4, 8);
        var oneWayMicros = new int[nodes][nodes];
        for (int node = 0; node < nodes; node++) {
            for (int other = 0; other <= node; other++) {
                oneWayMicros[node][other] = dice.from(shortestMicros, longestMicros);
                oneWayMicros[other][node] = oneWayMicros[node][other];
            }
        }
        double megabits = dice.scale(20, 1_000);
        var access = new Conditions(0, dice.chance(0.3) ? 0 : dice.scale(0.000_5, 0.02), megabits, megabits);
        long silenceMicros = dice.chance(0.5) ? Topology.TARGET.silenceMicros() : dice.micros(0.3, 30);
        return new Topology((node, other) -> oneWayMicros[node][other], shortestMicros, access, silenceMicros);
    }
}
