package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** The waits of one run's actions, grouped in each of the ways that are reported. */
final class Waits {
    final Spread all = new Spread();
    final Spread healthyEntry = new Spread();
    final Spread watchedEntry = new Spread();

    /** Unlike {@link #healthyEntry}, it leaves out the nodes whose fault has ended, and which may still be catching up. */
    final Spread untroubledEntry = new Spread();

    final Map<Integer, Spread> byPhase = new TreeMap<>();
    final Map<Integer, Spread> byCoop = new TreeMap<>();

    /** By the whole second of the run in which they were due. */
    final Map<Integer, Spread> bySecond = new TreeMap<>();

    private final Plan plan;
    private final BitSet troubled = new BitSet();

    Waits(Plan plan) {
        this.plan = plan;
        plan.spells().forEach(spell -> spell.trouble().nodes().forEach(troubled::set));
    }

    void record(Errand errand, long micros) {
        all.record(micros);
        of(byPhase, errand.phase).record(micros);
        of(byCoop, plan.population().coopOf((int) errand.action.signer())).record(micros);
        of(bySecond, (int) (errand.dueMicros / Micros.PER_SECOND)).record(micros);
        if (!plan.isUnderFault(errand.firstNode, errand.dueMicros)) {
            healthyEntry.record(micros);
        }
        if (!troubled.get(errand.firstNode)) {
            untroubledEntry.record(micros);
        }
        if (errand.firstNode == plan.watchedNode()) {
            watchedEntry.record(micros);
        }
    }

    void add(Waits other) {
        all.add(other.all);
        healthyEntry.add(other.healthyEntry);
        watchedEntry.add(other.watchedEntry);
        untroubledEntry.add(other.untroubledEntry);
        other.byPhase.forEach((phase, spread) -> of(byPhase, phase).add(spread));
        other.byCoop.forEach((coop, spread) -> of(byCoop, coop).add(spread));
        other.bySecond.forEach((second, spread) -> of(bySecond, second).add(spread));
    }

    static Spread of(Map<Integer, Spread> groups, int group) {
        return groups.computeIfAbsent(group, _ -> new Spread());
    }
}
