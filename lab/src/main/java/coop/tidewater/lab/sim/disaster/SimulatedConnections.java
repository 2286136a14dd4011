package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.node.Connections;
import coop.tidewater.node.Node;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One life of a node: its links to the other running nodes, and the turns of its replica. */
final class SimulatedConnections implements Connections {
    private static final long GATHER_MICROS = 1_000;
    private static final long TRIP_MICROS = 20_000;

    private final Federation federation;
    private final Computer computer;
    private final Node node;
    private final Map<Integer, Link> links = new TreeMap<>();
    private final long leastHeight;
    private Optional<SimulatedDoor> door = Optional.empty();
    private boolean isRunning;
    private boolean hasHungUp;
    private long turnMicros = Long.MAX_VALUE;

    /** One direction of one connection. What is under way on it ends with it. */
    private static final class Link {
        final SimulatedConnections to;
        boolean isUp = true;

        Link(SimulatedConnections to) {
            this.to = to;
        }
    }

    SimulatedConnections(Federation federation, Computer computer, Node node) {
        this.federation = federation;
        this.computer = computer;
        this.node = node;
        leastHeight = federation.monitor().widelyKnownHeight();
    }

    boolean isRunning() {
        return isRunning;
    }

    Node node() {
        return node;
    }

    void ask(Request request) {
        door.orElseThrow().ask(request);
    }

    /** To be called on both. */
    void setLinked(SimulatedConnections other, boolean canReach) {
        int peer = other.computer.id();
        if (!canReach) {
            unlink(peer);
        } else if (!hasHungUp && !other.hasHungUp && !links.containsKey(peer)) {
            links.put(peer, new Link(other));
            node.peerListener()
                    .connected(peer, Federation.keysOf(peer).nodeKey().publicKey());
        }
    }

    private void unlink(int peer) {
        Link link = links.remove(peer);
        if (link != null) {
            link.isUp = false;
            node.peerListener().disconnected(peer);
            link.to.unlink(computer.id());
        }
    }

    @Override
    public void send(int[] peers, Message message) {
        federation.monitor().sent(computer, message);
        if (message instanceof Message.Majority majority) {
            for (int peer : peers) {
                federation
                        .monitor()
                        .shown(peer, majority.header(), node.ledger().lineage());
            }
        }
        for (int peer : peers) {
            deliver(peer, to -> to.node.peerListener().received(computer.id(), message, () -> {}));
        }
    }

    private void deliver(int peer, Consumer<SimulatedConnections> arrival) {
        Link link = links.get(peer);
        if (link != null) {
            federation.later(TRIP_MICROS, () -> {
                if (link.isUp) {
                    arrival.accept(link.to);
                }
            });
        }
    }

    @Override
    public void join() {
        isRunning = true;
        wake();
    }

    @Override
    public void wake() {
        turnAfter(GATHER_MICROS);
    }

    private void turnAfter(long micros) {
        long dueMicros = federation.nowMicros() + micros;
        if (isRunning && dueMicros < turnMicros) {
            turnMicros = dueMicros;
            computer.later(micros, () -> {
                if (isRunning && turnMicros == dueMicros) {
                    takeTurn();
                }
            });
        }
    }

    private void takeTurn() {
        turnMicros = Long.MAX_VALUE;
        node.turn().ifPresent(dueMillis -> turnAfter(Micros.ofMillis(Math.max(1, dueMillis - computer.nowMillis()))));
        answerFrom(node.ledger().certified().header());
    }

    @Override
    public void certified(Receipts receipts) {
        door.orElseThrow().certified(receipts);
        answerFrom(node.ledger().certified().header());
    }

    private void answerFrom(BlockHeader block) {
        if (node.status().isServing() && !computer.volume().hasDied()) {
            federation.monitor().answers(computer, block, leastHeight);
        }
    }

    @Override
    public void hangUp(Optional<Message> lastWord) {
        hasHungUp = true;
        List.copyOf(links.keySet()).forEach(this::unlink);
    }

    @Override
    public void close() {
        isRunning = false;
        door.ifPresent(SimulatedDoor::abort);
        hangUp(Optional.empty());
    }

    @Override
    public long mempoolBytes() {
        return 64 << 20;
    }

    @Override
    public void open(Committee committee) {}

    @Override
    public void serve() {
        door = Optional.of(new SimulatedDoor(federation, computer, node));
    }

    @Override
    public void dial() {}

    @Override
    public void relay(int peer, byte[] message) {
        deliver(peer, to -> to.door.orElseThrow().fromPeer(computer.id(), message));
    }

    /** Simulated links go by no roster. */
    @Override
    public void follow(Committee committee) {}
}
