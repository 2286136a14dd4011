package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The graph of a {@link TestNode}, with the parts that admit events to it. */
public final class TestGraph implements EventBuffer.Listener {
    final TestNode host;
    final Roster roster;
    public final Hashgraph graph;
    final Tips tips;
    final Availability availability;
    final EventBuffer buffer;
    final ForkSync forkSync;
    final ForkServer forkServer;
    final Polls polls;
    final PollServer pollServer;
    final List<Event> admitted = new ArrayList<>();

    private final Rules rules;
    private final Durability durability;
    private final ForkDetector forks;
    private long serial;

    public TestGraph(int seats) {
        this(seats, Rules.standard(seats));
    }

    TestGraph(int seats, Rules rules) {
        this.rules = rules;
        Pace pace = Pace.standard(seats);
        host = new TestNode(seats);
        roster = host.roster;
        Committee committee = Committee.first(Hash.ZERO, roster);
        graph = new Hashgraph(seats, rules);
        tips = new Tips(roster, pace, 0, graph, host.peers, host);
        durability = new Durability(host.effects);
        availability = new Availability(roster, pace, 0, graph, tips, durability, host, host.counters);
        buffer = new EventBuffer(
                committee,
                pace,
                MemoryBudget.STANDARD.bufferedBytes(),
                graph,
                tips,
                availability,
                durability,
                host.peers,
                TestNode.ALL_SIGNATURES_HOLD,
                new DrawTickets(committee, TestNode.ALL_SIGNATURES_HOLD.signer(), host.effects, host.counters),
                host,
                host.counters,
                this);
        forks = new ForkDetector(committee, graph, tips, durability, host.peers, host, host.counters);
        forkSync = new ForkSync(roster, tips, buffer, forks, host.peers, host);
        forkServer =
                new ForkServer(roster, graph, tips, availability, new ServeQuota(seats, host.link, host), host.peers);
        pollServer = new PollServer(roster, availability, host.peers, host);
        polls = new Polls(
                roster, tips, availability, buffer, forkSync, pollServer, durability, host.peers, host, host.counters);
    }

    /** With this one's log, and nothing else. */
    TestGraph restarted() {
        var again = new TestGraph(roster.size(), rules);
        again.serial = serial;
        host.notes.forEach(again.buffer::recover);
        admitted.forEach(again.buffer::recover);
        return again;
    }

    /** A sweep finds that an honest peer has certified this round. */
    void peersHaveCertified(long round) {
        host.peers.quorum().sweep(round, true, tips::isHeeded);
    }

    void finishSyncs() {
        durability.synced(durability.nextMark() - 1);
    }

    /** @param serial tells forks apart */
    static Event event(Slot slot, List<EventRef> parents, long serial, Payload payload) {
        return Event.create(
                Hash.ZERO,
                EpochId.first(Hash.ZERO),
                slot,
                parents,
                serial,
                payload,
                _ -> Signature.of(new byte[Signature.BYTES]));
    }

    static Payload kibibytes(int count) {
        return Payload.of(Collections.nCopies(count, new Item(new byte[1_022])));
    }

    /** A new event on these parents, and on the first events that the graph holds of the others in the round before. */
    Event make(int creator, long round, Payload payload, Event... chosen) {
        var parents = new TreeMap<Integer, EventRef>(Comparator.comparing(other -> other == creator ? -1 : other));
        Stream.concat(Stream.of(chosen), graph.eventsOf(round - 1).stream())
                .forEach(parent -> parents.putIfAbsent(parent.creator(), parent.ref()));
        return event(new Slot(creator, round, 0), List.copyOf(parents.values()), ++serial, payload);
    }

    Event make(int creator, long round, Event... chosen) {
        return make(creator, round, Payload.EMPTY, chosen);
    }

    /** Past all limits, as from the log. */
    Event add(Event event) {
        buffer.recover(event);
        return event;
    }

    /** The first supermajority of the seats, this node's among them, make all rounds up to that one. */
    public void growTo(long lastRound) {
        for (long round = tips.of(0) instanceof Event own ? own.round() + 1 : 0; round <= lastRound; round++) {
            for (int creator = 0; creator < roster.supermajority(); creator++) {
                add(make(creator, round));
            }
        }
    }

    void showAForkBy(int creator) {
        caughtForking(new ForkProof(
                make(creator, 999).signedHeader(), make(creator, 999).signedHeader()));
    }

    /** These peers say of everything in the last poll that they hold it. */
    void answerPoll(boolean isBacked, int... peers) {
        var poll = (Message.AskHeld) host.broadcast.getLast();
        var all = new BitSet();
        all.set(0, poll.events().size());
        IntStream.of(peers)
                .forEach(peer -> polls.receive(
                        peer, new Message.Held(0, poll.firstNumber(), all, isBacked ? all : new BitSet())));
    }

    <M extends Message> List<M> sentTo(int peer, Class<M> kind) {
        return host.sent.stream()
                .filter(sent -> sent.peer() == peer && kind.isInstance(sent.message()))
                .map(sent -> kind.cast(sent.message()))
                .toList();
    }

    @Override
    public void admitted(Event event, boolean isLogged) {
        admitted.add(event);
    }

    @Override
    public void arrived(int sender, CompactEvent event) {}

    @Override
    public void caughtForking(ForkProof proof) {
        forks.caught(proof);
    }
}
