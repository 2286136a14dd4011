package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.net.Topology;
import java.util.ArrayList;
import java.util.List;

/** Draws what goes wrong in a random run. These lose no disk and tell no lie, so any number of nodes may be hit at once. */
final class RandomFaults {
    private static final int MAX_FAULTS = 10;
    private static final int MAX_FLAPS = 12;

    private final Dice dice;
    private final int nodes;
    private final Topology topology;
    private final long endMicros;
    private final List<Plan.FaultWindow> faultWindows = new ArrayList<>();

    RandomFaults(Dice dice, int nodes, Topology topology, long endMicros) {
        this.dice = dice;
        this.nodes = nodes;
        this.topology = topology;
        this.endMicros = endMicros;
    }

    List<Plan.FaultWindow> draw() {
        for (int left = dice.from(1, MAX_FAULTS); left > 0; left--) {
            long fromMicros = dice.random().nextLong(1, endMicros);
            SimFault fault = fault();
            if (dice.chance(0.2)) {
                flap(fromMicros, fault);
            } else {
                add(
                        fromMicros,
                        dice.chance(0.3) ? dice.micros(0.01, 1) : dice.random().nextLong(endMicros / 2),
                        fault);
            }
        }
        return faultWindows;
    }

    private void flap(long fromMicros, SimFault fault) {
        long periodMicros = dice.micros(0.05, 3);
        for (int flap = dice.from(2, MAX_FLAPS) - 1; flap >= 0; flap--) {
            add(fromMicros + flap * periodMicros, dice.random().nextLong(periodMicros), fault);
        }
    }

    private void add(long fromMicros, long forMicros, SimFault fault) {
        if (fromMicros < endMicros) {
            faultWindows.add(new Plan.FaultWindow(fromMicros, Math.min(endMicros, fromMicros + 1 + forMicros), fault));
        }
    }

    /** Mostly a minority, so that the rest move on without it. */
    private SimFault fault() {
        List<Integer> shuffled = dice.shuffled(nodes);
        int count = dice.from(1, dice.chance(0.75) ? (nodes - 1) / 3 : nodes - 1);
        List<Integer> some = shuffled.subList(0, count);
        List<Integer> rest = shuffled.subList(count, nodes);
        return switch (dice.from(0, 11)) {
            case 0, 1 -> new SimFault.Crash(some, false);
            case 2 -> new SimFault.Crash(some, true);
            case 3 -> new SimFault.Crash(dice.chance(0.6) ? shuffled : some, true);
            case 4 -> new SimFault.Pause(some);
            case 5 -> new SimFault.Partition(some, rest, false);
            case 6 ->
                dice.chance(0.5) ? new SimFault.Partition(some, rest, true) : new SimFault.Partition(rest, some, true);
            case 7 -> new SimFault.Partition(some, rest.subList(0, dice.from(1, rest.size())), dice.chance(0.5));
            case 8, 9 -> new SimFault.PoorLink(some, poorConditions());
            case 10 -> new SimFault.PoorNetwork(topology.access().withLoss(dice.scale(0.01, 0.2)));
            default -> new SimFault.WrongClock(some, dice.oneOf(-1, 1) * Math.round(dice.scale(100, 1e10)));
        };
    }

    private Conditions poorConditions() {
        Conditions access = topology.access();
        return new Conditions(
                dice.chance(0.7) ? dice.micros(0.01, 2) : 0,
                dice.chance(0.3) ? dice.scale(0.01, 0.3) : access.loss(),
                dice.chance(0.3) ? dice.scale(0.1, 5) : access.megabitsUp(),
                dice.chance(0.3) ? dice.scale(0.1, 5) : access.megabitsDown());
    }
}
