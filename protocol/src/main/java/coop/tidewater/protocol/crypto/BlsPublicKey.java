package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Decoder;

/** A BLS12-381 public key: a compressed point of G2. */
public final class BlsPublicKey extends FixedBytes {
    public static final int BYTES = 96;

    private BlsPublicKey(byte[] bytes) {
        super(bytes, BYTES, "a BLS public key");
    }

    public static BlsPublicKey of(byte[] bytes) {
        return new BlsPublicKey(bytes.clone());
    }

    public static BlsPublicKey fromHex(String hex) {
        return new BlsPublicKey(parseHex(hex));
    }

    public static BlsPublicKey decode(Decoder in) {
        return new BlsPublicKey(in.raw(BYTES));
    }
}
