package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Decoder;

/** An Ed25519 signature. */
public final class Signature extends FixedBytes {
    public static final int BYTES = 64;

    private Signature(byte[] bytes) {
        super(bytes, BYTES, "a signature");
    }

    public static Signature of(byte[] bytes) {
        return new Signature(bytes.clone());
    }

    public static Signature fromHex(String hex) {
        return new Signature(parseHex(hex));
    }

    public static Signature decode(Decoder in) {
        return new Signature(in.raw(BYTES));
    }
}
