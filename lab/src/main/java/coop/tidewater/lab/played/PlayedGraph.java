package coop.tidewater.lab.played;

import coop.tidewater.hashgraph.Admission;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.lab.wan.Sites;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventLimits;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.KeyOmission;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The one graph that all played nodes share. A played node names only events that would have reached its site by now, so
 * the graph has the shape, and its rounds the pace, of a real network's. For one thread.
 */
final class PlayedGraph {
    private static final int RECENT_EVENTS_PER_CREATOR = 16;
    /** What uploading an event to every peer adds to its journey, on average. */
    private static final int UPLOAD_MILLIS = 10;

    private record NextTicket(long round, CompletableFuture<DrawTicket> signed) {}

    private record Made(Event event, long madeMillis) {}

    private final Hash network;
    private final Roster roster;
    private final boolean wide;
    private final Consumer<OrderedRound> ordered;
    private final Supplier<KeyBook> keys;
    private final Hashgraph graph;
    /** By creator, the newest first. */
    private final List<Deque<Made>> recent;

    /** As among real nodes, a round outlasts the longest journey. */
    private final long roundMillis;

    private volatile long realHeight = -1;
    /** The real node's events that lack a parent, by slot. */
    private final NavigableMap<Long, Event> waiting = new TreeMap<>();

    private long pulledSlot = -1;
    private long begunRound = -1;
    private long begunMillis = Long.MIN_VALUE / 2;

    /** By creator, the ticket that is being signed for it. */
    private final Map<Integer, NextTicket> tickets = new HashMap<>();

    PlayedGraph(Hash network, Roster roster, boolean wide, Supplier<KeyBook> keys, Consumer<OrderedRound> ordered) {
        this.network = network;
        this.roster = roster;
        this.wide = wide;
        this.keys = keys;
        this.ordered = ordered;
        roundMillis = Math.max(Pace.usualEventMillis(roster.size()), journeyMillis(0, Sites.COUNT - 1));
        graph = new Hashgraph(roster.size(), Rules.standard(roster.size()).under(roster));
        recent = Stream.<Deque<Made>>generate(ArrayDeque::new)
                .limit(roster.size())
                .toList();
    }

    /**
     * Makes the node's next event, if that is due and its sources have come, and sends it to the real node with a vouch for what was its
     * duty to check.
     */
    void author(PlayedNode node) {
        Optional<EventRef> selfParent = tipOf(node.id).map(Event::ref);
        long round = Math.max(selfParent.map(own -> own.round() + 1).orElse(0L), graph.openRound() - 1);
        long nowMillis = nowMillis();
        if (round > begunRound && nowMillis < begunMillis + roundMillis) {
            return;
        }
        var parents = new ArrayList<EventRef>();
        var checked = new ArrayList<EventRef>();
        selfParent.ifPresent(parents::add);
        for (int creator = 0; creator < roster.size(); creator++) {
            if (creator != node.id) {
                List<Event> news = newsOf(creator, node, round, nowMillis);
                news.stream().limit(1).forEach(newest -> parents.add(newest.ref()));
                if (Math.floorMod(node.id - creator, roster.size()) < Vouch.vouchersWanted(roster)) {
                    news.stream().filter(each -> !each.payload().isEmpty()).forEach(each -> checked.add(each.ref()));
                }
            }
        }
        if (round > 0
                && parents.stream()
                                .filter(parent -> parent.round() == round - 1)
                                .count()
                        < roster.supermajority()) {
            return;
        }
        if (round > begunRound) {
            begunRound = round;
            begunMillis = nowMillis;
        }
        parents.forEach(parent -> node.namedSlots[parent.creator()] = parent.packedSlot());
        Event event = Event.create(
                network,
                EpochId.first(network),
                new Slot(node.id, round, 0),
                parents,
                System.currentTimeMillis(),
                ticketOf(node, round),
                node.unload(EventLimits.maxPayloadBytes(roster.size())),
                hash -> node.keys.nodeKey().sign(hash.bytes()));
        KeyOmission omission = KeyOmission.of(keys.get(), realHeight);
        CompactEvent pushed =
                omission.suits(realHeight) ? omission.appliedTo(event, network) : CompactEvent.bare(event);
        if (node.pushes && checked.isEmpty()) {
            node.send(pushed);
        } else if (node.pushes) {
            node.send(pushed, Vouch.of(roster.epoch(), checked));
        }
        add(event, nowMillis);
    }

