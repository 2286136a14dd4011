package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.NodeHealth;
import java.util.BitSet;

/** A plan's faults, as the clients' measurements need them. */
final class PlannedHealth implements NodeHealth {
    private final Plan plan;
    private final BitSet faulty = new BitSet();

    PlannedHealth(Plan plan) {
        this.plan = plan;
        plan.faultWindows().forEach(window -> window.fault().nodes().forEach(faulty::set));
    }

    @Override
    public boolean isUnderFault(int node, double seconds) {
        return faulty.get(node) && plan.isUnderFault(node, plan.startMicros() + Micros.ofSeconds(seconds));
    }

    @Override
    public boolean isSpared(int node) {
        return !faulty.get(node);
    }

    /** A simulated liar may keep silent towards clients, but what it does tell them is held to the same checks. */
    @Override
    public boolean isHonest(int node) {
        return true;
    }
}
