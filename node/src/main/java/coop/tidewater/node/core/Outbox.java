package coop.tidewater.node.core;

import coop.tidewater.node.core.Tally.Mark;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.roster.Roster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gets clients' items into events. Every byte of an event is uploaded once for each peer, so among 300 nodes one link
 * carries only a few hundred actions a second; the surplus is handed on in parcels, for peers with room to carry. An
 * item is sent again until it is settled. Sending twice is harmless, because the ledger applies an action only once.
 */
final class Outbox {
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

    /** A parcel is overdue when neither these rounds nor this time have brought it into its carrier's events. */
    private static final int OVERDUE_ROUNDS = 2;

    private static final int OVERDUE_MILLIS = 400;

    /** An item is lost when neither these certified rounds nor this time have settled it. */
    private static final int LOST_ROUNDS = 10;

    private static final int LOST_MILLIS = 3_000;

    /** An item that was seen in another's event is given less time: a liar may have shown it in one that nobody names. */
    private static final int WATCHED_ROUNDS = 1;

    private static final int WATCHED_MILLIS = 1_000;
    /** When rounds stall every carrier is full, so a declined parcel counts this many times more against the link. */
    private static final long DECLINE_WEIGHT = 4;

    private static final int FULL_MILLIS = 500;
    private static final int SHUN_MILLIS = 10_000;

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
    record View(Roster roster, long round, long certifiedRound, boolean isAuthoring, Predicate<Peer> isLively) {}

    private static final class Entry {
        final Item item;
        long queuedMillis;
        int attempts;
        int meetingsLeft;

        /** It is to be carried even if it has been seen in an event, since nothing came of that. */
        boolean insists;

        boolean isSettled;

        Entry(Item item) {
            this.item = item;
        }
    }

    /** Entries that left together: in a parcel to a carrier, or else in an event. */
    private record Dispatch(
            @Nullable Peer carrier, List<Entry> entries, long round, long sentMillis, boolean isWatched) {}

    private final Context context;
    private final Map<Item, Entry> unsettled = new HashMap<>();
    private final ArrayDeque<Entry> queue = new ArrayDeque<>();
    /** On their way to a {@link Rendezvous}. */
    private final ArrayDeque<Entry> repeats = new ArrayDeque<>();

    /** Taken from the queue but not sent, because some other event holds them already. */
    private final List<Entry> watched = new ArrayList<>();

    private final Map<Long, Dispatch> dispatches = new LinkedHashMap<>();
    private final Sightings sightings = new Sightings();
    private final Rate settledBytes = new Rate(SETTLED_MEMORY_MILLIS);
    private final Cargo cargo;
    private final Uplink uplink;
    private final Brake brake;

    private long unsettledBytes;
    private long queuedBytes;
    private long nextNumber;
    private long handOnMillis;
    private long reviewMillis;

    Outbox(Context context) {
        this.context = context;
        this.brake = new Brake(context);
        this.uplink = new Uplink(context);
        this.cargo = new Cargo(context, uplink, sightings);
    }

    Uplink uplink() {
        return uplink;
    }

    Cargo cargo() {
        return cargo;
    }

    long sizeBytes() {
        return unsettledBytes;
    }

    boolean hasPayload() {
        return !queue.isEmpty() || !cargo.isEmpty();
    }

    boolean add(Item item, boolean isRepeat) {
        if (unsettled.containsKey(item)) {
            return true;
        }
        double maxBytes = BASE_UNSETTLED_BYTES + MAX_HOLD_SECONDS * settledBytes.perSecond(context.nowMillis());
        if (Math.max(waitedMillis(queue), isRepeat ? waitedMillis(repeats) : 0) > MAX_QUEUE_MILLIS
                || unsettledBytes >= maxBytes) {
            return false;
        }
        var entry = new Entry(item);
        unsettled.put(item, entry);
        unsettledBytes += item.encodedBytes();
        entry.queuedMillis = context.nowMillis();
        if (isRepeat) {
            entry.meetingsLeft = MAX_MEETINGS;
            repeats.addLast(entry);
        } else {
            queue.addLast(entry);
            queuedBytes += item.encodedBytes();
        }
        return true;
    }

