package coop.tidewater.lab.sim;

import java.util.List;
import java.util.function.Consumer;

/** No fault at all: it does something as it begins. */
record Moment(Consumer<World> action) implements SimFault {
    @Override
    public List<Integer> nodes() {
        return List.of();
    }

    @Override
    public void begin(World world) {
        action.accept(world);
    }

    @Override
    public void end(World world) {}
}
