package coop.tidewater.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/**
 * What a creator signs. The parents and the payload are in it by their hashes, so a signature can be checked before
 * the parents are known, and a fork can be proved without either.
 */
public record EventHeader(long epoch, Slot slot, Hash parentsHash, long timeMillis, Hash payloadHash) {
    private static final String DOMAIN = "commons/event/1";

    /** The event's hash. It leaves the signature out, so that signing twice cannot make two events, or two coins. */
    public Hash hash(Hash network) {
        var out = new Encoder(160).text(DOMAIN);
        network.encode(out);
        encode(out);
        return Hash.of(out);
    }

    public static EventHeader decode(Decoder in) {
        return new EventHeader(in.varint(), Slot.decode(in), Hash.decode(in), in.varint(), Hash.decode(in));
    }

    public void encode(Encoder out) {
        slot.encode(out.varint(epoch));
        parentsHash.encode(out);
        payloadHash.encode(out.varint(timeMillis));
    }
}
