package coop.tidewater.lab.sim;

import coop.tidewater.protocol.roster.Roster;
import java.util.ArrayList;
import java.util.List;

/** Draws spells in which so many ledgers lag that certificates need countersignatures. Among four seats there are none. */
record RandomLag(Dice dice, int nodes, long endMicros) {
    List<Plan.FaultWindow> draw() {
        var faultWindows = new ArrayList<Plan.FaultWindow>();
        for (int left = nodes > 4 ? dice.from(0, 2) : 0; left > 0; left--) {
            List<Integer> shuffled = dice.shuffled(nodes);
            int spare = nodes - Roster.supermajority(nodes);
            List<Integer> laggards = shuffled.subList(0, dice.from(spare + 1, Math.max(spare + 1, (nodes - 1) / 2)));
            long fromMicros = dice.random().nextLong(1, endMicros);
            long untilMicros = dice.random().nextLong(fromMicros, endMicros) + 1;
            faultWindows.add(new Plan.FaultWindow(
                    fromMicros, untilMicros, new SimFault.SlowLedger(laggards, dice.micros(0.02, 2))));
            // Independent faults would seldom strike just while the newest certificates rest on countersignatures.
            if (dice.chance(0.4) && untilMicros < endMicros) {
                faultWindows.add(new Plan.FaultWindow(
                        untilMicros,
                        Math.min(endMicros, untilMicros + dice.micros(0.01, 1)),
                        new SimFault.Crash(dice.chance(0.5) ? shuffled : laggards, true)));
            }
        }
        return faultWindows;
    }
}
