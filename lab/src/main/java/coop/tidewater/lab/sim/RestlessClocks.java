package coop.tidewater.lab.sim;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Wall clocks whose error keeps changing, each in its own way. Nodes allow for a steady error when they work out the beat from
 * the times that events state, so only these can mislead them.
 *
 * @param sizeMillis how far a clock strays in a second, or at most
 */
record RestlessClocks(List<Integer> nodes, Kind kind, int sizeMillis) implements SimFault {
    enum Kind {
        /** Clocks with even ids gain, and the others lose. One that loses over a second in each goes backward. */
        DRIFTING,
        /** It loses, and is put right every two seconds. To its peers its events seem to stand in a growing queue. */
        SAWTOOTH,
        /** Each reading has an error of its own. */
        JITTERING
    }

    private static final int TOOTH_MILLIS = 2_000;

    @Override
    public void begin(World world) {
        for (Machine machine : world.machines(nodes)) {
            long fromMillis = machine.nowMillis();
            machine.unsettleClock(nowMillis -> errorMillis(machine.id(), nowMillis - fromMillis));
        }
    }

    private long errorMillis(int node, long afterMillis) {
        return switch (kind) {
            case DRIFTING -> (node % 2 == 0 ? 1 : -1) * afterMillis * sizeMillis / 1000;
            case SAWTOOTH -> -(afterMillis % TOOTH_MILLIS) * sizeMillis / TOOTH_MILLIS;
            case JITTERING -> new SplittableRandom(afterMillis << 16 | node).nextInt(-sizeMillis, sizeMillis + 1);
        };
    }

    @Override
    public void end(World world) {
        world.machines(nodes).forEach(machine -> machine.unsettleClock(_ -> 0));
    }
}
