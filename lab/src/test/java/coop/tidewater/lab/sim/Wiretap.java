package coop.tidewater.lab.sim;

import coop.tidewater.lab.liar.Middleman;
import java.util.List;
import java.util.function.Function;

/** Shows a test what one honest node receives, sends and logs. It faults nobody. */
record Wiretap(int node, Function<Machine, Middleman> listener) implements SimFault {
    @Override
    public List<Integer> nodes() {
        return List.of();
    }

    @Override
    public void begin(World world) {
        Machine machine = world.machines().get(node);
        machine.delayBy(listener.apply(machine));
    }

    @Override
    public void end(World world) {
        world.machines().get(node).delayBy(Middleman.NONE);
    }
}
