package coop.tidewater.replica;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.crypto.BlsPublicKey;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Filling;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Signer;
import coop.tidewater.replica.peers.LinkEstimate;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.Reputation;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** What a part of the replica is given: node 0 of a roster, connected to all the others, with a clock that the test moves. */
public final class TestNode implements Clock {
    public static final SignatureChecks ALL_SIGNATURES_HOLD = new SignatureChecks(Hash.ZERO, (Signer)
            Proxy.newProxyInstance(Signer.class.getClassLoader(), new Class<?>[] {Signer.class}, (_, _, _) -> true));

    public record Sent(int peer, Message message) {}

    public final List<Sent> sent = new ArrayList<>();

    public final List<Message> broadcast = new ArrayList<>();

    public final List<Note> notes = new ArrayList<>();

    public final List<Filling> fillings = new ArrayList<>();

    public final List<Block> outlines = new ArrayList<>();

    /** The names of all other effects. */
    public final List<String> called = new ArrayList<>();

    public final Counters counters = new Counters();
    public final Reputation reputation = new Reputation(this, counters);
    public final Effects effects = (Effects) Proxy.newProxyInstance(
            Effects.class.getClassLoader(),
            new Class<?>[] {Effects.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "send" -> sent.add(new Sent((int) arguments[0], (Message) arguments[1]));
                case "broadcast" -> broadcast.add((Message) arguments[1]);
                case "note" -> notes.add((Note) arguments[0]);
                case "keep" -> fillings.add((Filling) arguments[0]);
                case "fillOutline" -> outlines.add((Block) arguments[0]);
                default -> called.add(method.getName());
            });
    public final SendQueue sendQueue = new SendQueue(effects, this);
    public final LinkEstimate link = sendQueue.link();
    public final Roster roster;
    public final Lineage lineage;
    public final Peers peers;

    private long nowMillis;

    public TestNode(int rosterSize) {
        List<Seat> seats =
                IntStream.range(0, rosterSize).mapToObj(TestNode::seat).toList();
        roster = new Roster(0, seats);
        lineage = Lineage.of(new Genesis("test", roster, 0, Genesis.Discipline.STANDARD, Hash.ZERO));
        peers = new Peers(roster, 0, reputation, sendQueue, new SplittableRandom(1));
        seats.stream().skip(1).forEach(seat -> peers.connected(seat.id(), seat.nodeKey()));
        link.configure(Pace.TARGET_UPLINK_BYTES_PER_SECOND);
    }

    private static Seat seat(int id) {
        var key = PublicKey.of(ByteBuffer.allocate(PublicKey.BYTES).putInt(id).array());
        return new Seat(id, key, BlsPublicKey.of(new byte[BlsPublicKey.BYTES]), key, "node:" + (id + 1));
    }

    public void pass(long millis) {
        nowMillis += millis;
    }

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public long wallMillis() {
        return nowMillis;
    }
}