    /** Whether to refuse one of a bulk sender's items, though there may be room for it. */
    boolean brakes(long unappliedMillis) {
        boolean refuses = brake.refuses(Math.max(unappliedMillis, waitedMillis(queue)));
        context.tally().add(Mark.ITEMS_BRAKED, refuses ? 1 : 0);
        return refuses;
    }

    private long waitedMillis(ArrayDeque<Entry> line) {
        return line.isEmpty() ? 0 : context.nowMillis() - line.getFirst().queuedMillis;
    }

    void settle(Item item) {
        Entry entry = unsettled.remove(item);
        if (entry != null) {
            entry.isSettled = true;
            settledBytes.add(context.nowMillis(), item.encodedBytes());
            unsettledBytes -= item.encodedBytes();
        }
    }

    /** The payload of the next own event: what was promised to peers, then what clients brought. */
    Payload take(int maxBytes, long round) {
        long roomBytes = uplink.roomBytes();
        var items = new ArrayList<Item>();
        long bytes = cargo.unload(items, roomBytes, maxBytes);
        List<Entry> entries = dequeue(roomBytes - bytes, maxBytes - bytes, Integer.MAX_VALUE);
        entries.forEach(entry -> items.add(entry.item));
        if (!entries.isEmpty()) {
            dispatches.put(nextNumber++, new Dispatch(null, entries, round, context.nowMillis(), false));
        }
        Payload payload = Payload.of(items);
        uplink.spend(payload.sizeBytes());
        context.tally().add(Mark.ITEMS_CARRIED, payload.count());
        return payload;
    }

    /** Takes entries until they reach {@code enoughBytes}, but never more than {@code maxBytes}. */
    private List<Entry> dequeue(long enoughBytes, long maxBytes, int maxCount) {
        var entries = new ArrayList<Entry>();
        long bytes = 0;
        while (!queue.isEmpty() && bytes < enoughBytes && entries.size() < maxCount) {
            Entry entry = queue.getFirst();
            if (bytes + entry.item.encodedBytes() > maxBytes) {
                break;
            }
            queue.removeFirst();
            queuedBytes -= entry.item.encodedBytes();
            if (!entry.insists && sightings.contain(entry.item)) {
                watched.add(entry);
            } else if (!entry.isSettled) {
                entries.add(entry);
                bytes += entry.item.encodedBytes();
            }
        }
        return entries;
    }

    void admitted(Peer creator, Event event) {
        creator.loadBytes.add(context.nowMillis(), event.payload().sizeBytes());
        uplink.sawPayload(event.payload().sizeBytes());
        brake.sawItems(event.payload().count());
        sightings.note(event.payload());
    }

    void declined(int peer, long number) {
        Dispatch dispatch = dispatches.get(number);
        Peer carrier = dispatch == null ? null : dispatch.carrier();
        if (dispatch != null && carrier != null && carrier.id == peer) {
            dispatches.remove(number);
            carrier.fullUntilMillis = context.nowMillis() + FULL_MILLIS;
            dispatch.entries().forEach(entry -> uplink.spendOnParcel(DECLINE_WEIGHT * entry.item.encodedBytes()));
            dispatch.entries().reversed().forEach(this::requeue);
        }
    }

    /** The epoch has ended, and with it every round that was not certified. */
    void sendAllAgain() {
        sightings.forget();
        watch(0);
        dispatches.values().forEach(dispatch -> close(dispatch));
        dispatches.clear();
    }

