package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.CLIENT_BYTES_PER_ACTION;

import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Tempo;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * Gets clients' items into events. Every byte of an event is uploaded once for each peer, so among 300 nodes one link
 * carries only a few hundred actions a second; the surplus is handed on in parcels, for peers with room to carry. An
 * item is sent again until it is settled. Sending twice is harmless, because the ledger applies an action only once.
 */
public final class Mempool {
    private static final int HAND_ON_MILLIS = 2;
    static final int REVIEW_MILLIS = 50;
    private static final int FULL_MILLIS = 500;

    /** When rounds stall every carrier is full, so a declined parcel counts this many times more against the link. */
    private static final long DECLINE_WEIGHT = 4;

    /** Beyond this the item is left to its client, who is asking other nodes by now. */
    private static final int MAX_ATTEMPTS = 8;

    /** After so many carriers have declined it, a repeat goes the way of any other item. */
    private static final int MAX_MEETINGS = 4;

    /**
     * Where the graph stands.
     *
     * @param isAuthoring whether own events are going out, and so whether this node would see a carrier's
     * @param unappliedMillis how long ordered work has been waiting for the ledger
     * @param isLively tells the peers whose events are keeping up
     */
    public record View(
            Roster roster,
            long round,
            long certifiedRound,
            long unappliedMillis,
            boolean isAuthoring,
            Predicate<Peer> isLively) {}

    private final Peers peers;
    private final SendQueue sendQueue;
    private final Clock clock;
    private final Counters counters;
    private final Map<Item, Outgoing> unsettled = new HashMap<>();
    private final Backlog backlog;

    /** Let out of the backlog, for the next own event or parcel. */
    private final ArrayDeque<Outgoing> queue = new ArrayDeque<>();

    /** On their way to a {@link Rendezvous}. */
    private final ArrayDeque<Outgoing> repeats = new ArrayDeque<>();

    private final SeenCache sightings = new SeenCache();

    private final Dispatches dispatches;
    private final ForwardedActions cargo;
    private final Uplink uplink;

    private long unsettledBytes;
    private long queuedBytes;
    private long repeatBytes;
    private long handOnMillis;
    private long reviewMillis;

    public Mempool(
            Peers peers,
            SendQueue sendQueue,
            Clock clock,
            Counters counters,
            Effects effects,
            Tempo tempo,
            long memoryBytes) {
        this.peers = peers;
        this.sendQueue = sendQueue;
        this.clock = clock;
        this.counters = counters;
        this.dispatches = new Dispatches(peers, clock, counters, sightings, this::sendAgain);
        this.backlog = new Backlog(memoryBytes);
        this.uplink = new Uplink(sendQueue.link(), tempo, clock);
        this.cargo = new ForwardedActions(peers, sendQueue, effects, clock, counters, uplink, sightings);
    }

    public Uplink uplink() {
        return uplink;
    }

    public ForwardedActions cargo() {
        return cargo;
    }

    public long sizeBytes() {
        return unsettledBytes;
    }

    public boolean hasPayload() {
        return !backlog.isEmpty() || !queue.isEmpty() || !cargo.isEmpty();
    }

    public AdmissionPolicy admission() {
        return backlog.admission();
    }

    /** For an action that the {@link #admission} lets in. */
    public void add(IncomingAction action) {
        unsettled.computeIfAbsent(action.item(), item -> {
            unsettledBytes += item.encodedBytes();
            return backlog.add(action, clock.nowMillis());
        });
    }

    /** Lets out only what can leave soon, since from here on nobody can be overtaken. */
    private void release() {
        while (backlog.hasDue(clock.nowMillis()) && queuedBytes + repeatBytes < uplink.readyBytes()) {
            Outgoing next = backlog.remove(sightings);
            next.meetingsLeft = next.action.isRepeat() ? MAX_MEETINGS : 0;
            if (!next.isSettled) {
                lineFor(next).addLast(next);
            }
        }
    }

    /** The caller puts the item in it. */
    private ArrayDeque<Outgoing> lineFor(Outgoing outgoing) {
        if (outgoing.meetingsLeft > 0) {
            repeatBytes += outgoing.item.encodedBytes();
            return repeats;
        }
        queuedBytes += outgoing.item.encodedBytes();
        return queue;
    }

    private void requeue(Outgoing outgoing) {
        lineFor(outgoing).addFirst(outgoing);
    }

    public void settle(Item item) {
        Outgoing outgoing = unsettled.remove(item);
        if (outgoing != null) {
            outgoing.isSettled = true;
            sendQueue.sentToClients(CLIENT_BYTES_PER_ACTION);
            backlog.settled(outgoing.action, clock.nowMillis());
            unsettledBytes -= item.encodedBytes();
        }
    }

    /** The payload of the next own event: what was promised to peers, then what clients brought. */
    public Payload take(int maxBytes, long round) {
        release();
        long roomBytes = uplink.roomBytes();
        var items = new ArrayList<Item>();
        long bytes = cargo.unload(items, roomBytes, maxBytes);
        List<Outgoing> own = dequeue(roomBytes - bytes, maxBytes - bytes, Integer.MAX_VALUE);
        own.forEach(outgoing -> items.add(outgoing.item));
        dispatches.inOwnEvent(own, round);
        Payload payload = Payload.of(items);
        // Now, since copies keep coming while the event waits for the disk.
        sightings.note(payload);
        uplink.spend(payload.sizeBytes());
        counters.add(Mark.ITEMS_CARRIED, payload.count());
        return payload;
    }

