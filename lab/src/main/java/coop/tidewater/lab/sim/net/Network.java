package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Agenda;
import coop.tidewater.node.core.Message;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
    public Port plug(Agenda agenda, RandomGenerator random) {
        ports.add(new Port(this, ports.size(), agenda, random));
        return ports.getLast();
    }

    public void cut(List<Integer> senders, List<Integer> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cuts[from][to]++));
    }

    public void mend(List<Integer> senders, List<Integer> receivers) {
        senders.forEach(from -> receivers.forEach(to -> cuts[from][to]--));
    }

    /** The size of the largest group of awake nodes that are joined by any path, even one that works one way only. */
    public int largestGroup() {
        var seen = new BitSet();
        int largest = 0;
        for (int first = 0; first < size(); first = seen.nextClearBit(first)) {
            seen.set(first);
            var group = new ArrayList<>(List.of(first));
            for (int member = 0; member < group.size() && port(first).isAwake(); member++) {
                int node = group.get(member);
                for (int other = seen.nextClearBit(0); other < size(); other = seen.nextClearBit(other + 1)) {
                    if (port(other).isAwake() && !(isCut(node, other) && isCut(other, node))) {
                        seen.set(other);
                        group.add(other);
                    }
                }
            }
            largest = Math.max(largest, group.size());
        }
        return largest;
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

    Letter seal(Message message, Encoder scratch) {
        message.encode(scratch.clear());
        Message received = decodes ? Decoder.whole(scratch.toBytes(), in -> Message.decode(in, id)) : message;
        return new Letter(message, received, scratch.size());
    }
}
