package coop.tidewater.protocol.block;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;

/** A certified block, with all that a ledger needs to reach its state from the one before. The ledger encodes the body. */
public record Block(CertifiedHeader certified, byte[] body) {
    public static final int MAX_BODY_BYTES = 1 << 30;

    public BlockHeader header() {
        return certified.header();
    }

    public boolean hasItsBody() {
        return Hash.of(body).equals(header().bodyHash());
    }

    public static Block decode(Decoder in) {
        return new Block(CertifiedHeader.decode(in), in.bytes(MAX_BODY_BYTES));
    }

    public void encode(Encoder out) {
        certified.encode(out);
        out.bytes(body);
    }
}
