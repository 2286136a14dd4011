package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.sim.net.Topology;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.lab.workload.Workload;
import coop.tidewater.node.core.Pace;
import java.util.List;
import java.util.function.IntFunction;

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
        Rules rules,
        IntFunction<Pace> pace,
        Topology topology,
        Costs costs,
        boolean isRealistic,
        long startMicros,
        List<Spell> spells,
        int watchedNode,
        double watchedShare) {

    /** A trouble, and for how long. */
    record Spell(long fromMicros, long untilMicros, Trouble trouble) {}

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

    boolean isUnderFault(int node, long micros) {
        return spells.stream()
                .anyMatch(spell -> spell.fromMicros() <= micros
                        && micros < spell.untilMicros()
                        && spell.trouble().nodes().contains(node));
    }

    long healedMicros() {
        return spells.stream().mapToLong(Spell::untilMicros).max().orElse(0);
    }
}
