package coop.tidewater.replica.dag;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.mempool.Uplink;
import coop.tidewater.replica.peers.Context;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells peers what this node has: its own events, its tips, and whatever they ask for. */
final class Gossip {
    private static final int STATUS_MILLIS = 100;

    private static final int BRANCH_EVENTS = 7;
    private static final int EVENT_OVERHEAD_BYTES = 200;

    private final Context context;
    private final Roster roster;
    private final Hashgraph graph;
    private final Tips tips;
    private final Certifier certifier;
    private final Uplink uplink;
    private final Relays relays;
    private final ServeQuota rations;
    private final LongSupplier signedRound;

    /** Peers whose status for this epoch has arrived. */
    private final BitSet heard = new BitSet();

    /** Those whose turn for a status is still to come. */
    private final List<Peer> statusTurns = new ArrayList<>();

    private long statusMillis;

    Gossip(Epoch.Parts parts, Relays relays, LongSupplier signedRound) {
        this.context = parts.context();
        this.roster = parts.roster();
        this.graph = parts.graph();
        this.tips = parts.tips();
        this.certifier = parts.certifier();
        this.uplink = parts.mempool().uplink();
        this.relays = relays;
        this.rations = new ServeQuota(context, uplink, parts.pace(), roster.size());
        this.signedRound = signedRound;
    }

    /** Peers that the round waits for go first, and of those the farthest, so that the upload and the journey overlap. */
    void push(Event own, @Nullable Vouch vouch) {
        int[] peers = context.peers().seated().stream()
                .filter(peer -> !peer.isFarBehind() && !isOnlooker(peer.id))
                .sorted(Comparator.comparing(
                                (Peer peer) -> !tips.hasReached(roster.creatorOf(peer.id), own.round() - 2))
                        .thenComparingLong(peer -> -peer.roundTripMillis()))
                .mapToInt(peer -> peer.id)
                .toArray();
        uplink.pushesTo(peers.length, tips.countFrom(own.round() - 2, context.nowMillis()));
        context.effects().broadcast(peers, CompactEvent.bare(own));
        if (vouch != null) {
            context.effects().broadcast(peers, vouch);
        }
    }

    /** A forker can no more help a round than a node without a seat. Both get only what the link has to spare. */
    private boolean isOnlooker(int peer) {
        int creator = roster.creatorOf(peer);
        return creator < 0 || tips.isForker(creator);
    }

    void sendStatus(int peer) {
        long token = context.peers().get(peer).nextToken(context.nowMillis(), context.random());
        int creator = roster.creatorOf(peer);
        var yourNewest =
                Optional.ofNullable(creator < 0 ? null : tips.of(creator)).map(Event::signedHeader);
        long round = Math.max(Math.max(graph.highestRound(), certifier.certifiedRound()), signedRound.getAsLong());
        context.effects()
                .send(
                        peer,
                        new Message.Status(
                                roster.epoch(),
                                certifier.certified().height(),
                                round,
                                tips.slots(),
                                yourNewest,
                                token));
    }

    /**
     * A peer that has just reached this epoch needs our status for it, and one in an earlier epoch needs to learn that
     * there are blocks to fetch, even if it has no seat here.
     */
    void answer(int peer, Message.Status status) {
        boolean isFirst = status.epoch() == roster.epoch() && !heard.get(peer);
        if (isFirst) {
            heard.set(peer);
        }
        if (isFirst
                || status.epoch() < roster.epoch()
                || (status.epoch() == roster.epoch()
                        && status.round() < graph.floor()
                        && status.certifiedHeight() < certifier.certified().height())) {
            sendStatus(peer);
        }
    }

    void greet(int peer) {
        heard.clear(peer);

        sendStatus(peer);
    }

    void serve(int peer, Message.Pull pull) {
        if (pull.epoch() != roster.epoch()) {
            return;
        }
        for (EventRequest want : pull.wants()) {
            if (Slot.creatorOf(want.packedSlot()) >= roster.size()) {
                continue;
            }
            if (want.kind() == EventRequest.Kind.AFTER) {
                relays.lease(Slot.creatorOf(want.packedSlot()), peer);
                continue;
            }
            boolean isExact = want.isExact();
            Event event = isExact ? graph.find(want.ref()) : graph.first(want.packedSlot());
            if (event != null && (isExact || !event.hash().equals(want.hash())) && !send(peer, event, isExact)) {
                return;
            }
            if (event != null && want.kind() == EventRequest.Kind.BRANCH) {
                sendSelfAncestors(peer, event);
            }
        }
    }

    private void sendSelfAncestors(int peer, Event newest) {
        Event event = newest;
        for (int left = BRANCH_EVENTS; left > 0 && !event.parents().isEmpty(); left--) {
            event = graph.find(event.parents().getFirst());
            if (event == null || event.creator() != newest.creator() || !send(peer, event, true)) {
                return;
            }
        }
    }

    void relay(Event event) {
        for (int peer : relays.listenersOf(event.creator())) {
            if (context.peers().isConnected(peer) && rations.allowRelay(peer)) {
                send(peer, event, false);
            }
        }
    }

    private boolean send(int peer, Event event, boolean isWhole) {
        if (!rations.allowPull(peer)) {
            return false;
        }
        long bytes = EVENT_OVERHEAD_BYTES
                + event.payload().sizeBytes()
                + event.parents().size() * (isWhole ? 33L : 1L);
        // An event of a round that is long certified holds up nobody but the one who asks.
        if ((event.round() < certifier.certifiedRound() - 1 || isOnlooker(peer)) && !uplink.spare(bytes)) {
            return false;
        }
        rations.spend(peer, bytes);
        context.effects().send(peer, isWhole ? CompactEvent.whole(event) : CompactEvent.bare(event));
        context.counters().add(Mark.EVENTS_SERVED);
        return true;
    }

    /** Sends the next peer its status, if that is due. */
    long tick() {
        if (context.nowMillis() >= statusMillis) {
            statusMillis = context.nowMillis() + STATUS_MILLIS;
            rations.adjust();
            sendNextStatus();
        }
        return statusMillis;
    }

    /** The order is drawn anew each time round. Liars that could line up in it would fake a clog, by keeping their echoes back. */
    private void sendNextStatus() {
        statusTurns.removeIf(peer -> !peer.isConnected());
        if (statusTurns.isEmpty()) {
            statusTurns.addAll(context.peers().seated());
            Collections.shuffle(statusTurns, context.random());
        }
        if (!statusTurns.isEmpty()) {
            sendStatus(statusTurns.removeLast().id);
        }
    }
}
