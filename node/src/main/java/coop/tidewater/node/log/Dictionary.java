package coop.tidewater.node.log;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The events that one segment has mentioned so far. A parent is spelled out the first time, and after that is the
 * distance back to that mention: two bytes instead of thirty-seven. No segment refers to another, so any can be deleted.
 */
final class Dictionary {
    private static final int SPELLED_OUT = 0;

    private final List<EventRef> mentioned = new ArrayList<>();
    private final Map<EventRef, Integer> places = new HashMap<>();

    void write(Event event, Encoder out) {
        event.slot().encode(out.varint(event.epoch()));
        event.signature().encode(out.varint(event.timeMillis()));
        event.payload().encode(out.list(event.parents(), this::writeParent));
        mention(event.ref());
    }

    Event read(Decoder in, Hash network) {
        long epoch = in.varint();
        Slot slot = Slot.decode(in);
        long timeMillis = in.varint();
        Signature signature = Signature.decode(in);
        List<EventRef> parents = in.list(Slot.MAX_CREATOR + 1, this::readParent);
        Event event = Event.create(network, epoch, slot, parents, timeMillis, Payload.decode(in), _ -> signature);
        mention(event.ref());
        return event;
    }

    private void writeParent(EventRef parent, Encoder out) {
        Integer place = places.get(parent);
        if (place == null) {
            mention(parent).encode(out.varint(SPELLED_OUT));
        } else {
            out.varint(mentioned.size() - place);
        }
    }

    private EventRef readParent(Decoder in) {
        int distance = in.varint(mentioned.size());
        return distance == SPELLED_OUT ? mention(EventRef.decode(in)) : mentioned.get(mentioned.size() - distance);
    }

    private EventRef mention(EventRef ref) {
        places.put(ref, mentioned.size());
        mentioned.add(ref);
        return ref;
    }
}
