package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** All the nodes' ports, and which of them are cut off from which. It changes only between windows. */
public final class Network {
    private final Topology topology;
    private final boolean decodes;
    private final Hash id;
    private final List<Port> ports = new ArrayList<>();

    /** How many partitions now drop what one node sends to another. */
    private final short[][] cuts;

    /** @param decodes whether a receiver gets what the sender's bytes decode to, or else the sender's own object */
    public Network(Hash id, int nodes, Topology topology, boolean decodes) {
        this.id = id;
        this.topology = topology;
        this.decodes = decodes;
        this.cuts = new short[nodes][nodes];
    }

    /** The port of the next node. */
    public Port plug(Actor actor, RandomGenerator random) {
        ports.add(new Port(this, ports.size(), actor, random));
        return ports.getLast();
    }

    public void cut(List<Integer> senders, List<Integer> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cuts[from][to]++));
    }

    public void mend(List<Integer> senders, List<Integer> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cuts[from][to]--));
    }

    /** The groups of awake nodes that are joined by any path, even one that works one way only. */
    public List<BitSet> groups() {
        var groups = new ArrayList<BitSet>();
        var ungrouped = new BitSet();
        ports.stream().filter(Port::isAwake).forEach(port -> ungrouped.set(port.node));
        while (!ungrouped.isEmpty()) {
            var group = new BitSet();
            gather(ungrouped.nextSetBit(0), ungrouped, group);
            groups.add(group);
        }
        return groups;
    }

    private void gather(int node, BitSet ungrouped, BitSet group) {
        ungrouped.clear(node);
        group.set(node);
        for (int other = ungrouped.nextSetBit(0); other >= 0; other = ungrouped.nextSetBit(other + 1)) {
            if (!(isCut(node, other) && isCut(other, node))) {
                gather(other, ungrouped, group);
            }
        }
    }

    boolean isCut(int from, int to) {
        return cuts[from][to] > 0;
    }

    Port port(int node) {
        return ports.get(node);
    }

    int size() {
        return cuts.length;
    }

    Topology topology() {
        return topology;
    }

    SizedMessage seal(Message message, Encoder scratch) {
        // Only a link's first event of an epoch names that, which is left out here.
        Optional<CompactEvent> event =
                message instanceof CompactEvent compact ? Optional.of(compact) : Optional.empty();
        event.ifPresentOrElse(
                compact -> compact.encodeInTheSameEpoch(scratch.clear()), () -> message.encode(scratch.clear()));
        // Each receiver reads an event without keys by its own ledger.
        Message received = decodes && event.filter(CompactEvent::omitsKeys).isEmpty()
                ? Decoder.whole(
                        scratch.toBytes(), in -> Message.decode(in, id, event.map(CompactEvent::epochId), KeyBook.NONE))
                : message;
        return new SizedMessage(message, received, scratch.size());
    }
}
