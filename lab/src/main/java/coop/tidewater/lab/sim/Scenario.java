package coop.tidewater.lab.sim;

import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.sim.net.Topology;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Scaling;
import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.protocol.Genesis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A workload on the target's links and machines, with faults beside its own, and limits on its figures.
 * {@link ScenarioReader} reads one from a file in scenarios/.
 *
 * @param peakSeconds the workload's time is scaled so that its peak lasts this long, unless a run says otherwise
 * @param stretch the second phase is then made this many times as long
 * @param staysNormal whether the second phase has the first one's traffic
 * @param hotShare of all actions, sent to the node of the smallest co-op on top of its own
 */
record Scenario(
        String name,
        Workload unscaled,
        double peakSeconds,
        double stretch,
        boolean staysNormal,
        double hotShare,
        List<Strike> strikes,
        List<Check> checks) {
    /** The nodes have started and met by then. */
    private static final long START_MICROS = Micros.ofSeconds(5);

    /** What a fault's nodes are chosen from. */
    record Candidates(List<Integer> shuffled, int watched) {}

    /**
     * A fault that begins with the second phase, or with the first.
     *
     * @param untilShare of the second phase
     */
    record Strike(Function<Candidates, SimFault> fault, boolean beginsEarly, double untilShare) {}

    /** A size at which the scenario is run with {@code --check}, and the limits on the median of its seeds there. */
    record Check(
            int nodes,
            long firstSeed,
            int seeds,
            double peakSeconds,
            Scaling scaling,
            Genesis.Discipline discipline,
            ClientKind client,
            List<FigureLimit> limits) {
        @Override
        public String toString() {
            return nodes + " nodes"
                    + (discipline.suspends() ? "" : " without suspension")
                    + (client == ClientKind.LIBRARY ? " with the library" : "");
        }
    }

    /** The workload just as its file has it. */
    static Scenario of(Workload workload) {
        return new Scenario(workload.name(), workload, peakSecondsOf(workload), 1, false, 0, List.of(), List.of());
    }

    static double peakSecondsOf(Workload workload) {
        return workload.phases().get(workload.peakPhase()).seconds();
    }

    /** Those at this size, or else at the first that the file gives. */
    List<Check> checksAt(@Nullable Integer nodes) {
        return checks.stream()
                .filter(check ->
                        check.nodes() == (nodes == null ? checks.getFirst().nodes() : nodes))
                .toList();
    }

    Workload workload(double runPeakSeconds, Scaling scaling) {
        Workload scaled = scaling.apply(
                new Scaling(1, 1, runPeakSeconds / peakSecondsOf(unscaled), OptionalDouble.empty()).apply(unscaled));
        var phases = new ArrayList<>(scaled.phases());
        if (phases.size() > 1) {
            Workload.Phase traffic = phases.get(staysNormal ? 0 : 1);
            phases.set(1, new Workload.Phase(phases.get(1).seconds() * stretch, traffic.rate(), traffic.traffic()));
        }
        return scaled.withPhases(phases);
    }

    Plan plan(long seed, Population population, SimOptions tuning, Genesis.Discipline discipline) {
        int nodes = population.nodes();
        // The first node has the largest co-op, and the last the smallest.
        int watched = hotShare > 0 ? nodes - 1 : 0;
        var candidates = new Candidates(
                Arrays.stream(Shuffles.of(nodes, new SplittableRandom(seed).split()))
                        .boxed()
                        .toList(),
                watched);
        var faultWindows = new ArrayList<Plan.FaultWindow>();
        for (Strike strike : strikes) {
            double fromSeconds = population.workload().startSeconds(1);
            double forSeconds = population.workload().phases().get(1).seconds() * strike.untilShare();
            faultWindows.add(new Plan.FaultWindow(
                    micros(strike.beginsEarly() ? 0 : fromSeconds),
                    micros(fromSeconds + forSeconds),
                    strike.fault().apply(candidates)));
        }
        for (FaultPlan.Strike strike : FaultPlan.of(population).strikes()) {
            Fault fault = strike.fault();
            if (fault.effect() instanceof Fault.OldDisk) {
                long copiedMicros = micros(fault.atSeconds() / 2);
                faultWindows.add(new Plan.FaultWindow(copiedMicros, copiedMicros, new SimFault.Backup(strike.nodes())));
            }
            faultWindows.add(new Plan.FaultWindow(
                    micros(fault.atSeconds()),
                    micros(fault.endSeconds()),
                    SimFault.of(fault.effect(), strike.nodes(), nodes)));
        }
        return new Plan(
                seed,
                population,
                tuning::rules,
                tuning::pace,
                Topology.TARGET,
                tuning.costs(),
                false,
                START_MICROS,
                faultWindows,
                watched,
                hotShare,
                Membership.of(nodes, discipline));
    }

    private static long micros(double workloadSeconds) {
        return START_MICROS + Micros.ofSeconds(workloadSeconds);
    }
}
