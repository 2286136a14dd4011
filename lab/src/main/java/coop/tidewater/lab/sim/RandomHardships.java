package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws what makes a random run harder than its basic plan.
 *
 * @param isOn if not, nothing is drawn, and the plan stays the basic one
 */
record RandomHardships(Dice dice, boolean isOn, int nodes, long endMicros) {
    private static final int TARGET_NODES = 300;
    private static final int KIB = 1024;

    private boolean chance(double probability) {
        return isOn && dice.chance(probability);
    }

    /** Now and then those of a network of the target's size, whose depth is 8. */
    Rules rules(Rules basic) {
        return chance(0.25) ? Rules.standard(TARGET_NODES) : basic;
    }

    /** Restarts take no time, since the plan draws how long a node is down. */
    Noise noise() {
        return chance(0.5)
                ? new Noise(
                        dice.micros(0.01, 2), 0, dice.scale(1, 8), dice.micros(0.05, 10), dice.oneOf(10, 100, 2_000))
                : Noise.NONE;
    }

    /** How many of the faulty lie in a run in which the rest of them lose their disks. */
    int liarsBesideLostDisks() {
        int tolerated = (nodes - 1) / 3;
        return tolerated > 1 && chance(0.7) ? dice.from(1, tolerated - 1) : 0;
    }

    /** Each gang may never end its last lie. The others must then serve in spite of it. */
    List<Plan.FaultWindow> withUnreformedLiars(List<Plan.FaultWindow> lies) {
        if (!chance(0.4)) {
            return lies;
        }
        var lastByGang = lies.stream()
                .filter(window -> !window.fault().nodes().isEmpty())
                .collect(Collectors.toMap(window -> window.fault().nodes(), window -> window, (_, later) -> later));
        return lies.stream()
                .map(window -> lastByGang.containsValue(window) ? forGood(window.fromMicros(), window.fault()) : window)
                .toList();
    }

    /** A real node queues at least 8 MiB for a peer, under some hundred times this load. */
    List<Plan.FaultWindow> queueLimits() {
        var faultWindows = new ArrayList<Plan.FaultWindow>();
        if (chance(0.5)) {
            List<Integer> all = IntStream.range(0, nodes).boxed().toList();
            faultWindows.add(forGood(1, new SimFault.ShortQueues(all, Math.round(KIB * dice.scale(1_024, 8_192)))));
        }
        if (chance(0.3)) {
            long fromMicros = moment();
            var queues = new SimFault.ShortQueues(someNodes(), Math.round(KIB * dice.scale(0.5, 128)));
            faultWindows.add(new Plan.FaultWindow(fromMicros, Math.min(endMicros, fromMicros + moment()), queues));
        }
        return faultWindows;
    }

    List<Plan.FaultWindow> hostileMembers() {
        var faultWindows = new ArrayList<Plan.FaultWindow>();
        HostileMembers.Abuse[] abuses = HostileMembers.Abuse.values();
        for (int left = chance(0.3) ? dice.from(1, 2) : 0; left > 0; left--) {
            var abuse = abuses[dice.from(0, abuses.length - 1)];
            var members = new HostileMembers(someNodes(), abuse, dice.chance(0.5), dice.scale(10, 300), endMicros);
            faultWindows.add(new Plan.FaultWindow(moment(), endMicros, members));
        }
        return faultWindows;
    }

    private Plan.FaultWindow forGood(long fromMicros, SimFault fault) {
        return new Plan.FaultWindow(fromMicros, endMicros, new SimFault.ForGood(fault));
    }

    private List<Integer> someNodes() {
        return dice.shuffled(nodes).subList(0, dice.from(1, nodes));
    }

    private long moment() {
        return dice.random().nextLong(1, endMicros);
    }
}