    /** A creator's events below that round which have reached the node since it last named one, the newest first. */
    private List<Event> newsOf(int creator, PlayedNode node, long round, long nowMillis) {
        long arrivedIfMadeByMillis = nowMillis - journeyMillis(creator, node.id);
        var news = new ArrayList<Event>(1);
        for (Made made : recent.get(creator)) {
            EventRef ref = made.event().ref();
            if (ref.packedSlot() <= node.namedSlots[creator] || ref.round() < round - graph.depth() / 2) {
                break;
            }
            if (ref.round() < round && made.madeMillis() <= arrivedIfMadeByMillis) {
                news.add(made.event());
            }
        }
        return news;
    }

    /** Each is signed a round ahead on another thread, since all of them together take a core. */
    private Optional<DrawTicket> ticketOf(PlayedNode node, long round) {
        Hash message = DrawTicket.message(EpochId.first(network), round + 1);
        var signing = CompletableFuture.supplyAsync(
                () -> new DrawTicket(node.keys.blockKey().sign(message)));
        return Optional.ofNullable(tickets.put(node.id, new NextTicket(round + 1, signing)))
                .filter(ticket -> ticket.round() == round && ticket.signed().isDone())
                .map(ticket -> ticket.signed().join());
    }

    /**
     * Every played node is sent each of the real node's events, and the first to get it enters it for all. After a fault some never
     * came, and others name parents that are pruned: those are asked for whole.
     */
    void receive(PlayedNode node, CompactEvent compact) {
        EventRef ref = compact.ref();
        if (ref.round() < graph.floor() || graph.find(ref) != null || waiting.containsKey(ref.packedSlot())) {
            return;
        }
        Optional<Event> whole = Optional.ofNullable(compact.wholeEvent()).or(() -> compact.completedFrom(graph));
        if (whole.isEmpty()) {
            if (ref.packedSlot() > pulledSlot) {
                pulledSlot = ref.packedSlot();
                pull(node, ref);
            }
            return;
        }
        waiting.put(ref.packedSlot(), whole.get());
        waiting.values().removeIf(event -> event.round() < graph.floor());
        while (!waiting.isEmpty()) {
            Event oldest = waiting.firstEntry().getValue();
            Optional<EventRef> missing = oldest.parents().stream()
                    .filter(parent -> parent.round() >= graph.floor() && graph.find(parent) == null)
                    .findFirst();
            if (missing.isPresent()) {
                pull(node, missing.get());
                return;
            }
            waiting.pollFirstEntry();
            add(oldest, nowMillis() - journeyMillis(PlayedNodes.REAL_NODE, node.id));
        }
    }

    private void pull(PlayedNode node, EventRef ref) {
        node.send(new Message.Pull(roster.epoch(), List.of(EventRequest.exactly(ref))));
    }

    void serve(PlayedNode node, EventRequest want) {
        Event event = Slot.creatorOf(want.packedSlot()) < roster.size() ? graph.first(want.packedSlot()) : null;
        if (event == null) {
            return;
        }
        switch (want.kind()) {
            case ANY -> node.send(CompactEvent.bare(event));
            case EXACTLY -> node.send(CompactEvent.whole(event));
            case PARENTS -> node.send(Message.Parents.of(event));
            case BEFORE -> EventRequest.chainBefore(event, graph).forEach(link -> node.send(CompactEvent.bare(link)));
            case AFTER, OTHER_THAN -> {}
        }
    }

    /** Any thread may call this. */
    void realNodeHasCertified(long height) {
        realHeight = height;
    }

    void certifiedThrough(long round) {
        graph.certifiedThrough(round);
    }

    /** When it made the newest of its events that have come. */
    long realNodeHeardMillis() {
        Made newest = recent.get(PlayedNodes.REAL_NODE).peekFirst();
        return newest == null ? Long.MIN_VALUE / 2 : newest.madeMillis();
    }

    long highestRound() {
        return graph.highestRound();
    }

    Optional<Event> tipOf(int creator) {
        return Optional.ofNullable(recent.get(creator).peekFirst()).map(Made::event);
    }

    /** The newest slots that have reached this node. */
    long[] tipsAt(PlayedNode node) {
        return Arrays.stream(node.namedSlots).filter(slot -> slot >= 0).toArray();
    }

    private void add(Event event, long madeMillis) {
        if (graph.add(event) != Admission.ADDED) {
            throw new IllegalStateException("the played nodes cannot admit " + event);
        }
        Deque<Made> chain = recent.get(event.creator());
        chain.addFirst(new Made(event, madeMillis));
        if (chain.size() > RECENT_EVENTS_PER_CREATOR) {
            chain.removeLast();
        }
        graph.takeOrdered().forEach(ordered);
    }

    private long journeyMillis(int from, int to) {
        return wide ? UPLOAD_MILLIS + Sites.roundTripMillis(from, to) / 2 : 0;
    }

    static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
