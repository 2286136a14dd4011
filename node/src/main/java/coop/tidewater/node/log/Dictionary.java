package coop.tidewater.node.log;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.DrawTicket;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The events that one segment has mentioned so far. A parent is spelled out the first time, and after that is the
 * distance back to that mention: two bytes instead of thirty-seven. No segment refers to another, so any can be deleted.
 */
final class Dictionary {
    private static final int SPELLED_OUT = 0;

    /** Parents are nearly always among their creators' last few events. One that is not found is spelled out again. */
    private static final int REMEMBERED_PER_CREATOR = 16;

    private static final int USUAL_EVENTS_PER_ROUND = 4;

    private final List<EventRef> mentioned = new ArrayList<>();

    /** Where in that list to look for a slot. It is asked 800,000 times a second, so it is no hash table. */
    private int[] places = {};

    /** Of the last event. It is spelled out whenever it changes. */
    private EpochId epoch = EpochId.first(Hash.ZERO);

    void write(Event event, Encoder out) {
        boolean isSameEpoch = event.epochId().equals(epoch);
        epoch = event.epochId();
        out.flag(isSameEpoch);
        if (!isSameEpoch) {
            epoch.encode(out);
        }
        event.slot().encode(out);
        DrawTicket.encodeOptional(event.ticket(), out.varint(event.timeMillis()));
        event.signature().encode(out);
        event.payload().encode(out.list(event.parents(), this::writeParent));
        mention(event.ref());
    }

    Event read(Decoder in, Hash network) {
        epoch = in.flag() ? epoch : EpochId.decode(in);
        Slot slot = Slot.decode(in);
        long timeMillis = in.varint();
        Optional<DrawTicket> ticket = DrawTicket.decodeOptional(in);
        Signature signature = Signature.decode(in);
        List<EventRef> parents = in.list(Slot.MAX_CREATOR + 1, this::readParent);
        Event event =
                Event.create(network, epoch, slot, parents, timeMillis, ticket, Payload.decode(in), _ -> signature);
        mention(event.ref());
        return event;
    }

    private void writeParent(EventRef parent, Encoder out) {
        int cell = cellOf(parent);
        if (cell < places.length && parent.equals(mentioned.get(places[cell]))) {
            out.varint(mentioned.size() - places[cell]);
        } else {
            mention(parent).encode(out.varint(SPELLED_OUT));
        }
    }

    private EventRef readParent(Decoder in) {
        int distance = in.varint(mentioned.size());
        return distance == SPELLED_OUT ? mention(EventRef.decode(in)) : mentioned.get(mentioned.size() - distance);
    }

    private EventRef mention(EventRef ref) {
        int cell = cellOf(ref);
        if (cell >= places.length) {
            places = Arrays.copyOf(places, 2 * cell + 1);
        }
        places[cell] = mentioned.size();
        mentioned.add(ref);
        return ref;
    }

    private static int cellOf(EventRef ref) {
        long serial = ref.round() * USUAL_EVENTS_PER_ROUND + ref.index();
        return ref.creator() * REMEMBERED_PER_CREATOR + Math.floorMod(serial, REMEMBERED_PER_CREATOR);
    }
}
