package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.Counters;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.peers.Offence;
import coop.tidewater.replica.peers.Offence.Role;
import coop.tidewater.replica.peers.Peer;
import coop.tidewater.replica.peers.Peers;
import coop.tidewater.replica.peers.SendQueue;
import coop.tidewater.replica.wire.Message;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;

/** Items that this node carries once, in its next event, with no further duty: peers' parcels, and proofs of forks. */
public final class ForwardedActions {
    private final Peers peers;
    private final SendQueue sendQueue;
    private final Effects effects;
    private final Clock clock;
    private final Counters counters;
    private final Uplink uplink;
    private final SeenCache sightings;
    private final LinkedHashSet<Item> items = new LinkedHashSet<>();
    private final IdentityHashMap<Message.ForwardBatch, Peer> senders = new IdentityHashMap<>();

    /** Of the items held, and of those whose signatures are being checked. */
    private long sizeBytes;

    ForwardedActions(
            Peers peers,
            SendQueue sendQueue,
            Effects effects,
            Clock clock,
            Counters counters,
            Uplink uplink,
            SeenCache sightings) {
        this.sightings = sightings;
        this.peers = peers;
        this.sendQueue = sendQueue;
        this.effects = effects;
        this.clock = clock;
        this.counters = counters;
        this.uplink = uplink;
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    long sizeBytes() {
        return sizeBytes;
    }

    boolean hasRoom() {
        return sizeBytes < uplink.cargoBytesPerEvent();
    }

    /** Whether the item is neither here nor in the graph. */
    boolean isNew(Item item) {
        return !sightings.contain(item) && !items.contains(item);
    }

    /** A bad signature in its event would have this node suspended, so it takes nobody's word for a parcel. */
    public void askedToCarry(int peer, Message.ForwardBatch offered, boolean isAuthoring) {
        Message.ForwardBatch parcel = offered.insists()
                ? offered
                : new Message.ForwardBatch(
                        offered.number(),
                        offered.items().stream().filter(this::isNew).toList());
        counters.add(Mark.ITEMS_MERGED, offered.items().size() - parcel.items().size());
        if (parcel.items().isEmpty()) {
            return;
        }
        Peer sender = peers.get(peer);
        long now = clock.nowMillis();
        boolean isHeard = !sender.isDeclined(now) && !peers.reputation().isSuspect(peer, Role.SENDER);
        if (isHeard && isAuthoring && hasRoom() && parcel.sizeBytes() <= uplink.maxParcelBytes()) {
            sizeBytes += parcel.sizeBytes();
            senders.put(parcel, sender);
            effects.screen(parcel);
        } else {
            if (isHeard) {
                sender.declineUntil(now + uplink.eventMillis());
            }
            counters.add(Mark.PARCELS_DECLINED);
            sendQueue.send(peer, new Message.Declined(parcel.number()));
        }
    }

    public void screened(Message.ForwardBatch parcel, List<Item> wellSigned) {
        sizeBytes -= parcel.sizeBytes();
        // Another copy may have left in an event while this one was being checked.
        wellSigned.stream().filter(item -> parcel.insists() || isNew(item)).forEach(this::add);
        Peer sender = senders.remove(parcel);
        if (sender != null && wellSigned.size() < parcel.items().size()) {
            peers.reputation()
                    .report(sender.id, Offence.BAD_SIGNATURE, parcel.items().size());
            counters.add(Mark.PARCELS_SPOILED);
        }
    }

    public void add(Item item) {
        sizeBytes += items.add(item) ? item.encodedBytes() : 0;
    }

    /** Moves items until they reach {@code enoughBytes}, but never more than {@code maxBytes}. Returns their size. */
    long unload(List<Item> payload, long enoughBytes, long maxBytes) {
        long bytes = 0;
        while (!items.isEmpty()
                && bytes < enoughBytes
                && bytes + items.getFirst().encodedBytes() <= maxBytes) {
            bytes += items.getFirst().encodedBytes();
            payload.add(items.removeFirst());
        }
        sizeBytes -= bytes;
        return bytes;
    }
}
