package coop.tidewater.lab.bench;

import coop.tidewater.lab.liar.FalseClock;
import coop.tidewater.lab.liar.LyingNode;
import coop.tidewater.lab.liar.Order;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.node.config.NodeFolder;
import java.io.IOException;
import java.util.List;

/** The steps that one node has to act out itself: its lies, and its false clocks. */
record Part(List<Timeline.Step> steps) {
    static Part of(BenchPlan plan, int node) {
        return new Part(Timeline.of(plan).steps().stream()
                .filter(step -> step.strike().nodes().contains(node))
                .filter(step ->
                        step.strike().fault().lies() || step.strike().fault().effect() instanceof Fault.Clock)
                .toList());
    }

    /** A node with no part runs nothing of the lab's. */
    List<String> command(List<String> honest) {
        return steps.isEmpty() ? honest : LyingNode.command(honest);
    }

    static void cue(Timeline.Step step, NodeFolder node) throws IOException {
        boolean begins = step.moment() == Timeline.Moment.BEGIN;
        switch (step.strike().fault().effect()) {
            case Fault.Clock(double offsetSeconds) -> FalseClock.set(node, begins ? offsetSeconds : 0);
            case Fault.Lie lie when begins -> new Order(lie, step.strike().nodes()).giveTo(node);
            case Fault.Lie _ -> Order.withdraw(node);
            default -> throw new IllegalArgumentException("a node cannot act out " + step);
        }
    }
}
