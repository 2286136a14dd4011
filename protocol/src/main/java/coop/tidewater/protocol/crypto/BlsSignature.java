package coop.tidewater.protocol.crypto;

import coop.tidewater.protocol.wire.Decoder;

/** A BLS12-381 signature, or the sum of several: a compressed point of G1. */
public final class BlsSignature extends FixedBytes {
    public static final int BYTES = 48;

    private BlsSignature(byte[] bytes) {
        super(bytes, BYTES, "a BLS signature");
    }

    public static BlsSignature of(byte[] bytes) {
        return new BlsSignature(bytes.clone());
    }

    public static BlsSignature fromHex(String hex) {
        return new BlsSignature(parseHex(hex));
    }

    public static BlsSignature decode(Decoder in) {
        return new BlsSignature(in.raw(BYTES));
    }
}
