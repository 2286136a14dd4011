package coop.tidewater.lab.sim;

import coop.tidewater.lab.liar.Antiquarian;
import coop.tidewater.lab.liar.Flooder;
import coop.tidewater.lab.liar.Hoarder;
import coop.tidewater.lab.liar.Tricks;
import coop.tidewater.lab.liar.Twist;
import coop.tidewater.lab.liar.WitnessTimer;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.protocol.Genesis;
import java.util.ArrayList;
import java.util.List;

/** Draws who lies in a random run and how, and how its roster changes. Liars stay below a third of every roster. */
record RandomLies(Dice dice, int nodes, long endMicros, boolean timesWitnesses) {
    private static final int MAX_LIES = 4;
    private static final int MAX_CHANGES = 3;

    /** @param mayShrink whether the roster can do with one honest node less */
    Membership membership(List<Integer> liars, boolean mayShrink) {
        var discipline = dice.chance(0.4)
                ? Genesis.Discipline.OFF
                : new Genesis.Discipline(true, dice.oneOf(0, 200, 2_000), dice.oneOf(0, 1_000, 60_000));
        var motions = new ArrayList<Membership.Motion>();
        boolean hasNewcomer = mayShrink && !liars.contains(nodes - 1) && dice.chance(0.15);
        if (hasNewcomer) {
            motions.add(new Membership.Motion(moment(), Membership.Kind.ADMIT, nodes - 1));
        }
        for (int left = dice.chance(0.35) ? dice.from(1, MAX_CHANGES) : 0; left > 0; left--) {
            int node = dice.shuffled(nodes).stream()
                    .filter(any -> !liars.contains(any))
                    .findFirst()
                    .orElseThrow();
            if (mayShrink && dice.chance(0.6)) {
                motions.add(new Membership.Motion(moment() / 2, Membership.Kind.REMOVE, node));
                motions.add(new Membership.Motion(moment(), Membership.Kind.ADMIT, node));
            } else {
                motions.add(new Membership.Motion(moment(), Membership.Kind.NEW_KEYS, node));
            }
        }
        return new Membership(hasNewcomer ? nodes - 1 : nodes, discipline, motions);
    }

    /** Mostly as many as may be. */
    List<Integer> liars() {
        int tolerated = (nodes - 1) / 3;
        return dice.shuffled(nodes).subList(0, dice.chance(0.7) ? tolerated : dice.from(0, tolerated));
    }

    /** The liars form one gang or two. Each gang tells one lie after another. */
    List<Plan.FaultWindow> faultWindows(List<Integer> liars) {
        var faultWindows = new ArrayList<Plan.FaultWindow>();
        int split = dice.chance(0.6) ? 0 : dice.from(0, liars.size());
        for (List<Integer> gang : List.of(liars.subList(0, split), liars.subList(split, liars.size()))) {
            long fromMicros = 1 + moment() / 2;
            for (int left = gang.isEmpty() ? 0 : dice.from(1, MAX_LIES); left > 0 && fromMicros < endMicros; left--) {
                long untilMicros = Math.min(endMicros, fromMicros + 1 + moment());
                faultWindows.add(new Plan.FaultWindow(fromMicros, untilMicros, lie(gang, liars)));
                fromMicros = untilMicros + 1;
            }
        }
        if (dice.chance(0.2)) {
            long fromMicros = moment();
            faultWindows.add(new Plan.FaultWindow(
                    fromMicros, Math.min(endMicros, fromMicros + moment()), new SimFault.SplitVotes()));
        }
        return faultWindows;
    }

    private long moment() {
        return dice.random().nextLong(1, endMicros);
    }

    private SimFault lie(List<Integer> gang, List<Integer> liars) {
        List<Integer> honest = dice.shuffled(nodes).stream()
                .filter(node -> !liars.contains(node))
                .toList();
        Twist twist = Twist.values()[dice.from(1, Twist.PAYLOAD_WITHHELD.ordinal())];
        Flooder.Kind flood = Flooder.Kind.values()[dice.from(0, Flooder.Kind.values().length - 1)];
        boolean toAll = dice.chance(0.5);
        int burst = dice.oneOf(1, 2, 8);
        int beats = dice.from(1, 10);
        int kind = dice.from(0, timesWitnesses ? 21 : 19);
        return switch (kind == 19 && !timesWitnesses ? 21 : kind) {
            case 0, 1 -> SimFault.Lie.of(new Fault.Fork(dice.from(2, nodes - 1)), gang);
            case 2, 3 -> SimFault.Lie.of(new Fault.ForkBomb(), gang);
            case 4 -> SimFault.Lie.of(new Fault.Withhold(), gang);
            case 5 -> SimFault.Lie.of(new Fault.Forge(), gang);
            case 6, 7 -> new Twins(gang, honest.subList(0, honest.size() / 2), dice.chance(0.3));
            case 8, 9, 10 -> SimFault.Lie.of(twist, toAll, gang);
            case 11 ->
                new SimFault.Lie(
                        gang,
                        twist + " to " + honest.getFirst(),
                        insider -> Tricks.onlyTo(honest.getFirst(), Tricks.twist(insider, twist, true)));
            case 12, 13, 14 -> new SimFault.Lie(gang, "flood of " + flood, insider -> new Flooder(insider, flood));
            case 15 -> new SimFault.Lie(gang, "spoiled shares", _ -> Tricks.spoilShares());
            case 16 -> new SimFault.Lie(gang, "false vouches", Tricks::vouchFalsely);
            case 17 -> new SimFault.Lie(gang, "swallowed batches", Tricks::swallowBatches);
            case 18 -> new SimFault.Lie(gang, "withheld receipts", _ -> Tricks.withholdReceipts());
            case 19, 20 -> new SimFault.Lie(gang, "timed witnesses", WitnessTimer::new);
            default ->
                toAll
                        ? new SimFault.Lie(gang, "naming an ancient parent", Antiquarian::new)
                        : new SimFault.Lie(gang, "hoarding", insider -> new Hoarder(insider, burst, beats));
        };
    }
}
