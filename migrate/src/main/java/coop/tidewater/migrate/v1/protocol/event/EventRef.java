package coop.tidewater.migrate.v1.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;

/** Names an event by slot and hash together, so that a lie about either is just an event that does not exist. */
public record EventRef(long packedSlot, Hash hash) {
    public EventRef(Slot slot, Hash hash) {
        this(slot.packed(), hash);
    }

    public Slot slot() {
        return Slot.unpack(packedSlot);
    }

    public int creator() {
        return Slot.creatorOf(packedSlot);
    }

    public long round() {
        return Slot.roundOf(packedSlot);
    }

    public int index() {
        return Slot.indexOf(packedSlot);
    }

    public static EventRef decode(Decoder in) {
        return new EventRef(Slot.decode(in), Hash.decode(in));
    }

    /** A node keeps one instance for each event, so the hashes seldom have to be fetched. */
    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof EventRef ref && packedSlot == ref.packedSlot && hash.equals(ref.hash));
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(packedSlot) + hash.hashCode();
    }

    @Override
    public String toString() {
        return slot() + "#" + hash.toString().substring(0, 6);
    }
}
