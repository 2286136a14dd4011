package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.store.StandInGovernance;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.protocol.roster.Seat;
import java.util.ArrayList;
import java.util.List;

/**
 * The nodes are removed from the roster, and each stops once it has seen that. At the end they are admitted under new
 * keys, and restart on their own disks. It is for stand-in ledgers, which change the roster with their next block and
 * without a vote; {@link Operators} vote on real ones.
 */
final class Leave implements SimFault {
    private static final long LOOK_MICROS = Micros.ofMillis(100);

    private final List<Integer> nodes;
    private final List<Machine> running = new ArrayList<>();

    Leave(List<Integer> nodes) {
        this.nodes = nodes;
    }

    @Override
    public List<Integer> nodes() {
        return nodes;
    }

    @Override
    public void begin(World world) {
        running.addAll(world.machines(nodes));
        running.forEach(machine -> governance(world).remove(machine.seat()));
        stopThoseRemoved(world);
    }

    private void stopThoseRemoved(World world) {
        for (Machine machine : List.copyOf(running)) {
            if (machine.progress().filter(progress -> !progress.isSeated()).isPresent()) {
                machine.stop(false);
                running.remove(machine);
            }
        }
        if (!running.isEmpty()) {
            world.changeAt(running.getFirst().actor().nowMicros() + LOOK_MICROS, () -> stopThoseRemoved(world));
        }
    }

    @Override
    public void end(World world) {
        running.forEach(machine -> machine.stop(false));
        running.clear();
        for (Machine machine : world.machines(nodes)) {
            Seat seat = StandInSigner.newKeysFor(machine.id(), machine.random().nextInt(Integer.MAX_VALUE))
                    .seat();
            governance(world).admit(seat);
            machine.rekey(seat);
            machine.restart();
        }
    }

    private static StandInGovernance governance(World world) {
        return world.initialState().governance().orElseThrow();
    }

    @Override
    public String toString() {
        return "Leave[nodes=" + nodes + "]";
    }
}
