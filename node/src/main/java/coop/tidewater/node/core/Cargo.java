package coop.tidewater.node.core;

import coop.tidewater.node.core.Tally.Mark;
import coop.tidewater.protocol.event.Item;
import java.util.ArrayDeque;
import java.util.List;

/** Items that this node carries once, in its next event, with no further duty: peers' parcels, and proofs of forks. */
final class Cargo {
    private final Context context;
    private final Uplink uplink;
    private final ArrayDeque<Item> items = new ArrayDeque<>();

    /** Of the items held, and of those whose signatures are being checked. */
    private long sizeBytes;

    Cargo(Context context, Uplink uplink) {
        this.context = context;
        this.uplink = uplink;
    }

    boolean isEmpty() {
        return items.isEmpty();
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** A bad signature in its event would have this node suspended, so it takes nobody's word for a parcel. */
    void askedToCarry(int peer, Message.Parcel parcel, boolean isAuthoring) {
        if (isAuthoring && sizeBytes < uplink.cargoBytesPerEvent() && parcel.sizeBytes() <= uplink.maxParcelBytes()) {
            sizeBytes += parcel.sizeBytes();
            context.effects().screen(parcel);
        } else {
            context.tally().add(Mark.PARCELS_DECLINED);
            context.effects().send(peer, new Message.Declined(parcel.number()));
        }
    }

    void screened(Message.Parcel parcel, List<Item> wellSigned) {
        sizeBytes -= parcel.sizeBytes();
        wellSigned.forEach(this::add);
    }

    void add(Item item) {
        items.addLast(item);
        sizeBytes += item.encodedBytes();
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
