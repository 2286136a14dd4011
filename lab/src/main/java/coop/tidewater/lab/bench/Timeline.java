package coop.tidewater.lab.bench;

import coop.tidewater.lab.check.Outage;
import coop.tidewater.lab.wan.NetworkState;
import coop.tidewater.lab.wan.NetworkState.Slowdown;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.FaultPlan.Strike;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The beginnings and ends of a plan's faults, in order. */
record Timeline(int nodes, List<Step> steps) {

    enum Moment {
        /** When the disk is copied on which an {@code old_disk} will restart. */
        BACKUP,
        BEGIN,
        END
    }

    /** @param inForce the faults that hold once this step is taken */
    record Step(double seconds, Strike strike, Moment moment, List<Strike> inForce) {
        NetworkState conditions(boolean wide) {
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
            return new NetworkState(wide, Map.copyOf(slowed), List.copyOf(partitions));
        }

        /** @param unseated nodes that are not in the roster */
        boolean leavesSupermajorityOf(int nodes, Set<Integer> unseated) {
            Set<Integer> down = new HashSet<>(unseated);
            for (Strike held : inForce) {
                switch (held.fault().effect()) {
                    case Fault.Kill _, Fault.PowerLoss _, Fault.Pause _, Fault.OldDisk _, Fault.Wipe _ ->
                        down.addAll(held.nodes());
                    default -> {}
                }
            }
            return 3 * conditions(false).largestConnected(nodes, down) > 2 * (nodes - unseated.size());
        }

        @Override
        public String toString() {
            String what = switch (moment) {
                case BACKUP -> "has its disks copied";
                case BEGIN -> "begins";
                case END -> "ends";
            };
            return "%s of nodes %s %s".formatted(strike.fault().name(), strike.nodes(), what);
        }
    }

    private record Edge(double seconds, Strike strike, Moment moment) {
        /** At one instant, faults end before others begin, since they may share nodes; but none ends before it has begun. */
        int rank() {
            return switch (moment) {
                case BACKUP -> -1;
                case BEGIN -> 1;
                case END -> strike.fault().forSeconds() > 0 ? 0 : 2;
            };
        }
    }

    static Timeline of(BenchPlan plan) {
        List<Edge> edges = plan.faults().strikes().stream()
                .filter(strike -> !strike.nodes().isEmpty())
                .flatMap(strike -> Stream.of(
                        new Edge(strike.fault().atSeconds() / 2, strike, Moment.BACKUP),
                        new Edge(strike.fault().atSeconds(), strike, Moment.BEGIN),
                        new Edge(strike.fault().endSeconds(), strike, Moment.END)))
                .filter(edge ->
                        edge.moment() != Moment.BACKUP || edge.strike().fault().effect() instanceof Fault.OldDisk)
                .sorted(Comparator.comparingDouble(Edge::seconds).thenComparingInt(Edge::rank))
                .toList();
        List<Step> steps = new ArrayList<>();
        List<Strike> inForce = new ArrayList<>();
        for (Edge edge : edges) {
            if (edge.moment() == Moment.BEGIN) {
                inForce.add(edge.strike());
            } else if (edge.moment() == Moment.END) {
                inForce.remove(edge.strike());
            }
            steps.add(new Step(edge.seconds(), edge.strike(), edge.moment(), List.copyOf(inForce)));
        }
        return new Timeline(plan.nodes(), steps);
    }

    /** When no supermajority is connected for certain, given how late and how early any step may have taken effect. */
    List<Outage> outages(double lateSeconds, double earlySeconds) {
        List<Outage> outages = new ArrayList<>();
        Step first = null;
        for (Step step : steps) {
            boolean canOrder = step.leavesSupermajorityOf(nodes, Set.of())
                    || step.leavesSupermajorityOf(nodes, mayBeUnseatedAt(step));
            if (first == null && !canOrder) {
                first = step;
            } else if (first != null && canOrder) {
                outages.add(new Outage(first.seconds() + lateSeconds, step.seconds() - earlySeconds));
                first = null;
            }
        }
        return outages;
    }

    /** Nodes that were to leave, and liars that leave proof, who may have been suspended. A smaller roster needs fewer. */
    private Set<Integer> mayBeUnseatedAt(Step now) {
        Stream<Strike> lies = steps.stream()
                .filter(step -> step.seconds() <= now.seconds())
                .map(Step::strike)
                .filter(strike -> strike.fault().lies() && !(strike.fault().effect() instanceof Fault.Withhold));
        Stream<Strike> leaves =
                now.inForce().stream().filter(strike -> strike.fault().effect() instanceof Fault.Leave);
        return Stream.concat(lies, leaves)
                .flatMap(strike -> strike.nodes().stream())
                .collect(Collectors.toSet());
    }
}
