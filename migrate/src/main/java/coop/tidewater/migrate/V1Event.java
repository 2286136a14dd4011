package coop.tidewater.migrate;

import coop.tidewater.migrate.v1.log.EventCodec;
import coop.tidewater.migrate.v1.log.EventLimits;
import coop.tidewater.migrate.v1.protocol.event.Event;
import coop.tidewater.migrate.v1.protocol.event.Item;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;

/** An event that version 1 signed. It can be handed on and {@linkplain V1Ledger#applyDecided ordered offline}, and no more. */
public final class V1Event {
    private final Event event;

    V1Event(Event event) {
        this.event = event;
    }

    Event frozen() {
        return event;
    }

    public Hash hash() {
        return event.hash();
    }

    public long epoch() {
        return event.epoch();
    }

    public long packedSlot() {
        return event.ref().packedSlot();
    }

    public List<byte[]> items() {
        return event.payload().items().stream().map(Item::bytes).toList();
    }

    /** Whether a seat of that roster signed it, and version 1 would have let it into the graph. */
    public boolean isValidIn(Roster roster) {
        return roster.version() == Version.FIRST
                && roster.epoch() == event.epoch()
                && EventLimits.allow(event, roster.size())
                && roster.seat(event.creator()).nodeKey().verifies(event.hash().bytes(), event.signature());
    }

    public static V1Event fromBytes(byte[] bytes, Hash network) {
        return Decoder.whole(bytes, in -> decode(in, network));
    }

    public byte[] bytes() {
        var out = new Encoder();
        encode(out);
        return out.toBytes();
    }

    /** As version 1's offers and plans hold it. */
    public static V1Event decode(Decoder in, Hash network) {
        return new V1Event(EventCodec.decode(in, network));
    }

    public void encode(Encoder out) {
        EventCodec.encode(event, out);
    }
}
