package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.sim.net.Topology;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.replica.host.Pace;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * All that decides one run.
 *
 * @param isRealistic whether nodes run the real ledger and event log and decode what they receive, or else stand-ins
 * @param startMicros when the workload's first phase begins; the nodes start at 0
 * @param watchedNode whose clients' waits are reported apart
 * @param watchedShare of all actions, sent first to the watched node on top of the workload's routing
 */
record Plan(
        long seed,
        Population population,
        IntFunction<Rules> rules,
        IntFunction<Pace> pace,
        Topology topology,
        Costs costs,
        boolean isRealistic,
        long startMicros,
        List<FaultWindow> faultWindows,
        int watchedNode,
        double watchedShare,
        Membership membership,
        ClientKind client) {

    /** With the workload's own client. */
    Plan(
            long seed,
            Population population,
            IntFunction<Rules> rules,
            IntFunction<Pace> pace,
            Topology topology,
            Costs costs,
            boolean isRealistic,
            long startMicros,
            List<FaultWindow> faultWindows,
            int watchedNode,
            double watchedShare,
            Membership membership) {
        this(
                seed,
                population,
                rules,
                pace,
                topology,
                costs,
                isRealistic,
                startMicros,
                faultWindows,
                watchedNode,
                watchedShare,
                membership,
                ClientKind.FIXED);
    }

    Plan with(ClientKind otherClient) {
        return new Plan(
                seed,
                population,
                rules,
                pace,
                topology,
                costs,
                isRealistic,
                startMicros,
                faultWindows,
                watchedNode,
                watchedShare,
                membership,
                otherClient);
    }

    /** A fault, and for how long. */
    record FaultWindow(long fromMicros, long untilMicros, SimFault fault) {}

    int nodes() {
        return population.nodes();
    }

    Workload workload() {
        return population.workload();
    }

    /** When the phase begins; one past the last gives the end of the load. */
    long phaseMicros(int phase) {
        return startMicros + Micros.ofSeconds(workload().startSeconds(phase));
    }

    long loadEndMicros() {
        return phaseMicros(workload().phases().size());
    }

    @Override
    public String toString() {
        return "seed %d: %d nodes, %s, %s, %s, %s%n  %s%n"
                        .formatted(
                                seed,
                                nodes(),
                                rules.apply(nodes()),
                                pace.apply(nodes()),
                                costs,
                                topology.access(),
                                membership)
                + faultWindows.stream()
                        .sorted(Comparator.comparingLong(FaultWindow::fromMicros))
                        .map(window -> "  %.3f s to %.3f s: %s"
                                .formatted(
                                        Micros.toSeconds(window.fromMicros()),
                                        Micros.toSeconds(window.untilMicros()),
                                        window.fault()))
                        .collect(Collectors.joining("\n"));
    }

    boolean isUnderFault(int node, long micros) {
        return faultWindows.stream()
                .anyMatch(window -> window.fromMicros() <= micros
                        && micros < window.untilMicros()
                        && window.fault().nodes().contains(node));
    }

    long healedMicros() {
        return faultWindows.stream().mapToLong(FaultWindow::untilMicros).max().orElse(0);
    }
}
