package coop.tidewater.migrate.v1.log;

import coop.tidewater.migrate.v1.protocol.event.DrawTicket;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.EventRef;
import coop.tidewater.migrate.v1.protocol.event.Payload;
import coop.tidewater.migrate.v1.protocol.event.Slot;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** An event with its parents spelled out, as a rescue's papers hold it. It allows one parent for each creator, and none of a higher round. */
public final class EventCodec {
    private static final int WHOLE_EVENT = 2;

    private EventCodec() {}

    public static void encode(Event event, Encoder out) {
        event.slot().encode(out.octet(WHOLE_EVENT).varint(event.epoch()));
        DrawTicket.encodeOptional(event.ticket(), out.varint(event.timeMillis()));
        event.signature().encode(out);
        event.payload().encode(out);
        SlotCodec.encode(Event.slotsOf(event.parents()), event.round(), out);
        event.parents().forEach(parent -> parent.hash().encode(out));
    }

    public static Event decode(Decoder in, Hash network) {
        MalformedException.require(in.octet() == WHOLE_EVENT, "that is no event of version 1");
        long epoch = in.varint();
        Slot slot = Slot.decode(in);
        long timeMillis = in.varint();
        Optional<DrawTicket> ticket = DrawTicket.decodeOptional(in);
        Signature signature = Signature.decode(in);
        Payload payload = Payload.decode(in);
        List<EventRef> parents = Arrays.stream(selfParentFirst(SlotCodec.decode(in, slot.round()), slot.creator()))
                .mapToObj(parent -> new EventRef(parent, Hash.decode(in)))
                .toList();
        return Event.create(network, epoch, slot, parents, timeMillis, ticket, payload, _ -> signature);
    }

    private static long[] selfParentFirst(long[] byCreator, int creator) {
        for (int i = 0; i < byCreator.length; i++) {
            long slot = byCreator[i];
            if (Slot.creatorOf(slot) == creator) {
                System.arraycopy(byCreator, 0, byCreator, 1, i);
                byCreator[0] = slot;
                break;
            }
        }
        return byCreator;
    }
}
