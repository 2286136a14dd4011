package coop.tidewater.lab.sim;

import coop.tidewater.lab.liar.Hoarder;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.net.Topology;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Workload;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/** The named runs. All are on the target's links, and most have the population and the traffic of workloads/peak.json. */
enum Scenario {
    PEAK,
    /** As many nodes as may be are killed as the peak begins, and restart as it ends. */
    THIRD_DOWN,
    /** The same, but the peak is three times as long, so that it goes on while they come back. */
    THIRD_BACK,
    /** As many nodes as may be send everything 400 ms late. */
    SLOW_THIRD,
    /** Every link loses 1% of its segments. */
    LOSSY,
    /** One node is sent a fifth of all actions, while a third of its peers are down. */
    HOT_NODE,
    /** The busiest node's uplink is a fifth of what it was told, while a third of its peers are down. */
    WEAK_UPLINK,
    /** A tenth of the nodes, down from the start, come back together a sixth into the peak, and fetch what 20 minutes of it change. */
    RETURN,
    /** A third are killed, the busiest fifth are paused, and then a fifth are slowed: workloads/crashes.json, at its own length. */
    CRASHES,
    /** Forgers, withholders, forkers and a fork bomb set in one after another, as in workloads/liars.json. */
    LIARS,
    /** As many nodes as may be build fork bombs. */
    FORK_BOMB,
    /** As many nodes as may be fork each of their events three ways. */
    FORK,
    /** As many nodes as may be withhold. */
    WITHHOLD,
    /** As many nodes as may be make events at twice the pace, and show each second's to one peer. */
    HOARD,
    /** The network is split in half for ten minutes, under normal load. */
    STALL;

    static final double STANDARD_PEAK_SECONDS = 30;

    /** The stall is this many times as long as the peak would be. */
    private static final int STALL_PEAKS = 20;

    private static final int THIRD_BACK_PEAKS = 3;

    private static final long START_MICROS = Micros.ofSeconds(5);
    private static final double AROUND_STALL_SECONDS = 10;

    static Optional<Scenario> named(String name) {
        return Arrays.stream(values())
                .filter(scenario -> scenario.toString().equals(name))
                .findFirst();
    }

    /** In every scenario's workload, the trouble lasts through the second of three phases. */
    Workload workload(Path folder, double peakSeconds) {
        Workload peak = Workload.read(folder.resolve((hasAWorkloadOfItsOwn() ? this : PEAK) + ".json"));
        if (this != STALL) {
            double timeFactor = switch (this) {
                case CRASHES -> peakSeconds / STANDARD_PEAK_SECONDS;
                case THIRD_BACK -> THIRD_BACK_PEAKS * peakSeconds / peakSecondsOf(peak);
                default -> peakSeconds / peakSecondsOf(peak);
            };
            return new Scaling(1, 1, timeFactor, OptionalDouble.empty()).apply(peak);
        }
        Workload.Phase normal = peak.phases().getFirst();
        List<Workload.Phase> phases = DoubleStream.of(
                        AROUND_STALL_SECONDS, STALL_PEAKS * peakSeconds, AROUND_STALL_SECONDS)
                .mapToObj(seconds -> new Workload.Phase(seconds, normal.rate(), normal.traffic()))
                .toList();
        return new Workload(
                toString(),
                peak.seed(),
                peak.members(),
                peak.coops(),
                peak.coopSkew(),
                peak.spaces(),
                0,
                peak.traffic(),
                phases,
                List.of(),
                List.of(),
                List.of());
    }

    private boolean hasAWorkloadOfItsOwn() {
        return this == LIARS || this == CRASHES;
    }

    private static double peakSecondsOf(Workload workload) {
        return workload.phases().get(workload.peakPhase()).seconds();
    }

    Plan plan(long seed, Population population, Tuning tuning) {
        int nodes = population.nodes();
        // The first node has the largest co-op. The last has the smallest, so what it is sent on top is about all it
        // gets.
        int watched = this == HOT_NODE ? nodes - 1 : 0;
        long fromMicros = START_MICROS + Micros.ofSeconds(population.workload().startSeconds(1));
        long untilMicros = START_MICROS + Micros.ofSeconds(population.workload().startSeconds(2));
        List<Plan.Spell> spells = troubles(nodes, watched, new SplittableRandom(seed).split()).stream()
                .map(trouble -> switch (this) {
                    case RETURN -> new Plan.Spell(START_MICROS, fromMicros + (untilMicros - fromMicros) / 6, trouble);
                    case THIRD_BACK ->
                        new Plan.Spell(fromMicros, fromMicros + (untilMicros - fromMicros) / THIRD_BACK_PEAKS, trouble);
                    default -> new Plan.Spell(fromMicros, untilMicros, trouble);
                })
                .toList();
        return new Plan(
                seed,
                population,
                tuning::rules,
                tuning::pace,
                Topology.TARGET,
                tuning.costs(),
                false,
                START_MICROS,
                hasAWorkloadOfItsOwn() ? faultsOf(population) : spells,
                watched,
                this == HOT_NODE ? 0.2 : 0,
                Membership.of(nodes, tuning.discipline()));
    }

    private static List<Plan.Spell> faultsOf(Population population) {
        return FaultPlan.of(population).strikes().stream()
                .map(strike -> new Plan.Spell(
                        START_MICROS + Micros.ofSeconds(strike.fault().atSeconds()),
                        START_MICROS + Micros.ofSeconds(strike.fault().endSeconds()),
                        Trouble.of(strike.fault().effect(), strike.nodes())))
                .toList();
    }

    private List<Trouble> troubles(int nodes, int watched, RandomGenerator random) {
        List<Integer> shuffled =
                Arrays.stream(Shuffles.of(nodes, random)).boxed().toList();
        List<Integer> third = shuffled.subList(0, (nodes - 1) / 3);
        List<Integer> thirdOfPeers = shuffled.stream()
                .filter(node -> node != watched)
                .limit(third.size())
                .toList();
        return switch (this) {
            case PEAK, CRASHES, LIARS -> List.of();
            case FORK_BOMB -> List.of(Trouble.Lie.of(new Fault.ForkBomb(), third));
            case FORK -> List.of(Trouble.Lie.of(new Fault.Fork(3), third));
            case WITHHOLD -> List.of(Trouble.Lie.of(new Fault.Withhold(), third));
            case HOARD -> List.of(new Trouble.Lie(third, "hoarding", insider -> new Hoarder(insider, 2, 10)));
            case THIRD_DOWN, THIRD_BACK -> List.of(new Trouble.Crash(third, false));
            case RETURN ->
                List.of(new Trouble.LostDisk(
                        shuffled.subList(0, Math.max(1, nodes / 10)), Trouble.LostDisk.Loss.WRONG_RECORD));
            case SLOW_THIRD -> List.of(new Trouble.PoorLink(third, Conditions.TARGET.withDelay(Micros.ofMillis(400))));
            case LOSSY -> List.of(new Trouble.PoorNetwork(Conditions.TARGET.withLoss(0.01)));
            case HOT_NODE -> List.of(new Trouble.Crash(thirdOfPeers, false));
            case WEAK_UPLINK ->
                List.of(
                        new Trouble.Crash(thirdOfPeers, false),
                        new Trouble.PoorLink(
                                List.of(watched), Conditions.TARGET.withUplink(Conditions.TARGET.megabitsUp() / 5)));
            case STALL ->
                List.of(new Trouble.Partition(
                        shuffled.subList(0, nodes / 2), shuffled.subList(nodes / 2, nodes), false));
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
