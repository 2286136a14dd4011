package coop.tidewater.lab.sim;

import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.ScheduledTask;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Each of the nodes is started a second time from a copy of its disk, and neither waits for its original nor halts.
 * The copies talk to one another and to
 * some of the honest nodes, and the originals to one another and to the rest. A copy outlives a crash of its original,
 * and no partition comes between two copies.
 *
 * @param areApart whether the two sides hear nothing of each other through the twins. If not, only own events are split
 */
record Twins(List<Integer> nodes, List<Integer> secondSide, boolean areApart) implements SimFault {
    @Override
    public void begin(World world) {
        var copies = new TreeMap<Integer, Machine>();
        for (Machine original : world.machines(nodes)) {
            Machine copy = original.twin();
            copies.put(original.id(), copy);
            original.corrupt(new Original(new SimulatedInsider(world, original), copy));
            copy.corrupt(new Copy(new SimulatedInsider(world, copy), copies));
        }
        world.wireTogether(List.copyOf(copies.values()));
        copies.values().forEach(copy -> copy.startBesideTwin(world.plan().nodes()));
    }

    @Override
    public void end(World world) {
        world.machines(nodes).forEach(machine -> machine.corrupt(Middleman.NONE));
    }

    private boolean crossesSides(Message message, SimulatedInsider sender) {
        return !areApart && !(message instanceof CompactEvent compact && sender.isOwn(compact.ref()));
    }

    private final class Original implements Middleman {
        private final SimulatedInsider self;
        private final Machine copy;

        Original(SimulatedInsider self, Machine copy) {
            this.self = self;
            this.copy = copy;
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            if (!secondSide.contains(peer) || crossesSides(message, self)) {
                links.pass(peer, message);
            }
        }

        @Override
        public void incoming(int peer, Message message, Channel replica) {
            if (!areApart || !secondSide.contains(peer)) {
                replica.pass(peer, message);
            }
            if (secondSide.contains(peer) || !(areApart || nodes.contains(peer))) {
                copy.process().ifPresent(process -> process.received(peer, message));
            }
        }

        @Override
        public void end() {
            copy.stopBesideTwin();
        }
    }

    private final class Copy implements Middleman {
        private final SimulatedInsider self;
        private final Map<Integer, Machine> copies;

        Copy(SimulatedInsider self, Map<Integer, Machine> copies) {
            this.self = self;
            this.copies = copies;
        }

        @Override
        public void outgoing(int peer, Message message, Channel links) {
            Machine other = copies.get(peer);
            if (other != null) {
                Actor actor = self.machine().actor();
                long arrivalMicros =
                        actor.nowMicros() + self.world().plan().topology().oneWayMicros(self.self(), peer);
                actor.post(
                        other.actor(),
                        arrivalMicros,
                        ScheduledTask.of(
                                () -> other.process().ifPresent(process -> process.received(self.self(), message))));
            } else if (secondSide.contains(peer) || crossesSides(message, self)) {
                links.pass(peer, message);
            }
        }
    }
}
