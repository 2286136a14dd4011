package coop.tidewater.migrate.v1.log;

import coop.tidewater.migrate.v1.protocol.event.DrawTicket;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.migrate.v1.protocol.event.Payload;
import coop.tidewater.migrate.v1.protocol.event.Slot;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The events that one segment has mentioned so far. A parent is spelled out the first time, and after that is the
 * distance back to that mention: two bytes instead of thirty-seven. No segment refers to another, so any can be deleted.
 */
final class Dictionary {
    private static final int SPELLED_OUT = 0;

    private final List<EventRef> mentioned = new ArrayList<>();

    Event read(Decoder in, Hash network) {
        long epoch = in.varint();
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

    private EventRef readParent(Decoder in) {
        int distance = in.varint(mentioned.size());
        return distance == SPELLED_OUT ? mention(EventRef.decode(in)) : mentioned.get(mentioned.size() - distance);
    }

    private EventRef mention(EventRef ref) {
        mentioned.add(ref);
        return ref;
    }
}