    long tick(View view) {
        long now = context.nowMillis();
        if (now >= reviewMillis) {
            reviewMillis = now + REVIEW_MILLIS;
            watch(view.round());
            dispatches.values().removeIf(dispatch -> isOver(dispatch, view));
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

    private void watch(long round) {
        if (!watched.isEmpty()) {
            context.tally().add(Mark.ITEMS_SIGHTED, watched.size());
            dispatches.put(
                    nextNumber++, new Dispatch(null, new ArrayList<>(watched), round, context.nowMillis(), true));
            watched.clear();
        }
    }

    private void sendToMeet(Entry entry, View view) {
        if (entry.isSettled || !cargo.isNew(entry.item)) {
            watched.add(entry);
            return;
        }
        OptionalInt carrier = Rendezvous.of(
                entry.item,
                --entry.meetingsLeft,
                view.roster(),
                id -> id == context.self()
                        ? view.isAuthoring()
                        : isFit(context.peers().get(id), view));
        var entries = new ArrayList<>(List.of(entry));
        if (carrier.isPresent() && carrier.getAsInt() != context.self()) {
            send(entries, context.peers().get(carrier.getAsInt()), view.round());
        } else if (carrier.isPresent() && cargo.hasRoom()) {
            cargo.add(entry.item);
            dispatches.put(nextNumber++, new Dispatch(null, entries, view.round(), context.nowMillis(), false));
        } else {
            requeue(entry);
        }
    }

    private boolean isFit(Peer carrier, View view) {
        return carrier.isConnected
                && carrier.shunnedUntilMillis <= context.nowMillis()
                && view.isLively().test(carrier);
    }

    private boolean handOn(View view) {
        long now = context.nowMillis();
        Peer carrier = context.peers()
                .choose(
                        peer -> peer.fullUntilMillis <= now
                                && isFit(peer, view)
                                && !uplink.isFull(peer.loadBytes.perSecond(now)),
                        peer -> peer.roundTripMillis / 2.0 + uplink.delayMillis(peer.loadBytes.perSecond(now)));
        if (carrier == null) {
            return false;
        }
        List<Entry> entries = dequeue(uplink.parcelBytes(), Long.MAX_VALUE, Message.Parcel.MAX_ITEMS);
        if (!entries.isEmpty()) {
            send(entries, carrier, view.round());
        }
        return true;
    }

    private void send(List<Entry> entries, Peer carrier, long round) {
        var parcel = new Message.Parcel(
                nextNumber++,
                entries.stream().map(entry -> entry.item).toList(),
                entries.stream().anyMatch(entry -> entry.insists));
        dispatches.put(parcel.number(), new Dispatch(carrier, entries, round, context.nowMillis(), false));
        uplink.spendOnParcel(parcel.sizeBytes());
        carrier.loadBytes.add(context.nowMillis(), parcel.sizeBytes());
        context.effects().send(carrier.id, parcel);
        context.tally().add(Mark.ITEMS_HANDED_ON, entries.size());
    }

    private boolean isOver(Dispatch dispatch, View view) {
        long now = context.nowMillis();
        long ageMillis = now - dispatch.sentMillis();
        Peer carrier = dispatch.carrier();
        dispatch.entries().removeIf(entry -> entry.isSettled);
        boolean isLost = dispatch.isWatched()
                ? view.certifiedRound() > dispatch.round() + WATCHED_ROUNDS && ageMillis > WATCHED_MILLIS
                : view.certifiedRound() > dispatch.round() + LOST_ROUNDS && ageMillis > LOST_MILLIS;
        boolean isOverdue = carrier != null
                && (!carrier.isConnected
                        || (view.isAuthoring()
                                && view.round() > dispatch.round() + OVERDUE_ROUNDS
                                && ageMillis > OVERDUE_MILLIS + carrier.roundTripMillis))
                && dispatch.entries().stream().noneMatch(entry -> sightings.contain(entry.item));
        if (carrier != null && (isOverdue || isLost) && !dispatch.entries().isEmpty()) {
            carrier.shunnedUntilMillis = now + SHUN_MILLIS;
        }
        if (isLost || isOverdue || dispatch.entries().isEmpty()) {
            close(dispatch);
            return true;
        }
        return false;
    }

    private void close(Dispatch dispatch) {
        for (Entry entry : dispatch.entries().reversed()) {
            if (entry.isSettled) {
                continue;
            }
            if (++entry.attempts < MAX_ATTEMPTS) {
                context.tally().add(Mark.ITEMS_SENT_AGAIN);
                entry.queuedMillis = context.nowMillis();
                entry.meetingsLeft = 0;
                // A node that is only following blocks sees no events, but its carriers do.
                entry.insists = sightings.contain(entry.item) || entry.attempts > 1;
                requeue(entry);
            } else {
                context.tally().add(Mark.ITEMS_ABANDONED);
                settle(entry.item);
            }
        }
    }

    private void requeue(Entry entry) {
        if (entry.meetingsLeft > 0) {
            repeats.addFirst(entry);
        } else {
            queue.addFirst(entry);
            queuedBytes += entry.item.encodedBytes();
        }
    }
}
