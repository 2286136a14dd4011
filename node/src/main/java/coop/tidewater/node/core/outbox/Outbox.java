package coop.tidewater.node.core.outbox;

import coop.tidewater.node.core.edge.Manner;
import coop.tidewater.node.core.edge.Tally.Mark;
import coop.tidewater.node.core.message.Message;
import coop.tidewater.node.core.shared.Context;
import coop.tidewater.node.core.shared.Peer;
import coop.tidewater.node.core.shared.Rate;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.roster.Roster;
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
public final class Outbox {
    /**
     * The outbox holds this, and what it has lately been settling in {@link #MAX_HOLD_SECONDS}. More would only wait, and
     * its clients would meanwhile send copies to every other node.
     */
    private static final long BASE_UNSETTLED_BYTES = 1 << 20;

    private static final int MAX_HOLD_SECONDS = 3;

    /** Clients are refused once an item has queued this long: it is then quicker for them to go elsewhere. */
    private static final int MAX_QUEUE_MILLIS = 1_000;

    private static final int SETTLED_MEMORY_MILLIS = 2_000;
    private static final int HAND_ON_MILLIS = 2;
    private static final int REVIEW_MILLIS = 50;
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
     * @param isLively tells the peers whose events are keeping up
     */
    public record View(Roster roster, long round, long certifiedRound, boolean isAuthoring, Predicate<Peer> isLively) {}

    private final Context context;
    private final Map<Item, Outgoing> unsettled = new HashMap<>();
    private final ArrayDeque<Outgoing> queue = new ArrayDeque<>();

    /** On their way to a {@link Rendezvous}. */
    private final ArrayDeque<Outgoing> repeats = new ArrayDeque<>();

    private final Sightings sightings = new Sightings();
    private final Rate settledBytes = new Rate(SETTLED_MEMORY_MILLIS);
    private final Dispatches dispatches;
    private final Cargo cargo;
    private final Uplink uplink;
    private final Brake brake;

    private long unsettledBytes;
    private long queuedBytes;
    private long handOnMillis;
    private long reviewMillis;

    public Outbox(Context context) {
        this.context = context;
        this.dispatches = new Dispatches(context, sightings, this::sendAgain);
        this.brake = new Brake(context);
        this.uplink = new Uplink(context);
        this.cargo = new Cargo(context, uplink, sightings);
    }

    public Uplink uplink() {
        return uplink;
    }

    public Cargo cargo() {
        return cargo;
    }

    public long sizeBytes() {
        return unsettledBytes;
    }

    public boolean hasPayload() {
        return !queue.isEmpty() || !cargo.isEmpty();
    }

    /** @param unappliedMillis how long ordered work has been waiting for the ledger */
    public boolean add(Item item, Manner manner, long unappliedMillis) {
        if (unsettled.containsKey(item)) {
            return true;
        }
        long now = context.nowMillis();
        long queuedMillis = Math.max(waitedMillis(queue), manner.isRepeat() ? waitedMillis(repeats) : 0);
        if (queuedMillis > MAX_QUEUE_MILLIS
                || unsettledBytes >= BASE_UNSETTLED_BYTES + MAX_HOLD_SECONDS * settledBytes.perSecond(now)) {
            return false;
        }
        if (manner.isBulk() && brake.refuses(Math.max(queuedMillis, unappliedMillis))) {
            context.tally().add(Mark.ITEMS_BRAKED);
            return false;
        }
        var outgoing = new Outgoing(item, now, manner.isRepeat() ? MAX_MEETINGS : 0);
        unsettled.put(item, outgoing);
        unsettledBytes += item.encodedBytes();
        lineFor(outgoing).addLast(outgoing);
        return true;
    }

    private long waitedMillis(ArrayDeque<Outgoing> line) {
        return line.isEmpty() ? 0 : context.nowMillis() - line.getFirst().queuedMillis;
    }

    /** The caller puts the item in it. */
    private ArrayDeque<Outgoing> lineFor(Outgoing outgoing) {
        if (outgoing.meetingsLeft > 0) {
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
            uplink.answeredClient();
            settledBytes.add(context.nowMillis(), item.encodedBytes());
            unsettledBytes -= item.encodedBytes();
        }
    }

