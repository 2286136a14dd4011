package coop.tidewater.lab.bench;

import coop.tidewater.lab.check.Outage;
import coop.tidewater.lab.wan.Conditions;
import coop.tidewater.lab.wan.Conditions.Slowdown;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan.Strike;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The beginnings and ends of a plan's faults, in order. */
record Timeline(int nodes, List<Step> steps) {

    /** @param inForce the faults that hold once this step is taken */
    record Step(double seconds, Strike strike, boolean begins, List<Strike> inForce) {
        Conditions conditions(boolean wide) {
            Map<Integer, Slowdown> slowed = new HashMap<>();
            List<Set<Integer>> partitions = new ArrayList<>();
            for (Strike held : inForce) {
                if (held.fault().effect() instanceof Fault.Slow slow) {
                    held.nodes()
                            .forEach(node -> slowed.put(
                                    node, new Slowdown(slow.delayMillis(), slow.loss(), slow.megabitsPerSecond())));
                } else if (held.fault().effect() instanceof Fault.Partition) {
                    partitions.add(Set.copyOf(held.nodes()));
                }
            }
            return new Conditions(wide, Map.copyOf(slowed), List.copyOf(partitions));
        }

        boolean leavesSupermajorityOf(int nodes) {
            Set<Integer> down = new HashSet<>();
            for (Strike held : inForce) {
                switch (held.fault().effect()) {
                    case Fault.Kill _, Fault.PowerLoss _, Fault.Pause _, Fault.OldDisk _, Fault.Wipe _ ->
                        down.addAll(held.nodes());
                    default -> {}
                }
            }
            return 3 * conditions(false).largestConnected(nodes, down) > 2 * nodes;
        }

        @Override
        public String toString() {
            return "%s of nodes %s %s".formatted(strike.fault().name(), strike.nodes(), begins ? "begins" : "ends");
        }
    }

    private record Edge(double seconds, Strike strike, boolean begins) {
        /** At one instant, faults end before others begin, since they may share nodes; but none ends before it has begun. */
        int rank() {
            return begins ? 1 : strike.fault().forSeconds() > 0 ? 0 : 2;
        }
    }

    static Timeline of(Plan plan) {
        List<Edge> edges = plan.faults().strikes().stream()
                .filter(strike -> !strike.nodes().isEmpty())
                .flatMap(strike -> Stream.of(
                        new Edge(strike.fault().atSeconds(), strike, true),
                        new Edge(strike.fault().endSeconds(), strike, false)))
                .sorted(Comparator.comparingDouble(Edge::seconds).thenComparingInt(Edge::rank))
                .toList();
        List<Step> steps = new ArrayList<>();
        List<Strike> inForce = new ArrayList<>();
        for (Edge edge : edges) {
            if (edge.begins()) {
                inForce.add(edge.strike());
            } else {
                inForce.remove(edge.strike());
            }
            steps.add(new Step(edge.seconds(), edge.strike(), edge.begins(), List.copyOf(inForce)));
        }
        return new Timeline(plan.nodes(), steps);
    }

    /** When no supermajority is connected for certain, given how late and how early any step may have taken effect. */
    List<Outage> outages(double lateSeconds, double earlySeconds) {
        List<Outage> outages = new ArrayList<>();
        Step first = null;
        for (Step step : steps) {
            boolean canOrder = step.leavesSupermajorityOf(nodes);
            if (first == null && !canOrder) {
                first = step;
            } else if (first != null && canOrder) {
                outages.add(new Outage(first.seconds() + lateSeconds, step.seconds() - earlySeconds));
                first = null;
            }
        }
        return outages;
    }
}
