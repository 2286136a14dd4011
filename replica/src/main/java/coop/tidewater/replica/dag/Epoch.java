package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Pace;
import coop.tidewater.replica.mempool.Mempool;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.sync.BlockSync;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One roster's graph, and the gossip that grows it. A change of roster drops all of this and starts at round 0. */
public final class Epoch implements EventBuffer.Listener {
    /** An own event that this many later rounds have not ordered is late. */
    private static final int LATE_ROUNDS = 3;

    /** A peer whose newest event is no more than this many rounds old is keeping up. */
    private static final int LIVELY_ROUNDS = 1;

    /** Or, while the graph is behind, one that has pushed an event this lately. */
    private static final int LIVELY_MILLIS = 2_000;

    /** What the epoch's parts have in common. */
    record Parts(
            Context context,
            Roster roster,
            Pace pace,
            Hashgraph graph,
            Tips tips,
            Certifier certifier,
            Mempool mempool) {}

    private final Context context;
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;
    private final Certifier certifier;
    private final Mempool mempool;
    private final EventBuffer intake;
    private final Gossip gossip;
    private final Relays relays;
    private final DoubleSignGuard guard;
    private final Vouching vouching;
    private final ForkDetector forkers;
    private final int self;

    /** Absent if this node has no seat. */
    private final @Nullable EventCreator author;

    private final ArrayDeque<EventRef> unorderedOwn = new ArrayDeque<>();
    private long certifiedRound = -1;
    private long advancedRound = -1;
    private long advancedMillis;
    private long coinFlips;
    private long staleEvents;

    public Epoch(
            Context context,
            Roster roster,
            Certifier certifier,
            Mempool mempool,
            List<Event> logged,
            boolean diskIsOriginal,
            boolean sawItBegin) {
        this.context = context;
        this.roster = roster;
        this.certifier = certifier;
        this.mempool = mempool;
        Pace pace = context.settings().paceOf(roster);
        graph = new Hashgraph(
                roster.size(),
                context.settings().rulesOf(roster),
                context.settings().memo(),
                new DrawTickets(context.network(), roster, context.signer(), context.counters()));
        tips = new Tips(roster.size());
        var parts = new Parts(context, roster, pace, graph, tips, certifier, mempool);
        self = roster.creatorOf(context.self());
        EventRef newest = logged.stream()
                .map(Event::ref)
                .filter(ref -> ref.creator() == self)
                .max(Comparator.comparingLong(EventRef::packedSlot))
                .orElse(null);
        guard = new DoubleSignGuard(context, roster, graph, diskIsOriginal, newest);
        if (sawItBegin && newest == null) {
            guard.openFromTheStart();
        }
        relays = new Relays(context, roster);
        gossip = new Gossip(parts, relays, this::signedRound);
        vouching = new Vouching(parts);
        forkers = new ForkDetector(parts);
        var slowdown = new Slowdown(roster.size(), roster.tolerated(), self, pace.eventMillis(), graph::decidedRound);
        intake = new EventBuffer(context, roster, pace, graph, tips, slowdown, this);
        author = certifier.isSeated() ? new EventCreator(parts, guard, slowdown, newest, this::publish) : null;
        advancedMillis = context.nowMillis();
        context.tempo().keep(pace, roster.size());
        mempool.uplink().keep(pace, roster.size());
        raiseFloor();
        logged.forEach(intake::recover);
    }

    public Roster roster() {
        return roster;
    }

    public Hashgraph graph() {
        return graph;
    }

    public Vouching vouching() {
        return vouching;
    }

    public int eventsWaiting() {
        return intake.eventsWaiting();
    }

    /** When the graph last reached a new round. */
    public long advancedMillis() {
        return advancedMillis;
    }

    public boolean isSeated() {
        return author != null;
    }

    public boolean hasPassedItsGate() {
        return guard.isPassed();
    }

    /** Whether this node has a seat that it could not fill, however much it were needed. */
    public boolean isBarredFromSigning() {
        return isSeated() && !guard.mayBeCountedOn();
    }

    /** The earlier epoch may have ended before its proofs of forks were ordered. */
    public void inheritFrom(Epoch earlier) {
        forkers.inheritFrom(earlier.forkers);
    }

    public boolean wasAuthoringBy(long round) {
        return guard.wasPassedBy(round);
    }

    /** Whether this node's events are going out and keeping up with the network. */
    public boolean isAuthoring() {
        return author != null
                && !author.sitsOut()
                && guard.isPassed()
                && signedRound() >= Math.max(0, certifier.certifiedRound());
    }

    private long signedRound() {
        return author == null ? -1 : author.round();
    }

    public Optional<String> waitingFor() {
        return isSeated() ? guard.waitingFor() : Optional.of("a seat in the roster");
    }

    /** A peer that has just started needs a few rounds to pass before it may sign, so they should pass quickly. */
    public void greet(int peer) {
        gossip.greet(peer);
        if (author != null) {
            author.hurryThrough(graph.highestRound() + 1);
        }
    }

    public void sendStatus(int peer) {
        gossip.sendStatus(peer);
    }