    /** The payload of the next own event: what was promised to peers, then what clients brought. */
    public Payload take(int maxBytes, long round) {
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
        context.tally().add(Mark.ITEMS_CARRIED, payload.count());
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
        creator.loadBytes.add(context.nowMillis(), event.payload().sizeBytes());
        uplink.sawPayload(event.payload().sizeBytes());
        brake.sawItems(event.payload().count());
        if (creator.id != context.self()) {
            sightings.note(event.payload());
        }
    }

    public void declined(int peer, long number) {
        for (Outgoing outgoing : dispatches.recall(peer, number).reversed()) {
            context.peers().get(peer).fullUntil(context.nowMillis() + FULL_MILLIS);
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
            context.tally().add(Mark.ITEMS_ABANDONED);
            settle(outgoing.item);
            return;
        }
        context.tally().add(Mark.ITEMS_SENT_AGAIN);
        outgoing.queuedMillis = context.nowMillis();
        outgoing.meetingsLeft = 0;
        // A node that is only following blocks sees no events, but its carriers do.
        outgoing.insists = sightings.contain(outgoing.item) || outgoing.attempts > 1;
        requeue(outgoing);
    }

    public long tick(View view) {
        long now = context.nowMillis();
        if (now >= reviewMillis) {
            reviewMillis = now + REVIEW_MILLIS;
            dispatches.review(view);
        }
        while (!repeats.isEmpty() && uplink.hasRoomForParcel()) {
            sendToMeet(repeats.removeFirst(), view);
        }
        long keptBytes = view.isAuthoring() ? uplink.comfortableBytesPerEvent() - cargo.sizeBytes() : 0;
        if (queue.isEmpty() || queuedBytes <= keptBytes) {
            return Long.MAX_VALUE;
        }
        if (now >= handOnMillis) {
            handOnMillis = now + HAND_ON_MILLIS;
            while (!queue.isEmpty() && queuedBytes > keptBytes && uplink.hasRoomForParcel() && handOn(view)) {
                // Parcels are small, so that no carrier's event is held up by one.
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
                id -> id == context.self()
                        ? view.isAuthoring()
                        : isFit(context.peers().get(id), view));
        if (carrier.isPresent() && carrier.getAsInt() != context.self()) {
            send(List.of(repeat), context.peers().get(carrier.getAsInt()), view);
        } else if (carrier.isPresent() && cargo.hasRoom()) {
            cargo.add(repeat.item);
            dispatches.inOwnEvent(List.of(repeat), view.round());
        } else {
            requeue(repeat);
        }
    }

    private boolean handOn(View view) {
        long now = context.nowMillis();
        Peer carrier = context.peers()
                .choose(
                        peer -> !peer.isFull(now) && isFit(peer, view) && !uplink.isFull(peer.loadBytes.perSecond(now)),
                        peer -> peer.roundTripMillis() / 2.0 + uplink.delayMillis(peer.loadBytes.perSecond(now)));
        if (carrier == null) {
            return false;
        }
        List<Outgoing> items = dequeue(uplink.parcelBytes(), Long.MAX_VALUE, Message.Parcel.MAX_ITEMS);
        if (!items.isEmpty()) {
            send(items, carrier, view);
        }
        return true;
    }

    private boolean isFit(Peer carrier, View view) {
        return carrier.isConnected()
                && !carrier.isShunned(context.nowMillis())
                && view.isLively().test(carrier);
    }

    private void send(List<Outgoing> items, Peer carrier, View view) {
        var parcel = new Message.Parcel(
                dispatches.inParcel(items, carrier, view.round()),
                items.stream().map(outgoing -> outgoing.item).toList(),
                items.stream().anyMatch(outgoing -> outgoing.insists));
        uplink.spendOnParcel(parcel.sizeBytes());
        carrier.loadBytes.add(context.nowMillis(), parcel.sizeBytes());
        context.effects().send(carrier.id, parcel);
        context.tally().add(Mark.ITEMS_HANDED_ON, items.size());
    }
}
