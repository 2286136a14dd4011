package coop.tidewater.lab.sim;

import java.util.ArrayList;
import java.util.List;

/** Draws what operators do to their own nodes: upgrades, moves, and routers that let no call in. */
record RandomUpkeep(Dice dice, int nodes, long endMicros) {
    List<Plan.FaultWindow> routers() {
        return dice.chance(0.2)
                ? List.of(new Plan.FaultWindow(
                        1,
                        endMicros,
                        new SimFault.DialOutOnly(dice.shuffled(nodes).subList(0, dice.from(1, 2)))))
                : List.of();
    }

    List<Membership.Motion> motions(List<Integer> liars) {
        List<Integer> honest = dice.shuffled(nodes).stream()
                .filter(node -> !liars.contains(node))
                .toList();
        var motions = new ArrayList<Membership.Motion>();
        if (dice.chance(0.15)) {
            motions.add(new Membership.Motion(
                    dice.random().nextLong(1, endMicros), Membership.Kind.MOVE, honest.getFirst()));
        }
        if (dice.chance(0.15)) {
            motions.add(new Membership.Motion(
                    dice.random().nextLong(1, endMicros), Membership.Kind.UPGRADE, honest.getLast()));
        }
        return motions;
    }
}
