package coop.tidewater.migrate.v1.protocol.event;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** Proof that a creator signed an event, without the event's bulk. The signature is over the event's hash. */
public record SignedHeader(EventHeader header, Signature signature) {
    public boolean isSignedBy(PublicKey nodeKey, Hash network) {
        return nodeKey.verifies(header.hash(network).bytes(), signature);
    }

    public static SignedHeader decode(Decoder in) {
        return new SignedHeader(EventHeader.decode(in), Signature.decode(in));
    }

    public void encode(Encoder out) {
        header.encode(out);
        signature.encode(out);
    }
}