    /** Takes items until they reach {@code enoughBytes}, but never more than {@code maxBytes}. */
    private List<Outgoing> dequeue(long enoughBytes, long maxBytes, int maxCount) {
        var taken = new ArrayList<Outgoing>();
        long bytes = 0;
        while (!queue.isEmpty()
                && bytes < enoughBytes
                && taken.size() < maxCount
                && bytes + queue.getFirst().item.encodedBytes() <= maxBytes) {
            Outgoing next = queue.removeFirst();
            queuedBytes -= next.item.encodedBytes();
            if (!next.insists && sightings.contain(next.item)) {
                dispatches.watch(next);
            } else if (!next.isSettled) {
                taken.add(next);
                bytes += next.item.encodedBytes();
            }
        }
        return taken;
    }

    public void admitted(Peer creator, Event event) {
        creator.loadBytes.add(clock.nowMillis(), event.payload().sizeBytes());
        uplink.sawPayload(event.payload().sizeBytes());

        if (creator.id != peers.self()) {
            sightings.note(event.payload());
        }
    }

    public void declined(int peer, long number) {
        for (Outgoing outgoing : dispatches.recall(peer, number).reversed()) {
            peers.get(peer).fullUntil(clock.nowMillis() + FULL_MILLIS);
            uplink.spendOnParcel(DECLINE_WEIGHT * outgoing.item.encodedBytes());
            requeue(outgoing);
        }
    }

    /** The epoch has ended, and with it every round that was not certified. */
    public void sendAllAgain() {
        sightings.forget();
        dispatches.giveAllBack();
    }

    private void sendAgain(Outgoing outgoing) {
        if (outgoing.isSettled) {
            return;
        }
        if (++outgoing.attempts == MAX_ATTEMPTS) {
            counters.add(Mark.ITEMS_ABANDONED);
            settle(outgoing.item);
            return;
        }
        counters.add(Mark.ITEMS_SENT_AGAIN);

        outgoing.meetingsLeft = 0;
        // A node that is only following blocks sees no events, but its carriers do.
        outgoing.insists = sightings.contain(outgoing.item) || outgoing.attempts > 1;
        requeue(outgoing);
    }

    public long tick(View view) {
        long now = clock.nowMillis();
        if (now >= reviewMillis) {
            reviewMillis = now + REVIEW_MILLIS;
            dispatches.review(view);
            backlog.review(now, view.unappliedMillis());
        }
        release();
        while (!repeats.isEmpty() && uplink.hasRoomForParcel()) {
            repeatBytes -= repeats.getFirst().item.encodedBytes();
            sendToMeet(repeats.removeFirst(), view);
            release();
        }
        long keptBytes = view.isAuthoring() ? uplink.comfortableBytesPerEvent() - cargo.sizeBytes() : 0;
        if (queue.isEmpty() || queuedBytes <= keptBytes) {
            return backlog.isEmpty() ? Long.MAX_VALUE : now + HAND_ON_MILLIS;
        }
        if (now >= handOnMillis) {
            handOnMillis = now + HAND_ON_MILLIS;
            while (!queue.isEmpty() && queuedBytes > keptBytes && uplink.hasRoomForParcel() && handOn(view)) {
                // Parcels are small, so that no carrier's event is held up by one.
                release();
            }
        }
        return handOnMillis;
    }

    private void sendToMeet(Outgoing repeat, View view) {
        if (repeat.isSettled || !cargo.isNew(repeat.item)) {
            dispatches.watch(repeat);
            return;
        }
        OptionalInt carrier = Rendezvous.of(
                repeat.item,
                --repeat.meetingsLeft,
                view.roster(),
                id -> id == peers.self() ? view.isAuthoring() : isFit(peers.get(id), view));
        if (carrier.isPresent() && carrier.getAsInt() != peers.self()) {
            send(List.of(repeat), peers.get(carrier.getAsInt()), view);
        } else if (carrier.isPresent() && cargo.hasRoom()) {
            cargo.add(repeat.item);
            dispatches.inOwnEvent(List.of(repeat), view.round());
        } else {
            requeue(repeat);
        }
    }

    private boolean handOn(View view) {
        long now = clock.nowMillis();
        Peer carrier = peers.choose(
                peer -> !peer.isFull(now) && isFit(peer, view) && !uplink.isFull(peer.loadBytes.perSecond(now)),
                peer -> peer.roundTripMillis() / 2.0 + uplink.delayMillis(peer.loadBytes.perSecond(now)));
        if (carrier == null) {
            return false;
        }
        List<Outgoing> items = dequeue(uplink.parcelBytes(), Long.MAX_VALUE, Message.ForwardBatch.MAX_ITEMS);
        if (!items.isEmpty()) {
            send(items, carrier, view);
        }
        return true;
    }

    private boolean isFit(Peer carrier, View view) {
        return carrier.isConnected()
                && !peers.reputation().isSuspect(carrier.id, Role.FORWARDEE)
                && view.isLively().test(carrier);
    }

    private void send(List<Outgoing> items, Peer carrier, View view) {
        var parcel = new Message.ForwardBatch(
                dispatches.inParcel(items, carrier, view.round()),
                items.stream().map(outgoing -> outgoing.item).toList(),
                items.stream().anyMatch(outgoing -> outgoing.insists));
        uplink.spendOnParcel(parcel.sizeBytes());
        carrier.loadBytes.add(clock.nowMillis(), parcel.sizeBytes());
        sendQueue.send(carrier.id, parcel);
        counters.add(Mark.ITEMS_HANDED_ON, items.size());
    }
}