    public void receive(int peer, CompactEvent sketch) {
        if (sketch.epoch() == roster.epoch() && !certifier.isSuspended()) {
            if (sketch.ref().creator() == roster.creatorOf(peer)) {
                relays.heardFrom(sketch.ref().creator());
                context.peers().get(peer).pushed(context.nowMillis());
            } else {
                context.peers().get(peer).passedOnAnEvent();
            }
            intake.receive(peer, sketch);
        }
    }

    public void receive(int peer, Message.ForkAlert warning) {
        intake.warned(peer, warning.proof());
    }

    public void receive(int peer, Message.Status status) {
        if (status.epoch() == roster.epoch()) {
            intake.compare(peer, status.tips());
            if (author != null) {
                guard.answered(peer, status);
            }
        }
        gossip.answer(peer, status);
    }

    public void serve(int peer, Message.Pull pull) {
        gossip.serve(peer, pull);
    }

    private void publish(Event own) {
        gossip.push(own, vouching.takeVouch());
        certifier.sendShares();
        vouching.justMade(own);
        intake.recover(own);
        unorderedOwn.removeIf(ref -> ref.round() < graph.decidedRound() - 2 * LATE_ROUNDS);
        mempool.uplink()
                .sawOwnEvents(!unorderedOwn.isEmpty()
                        && unorderedOwn.getFirst().round() <= graph.decidedRound() - LATE_ROUNDS);
        unorderedOwn.addLast(own.ref());
    }

    @Override
    public void arrived(int bringer, EventRef event) {
        if (event.round() >= certifiedRound
                && !tips.isForker(event.creator())
                && roster.seat(event.creator()).id() != bringer) {
            relays.brought(bringer, event);
        }
    }

    @Override
    public void admitted(Event event, boolean isLogged) {
        context.counters().add(Mark.EVENTS_ADMITTED);
        if (!isLogged) {
            context.effects().log(event);
        }
        if (event.round() > certifiedRound) {
            forkers.admitted(event);
            if (!tips.isForker(event.creator())) {
                gossip.relay(event);
            }
        }
        if (!event.payload().isEmpty()) {
            vouching.admitted(event);
            // A node that rejoins admits the whole depth of the graph at once, which says nothing of the present load.
            if (!tips.isForker(event.creator()) && event.round() >= certifiedRound) {
                mempool.admitted(
                        context.peers().get(roster.seat(event.creator()).id()), event);
            }
            if (author != null) {
                author.hurryThrough(event.round());
            }
        }
        if (event.creator() == self && !isLogged && author != null) {
            author.sawOwn(event.ref());
        }
    }

    @Override
    public void caughtForking(ForkProof proof) {
        forkers.caught(proof);
    }

    public long tick(BlockSync blockSync) {
        long now = context.nowMillis();
        raiseFloor();
        forkers.tick();
        vouching.tick();
        long next = author == null ? Long.MAX_VALUE : author.tick(blockSync.isCurrent());
        handOverOrdered();
        if (graph.highestRound() > advancedRound) {
            advancedRound = graph.highestRound();
            advancedMillis = now;
        }
        long round = Math.max(graph.highestRound(), certifier.certifiedRound());
        next = Math.min(
                next,
                mempool.tick(new Mempool.View(
                        roster,
                        round,
                        certifier.certifiedRound(),
                        certifier.unappliedMillis(),
                        isAuthoring(),
                        this::isLively)));
        return Math.min(next, Math.min(intake.tick(blockSync.isNear()), gossip.tick()));
    }

    private void raiseFloor() {
        if (certifier.certifiedRound() > certifiedRound) {
            certifiedRound = certifier.certifiedRound();
            intake.certifiedThrough(certifiedRound);
        }
    }

    private void handOverOrdered() {
        context.counters().add(Mark.COIN_FLIPS, graph.coinFlips() - coinFlips);
        context.counters().add(Mark.EVENTS_STALE, graph.staleEvents() - staleEvents);
        coinFlips = graph.coinFlips();
        staleEvents = graph.staleEvents();
        for (OrderedRound round : graph.takeOrdered()) {
            context.counters()
                    .add(graph.highestRound() > round.round() + 2 ? Mark.ROUNDS_DECIDED_LATE : Mark.ROUNDS_DECIDED);
            vouching.ordered(round);
            certifier.ordered(round);
            for (Event event : round.events()) {
                if (event.creator() == self) {
                    unorderedOwn.remove(event.ref());
                }
            }
        }
    }

    /** A node that is only following blocks admits nobody's events, and goes by what the peer sends instead. */
    private boolean isLively(Peer peer) {
        int creator = roster.creatorOf(peer.id);
        Event tip = tips.of(creator);
        return graph.highestRound() < certifier.certifiedRound()
                ? peer.height() >= certifier.certified().height() - LIVELY_ROUNDS
                        && context.nowMillis() - peer.pushedMillis() <= LIVELY_MILLIS
                : tip != null
                        && tip.round() >= graph.highestRound() - LIVELY_ROUNDS
                        && tips.isHeeded(creator, context.nowMillis());
    }
}
