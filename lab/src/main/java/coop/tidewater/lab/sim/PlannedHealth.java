package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.NodeHealth;
import java.util.BitSet;

/** A plan's troubles, as the clients' measurements need them. */
final class PlannedHealth implements NodeHealth {
    private final Plan plan;
    private final BitSet troubled = new BitSet();

    PlannedHealth(Plan plan) {
        this.plan = plan;
        plan.spells().forEach(spell -> spell.trouble().nodes().forEach(troubled::set));
    }

    @Override
    public boolean isUnderFault(int node, double seconds) {
        return troubled.get(node) && plan.isUnderFault(node, plan.startMicros() + Micros.ofSeconds(seconds));
    }

    @Override
    public boolean isSpared(int node) {
        return !troubled.get(node);
    }

    /** A simulated liar may keep silent towards clients, but what it does tell them is held to the same checks. */
    @Override
    public boolean isHonest(int node) {
        return true;
    }
}
