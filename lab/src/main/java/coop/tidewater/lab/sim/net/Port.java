package coop.tidewater.lab.sim.net;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.wire.Message;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node's links. As between real nodes, the higher id dials the lower, unless that takes no calls, and a silent link is closed. */
public final class Port {
    /** The process behind the port. */
    public interface Listener {
        void connected(int peer);

        void disconnected(int peer);

        void received(int peer, Message message);
    }

    final Network network;
    final int node;
    final Actor actor;
    final RandomGenerator random;
    private final QueueLimits queueLimits = new QueueLimits();
    private final Bottleneck uplink;
    private final Bottleneck downlink;
    private final SharedSockets sharedSockets;
    private final @Nullable LinkEnd[] links;
    private final Encoder scratch = new Encoder();
    private final Map<Class<?>, long[]> messageBytesIn = new HashMap<>();
    private Conditions conditions;
    private int reasonsToTakeNoCalls;
    private long bytesToClients;
    private @Nullable Listener listener;
    private @Nullable SizedMessage lastSized;

    Port(Network network, int node, Actor actor, RandomGenerator random) {
        this.network = network;
        this.node = node;
        this.actor = actor;
        this.random = random;
        this.links = new LinkEnd[network.size()];
        this.conditions = network.topology().access();
        this.uplink = new Bottleneck(actor, () -> conditions.megabitsUp());
        this.downlink = new Bottleneck(actor, () -> conditions.megabitsDown());
        this.sharedSockets = new SharedSockets(actor, uplink);
    }

    public void open(Listener process) {
        listener = process;
    }

    /** The process is gone, and what it had queued with it. Without power, peers are not even told. */
    public void shut(boolean hasPower) {
        listener = null;
        uplink.clear();
        sharedSockets.clear();
        Arrays.stream(links).filter(Objects::nonNull).forEach(link -> link.abandon(hasPower));
        Arrays.fill(links, null);
    }

    @SuppressWarnings("ReferenceEquality") // A broadcast sends the very same message to each peer.
    public void send(int peer, Message message) {
        LinkEnd link = links[peer];
        if (link != null && link.isUp()) {
            if (lastSized == null || lastSized.sent() != message) {
                lastSized = network.seal(message, scratch);
            }
            link.send(lastSized);
        }
    }

    /** Closes silent links, resumes those that were cut, and dials what is missing. To be called several times a second. */
    public void tend() {
        for (int peer = 0; peer < links.length; peer++) {
            LinkEnd link = links[peer];
            if (link != null) {
                link.tend();
            } else if (dials(peer) && hears(peer) && !network.isCut(node, peer)) {
                links[peer] = LinkEnd.dial(this, network.port(peer));
            }
        }
    }

    /** A real node waits some seconds before it calls out of turn. */
    private boolean dials(int peer) {
        return peer != node
                && network.port(peer).reasonsToTakeNoCalls == 0
                && (peer < node || reasonsToTakeNoCalls > 0);
    }

    /** As behind a router, or at an address that its peers do not know yet. The links that are up stay. */
    public void refuseCalls() {
        reasonsToTakeNoCalls++;
    }

    public void takeCallsAgain() {
        reasonsToTakeNoCalls--;
    }

    boolean hears(int peer) {
        return network.port(peer).isAwake() && !network.isCut(peer, node);
    }

    boolean isAwake() {
        return listener != null && !actor.isFrozen();
    }

    /** False if nobody is listening. A new link replaces an old one. */
    boolean accept(LinkEnd link) {
        LinkEnd old = links[link.peer()];
        if (old != null) {
            old.close();
        }
        if (listener != null) {
            links[link.peer()] = link;
        }
        return listener != null;
    }

    boolean holds(LinkEnd link) {
        return links[link.peer()] == link;
    }

    void connected(LinkEnd link) {
        Objects.requireNonNull(listener).connected(link.peer());
    }

    void drop(LinkEnd link) {
        links[link.peer()] = null;
        if (link.isUp()) {
            Objects.requireNonNull(listener).disconnected(link.peer());
        }
    }

    void upload(SizedMessage sized, LongConsumer leavesAt) {
        downlink.cross(Tcp.acknowledgementBytes(sized), _ -> {});
        uplink.cross(Tcp.wireBytes(sized), leavesAt);
    }

    /** The message has reached this port. */
    void download(SizedMessage sized, LongConsumer comesInAt) {
        Message kind = sized.sent() instanceof Message.Slice slice ? slice.request() : sized.sent();
        messageBytesIn.computeIfAbsent(kind.getClass(), _ -> new long[1])[0] += sized.sizeBytes();
        uplink.cross(Tcp.acknowledgementBytes(sized), _ -> {});
        downlink.cross(Tcp.wireBytes(sized), comesInAt);
    }

    void deliver(LinkEnd link, SizedMessage sized) {
        Objects.requireNonNull(listener).received(link.peer(), sized.received());
    }

    /** A client's request has reached this port. */
    public void fromClient(int sizeBytes, Runnable received) {
        downlink.cross(Tcp.wireBytes(sizeBytes), inMicros -> actor.at(inMicros, received));
    }

    /** An answer shares the uplink with what peers are sent. {@code arrivesAt} is told once that time is settled. */
    public void toClient(int sizeBytes, boolean hasOwnSocket, long oneWayMicros, LongConsumer arrivesAt) {
        long flightMicros = oneWayMicros + conditions.delayMicros();
        long stallMicros = Tcp.stallMicros(sizeBytes, conditions.loss(), flightMicros + oneWayMicros, random);
        int wireBytes = Tcp.wireBytes(sizeBytes);
        LongConsumer leavesAt = leftMicros -> {
            bytesToClients += wireBytes;
            arrivesAt.accept(leftMicros + flightMicros + stallMicros);
        };
        if (hasOwnSocket) {
            uplink.cross(wireBytes, leavesAt);
        } else {
            sharedSockets.send(wireBytes, leavesAt);
        }
    }

    /** The part of the uplink's bytes that was not for peers. */
    public long bytesToClients() {
        return bytesToClients;
    }

    public Conditions conditions() {
        return conditions;
    }

    public void setConditions(Conditions conditions) {
        this.conditions = conditions;
    }

    public QueueLimits queueLimits() {
        return queueLimits;
    }

    public Bottleneck uplink() {
        return uplink;
    }

    public Bottleneck downlink() {
        return downlink;
    }

    /** The bytes of the messages themselves that came in, by kind. An answer counts with its request. */
    public Map<String, Long> messageBytesIn() {
        var byKind = new TreeMap<String, Long>();
        messageBytesIn.forEach((kind, bytes) -> byKind.put(kind.getSimpleName(), bytes[0]));
        return byKind;
    }
}
