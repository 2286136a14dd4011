package coop.tidewater.node.core;

import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.node.core.Tally.Mark;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.Roster;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells peers what this node has: its own events, its tips, and whatever they ask for. */
final class Gossip {
    private static final int STATUS_MILLIS = 100;

    /** All peers together may pull this much of the link, so 99 liars can take a third of it at most. */
    private static final double SERVED_SHARE = 0.9;

    private static final int SERVED_AT_ONCE_BYTES = 1 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 200;

    private static final int MAX_OPEN_SYNCS = 6;

    /** A sync that takes longer no longer counts as open. It is never repeated: that would only lengthen the queue. */
    private static final int SYNC_PATIENCE_MILLIS = 250;

    private final Context context;
    private final Roster roster;
    private final Pace pace;
    private final Hashgraph graph;
    private final Tips tips;
    private final Chain chain;
    private final LongSupplier signedRound;

    /** Peers whose status for this epoch has arrived. */
    private final BitSet heard = new BitSet();

    private final Map<Integer, Long> openSyncs = new HashMap<>();
    private long statusMillis;
    private int statusTurn;
    private long syncMillis;

    Gossip(Epoch.Parts parts, LongSupplier signedRound) {
        this.context = parts.context();
        this.roster = parts.roster();
        this.pace = parts.pace();
        this.graph = parts.graph();
        this.tips = parts.tips();
        this.chain = parts.chain();
        this.signedRound = signedRound;
        this.statusTurn = context.random().nextInt(roster.size());
    }

    /** The farthest peers go first, so that the upload and the journey overlap. */
    void push(Event own, @Nullable Vouch vouch) {
        if (pace.gossip() == Pace.Gossip.PUSH) {
            int[] peers = context.peers().seated().stream()
                    .sorted(Comparator.comparingLong(peer -> -peer.roundTripMillis))
                    .mapToInt(peer -> peer.id)
                    .toArray();
            context.effects().broadcast(peers, Sketch.bare(own));
            if (vouch != null) {
                context.effects().broadcast(peers, vouch);
            }
        }
    }

    void sendStatus(int peer) {
        int creator = roster.creatorOf(peer);
        var yourNewest =
                Optional.ofNullable(creator < 0 ? null : tips.of(creator)).map(Event::signedHeader);
        long round = Math.max(Math.max(graph.highestRound(), chain.certifiedRound()), signedRound.getAsLong());
        context.effects()
                .send(
                        peer,
                        new Message.Status(
                                roster.epoch(),
                                chain.certified().height(),
                                round,
                                tips.slots(),
                                yourNewest,
                                context.nowMillis()));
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
                        && status.certifiedHeight() < chain.certified().height())) {
            sendStatus(peer);
        }
    }

    void greet(int peer) {
        heard.clear(peer);
        openSyncs.remove(peer);
        sendStatus(peer);
    }

    void serve(int peer, Message.Pull pull) {
        if (pull.epoch() != roster.epoch()) {
            return;
        }
        for (Want want : pull.wants()) {
            if (Slot.creatorOf(want.packedSlot()) >= roster.size()) {
                continue;
            }
            boolean isExact = want.kind() == Want.Kind.EXACTLY;
            Event event = isExact ? graph.find(want.ref()) : graph.first(want.packedSlot());
            if (event != null && (isExact || !event.hash().equals(want.hash())) && !send(peer, event, isExact)) {
                return;
            }
        }
    }

    private boolean send(int peer, Event event, boolean isWhole) {
        Allowance served = context.peers().get(peer).servedBytes;
        double perSecond =
                SERVED_SHARE * pace.uplinkBytesPerSecond() / (pace.gossip() == Pace.Gossip.SYNC ? 1 : roster.size());
        if (served.refill(context.nowMillis(), perSecond, SERVED_AT_ONCE_BYTES) <= 0) {
            return false;
        }
        served.spend(EVENT_OVERHEAD_BYTES
                + event.payload().sizeBytes()
                + event.parents().size() * (isWhole ? 33L : 1L));
        context.effects().send(peer, isWhole ? Sketch.whole(event) : Sketch.bare(event));
        context.tally().add(Mark.EVENTS_SERVED);
        return true;
    }

    /** Sends all that lies beyond the peer's tips, parents first. */
    void serve(int peer, Message.Sync sync) {
        if (sync.epoch() == roster.epoch()) {
            var theirs = new long[roster.size()];
            Arrays.fill(theirs, -1);
            Arrays.stream(sync.tips())
                    .filter(slot -> Slot.creatorOf(slot) < theirs.length)
                    .forEach(slot -> theirs[Slot.creatorOf(slot)] = slot);
            long fromRound = Long.MAX_VALUE;
            for (int creator = 0; creator < theirs.length; creator++) {
                if (theirs[creator] < tips.slotOf(creator)) {
                    fromRound = Math.min(fromRound, Slot.roundOf(Math.max(0, theirs[creator])));
                }
            }
            sendBeyond(peer, theirs, Math.max(fromRound, graph.floor()));
        }
        context.effects().send(peer, new Message.SyncDone());
    }

    private void sendBeyond(int peer, long[] theirTips, long fromRound) {
        // Old tips alone do not show that: a peer that has followed blocks all the way still has them.
        boolean isFarBehind = Arrays.stream(theirTips).allMatch(slot -> Slot.roundOf(Math.max(0, slot)) < graph.floor())
                && chain.certified().height() - context.peers().get(peer).height > CatchUp.MAX_CURRENT_LAG_BLOCKS;
        for (long round = fromRound; round <= graph.highestRound() && !isFarBehind; round++) {
            for (Event event : graph.eventsOf(round)) {
                if (event.ref().packedSlot() > theirTips[event.creator()] && !send(peer, event, false)) {
                    return;
                }
            }
        }
    }

    boolean syncedWith(int peer) {
        return openSyncs.remove(peer) != null;
    }

    long tick() {
        long now = context.nowMillis();
        List<Peer> seated = context.peers().seated();
        if (now >= statusMillis && !seated.isEmpty()) {
            statusTurn = (statusTurn + 1) % seated.size();
            sendStatus(seated.get(statusTurn).id);
        }
        if (now >= statusMillis) {
            statusMillis = now + STATUS_MILLIS;
        }
        return pace.gossip() == Pace.Gossip.SYNC ? Math.min(statusMillis, startSync(now)) : statusMillis;
    }

    private long startSync(long now) {
        if (now >= syncMillis) {
            syncMillis = now + pace.eventMillis();
            long open = openSyncs.values().stream()
                    .filter(startedMillis -> now - startedMillis < SYNC_PATIENCE_MILLIS)
                    .count();
            Peer partner = context.peers().choose(peer -> !openSyncs.containsKey(peer.id), _ -> 0);
            if (partner != null && open < MAX_OPEN_SYNCS) {
                openSyncs.put(partner.id, now);
                context.effects().send(partner.id, new Message.Sync(roster.epoch(), tips.slots()));
            }
        }
        return syncMillis;
    }
}
